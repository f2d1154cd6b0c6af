"""Wraparound, rescaling, other codes and failing models, on real processes."""

import datetime
import math
import subprocess
import sys
from statistics import fmean

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from cluster.cluster_fixtures import SMALL_CODE, count_events, count_refusals, list_workers

long = pytest.mark.long
# At version 8, the sum of the last segment leaves the range of the prime.
WRAPAROUND = {"version": 8, "value_count": 2048, "factor": 30}
MIN_WRAPAROUND_BITS = 1.482  # Without that spike, version 8 takes 1.46 to 1.47 bits.
DIANA = {"compression.reference": "diana"}
LOW_BIT = {"compression.bit_budget": 4}
TWO_LANES = {"coding.group_size": 8}  # On two sites, where the followers own slices too.
LARGE_PRIME = {"compression.prime": 4093}

FAILING_MODEL = """
import torch


class Network(torch.nn.Linear):
    def forward(self, inputs):
        if len(inputs) == 32:  # Shard 1; shard 0 has 33 samples.
            raise ArithmeticError("the model's own failure")
        return super().forward(inputs)


def create_training(history):
    dataset = torch.utils.data.TensorDataset(torch.ones(100, 4), torch.ones(100, 1))
    return Network(4, 1), torch.nn.functional.mse_loss, dataset
"""

LATE_TENSOR_MODEL = """
import torch


class Network(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.early, self.late = torch.nn.Linear(4, 1), torch.nn.Linear(4, 1)
        self.unused = torch.nn.Linear(512, 512)  # The bit budget applies as stated.
        self.register_buffer("step_count", torch.zeros((), dtype=torch.long))

    def forward(self, inputs):
        self.step_count += int(self.training)
        return self.early(inputs) + 1000 * self.late(inputs) * (self.step_count >= 25)


def create_training():
    dataset = torch.utils.data.TensorDataset(torch.randn(100, 4), torch.ones(100, 1))
    return Network(), torch.nn.functional.mse_loss, dataset
"""


def test_clean_run_needs_less_than_three_bits_and_no_refusal(start_job):
    job = start_job(settings={"training.steps": 12})
    job.wait_for_version(12)
    records = job.finish()
    assert count_refusals(records) == count_events(records)["convictions"] == 0
    assert min(record.metrics.bits_mean for record in records) < 3


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({}, id="direct"),
        pytest.param({"relays": 2}, id="relayed", marks=long),
        pytest.param({"settings": DIANA}, id="diana", marks=long),
    ],
)
def test_sum_beyond_the_range_of_the_prime_is_exact(start_job, options):
    # With four signers a save waits for the attestations, which report the bytes that were sent.
    settings = {"coding.max_colluders": 3} | options.get("settings", {})
    job = start_job(workers=8, arguments=WRAPAROUND, **options | {"settings": settings})
    events = job.wait_for_version(12).events
    records = job.finish()
    if options.get("settings") == DIANA:  # Its senders do not know the reference.
        assert count_events(records[7:8])["supplied_bundles"] > 0
    else:  # One segment has packed to more bytes.
        assert records[7].metrics.bits_max > MIN_WRAPAROUND_BITS
        assert count_events(records)["corrections"] == count_refusals(records[:8]) == 0
        refusals = [event.message for event in events if event.kind == "refusal"]
        assert all("needs finer scales" in message for message in refusals)


@long
@pytest.mark.parametrize("relay_count", [0, 2])
def test_sum_beyond_the_prime_is_exact_with_the_default_signers(start_job, relay_count):
    job = start_job(workers=8, relays=relay_count, arguments=WRAPAROUND)
    job.wait_for_version(12)
    records = job.finish()
    assert count_events(records)["corrections"] == count_refusals(records[:8]) == 0


def test_spike_enlarges_the_scales_and_the_next_step_refines_them(start_job):
    job = start_job(workers=8, arguments={"version": 4, "factor": 1e5})
    events = job.wait_for_version(8).events
    assert any("needs larger scales" in event.message for event in events)
    assert any("needs finer scales" in event.message for event in events)
    assert all(record.metrics.refused_count > 0 for record in job.finish()[3:5])


@pytest.mark.parametrize(
    ("settings", "worker_count"),
    [
        pytest.param(DIANA, 8, id="diana"),
        pytest.param(LOW_BIT, 16, id="low_bit", marks=long),
        pytest.param(LARGE_PRIME, 16, id="large_prime", marks=long),
        pytest.param(DIANA, 32, id="diana-two_groups", marks=long),
        pytest.param({"coding.spare_senders": 0}, 16, id="no_spare", marks=long),
        pytest.param(TWO_LANES, 16, id="shared", marks=long),
    ],
)
def test_other_codes_survive_liars_and_silent_workers(start_job, settings, worker_count):
    liars = ["worker-0", "worker-1"]
    job = start_job(
        {"kind": "lie", "step": 6, "workers": liars},
        {"kind": "stop", "step": 6, "count": 2, "phase": "cut"},
        workers=worker_count,
        sites=2 if settings == TWO_LANES else 1,
        settings=settings,
        failure_timeout=None,
    )
    job.wait_for_exclusions(liars)
    job.wait_for_more_versions()
    records = job.finish(liars)
    if "compression.bit_budget" in settings:
        assert fmean(record.metrics.bits_mean for record in records[:6]) <= 3


@pytest.mark.parametrize(
    ("irregularity", "message"),
    [
        pytest.param({"failing_shard": 1}, "ArithmeticError: the model's own failure", id="raises"),
        pytest.param({"factor": math.inf}, "not finite", id="non_finite", marks=long),
    ],
)
def test_failing_model_ends_the_job_and_blames_nobody(start_job, irregularity, message):
    job = start_job(workers=4, settings=SMALL_CODE, arguments={"version": 4, **irregularity})
    job.wait_until(lambda status: status.job.state == "failed")
    assert len(job.finish(expected_states=["failed"])) == 3
    assert "of version 4" in job.final_job.message
    assert message in job.final_job.message


@long
def test_traceback_of_a_pytorch_model_reaches_the_user(tmp_path):
    (tmp_path / "model.py").write_text(FAILING_MODEL)
    settings = SMALL_CODE | {"training.batch_size": 65, "coding.shards_per_group": 2}
    settings["model.factory"] = "model.py:create_training"
    command = [sys.executable, "-m", "gradcode", "train", "--output-dir=run", "--workers=4"]
    command += [f"--set={key}={value}" for key, value in settings.items()]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1, result.stderr
    for text in ("shard 1", "in forward", "the model's own failure"):
        assert text in result.stderr


@long
def test_four_workers_train_a_late_tensor_despite_a_liar_and_a_silent_worker(start_job, tmp_path):
    (tmp_path / "model.py").write_text(LATE_TENSOR_MODEL)
    settings = {"model.factory": f"{tmp_path}/model.py:create_training", "data.path": None}
    job = start_job(
        {"kind": "lie", "step": 3, "workers": ["worker-0"]},
        {"kind": "stop", "step": 10, "phase": "cut", "workers": ["worker-1"]},
        workers=4,
        settings=SMALL_CODE | settings,
    )
    job.wait_for_exclusions(["worker-0"])
    job.wait_for_version(27)
    events = job.wait_for_more_versions().events
    records = job.finish(["worker-0"])
    assert job.spec.code.prime == 4093 and count_events(records)["supplied_bundles"] > 0
    assert any("version 25: its error bound needs finer" in event.message for event in events)


@long
def test_spikes_and_a_zero_series_keep_the_loss_finite(start_job, tmp_path):
    random, series_count, day_count = np.random.default_rng(12), 12, 200
    targets = 1e6 * (random.random((series_count, day_count)) < 0.01)
    targets[0] = 0
    dates = [datetime.date(2024, 1, 1) + datetime.timedelta(day) for day in range(day_count)]
    columns = {"unique_id": np.repeat(np.arange(series_count), day_count).astype(str)}
    columns |= {"ds": dates * series_count, "y": targets.ravel()}
    pq.write_table(pa.table(columns), tmp_path / "spikes.parquet")
    job = start_job(workers=8, settings={"data.path": str(tmp_path / "spikes.parquet")})
    job.wait_for_version(30)
    assert all(math.isfinite(record.metrics.loss) for record in job.finish())


@long
def test_a_spike_beyond_the_prime_fits_in_a_budget_of_three_bits(start_job):
    settings = {"compression.bit_budget": 3, "model.parameters": 300_000}
    job = start_job(settings=settings, arguments={"version": 8, "factor": 15})
    job.wait_for_version(12)
    bits = [record.metrics.bits_mean for record in job.finish()]
    assert min(bits[:7]) + 0.5 < bits[7] <= 3


@long
def test_leader_supplies_a_bundle_whose_senders_stop_within_a_budget_of_three_bits(start_job):
    job = start_job(
        {"kind": "stop", "step": 4, "phase": "part", "workers": list_workers(0, 1, 2)},
        workers=10,
        settings={"compression.bit_budget": 3},
        failure_timeout=None,
    )
    job.wait_for_version(12)
    assert count_events(job.finish()[4:])["supplied_bundles"] > 0
