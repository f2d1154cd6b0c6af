"""What each release stored must open, export, replay and resume to the digests that it gives."""

import json
import pickle
import platform
import shutil
import socket
import tarfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import chdir
from importlib import metadata
from importlib.util import find_spec
from itertools import product
from pathlib import Path

import numpy as np
import pytest
from cli.cli_fixtures import read_json, run_command
from safetensors.numpy import load_file

from gradcode import Client
from gradcode.cli.main import main
from gradcode.client.verification import verify_directory
from gradcode.common.hashing import compute_digest
from gradcode.dataset.reader import find_dataset
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials, get_peer_identity
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task
from gradcode.training.chain import advance_checkpoint, compute_step, create_checkpoint
from gradcode.training.numerics import Numerics

RELEASES = sorted(path.name.removesuffix(".tar.xz") for path in Path(__file__).parent.glob("*.xz"))
SAVED_VERSION, RESUMED_VERSION = 5, 8
needs_archived_torch = pytest.mark.skipif(
    not (find_spec("torch") and metadata.version("torch").startswith("2.13.0"))
    or platform.machine() != "x86_64",
    reason="a PyTorch job needs the PyTorch version and the architecture that prepared it",
)
needs_lightning = pytest.mark.skipif(not find_spec("lightning"), reason="needs lightning")
LONG_TORCH_MARKS = [pytest.mark.long, needs_archived_torch]
ESTIMATING_RELEASES = ["0.3.0", "0.4.0", "0.4.1"]
# Their manifests hold fitted effects, closures, class weights and conditional regions.
ESTIMATED_RUNS = [
    *product(ESTIMATING_RELEASES, ["closures", "shipments"]),
    *(
        pytest.param(release, run, marks=LONG_TORCH_MARKS)
        for release, run in product(ESTIMATING_RELEASES, ["pytorch_history", "class_weights"])
    ),
    ("0.4.1", "calendar"),
    # They have backward hooks, or a Lightning hook that is not called.
    pytest.param("0.4.1", "clipping_hooks", marks=LONG_TORCH_MARKS),
    pytest.param("0.4.1", "hooks", marks=LONG_TORCH_MARKS),
    pytest.param("0.4.1", "lightning_hook", marks=[*LONG_TORCH_MARKS, needs_lightning]),
]
RUNS = [
    *product(RELEASES, ["table", "warm_start"]),
    *(pytest.param(release, "pytorch", marks=needs_archived_torch) for release in RELEASES),
    *ESTIMATED_RUNS,
]


@pytest.fixture(params=RELEASES)
def release(request):
    return request.param


@pytest.fixture
def digests(release, tmp_path):
    """Extract an archive into the working directory. Yield each run's digests from version 1."""
    with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    with chdir(tmp_path):
        yield read_json(Path("digests.json"))


@pytest.mark.parametrize(("release", "run"), RUNS)
def test_run_opens_exports_and_replays(digests, run):
    client = Client(run)
    saved_digests = digests[run][:SAVED_VERSION]
    assert [record.model_digest for record in client.list_versions()] == saved_digests
    for index, expected in enumerate(saved_digests):
        assert compute_digest(client.read_weights(index + 1).data) == expected
    client.export("export")
    actual, expected = (Path(name, "model.safetensors") for name in ("export", f"{run}/model"))
    assert read_tensors(actual) == read_tensors(expected)
    report = verify_directory(Path(run), 1, None, None, lambda version: None)
    assert (report.last_version, list(report.violations)) == (SAVED_VERSION, [])


def read_tensors(path):
    return {name: (array.shape, array.tobytes()) for name, array in load_file(path).items()}


def test_exclusion_keeps_its_evidence(digests):
    client = Client("table")
    (exclusion,) = client.get_ledger().exclusions
    evidence = read_json(Path("table/model/provenance.json"))["evidence"]
    assert exclusion.name == "worker-4"
    assert client.read_evidence(exclusion) == json.loads(evidence[exclusion.evidence])


@pytest.mark.parametrize(("release", "run"), RUNS)
def test_later_steps_have_the_released_digests(digests, run):
    spec = Client(run).get_ledger().get_job().spec
    with chdir(run):
        numerics, task = Numerics(spec), create_task(spec, open_input_reader(spec.inputs))
        checkpoint = create_checkpoint(numerics, task)
        for expected in digests[run]:
            payload = compute_step(numerics, task, checkpoint).payload
            checkpoint = advance_checkpoint(numerics, checkpoint, payload)
            assert compute_digest(checkpoint.state.weights.data) == expected


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_only_steps_after_the_switch_have_the_float32_gradient(digests):
    stored = Client("table").get_ledger().get_job().spec
    switched = stored.switch_to_float32(SAVED_VERSION).switch_to_float32(RESUMED_VERSION)

    def compute_gradient(spec, version):
        task = create_task(spec, Client("table").open_input_reader(spec))
        gradient = np.empty_like(weights := task.create_weights())
        batch = pickle.loads(pickle.dumps(task.load_batch(version, 0)))  # As for an audit process.
        task.compute_gradient(weights, batch, gradient)
        return gradient.tobytes()

    for version in (SAVED_VERSION, SAVED_VERSION + 1):
        old, new = (
            compute_gradient(spec, version) for spec in (stored, stored.switch_to_float32(0))
        )
        assert old != new
        assert compute_gradient(switched, version) == (new if version > SAVED_VERSION else old)


@pytest.mark.parametrize(
    ("run", "options"),
    [
        ("table", []),
        pytest.param("table", ["--data=dataset"], marks=pytest.mark.long),
        pytest.param("warm_start", [], marks=pytest.mark.long),
        pytest.param("pytorch", [], marks=[pytest.mark.long, needs_archived_torch]),
    ],
)
def test_original_command_resumes_the_run(digests, run, options):
    arguments = [f"{run}.toml", "--relays=0", f"--output-dir={run}", *options]
    precision = Client(run).get_ledger().get_job().spec.precision
    run_command("train", *arguments, f"--steps={RESUMED_VERSION}")
    actual = [record.model_digest for record in Client(run).list_versions()]
    if precision == "float32":
        assert actual == digests[run]
        return
    assert run == "table"
    assert actual[:SAVED_VERSION] == digests[run][:SAVED_VERSION]
    assert Client(run).get_ledger().get_job().spec.first_float32_version == SAVED_VERSION + 1
    report = verify_directory(Path(run), 1, None, None, lambda version: None)
    assert (report.last_version, report.violations) == (RESUMED_VERSION, [])


@pytest.mark.parametrize(("release", "run"), ESTIMATED_RUNS)
@pytest.mark.long
def test_original_command_resumes_a_run_with_estimated_inputs(digests, run):
    test_original_command_resumes_the_run(digests, run, [])


@pytest.mark.parametrize("release", ["0.4.1"])
@pytest.mark.long
def test_job_on_a_dataset_with_planned_rows_resumes_and_replays(digests):
    """The job stores the absolute path of its dataset, which the resume replaces."""
    test_original_command_resumes_the_run(digests, "weekly", ["--data=weekly-sums"])
    report = verify_directory(Path("weekly"), 1, None, None, lambda version: None)
    assert (report.first_version, report.last_version) == (1, RESUMED_VERSION)
    assert not report.violations


@pytest.mark.parametrize("release", ESTIMATING_RELEASES)
@pytest.mark.parametrize(
    ("run", "source", "expected_file"),
    [
        ("closures", "stores.csv", "closures-forecast.csv"),
        ("shipments", "shipments-1.csv", "shipments-forecast.csv"),
        ("shipments", "sums", "sums-forecast.csv"),
        pytest.param(
            "pytorch_history", "stores.csv", "pytorch-forecast.csv", marks=LONG_TORCH_MARKS
        ),
    ],
)
def test_export_with_future_covariates_gives_the_released_forecasts(
    digests, run, source, expected_file
):
    options = ["--run-model-code"] if run.startswith("pytorch") else []
    run_command("predict", f"{run}/model", f"--data={source}", "--output=actual.csv", *options)
    check_forecast("actual.csv", expected_file)


@pytest.mark.parametrize("release", ["0.4.1"])
@pytest.mark.parametrize(
    ("model", "options", "expected_file"),
    [
        ("calendar/model", ["--data=lanes.csv", "--job=calendar.toml"], "calendar-forecast.csv"),
        ("weekly/model", ["--data=weekly-sums"], "weekly-forecast.csv"),
        ("state/current", ["--data=state/dataset"], "state/forecast.csv"),
    ],
)
def test_export_with_a_plan_gives_the_released_forecasts(digests, model, options, expected_file):
    assert main(["predict", model, *options, "--output=actual.csv"]) == 0
    check_forecast("actual.csv", expected_file)


def check_forecast(actual_path, expected_path):
    """Forecasts have the mean column from 0.4.0 on."""
    expected = Path(expected_path).read_text()
    has_mean = "mean" in expected.splitlines()[0].split(",")
    assert (
        Path(actual_path).read_text() if has_mean else remove_mean_column(actual_path)
    ) == expected


def remove_mean_column(path):
    lines = Path(path).read_text().splitlines()
    assert lines[0].endswith(",mean")
    return "".join(line.rpartition(",")[0] + "\n" for line in lines)


def format_covariate_option(*paths):
    return f"--set=data.covariate_paths={json.dumps(paths)}"


def read_targets(location):
    panel = (dataset := find_dataset(location)).read_panel(0)
    return dataset.read_values(panel, slice(None), panel.starts.min(), panel.ends.max())[0]


@pytest.mark.parametrize("release", ESTIMATING_RELEASES)
def test_sum_dataset_skips_a_stored_file_and_adds_a_new_one(digests):
    for name in ("shipments-2.csv", "shipments-3.csv"):
        assert main(["prepare", name, "sums", "--append", format_covariate_option(name)]) == 0
    np.testing.assert_array_equal(read_targets("sums"), read_targets("appended-sums"))


@pytest.mark.parametrize("release", ["0.4.1"])
def test_upgrade_step_gives_the_released_append_and_its_forecasts(digests):
    option = format_covariate_option("weekly-1.csv", "weekly-2.csv", "weekly-3.csv")
    append = ["prepare", "weekly-3.csv", "weekly-sums", "--append"]
    pointer = Path("weekly-sums/dataset.json").read_bytes()
    assert main(append) == main([*append, option]) == 2
    assert Path("weekly-sums/dataset.json").read_bytes() == pointer
    replace_current_week("weekly-sums")
    assert main([*append, option]) == 0
    np.testing.assert_array_equal(read_targets("weekly-sums"), read_targets("appended-weekly-sums"))
    predict = ["predict", "weekly/model"]
    assert main([*predict, "--data=weekly-sums", "--output=actual.csv", option]) == 0
    assert main([*predict, "--data=appended-weekly-sums", "--output=expected.csv"]) == 0
    check_forecast("actual.csv", "expected.csv")


def replace_current_week(dataset):
    """The upgrade step of 0.5.0 for a plan that shares the week of the last target."""
    lines = [
        line
        for name in ("weekly-1.csv", "weekly-2.csv")
        for line in Path(name).read_text().splitlines(keepends=True)[1:]
        if line.split(",")[1] >= "2024-10-07" and line.split(",")[2]
    ]
    Path("week.csv").write_text("".join(["unique_id,ds,y,promotion\n", *lines]))
    option = format_covariate_option("weekly-3.csv")
    assert main(["prepare", "week.csv", dataset, "--append", "--replace", option]) == 0


@pytest.mark.parametrize("release", ["0.4.1"])
@pytest.mark.long
def test_night_continues_the_state_directory(digests):
    replace_current_week("state/dataset")
    options = ["weekly.toml", "--state-dir=state", "--workers=4", "--attempts=1"]
    options += [format_covariate_option("weekly-3.csv"), "--night=2030-01-02"]
    run_command("night", *options, "--data=weekly-1.csv", "--data=weekly-3.csv")
    assert Path("state/current").resolve() == Path("state/nights/2030-01-02/model").resolve()
    expected = read_targets("appended-weekly-sums")
    np.testing.assert_array_equal(read_targets("state/dataset"), expected)


@pytest.mark.parametrize("source", ["history.csv", "dataset"])
def test_export_gives_the_released_forecasts(digests, source):
    shutil.rmtree("table/replicas")
    assert main(["predict", "table/model", f"--data={source}", "--output=actual.csv"]) == 0
    check_forecast("actual.csv", "forecast.csv")


@pytest.mark.parametrize("name", ["operator", "worker-0", "worker-1"])
def test_coordinator_accepts_old_and_new_credentials(digests, name):
    Authority.load("cluster").enroll("worker-1", "worker", "east", "worker-1", "cluster/worker-1")
    server_context = Credentials.load("cluster/coordinator-0").create_server_context()
    client_context = Credentials.load(f"cluster/{name}").client_context
    server_socket, client_socket = socket.socketpair()
    with ThreadPoolExecutor(1) as executor:
        handshake = executor.submit(server_context.wrap_socket, server_socket, server_side=True)
        with (
            client_context.wrap_socket(client_socket, server_hostname="coordinator-0") as client,
            handshake.result() as server,
        ):
            assert get_peer_identity(server).name == name
            assert get_peer_identity(client).role == "coordinator"
