"""Several jobs, resumes and deletions under coordinator faults, with a model of what must be kept.

`python -m history.lifecycle_run SEED ROUND_COUNT` checks one random schedule.
"""

import random
import shutil
import signal
import sys
import tempfile
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from blake3 import blake3
from cli.cli_fixtures import SMALL_JOB, WORKER_COUNT, wait_until
from history.namespaces import PartitionableCluster

from gradcode import Client
from gradcode.cli.main import main as run_gradcode
from gradcode.errors import GradcodeError
from gradcode.pki.credentials import read_cluster_config
from gradcode.storage.mark import DEFAULT_MARK_DIRECTORY, MarkFile
from gradcode.storage.run_directory import COORDINATOR_NAMES

FAULT_KINDS = ["crash", "reboot", "replace_disk", "pause", "partition"]
PRELOAD_MODULES = ["history.preload_namespaces"]
KEEP_JOBS = 2  # The default of storage.keep_jobs.


@dataclass
class ExpectedJob:
    options: list[str]
    keep_versions: int | None
    job_id: str = ""
    step_count: int = 0
    first_promised_version: int = 1
    observed_version: int = 0
    records: list = field(default_factory=list)


class LifecycleRun:
    def __init__(self, cluster, directory, seed):
        self._cluster, self._directory = cluster, directory
        self._random = random.Random(seed)
        self._client = Client(cluster.run.credentials, timeout=120)
        self._jobs = []  # The undeleted ones, in the order of their latest starts.
        (directory / "job.toml").write_text(SMALL_JOB)

    def run_round(self, fault_kind):
        """One coordinator misses the end of a job and two more operations."""
        self._start_new_job()
        name, other_name = self._random.sample(COORDINATOR_NAMES, 2)
        # A replica whose disk is still current must form a majority with either peer.
        is_other_killed = fault_kind not in ("reboot", "replace_disk")
        print(f"{fault_kind} of {name}")
        with self._inject_fault(fault_kind, name):
            self._wait_for_job()
            operations = [self._start_new_job, self._resume_job, self._delete_job]
            for operation in self._random.sample(operations, 2):
                operation()
                self._wait_for_job()
            self._wait_for_deletions(set(COORDINATOR_NAMES) - {name})
            if is_other_killed:
                self._cluster.kill(other_name)
        if is_other_killed:
            self._wait_for_voters(set(COORDINATOR_NAMES) - {other_name})
            self._check_cluster()
            self._cluster.start_node(other_name)
        self._wait_for_voters(set(COORDINATOR_NAMES))
        self._check_cluster()
        for disk_name in COORDINATOR_NAMES:
            self._check_disk(self._cluster.get_data_directory(disk_name))

    @contextmanager
    def _inject_fault(self, kind, name):
        cluster, directory = self._cluster, self._cluster.get_data_directory(name)
        if kind == "partition":
            cluster.cut_links([name], COORDINATOR_NAMES)
            yield
            cluster.heal_network()
        elif kind == "pause":
            cluster.kill(name, signal.SIGSTOP)
            yield
            cluster.kill(name, signal.SIGCONT)
        else:
            cluster.kill(name)
            cluster.wait_for_exit(name)
            if kind == "replace_disk":
                shutil.rmtree(directory)
            if kind != "crash":
                config = read_cluster_config(cluster.get_credentials_directory(name))
                owner = f"{name} of cluster {config.cluster_id}"
                mark = MarkFile(DEFAULT_MARK_DIRECTORY, owner, directory.resolve())
                mark.close()
                mark.path.unlink()
            yield
            cluster.start_node(name)

    def _start_new_job(self):
        """Jobs with equal tables share their inputs and payloads."""
        table_seed, keep_versions = self._random.randrange(3), self._random.choice([None, 2, 6])
        table = self._directory / f"{table_seed}.csv"
        run_gradcode(["generate", str(table), "--series=8", "--days=200", f"--seed={table_seed}"])
        settings = ["training.decay_steps=100", "training.quality_gate=false"]
        settings += [f"storage.keep_versions={keep_versions}"] * bool(keep_versions)
        settings += ["training.validation_interval=5"] * self._random.randrange(2)
        options = [f"--data={table}", *(f"--set={setting}" for setting in settings)]
        self._submit_job(ExpectedJob(options, keep_versions))

    def _resume_job(self):
        job = self._jobs.pop(index := self._random.randrange(len(self._jobs)))
        is_earlier = index < len(self._jobs)  # Release 0.2.0 has no `submit --job`.
        self._submit_job(job, "--resume", *[f"--job={job.job_id}"] * is_earlier)

    def _submit_job(self, job, *options):
        job.step_count += self._random.randrange(3, 15)
        arguments = [f"--cluster={self._cluster.run.credentials}", f"--workers={WORKER_COUNT}"]
        arguments += [f"--steps={job.step_count}", *job.options, *options]
        assert run_gradcode(["submit", str(self._directory / "job.toml"), *arguments]) == 0
        job.job_id = self._client.get_ledger().job.spec.job_id
        self._jobs.append(job)
        first_kept = job.step_count - (job.keep_versions or job.step_count) + 1
        job.first_promised_version = max(job.first_promised_version, first_kept)
        for earlier in self._jobs[:-KEEP_JOBS]:
            earlier.first_promised_version = earlier.step_count

    def _delete_job(self):
        if len(self._jobs) > 1:
            index = self._random.choice([0, -2, -1])
            print(f"deletion of {self._jobs[index].job_id}")
            self._client.delete_job(self._jobs.pop(index).job_id)

    def _wait_for_job(self):
        job = self._jobs[-1]

        def has_finished():
            ledger = self._client.get_ledger(job.job_id)
            assert ledger.saved_version >= job.observed_version
            job.observed_version = ledger.saved_version
            return ledger.job.state == "finished"

        wait_until(has_finished)
        self._check_records(job)

    def _wait_for_deletions(self, names):
        def list_stored_ids(name):
            paths = self._cluster.get_data_directory(name).glob("snapshots/*/*")
            return {path.parent.name for path in paths}

        job_ids = {job.job_id for job in self._jobs}
        wait_until(lambda: all(list_stored_ids(name) <= job_ids for name in names))

    def _wait_for_voters(self, names):
        def list_voters():
            items = self._client.get_status().coordinators
            return {item.name for item in items if item.state in ("leader", "follower")}

        wait_until(lambda: list_voters() == names)

    def _check_records(self, job):
        records = self._client.list_versions(job_id=job.job_id)
        assert (len(records), records[: len(job.records)]) == (job.step_count, job.records)
        job.records = records

    def _list_first_versions(self):
        return {item.job_id: item.first_exportable_version for item in self._client.list_jobs()}

    def _check_cluster(self):
        first_versions = self._list_first_versions()
        assert first_versions.keys() == {job.job_id for job in self._jobs}
        for job in self._jobs:
            self._check_records(job)
            assert first_versions[job.job_id] <= job.first_promised_version, job.job_id
            for record in job.records[first_versions[job.job_id] - 1 :]:
                self._check_version(job, record)
            self._client.export(self._directory / "model", job_id=job.job_id)

    def _check_version(self, job, record):
        try:
            weights = self._client.read_weights(record.version, job.job_id)
        except GradcodeError:
            # Retention may have dropped a version since it was listed, but no promised one.
            if (
                record.version
                < self._list_first_versions()[job.job_id]
                <= job.first_promised_version
            ):
                return
            raise
        assert blake3(weights.tobytes()).hexdigest() == record.model_digest

    def _check_disk(self, directory):
        """Once a replica has caught up, its disk alone holds every final model."""

        def has_final_models():
            with suppress(GradcodeError):
                for job in self._jobs:
                    Client(directory, single_replica=True).read_weights(job.step_count, job.job_id)
                return True
            return False

        wait_until(has_final_models)


def main():
    seed, round_count = map(int, sys.argv[1:])
    directory = Path(tempfile.mkdtemp(prefix="lifecycle-"))
    print(f"after a failure, the logs stay in {directory}")
    with PartitionableCluster(
        directory / "cluster", WORKER_COUNT, preload_modules=PRELOAD_MODULES
    ) as cluster:
        run = LifecycleRun(cluster, directory, seed)
        for kind in random.Random(seed).choices(FAULT_KINDS, k=round_count):
            run.run_round(kind)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
