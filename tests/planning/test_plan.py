import argparse
import json
from types import SimpleNamespace

import pytest

from gradcode.cli.plan_commands import add_commands
from gradcode.errors import InputError
from gradcode.planning.fleet import choose_relay_count
from gradcode.planning.resources import check_resources
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, Region, create_job_spec

LARGE_JOB = "--workers 480 --sites 3 --set model.parameters=2e8 --set training.batch_size=32768"


@pytest.fixture
def run_plan(capsys):
    def run_command(options):
        parser = argparse.ArgumentParser()
        add_commands(parser.add_subparsers())
        arguments = parser.parse_args(["plan", *options.split()])
        assert arguments.run(arguments) == 0
        output = capsys.readouterr().out
        return json.loads(output) if arguments.json else output

    return run_command


def test_text_names_the_choices_and_the_limit(run_plan):
    output = run_plan(LARGE_JOB)
    for expected in ("30 of 16 workers", "10 colluders", "limiting resource", "200,000,000"):
        assert expected in output


def test_job_file_and_overrides_reach_the_plan(run_plan, tmp_path):
    (tmp_path / "job.toml").write_text("[coding]\nmax_liars = 10\naudits = 2\n")
    plan = run_plan(f"{tmp_path}/job.toml --workers 64 --set coding.audits=0 --steps 7 --json")
    assert (plan["computed_copies"], plan["steps"]) == (11, 7)
    assert plan["max_colluders"] == 10


@pytest.mark.parametrize("budget", [4, 8.5, 16])
def test_bits_are_within_the_budget(run_plan, budget):
    bits = run_plan(f"--workers 32 --set compression.bit_budget={budget} --json")["bits"]
    assert 0 < bits["mean"] < bits["with_resent_parts"] <= bits["worst_case"] == budget


@pytest.mark.parametrize(
    ("options", "expected_resource"),
    [
        ("--workers 16 --set training.batch_size=65536", "worker CPU"),
        (f"{LARGE_JOB} --relays 0 --link-gbit 1", "leader link"),
        (f"{LARGE_JOB} --relays 3 --link-gbit 1", "relay link"),
        (f"{LARGE_JOB} --disk-mb 1", "coordinator disk"),
        ("--workers 48 --sites 3 --round-trip-ms 500", "latency"),
    ],
)
def test_limiting_resource_follows_the_fleet(run_plan, options, expected_resource):
    assert run_plan(f"{options} --json")["step_time"]["limiting_resource"] == expected_resource


def test_every_signer_is_counted_and_limits_a_large_job(run_plan):
    options = f"{LARGE_JOB} --worker-cores 4 --coordinator-cores 32 --json"
    plan, unprotected = run_plan(options), run_plan(f"{options} --set coding.audits=0")
    assert plan["workload"]["copies_per_worker"] == 11 * plan["placement"]["shard_count"] / 480
    step_time = plan["step_time"]
    delay_seconds = step_time["fleet_delay_seconds"]
    assert step_time["seconds"] == step_time["busy_seconds"]["worker CPU"] + delay_seconds
    # Audits are not on the critical path, which is all that remains without them.
    assert step_time["phases"] == unprotected["step_time"]["phases"]
    path_seconds = sum(phase["seconds"] for phase in step_time["phases"].values())
    assert unprotected["step_time"]["seconds"] == pytest.approx(path_seconds + delay_seconds)


@pytest.mark.parametrize(
    ("options", "expected_fraction"),
    [
        ("--workers 16 --coordinator-cores 16", 1),
        ("--workers 16 --coordinator-cores 16 --set coding.trusted_audits=false", 0),
        ("--workers 8 --coordinator-cores 1 --set coding.trusted_audits=false", 1),
        (LARGE_JOB, 0),
    ],
    ids=["idle_cores", "disabled", "too_few_signers", "large_fleet"],
)
def test_trusted_audits_follow_the_fleet(run_plan, options, expected_fraction):
    plan = run_plan(f"{options} --json")
    expected_count = expected_fraction * plan["placement"]["shard_count"]
    assert plan["workload"]["trusted_count"] == expected_count


@pytest.mark.parametrize(
    ("options", "expected_counts"),
    [
        ("", (480, 1)),
        ("--set model.parameters=50000000", (480, 3)),
        ("--set coding.routing=site", (480, 3)),
        ("--relays 6", (6, 1)),
        ("--relays 0", (0, 0)),
        ("--set compression.reference=diana", (0, 0)),
    ],
)
def test_workers_relay_by_default(run_plan, options, expected_counts):
    workload = run_plan(f"{LARGE_JOB} {options} --json")["workload"]
    assert (workload["relay_count"], workload["sum_count"]) == expected_counts


@pytest.mark.parametrize(
    ("options", "expected_counts"),
    [
        ("", (3, 12)),
        ("--set coding.shards_per_group=6", (3, 9)),
        ("--set coding.shards_per_group=8", (3, 12)),
    ],
)
def test_each_bundle_has_one_spare_sender(run_plan, options, expected_counts):
    plan = run_plan(f"--workers 16 {options} --json")
    assert (plan["workload"]["copy_count"], plan["workload"]["sender_count"]) == expected_counts
    assert plan["computed_copies"] == 11


@pytest.mark.parametrize(("update_bits", "expected_bytes"), [(2, 0.265625), (4, 0.515625)])
def test_update_size_follows_update_bits(run_plan, update_bits, expected_bytes):
    """Each block of 256 values also has a float32 scale."""
    plan = run_plan(f"{LARGE_JOB} --set compression.update_bits={update_bits} --json")
    assert plan["workload"]["update_bytes"] == pytest.approx(2e8 * expected_bytes, rel=0.001)


@pytest.mark.parametrize(
    ("options", "expected_owner_count", "expected_megabytes"),
    [
        ("", 3, 240),  # Receives its third of the total, and copies of the other two.
        ("--set coding.routing=site", 3, 400),  # Three terms of its third, and the other totals.
        ("--set training.max_gradient_norm=1", 1, 639),  # Sends three updates and two totals.
    ],
)
def test_owners_share_the_leader_traffic(
    run_plan, options, expected_owner_count, expected_megabytes
):
    plan = run_plan(f"{LARGE_JOB} --link-gbit 8 {options} --json")
    assert plan["workload"]["owner_count"] == expected_owner_count
    link_seconds = plan["step_time"]["busy_seconds"]["leader link"]
    assert link_seconds == pytest.approx(expected_megabytes / 1000, rel=0.005)


def test_unequal_speeds_slow_the_relay_phases_only(run_plan, tmp_path):
    path = tmp_path / "costs.toml"
    path.write_text("speed_log_deviation = 0.25")
    options = "--workers 480 --sites 3 --relays 48 --json"
    equal = run_plan(options)["step_time"]["phases"]
    unequal = run_plan(f"{options} --costs {path}")["step_time"]["phases"]
    slower_names = [name for name in equal if unequal[name]["seconds"] > equal[name]["seconds"]]
    assert slower_names == ["upload", "download"]


def test_retention_bounds_the_disk(run_plan):
    def estimate_disk(options):
        return run_plan(f"{options} --json")["resources"]["coordinator_disk_bytes"]

    retention = "--set storage.keep_versions=300"
    assert estimate_disk(f"--steps 5000 {retention}") == estimate_disk(f"--steps 9000 {retention}")
    assert estimate_disk("--steps 9000") > 1.5 * estimate_disk("--steps 5000")
    assert estimate_disk("--set training.validation_interval=100") > estimate_disk("")


def test_cost_file_overrides_constants(run_plan, tmp_path):
    path = tmp_path / "costs.toml"
    path.write_text("commit_seconds = 100")
    assert run_plan(f"--costs {path} --json")["step_time"]["seconds"] == pytest.approx(100, abs=1)
    path.write_text("commit_second = 100")
    with pytest.raises(InputError, match="commit_second"):
        run_plan(f"--costs {path}")


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--workers 0", "--workers 0"),
        ("--workers 4", "at least 7 workers"),
        ("--link-gbit nan", "--link-gbit nan"),
        ("--workers 8 --sites 9", "--sites 9"),
        ("--costs missing.toml", "missing.toml"),
    ],
)
def test_bad_option_is_named(run_plan, options, message):
    with pytest.raises(InputError, match=message):
        run_plan(options)


@pytest.mark.parametrize("site_count", [1, 2, 3, 7])
@pytest.mark.parametrize("parameter_count", [2_000_000, 1_000_000_000])
def test_relays_are_equal_per_site_and_capped(site_count, parameter_count):
    counts = [choose_relay_count(n, site_count, parameter_count) for n in range(1, 2000)]
    assert counts[0] == 0 < counts[-1] <= 80
    assert counts == sorted(counts)
    assert all(count % site_count == 0 for count in counts)


def test_large_models_get_more_relays():
    assert choose_relay_count(480, 3, 200_000_000) > choose_relay_count(480, 3, 2_000_000)


@pytest.mark.parametrize(
    ("worker_count", "steps", "message"),
    [(1000, 10, "--workers 1000 .* memory"), (16, 100_000, "storage.keep_versions")],
)
def test_run_that_cannot_fit_is_refused(monkeypatch, tmp_path, worker_count, steps, message):
    monkeypatch.setattr("psutil.virtual_memory", lambda: SimpleNamespace(available=8e9))
    monkeypatch.setattr("shutil.disk_usage", lambda path: SimpleNamespace(free=10e9))
    inputs = JobInputs("", (Region("dense", 2_000_000),), "")
    spec = create_job_spec("job", JobConfig(), inputs, 16)
    check_resources(spec, 16, 0, 200, tmp_path / "new" / "run")
    with pytest.raises(InputError, match=message):
        check_resources(spec, worker_count, 0, steps, tmp_path)


SLOW_MODEL = """
import time
import torch

def create_model():
    model = torch.nn.Linear(8, 1)
    model.register_forward_hook(lambda _, inputs, outputs: time.sleep(0.002 * len(outputs)))
    dataset = torch.utils.data.TensorDataset(torch.ones(9, 8), torch.ones(9, 1))
    return model, torch.nn.MSELoss(), dataset
"""


def test_pytorch_model_is_timed_unless_its_cost_is_given(run_plan, tmp_path):
    """Each of the 4 shards has 100 samples, and so takes at least 0.2 s."""
    (tmp_path / "model.py").write_text(SLOW_MODEL)
    (tmp_path / "costs.toml").write_text("gradient_ns_per_sample = 1.0")
    options = f"--set model.factory={tmp_path}/model.py:create_model --json"
    options += " --set training.batch_size=400"
    assert run_plan(options)["step_time"]["seconds"] > 0.2
    assert run_plan(f"{options} --costs {tmp_path}/costs.toml")["step_time"]["seconds"] < 0.2


@pytest.mark.parametrize("options", ["", "--coordinator-cores 32 --disk-mb 2000"])
def test_large_job_is_projected_near_its_measured_time_and_no_faster(run_plan, options):
    measured_seconds = 2.87  # docs/performance.md has the run.
    plan = run_plan(f"{LARGE_JOB} --worker-cores 4 --steps 5000 {options} --json")
    assert measured_seconds < plan["step_time"]["seconds"] < 1.25 * measured_seconds
    assert 5000 * measured_seconds < plan["total_seconds"] <= 6 * 3600


def test_memory_of_1000_workers_covers_the_measured_relay_and_leader(run_plan):
    """journal/design/stand-in.md has the run."""
    options = "--workers 1000 --relays 16 --set training.batch_size=2048 --set coding.shards=248"
    options += " --json"
    resources = run_plan(options)["resources"]
    assert resources["relay_memory_bytes"] >= 326e6 and resources["leader_memory_bytes"] >= 687e6


def test_memory_of_a_worker_includes_the_activations_of_its_shard(run_plan):
    options = "--workers 16 --set coding.shards=2 --set training.batch_size={} --json"
    small, large = (run_plan(options.format(size))["resources"] for size in (512, 65_536))
    assert large["worker_memory_bytes"] > 2 * small["worker_memory_bytes"]


def test_memory_of_a_pytorch_worker_includes_the_saved_tensors_of_its_shard(run_plan, tmp_path):
    pytest.importorskip("torch")
    layers = "torch.nn.Linear(8, 4000), torch.nn.Tanh(), torch.nn.Linear(4000, 1)"
    (file := tmp_path / "model.py").write_text(
        "import torch\n"
        f"def create(): return torch.nn.Sequential({layers}), torch.nn.MSELoss(), "
        "torch.utils.data.TensorDataset(torch.ones(9, 8), torch.ones(9, 1))"
    )
    options = f"--workers 16 --set coding.shards=2 --set model.factory={file}:create --json"
    small, large = (
        run_plan(f"{options} --set training.batch_size={size}")["resources"]
        for size in (1000, 201_000)
    )
    difference = large["worker_memory_bytes"] - small["worker_memory_bytes"]
    assert difference == pytest.approx(100_000 * 4000 * 4, rel=0.02)
