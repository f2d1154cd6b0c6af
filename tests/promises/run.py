"""One scenario on real processes in network namespaces, with recorded clients."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from itertools import islice
from pathlib import Path
from unittest.mock import patch

from history.namespaces import PartitionableCluster
from history.power_loss import PowerLoss
from history.recorded_run import RecordedRun, Stall

from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.storage.run_directory import COORDINATOR_NAMES
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.testing import leader_faults
from gradcode.testing.faults import parse_faults
from gradcode.testing.history.checks import CheckOptions, check_history
from gradcode.testing.history.history import load_history
from gradcode.testing.history.readers import PinnedClient
from gradcode.testing.history.rows import HistoryWriter
from gradcode.testing.local_job import iterate_clean_digests
from promises import preload
from promises.faults import PromiseFaults
from promises.operators import Operator
from promises.readers import Reader, run_command
from promises.record import Record
from promises.tables import write_covariates, write_history

SITE_COUNT = 3
REFERENCE_WORKER_COUNT = 480  # The digests must not depend on the fleet.
REPLAYED_VERSION_COUNT = 5
SETTINGS = [
    "coding.trusted_audits=false",
    "training.decay_steps=2000",
    'data.future_columns=["promotion"]',
    "data.open_column=is_open",
]


class EthernetCluster(PartitionableCluster):
    mtu = 9000

    def set_faults(self, faults):
        """Unlike the constructor, this accepts the names of workers that join later."""
        self._faults = faults


class PromiseRun(RecordedRun):
    """Has the interface that the faults of history/ need, for any number of jobs."""

    def __init__(self, directory, scenario, seed):
        self.directory, self.output_directory = directory, directory / "history"
        self.scenario, self.seed = scenario, seed
        self.record, self.is_ending = Record(directory / "record.jsonl"), threading.Event()
        self.latest_version, self._version_counts = ("", 0), {}
        self.history_table = write_history(directory / "history.csv")
        self.covariate_table = write_covariates(directory / "covariates.csv")
        modules = ["gpu.preload_driver"] * bool(scenario.gpu_names)
        self.cluster = EthernetCluster(
            directory / "run",
            scenario.worker_count,
            0,
            SITE_COUNT,
            parse_faults({"faults": []}),
            hosted_relays=True,
            preload_modules=[*modules, leader_faults.PRELOAD_MODULE, "history.preload"],
            devices=dict.fromkeys(scenario.gpu_names, "cuda"),
        )
        self.cluster.set_faults(parse_faults({"seed": seed, "faults": scenario.node_faults}))
        self.operator_directory = self.cluster.get_credentials_directory("operator")
        self.power = PowerLoss(self.cluster.run.replicas, directory / "shadow")

    def list_settings(self, variant, covariate_table):
        tables = f"data.path={self.history_table}", f'data.covariate_paths=["{covariate_table}"]'
        return [*SETTINGS, *tables, *self.scenario.settings, f"seed={self.seed + variant}"]

    def has_all_workers(self):
        names = {node.name for node in self._clients[""].get_status().nodes}
        return names >= set(self.cluster.names("worker"))

    def count_versions(self):
        ledger = self._clients[""].get_ledger()
        if ledger.job:
            self._version_counts[ledger.job.spec.job_id] = ledger.saved_version
        return sum(self._version_counts.values())

    def wait_for_versions(self, version_count=4):
        expected_count = self.wait_until("a ledger", lambda: [self.count_versions()])[0]
        expected_count += version_count
        self.wait_until("more versions", lambda: self.count_versions() >= expected_count)

    @contextmanager
    def start_cluster(self):
        patches = [preload.note_features, *self.scenario.patches]
        environment = (self.power.environment if self.scenario.has_power_loss else {}) | {
            "PYTHONPATH": str(Path(__file__).parents[1]),
            "HISTORY_DIRECTORY": str(self.output_directory),
            "PLANTED_BUGS": " ".join(f"{item.__module__}:{item.__name__}" for item in patches),
        }
        self.writer = HistoryWriter(self.output_directory, "faults", "injector")
        with closing(self.writer), ExitStack() as stack:
            with patch.dict(os.environ, environment):
                stack.enter_context(self.cluster)
            self._clients = {
                name: PinnedClient(self.operator_directory, name)
                for name in ("", *COORDINATOR_NAMES)
            }
            self.readers = {name: Reader(self, client) for name, client in self._clients.items()}
            self.wait_until("the workers", self.has_all_workers)
            yield

    @contextmanager
    def repeat_calls(self, calls):
        """Repeat each function of calls, after its interval in seconds, until the block ends."""

        def repeat_call(function, interval_seconds):
            while not self.is_ending.wait(interval_seconds):
                function()

        with ThreadPoolExecutor(len(calls)) as executor:
            futures = [executor.submit(repeat_call, *call) for call in calls]
            try:
                yield
            finally:
                self.is_ending.set()
        for future in futures:
            future.result()

    def list_reads(self):
        any_reader = self.readers[""]
        reads = [(any_reader.read_status, 0.3), (any_reader.export_model, 10)]
        for reader in map(self.readers.get, COORDINATOR_NAMES):
            reads += [(reader.read_ledger, 0.15), (reader.list_jobs, 0.5)]
            reads += [(reader.list_versions, 1), (reader.read_weights, 15)]
        return reads

    def apply_faults(self, seconds):
        """Apply the scenario's kinds in seeded order, each once before any is repeated."""
        faults, kinds, deadline = PromiseFaults(self, self.seed), [], time.monotonic() + seconds
        self.wait_for_versions()
        self.spec = self.read_ledger().job.spec
        while time.monotonic() < deadline:
            all_kinds = self.scenario.fault_kinds
            kinds = kinds or faults.random.sample(all_kinds, len(all_kinds))
            started_at = time.monotonic()
            faults.apply_fault(kind := kinds.pop())
            self.record.add_row(
                "fault", kind=kind, invoked_at=started_at, ended_at=time.monotonic()
            )

    def repeat_until_served(self, read, *arguments):
        self.wait_until(read.__name__, lambda: read(*arguments)["outcome"] != "unavailable")

    def list_final_jobs(self, name=""):
        return self.wait_until("the jobs", lambda: self.readers[name].list_jobs().get("jobs"))

    def read_final_state(self):
        """End every job, restart all coordinators, and read every job from each of them."""
        operator = Operator(self, "final")
        for job in reversed(self.list_final_jobs()):
            if job["state"] in ("queued", "running"):
                self.repeat_until_served(operator.stop_job, job["job_id"])
        self.list_final_jobs()
        for name in self.cluster.names("worker"):
            self.cluster.kill(name, signal.SIGTERM)  # A worker then records its open steps.
        (self.cut_power if self.scenario.has_power_loss else self.kill_nodes)(COORDINATOR_NAMES)
        self.dump_disks("final")
        for name in COORDINATOR_NAMES:
            self.cluster.start_node(name)
        self.record.add_row("restart", invoked_at=time.monotonic())
        for name in COORDINATOR_NAMES:
            self.repeat_until_served(self.readers[name].read_ledger)
            for job in self.list_final_jobs(name):
                if job["version"]:
                    self.repeat_until_served(self.readers[name].list_versions, job["job_id"])
                    key = job["job_id"], job["version"]
                    self.repeat_until_served(self.readers[name].read_weights, *key)

    def replay_versions(self):
        job_id, version = self.latest_version
        versions = f"--versions={max(1, version - REPLAYED_VERSION_COUNT)}:"

        def call():
            run_command("replay", self.cluster.directory, f"--job={job_id}", versions)

        if version:
            self.record.record_call("replay", call, job_id=job_id)

    def add_reference_digests(self):
        """Train each variant of the submitted jobs in this process, from the unchanged tables."""
        calls = [row for row in self.record.rows if row["type"] == "call"]
        variants = {
            row["request"]["name"]: row["request"]["variant"]
            for row in calls
            if row["operation"] == "submit"
        }
        jobs = [job for row in calls for job in row.get("jobs", ()) if job["name"] in variants]
        for variant in {variants[job["name"]] for job in jobs}:
            config = load_job_config(None, self.list_settings(variant, self.covariate_table))
            inputs = prepare_inputs(config, self.directory / "reference-inputs")
            spec = create_job_spec("reference", config, inputs, REFERENCE_WORKER_COUNT)
            digests = iterate_clean_digests(spec, create_task(spec, open_input_reader(inputs)))
            count = max(job["version"] for job in jobs if variants[job["name"]] == variant)
            self.record.add_row("reference", variant=variant, digests=list(islice(digests, count)))

    def add_frame_verdicts(self):
        """Only the workers' frames show their traffic and signatures. history/ checks those."""
        report = check_history(load_history([self.output_directory]), CheckOptions())
        for promise in ("P5", "P6", "P8", "P9"):
            count, violations = report.checked_counts[promise], report.violations[promise]
            self.record.add_row("frames", promise=promise, count=count, violations=violations)

    def run_scenario(self, seconds):
        scenario = self.scenario
        self.record.add_row(
            "scenario",
            liars=scenario.list_liars(),
            initial_liars=scenario.list_initial_liars(),
            clock_offset=time.time() - time.monotonic(),
            bit_budget=scenario.bit_budget,
            keeps_all_versions=scenario.keeps_all_versions,
            expected_features=scenario.expected_features,
        )
        with self.start_cluster():
            try:
                scenario.run_workload(self, seconds)
                self.read_final_state()
                has_ended = True
            except Stall as stall:
                self.record.add_row("stall", message=str(stall))
                has_ended = False
        features = (self.cluster.directory / preload.FEATURE_FILE).read_text().splitlines()
        self.record.add_row("features", names=sorted(set(features)))
        for path in sorted(self.cluster.run.logs.iterdir()):
            text = path.read_text()
            tracebacks = [part[:3000].split("\n{")[0] for part in text.split("Traceback (most")[1:]]
            self.record.add_row("log", name=path.stem, tracebacks=tracebacks)
        if has_ended:
            self.replay_versions()
            self.add_frame_verdicts()
        self.add_reference_digests()
