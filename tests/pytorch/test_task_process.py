"""A job's code shares no module, generator, thread or exit with a node or with another job."""

import asyncio
import gc
import os
import pickle
import random
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
from cli.cli_fixtures import wait_until
from pytorch.test_user_code import write_files
from torch_jobs import compute_gradient, load_task, prepare_job

from gradcode.errors import GradcodeError
from gradcode.job_file import load_job_config
from gradcode.nodes.coordinator import audit_pool
from gradcode.nodes.coordinator.environment import LeadershipEnvironment
from gradcode.nodes.coordinator.standby import load_job
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.schema.task import TrialExportTask
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task

# The file "command" holds a statement that each pass runs, and "scale" stands for a package.
COMMAND_MODEL = """
import os, random, sqlite3, sys, time, torch
from pathlib import Path

def create(directory):
    directory = Path(directory)
    (directory / "pid").write_text(str(os.getpid()))
    scale, database = float((directory / "scale").read_text()), sqlite3.connect(":memory:")

    def compute_loss(outputs, targets):
        if torch.is_grad_enabled():
            exec((directory / "command").read_text(), globals(), {"database": database})
        return scale * random.random() * (outputs - targets).square().mean()

    dataset = torch.utils.data.TensorDataset(torch.randn(50, 2), torch.randn(50, 1))
    return torch.nn.Linear(2, 1), compute_loss, dataset, dataset
"""


class CommandJob:
    def __init__(self, directory):
        self.directory = directory
        command = "database.execute('select 1')"
        write_files(directory, {"model.py": COMMAND_MODEL, "scale": "1", "command": command})
        arguments = {"directory": str(directory)}
        self.spec = prepare_job(directory, "create", arguments, file=directory / "model.py")
        task = load_task(self.spec)
        self.weights = task.create_weights()
        self.expected_loss, self.expected_gradient = compute_gradient(task, self.weights)
        self.expected_metrics = task.evaluate(self.weights)
        self.loaded = load_job(self.spec, open_input_reader(self.spec.inputs))

    def compute_shard(self, command=""):
        (self.directory / "command").write_text(command)
        return self.loaded.resources.compute_shard(self.weights, 1, 0, self.loaded.probe_scales)

    def get_process(self):
        pid = int((self.directory / "pid").read_text())
        assert pid != os.getpid()
        return psutil.Process(pid)


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    return CommandJob(tmp_path_factory.mktemp("job"))


def test_results_equal_those_of_a_task_in_this_process(job):
    assert job.compute_shard().loss == job.expected_loss
    task = job.loaded.resources.task
    assert np.array_equal(compute_gradient(task, job.weights)[1], job.expected_gradient)
    assert task.evaluate(job.weights) == job.expected_metrics


def test_node_thread_that_draws_a_random_number_changes_no_gradient(job, tmp_path):
    os.mkfifo(path := tmp_path / "fifo")

    def draw_during_pass():
        with path.open("w"):
            random.random()

    threading.Thread(target=draw_during_pass, daemon=True).start()
    assert job.compute_shard(f"Path({str(path)!r}).read_text()").loss == job.expected_loss


def test_passes_run_on_the_thread_of_the_factory(job):
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(job.compute_shard, "database.execute('select 1')").result()
    assert result.loss == job.expected_loss


def test_number_of_audit_processes_allows_for_the_memory_of_the_job(job, monkeypatch):
    job.compute_shard()
    child_bytes = psutil.Process().memory_info().rss + job.get_process().memory_info().rss // 2
    available_bytes = child_bytes / audit_pool.MEMORY_FRACTION
    monkeypatch.setattr(audit_pool, "get_available_memory", lambda: available_bytes)
    assert audit_pool.count_audit_processes(job.spec, 8) == 0


def test_cancelled_shard_that_is_as_slow_as_an_earlier_one_keeps_its_process(
    job, tmp_path, monkeypatch
):
    monkeypatch.setattr("gradcode.tasks.task_process.CANCELLATION_TIMEOUT_SECONDS", 0.01)
    job.compute_shard("time.sleep(1.5)")
    process = job.get_process()
    command = f"Path({str(tmp_path / 'started')!r}).touch(); time.sleep(1)"
    with ThreadPoolExecutor(1) as executor:
        executor.submit(job.compute_shard, command)
        wait_until((tmp_path / "started").exists)
        job.loaded.resources.stop_pool()
    assert job.compute_shard().loss == job.expected_loss
    assert job.get_process() == process


def test_sys_exit_fails_the_shard(job):
    failure = job.compute_shard("sys.exit(0)")
    assert failure.kind == "error"
    assert "in compute_loss" in failure.detail
    assert "sys.exit(0)" in failure.detail


@pytest.mark.long
def test_exited_process_is_replaced_only_by_one_with_the_same_gradient(tmp_path):
    job = CommandJob(tmp_path)
    job.get_process().kill()
    assert job.compute_shard().loss == job.expected_loss
    assert "exited with status 3" in job.compute_shard("os._exit(3)").detail
    (tmp_path / "scale").write_text("2")
    assert "restarted, and its unquantized gradient digest" in job.compute_shard().detail
    process = job.get_process()
    del job
    gc.collect()
    wait_until(lambda: not process.is_running())


CACHING_MODEL = """
import os, sys, types, torch
from pathlib import Path

def create(directory):
    sys.modules["tariffs"] = module = types.ModuleType("tariffs")
    module.__version__ = Path(directory, "version").read_text()
    dataset = torch.utils.data.TensorDataset(torch.randn(50, 2), torch.randn(50, 1))
    dataset.cache = torch.tensor(list(Path(directory, "cache").read_bytes() or os.urandom(16)))
    return torch.nn.Linear(2, 1), torch.nn.MSELoss(), dataset
"""


@pytest.mark.long
@pytest.mark.parametrize(
    ("cache", "changed_files", "expected_error"),
    [
        ("", {"packages/other-1.dist-info/METADATA": "Name: other\nVersion: 1\n"}, None),
        ("", {"version": "2"}, "its version of tariffs is 2"),
        ("1", {"cache": "2"}, "its dataset content is"),
    ],
    ids=["unrelated_changes", "imported_package", "dataset"],
)
def test_replacement_must_match_only_imported_packages_and_reproducible_data(
    tmp_path, monkeypatch, cache, changed_files, expected_error
):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "packages"), prepend=os.pathsep)
    monkeypatch.setitem(sys.modules, "tariffs", None)
    write_files(tmp_path, {"model.py": CACHING_MODEL, "version": "1", "cache": cache})
    spec = prepare_job(tmp_path, "create", {"directory": str(tmp_path)}, file=tmp_path / "model.py")
    with closing(create_task(spec, open_input_reader(spec.inputs))) as task:
        expected_loss = compute_gradient(task, weights := task.create_weights())[0]
        write_files(tmp_path, changed_files)
        task._process.kill_group()
        if expected_error:
            with pytest.raises(GradcodeError, match=expected_error):
                compute_gradient(task, weights)
        else:
            assert compute_gradient(task, weights)[0] == expected_loss


@pytest.mark.long
def test_paused_process_is_replaced(job, monkeypatch):
    monkeypatch.setattr("gradcode.common.model_process.MAX_PAUSED_POLL_COUNT", 1, raising=False)
    job.compute_shard()
    (process := job.get_process()).suspend()
    assert job.compute_shard().loss == job.expected_loss
    assert not process.is_running()


@pytest.mark.long
def test_load_whose_shard_exceeds_the_minimum_timeout_succeeds(tmp_path, monkeypatch):
    monkeypatch.setattr(audit_pool, "MIN_TIMEOUT_SECONDS", 0.01)
    files = {"model.py": COMMAND_MODEL, "scale": "1", "command": "pass"}
    write_files(tmp_path, files)
    spec = prepare_job(tmp_path, "create", {"directory": str(tmp_path)}, file=tmp_path / "model.py")
    (tmp_path / "command").write_text("time.sleep(0.2)")
    resources = load_job(spec, open_input_reader(spec.inputs)).resources
    with closing(resources.task):
        assert resources.timeout_seconds >= audit_pool.TIMEOUT_FACTOR * 0.2


@pytest.mark.long
def test_recomputation_whose_read_blocks_returns(tmp_path, monkeypatch):
    job = CommandJob(tmp_path)
    os.mkfifo(path := tmp_path / "fifo")
    resources = job.loaded.resources
    default_timeout, resources.timeout_seconds = resources.timeout_seconds, 0.5

    async def run_term():
        environment = LeadershipEnvironment(*[Mock()] * 5)
        with closing(environment):
            environment.set_job(job.loaded)
            result = await asyncio.to_thread(job.compute_shard, f"Path({str(path)!r}).read_text()")
            assert result.kind == "unavailable"
            await environment.failure

    monkeypatch.setattr(audit_pool, "MIN_AUDIT_THREAD_COUNT", sys.maxsize)
    with closing(resources.task):
        with pytest.raises(GradcodeError, match="has not recomputed shard 0 of version 1"):
            asyncio.run(run_term())
        assert resources.timeout_seconds == 1
        resources.timeout_seconds = 100 * default_timeout
        assert job.compute_shard().loss == job.expected_loss


@pytest.mark.long
def test_recomputation_that_waits_for_a_validation_batch_does_not_time_out(tmp_path):
    job = CommandJob(tmp_path)
    resources, errors = job.loaded.resources, []
    started_path, released_path = tmp_path / "started", tmp_path / "released"
    # The validation's training pass has 16 samples, and shard 0 has 33.
    command = f"""if len(sys._getframe(1).f_locals["targets"]) == 16:
        Path({str(started_path)!r}).touch()
        while not Path({str(released_path)!r}).exists(): time.sleep(0.01)"""
    (tmp_path / "command").write_text(command)
    resources.report_timeout = errors.append
    with ThreadPoolExecutor(1) as executor, closing(resources.task):
        metrics = executor.submit(resources.task.evaluate, job.weights)
        wait_until(started_path.exists)
        assert getattr(job.compute_shard(command), "loss", None) == job.expected_loss
        assert not errors and not metrics.done()
        released_path.touch()
        assert metrics.result() == job.expected_metrics


@pytest.mark.long
def test_recomputation_of_a_checked_version_has_a_longer_timeout(tmp_path):
    job = CommandJob(tmp_path)
    resources, path = job.loaded.resources, tmp_path / "command"
    resources.timeout_seconds = 3
    path.write_text(f"Path({str(path)!r}).write_text(''); time.sleep(4)")
    with closing(resources.task):
        assert resources.compute_shard(job.weights, 4, 0, job.loaded.probe_scales).loss > 0


NUMPY_MODEL = """
import numpy as np, torch

def create(uses_product=False):
    def collate_samples(samples):
        values = np.random.rand(len(samples), 500)
        values = values @ np.random.rand(500, 500) if uses_product else np.exp(values)
        inputs = torch.from_numpy(values)
        return (1e12 * inputs % 1).float(), torch.ones(len(samples), 1)

    loader = torch.utils.data.DataLoader(range(50), collate_fn=collate_samples)
    return torch.nn.Linear(500, 1), torch.nn.MSELoss(), loader
"""


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NumPy selects kernels by CPU")
def test_gradient_does_not_depend_on_the_kernels_of_numpy(tmp_path, monkeypatch):
    introspection = pytest.importorskip("numpy.lib.introspect")
    target = introspection.opt_func_info("^exp$", "float64")["exp"]["dd"]["current"]
    if "512" not in target and "V4" not in target:
        pytest.skip("needs AVX-512")
    write_files(tmp_path, {"model.py": NUMPY_MODEL})
    spec, gradients = prepare_job(tmp_path, "create", file=tmp_path / "model.py"), []
    for features in ("", target):
        monkeypatch.setenv("NPY_DISABLE_CPU_FEATURES", features)
        with closing(create_task(spec, open_input_reader(spec.inputs))) as task:
            gradients.append(compute_gradient(task, task.create_weights())[1])
    assert np.array_equal(*gradients)


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="OpenBLAS selects kernels by CPU")
def test_gradient_does_not_depend_on_the_kernels_of_openblas(tmp_path, monkeypatch):
    if not np._core._multiarray_umath.__cpu_features__.get("AVX2"):
        pytest.skip("the Haswell kernels need AVX2")
    write_files(tmp_path, {"model.py": NUMPY_MODEL})
    spec = prepare_job(tmp_path, "create", {"uses_product": True}, file=tmp_path / "model.py")
    gradients = []
    for core_type in ("Haswell", "Sandybridge"):  # Only Haswell has fused multiply-adds.
        monkeypatch.setenv("OPENBLAS_CORETYPE", core_type)
        with closing(create_task(spec, open_input_reader(spec.inputs))) as task:
            gradients.append(compute_gradient(task, task.create_weights())[1])
    assert np.array_equal(*gradients)


@pytest.mark.long
def test_factory_that_ends_its_process_fails_the_load(tmp_path):
    source = f"{COMMAND_MODEL}\nif os.getpid() != {os.getpid()}: os.kill(os.getpid(), 9)"
    write_files(tmp_path, {"model.py": source, "scale": "1", "command": ""})
    spec = prepare_job(tmp_path, "create", {"directory": str(tmp_path)}, file=tmp_path / "model.py")
    with pytest.raises(GradcodeError, match="exited with status -9"):
        load_job(spec, open_input_reader(spec.inputs))


@pytest.mark.long
def test_failed_load_ends_its_process(tmp_path):
    """A standby repeats the load, and each error's traceback references the task."""
    write_files(tmp_path, {"model.py": COMMAND_MODEL, "scale": "1", "command": ""})
    spec = prepare_job(tmp_path, "create", {"directory": str(tmp_path)}, file=tmp_path / "model.py")
    (tmp_path / "scale").unlink()
    with pytest.raises(GradcodeError) as failure:
        load_job(spec, open_input_reader(spec.inputs))
    wait_until(lambda: not psutil.pid_exists(int((tmp_path / "pid").read_text())))
    assert "scale" in str(failure.value)


@pytest.mark.long
def test_blocked_recomputation_ends_with_the_job_and_lets_the_validation_run(job, tmp_path):
    command = f"Path({str(tmp_path / 'started')!r}).touch(); time.sleep(250)"
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(job.compute_shard, command)
        wait_until((tmp_path / "started").exists)
        (job.directory / "command").write_text("")
        job.loaded.resources.stop_pool()
        assert job.loaded.resources.task.evaluate(job.weights) == job.expected_metrics
        assert result.result().kind == "unavailable"


def test_task_of_the_python_interface_has_hash_seed_0_and_its_own_generators(tmp_path):
    source = f"{COMMAND_MODEL}\nPath({str(tmp_path / 'hash')!r}).write_text(str(hash('lane')))"
    write_files(tmp_path, {"model.py": source, "scale": "1", "command": ""})
    spec = prepare_job(tmp_path, "create", {"directory": str(tmp_path)}, file=tmp_path / "model.py")
    random.seed(123)
    task = create_task(spec, open_input_reader(spec.inputs))
    task.export(task.create_weights(), tmp_path / "export")
    assert random.random() == random.Random(123).random()
    command = [sys.executable, "-c", "print(hash('lane'), end='')"]
    expected = subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": "0"})
    assert (tmp_path / "hash").read_bytes() == expected


# Of 65 samples, shard 1 has 32. Neither the trial nor the join test has such a batch.
FAULTY_MODEL = """
import os, sys, time, torch
import freight_tariffs

def create(statement):
    def compute_loss(outputs, targets):
        if len(targets) == 32:
            exec(statement)
        return (outputs - targets).square().mean()

    inputs = torch.randn(50, 2)
    dataset = torch.utils.data.TensorDataset(inputs, freight_tariffs.RATE * inputs[:, :1])
    model = torch.nn.Linear(2, 1)
    return model, compute_loss, dataset, dataset
"""


@pytest.mark.long
@pytest.mark.timeout(1200)
def test_five_jobs_on_the_same_nodes_do_not_affect_each_other(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "packages"), prepend=os.pathsep)
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    monkeypatch.syspath_prepend(tmp_path / "packages")
    monkeypatch.chdir(tmp_path)
    # The path is relative to the working directory of the trial.
    package = "RATE = float(open('rate').read())"
    write_files(tmp_path, {"model.py": FAULTY_MODEL, "packages/freight_tariffs.py": package})
    settings = [f"model.factory={tmp_path}/model.py:create", "coding.shards_per_group=2"]
    settings += ["training.batch_size=65", "training.steps=3"]
    settings += ["coding.max_stragglers=0", "coding.max_liars=1"]

    def submit_job(statement, rate=2):
        (tmp_path / "rate").write_text(str(rate))
        config = load_job_config(None, [*settings, f"model.arguments.statement={statement!r}"])
        client.submit(config, 3)

    def run_job(*arguments):
        submit_job(*arguments)
        wait_until(lambda: client.get_status().job.state != "running", timeout=300)
        return client.get_ledger()

    with LocalCluster(tmp_path / "run", 3, failure_timeout=None) as cluster:
        client = cluster.client
        first = run_job("pass")
        failed = run_job("freight_tariffs.RATE = 0; sys.exit('the loss is not finite')").job
        assert (failed.state, "the loss is not finite" in failed.message) == ("failed", True)
        submit_job("open(f'blocked-{os.getpid()}', 'w').close(); time.sleep(10**5)")
        wait_until(lambda: len(list(tmp_path.glob("blocked-*"))) >= 3, timeout=300)
        client.stop()
        changed, repeated = run_job("pass", -3), run_job("pass")
        assert [ledger.saved_version for ledger in (first, changed, repeated)] == [3, 3, 3]
        assert changed.head.model_digest != first.head.model_digest == repeated.head.model_digest
        assert repeated.exclusions == ()
        assert all(map(cluster.is_running, cluster.names("coordinator") + cluster.names("worker")))


def test_trial_export_reads_the_inputs_of_an_export_and_writes_no_file(tmp_path):
    job, digests = CommandJob(tmp_path), {"trial": set(), "export": set()}
    for name, read_digests in digests.items():

        def read_blob(digest, read_digests=read_digests):
            read_digests.add(digest)
            return open_input_reader(job.spec.inputs)(digest)

        (directory := tmp_path / name).mkdir()
        with closing(create_task(job.spec, read_blob)) as task:
            if name == "trial":
                assert isinstance(task, TrialExportTask)
                task.run_trial_export(directory)
            else:
                task.export(task.create_weights(), directory)
        assert any(directory.iterdir()) == (name == "export")
    assert digests["trial"] == digests["export"]


EXITING_CLIENT = """
import atexit, pickle, sys, time
from gradcode.errors import GradcodeError

def call_after_finalizers():  # Like a daemon thread whose call the exit has interrupted.
    try:
        task.describe_machine()
    except GradcodeError as error:
        print(error)

atexit.register(call_after_finalizers)

from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.task_process import ProcessTask

spec = pickle.load(sys.stdin.buffer)
task = ProcessTask(spec, open_input_reader(spec.inputs))
task.describe_machine()
task._process.kill_group()
while task._process.get_exit_status() is None:
    time.sleep(0.01)
"""


def test_no_model_process_starts_during_the_exit_of_its_parent(job):
    command = [sys.executable, "-c", EXITING_CLIENT]
    result = subprocess.run(command, input=pickle.dumps(job.spec), capture_output=True, check=True)
    assert result.stderr == b""
    assert result.stdout.decode() == f"job {job.spec.job_id} has ended\n"
