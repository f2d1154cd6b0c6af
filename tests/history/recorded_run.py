"""A job on a local cluster whose readers, workers and disks are recorded."""

import os
import signal
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from unittest.mock import patch

import psutil
from fleet_specs import create_fitted_spec
from history.power_loss import PowerLoss

from gradcode.client import ClusterUnavailable
from gradcode.errors import InputError
from gradcode.ingest.synthetic import generate_history, write_history
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.pki.credentials import read_cluster_config
from gradcode.storage.mark import DEFAULT_MARK_DIRECTORY, MarkFile
from gradcode.storage.run_directory import COORDINATOR_NAMES
from gradcode.tasks.registry import prepare_inputs
from gradcode.testing.faults import parse_faults
from gradcode.testing.history.checks import CheckOptions, check_history
from gradcode.testing.history.disks import dump_disk, replay_job
from gradcode.testing.history.history import load_history
from gradcode.testing.history.readers import PinnedClient, record_readers
from gradcode.testing.history.rows import Failure, HistoryWriter
from gradcode.testing.local_job import start_job

STALL_TIMEOUT_SECONDS = 90
READ_INTERVAL_SECONDS = 0.1
SETTINGS = [
    "coding.trusted_audits=false",
    "model.parameters=300000",  # Large enough for the bit budget to apply as stated.
    "training.batch_size=128",
    "training.steps=1000000",
    "storage.snapshot_interval=25",
]


class Stall(Exception):
    pass


def create_spec(directory, worker_count, settings=()):
    write_history(directory / "table.parquet", generate_history(40, 200, 0))
    config = load_job_config(None, [*SETTINGS, f"data.path={directory}/table.parquet", *settings])
    return create_fitted_spec(
        "job", config, prepare_inputs(config, directory / "inputs"), worker_count
    )


class RecordedRun:
    def __init__(
        self,
        directory,
        workers,
        relays=0,
        faults=(),
        *,
        sites=1,
        seed=1,
        settings=(),
        bugs=(),
        cluster_type=LocalCluster,
    ):
        """With relays=None, every worker runs a relay."""
        self.directory, self.output_directory = directory, directory / "history"
        self.stall = None
        self.spec = create_spec(directory, workers, settings)
        self._faults = parse_faults({"seed": seed, "faults": faults})
        self.cluster = cluster_type(
            directory / "run",
            workers,
            relays or 0,
            sites,
            self._faults,
            hosted_relays=relays is None,
            preload_modules=["history.preload"],
        )
        self.power = PowerLoss(self.cluster.run.replicas, directory / "shadow")
        search_path = [str(Path(__file__).parents[1]), os.environ.get("PYTHONPATH", "")]
        self._environment = self.power.environment | {
            "PYTHONPATH": os.pathsep.join(filter(None, search_path)),
            "HISTORY_DIRECTORY": str(self.output_directory),
            "PLANTED_BUGS": " ".join(f"{bug.__module__}:{bug.__name__}" for bug in bugs),
        }

    @contextmanager
    def record_job(self):
        """Run the job during the block. A Stall ends the block and is recorded."""
        self.writer = HistoryWriter(self.output_directory, "faults", "injector")
        with closing(self.writer), ExitStack() as stack:
            with patch.dict(os.environ, self._environment):
                stack.enter_context(start_job(self.cluster, self.spec, self._faults))
            operator = self.cluster.get_credentials_directory("operator")
            self._clients = {
                name: PinnedClient(operator, name) for name in ("", *COORDINATOR_NAMES)
            }
            stack.enter_context(
                record_readers(operator, self.output_directory, READ_INTERVAL_SECONDS)
            )
            try:
                self.wait_for_versions()
                yield
            except Stall as stall:
                self.stall = stall
                self.writer.write_rows([Failure("P4", str(stall))])
            for name in self.cluster.names("worker"):
                self.cluster.kill(name, signal.SIGTERM)  # A worker then records its open steps.
        self.dump_disks("final")

    def check_promises(self):
        with suppress(InputError):  # No disk holds the job, which violates P1.
            replay_job(self.cluster.directory, self.output_directory)
        return check_history(load_history([self.output_directory]), CheckOptions())

    def dump_disks(self, label):
        for name in COORDINATOR_NAMES:
            dump_disk(self.cluster.get_data_directory(name), self.output_directory, name, label)

    def wait_until(self, description, function):
        """Return the first true value of function()."""
        deadline, cause = time.monotonic() + STALL_TIMEOUT_SECONDS, ""
        while time.monotonic() < deadline:
            try:
                if value := function():
                    return value
            except ClusterUnavailable as error:
                cause = error
            time.sleep(0.05)
        with suppress(ClusterUnavailable):
            cause = self._clients[""].get_status().activity
        raise Stall(
            f"timeout of {STALL_TIMEOUT_SECONDS} s while waiting for {description}: {cause}"
        )

    def read_ledger(self, name=""):
        return self.wait_until(f"a ledger from {name!r}", self._clients[name].get_ledger)

    def get_leader(self):
        return self.wait_until("a leader", self._clients[""].get_status).leader

    def wait_for_versions(self, version_count=4):
        """The default exceeds the number of steps that can be in flight when a fault starts."""
        version, client = self.read_ledger().saved_version + version_count, self._clients[""]
        self.wait_until(f"version {version}", lambda: client.get_ledger().saved_version >= version)

    def wait_for_replicas(self):
        """Return once all three replicas hold every version that is saved now."""
        for name in COORDINATOR_NAMES:
            self.read_ledger(name)

    def get_etcd_processes(self, name):
        with suppress(psutil.NoSuchProcess):
            return psutil.Process(self.cluster.get_pid(name)).children()
        return []

    def signal_machine(self, name, number):
        """Send the signal to a coordinator and to its etcd member."""
        children = self.get_etcd_processes(name)
        self.cluster.kill(name, number)
        for child in children:
            with suppress(psutil.NoSuchProcess):
                child.send_signal(number)

    def kill_nodes(self, names):
        for name in names:
            self.cluster.kill(name)
        for name in names:
            self.cluster.wait_for_exit(name)

    def delete_mark(self, name):
        """Delete the volatile high-water mark, as a reboot does."""
        cluster = read_cluster_config(self.cluster.get_credentials_directory(name))
        owner = f"{name} of cluster {cluster.cluster_id}"
        mark = MarkFile(DEFAULT_MARK_DIRECTORY, owner, self.cluster.get_data_directory(name))
        mark.close()
        mark.path.unlink()

    def cut_power(self, names):
        self.kill_nodes(names)
        for name in names:
            self.delete_mark(name)
            if (data_directory := self.cluster.get_data_directory(name)).exists():
                self.power.drop_unsynced_writes(data_directory)
