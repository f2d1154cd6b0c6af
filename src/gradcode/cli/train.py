"""The `train` command: one job on a local cluster."""

import argparse
import resource
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager, suppress
from math import inf
from typing import TYPE_CHECKING

from msgspec.structs import replace

from gradcode.cli.failure_report import FailureReporter, NodesExited
from gradcode.cli.job_commands import DEFAULT_WORKER_COUNT
from gradcode.cli.options import (
    check_new_job_settings,
    print_coalition_size,
    print_setting_warnings,
)
from gradcode.cli.page_readers import wait_for_page_readers
from gradcode.cli.progress import ProgressPrinter, wait_for_job
from gradcode.cli.verdict import conclude_job, preload_export_task, print_results
from gradcode.client import submission
from gradcode.client.base import RETRY_SECONDS, create_request_id
from gradcode.client.client import Client, ClusterUnavailable
from gradcode.client.export import compute_store_deadline
from gradcode.client.export_directory import check_export_directory
from gradcode.client.provenance import Provenance
from gradcode.client.stored import check_replicas_are_current
from gradcode.client.verification import check_resumed_run
from gradcode.common.formatting import format_names
from gradcode.errors import GradcodeError, InputError
from gradcode.job_file import JobSettings
from gradcode.jobs.export_archive import add_export_archive
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.planning.fleet import choose_relay_count
from gradcode.planning.resources import check_resources
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, JobSpec, choose_code, create_job_spec
from gradcode.schema.ledger import Ledger
from gradcode.schema.records import JobRecord
from gradcode.schema.status import HEALTHY_STATES, ClusterStatus, Event
from gradcode.schema.task import Task
from gradcode.storage.decisions import MAJORITY
from gradcode.storage.etcd_process import EXIT_PREFIX
from gradcode.storage.offline import OfflineLog, UnreadableLog
from gradcode.storage.run_directory import COORDINATOR_NAMES, RunDirectory
from gradcode.stores.blobs import has_remote_dataset
from gradcode.tasks.registry import prepare_new_inputs

if TYPE_CHECKING:
    from gradcode.testing.faults import FaultFile

LOG_TAIL_LINE_COUNT = 12
INJECTOR_EXIT_SECONDS = 2.0
SLOW_START_SECONDS = 15.0
START_TIMEOUT_SECONDS = 600.0
VERDICT_TIMEOUT_SECONDS = 600.0
MIN_SNAPSHOT_TIMEOUT_SECONDS = 3.0
SNAPSHOT_SECONDS_PER_PARAMETER = 2e-7


def train_locally(settings: JobSettings, args: argparse.Namespace) -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    config = settings.config
    deadline = submission.resolve_deadline(config)
    faults = None
    if args.faults is not None:
        from gradcode.testing.faults import load_fault_file

        faults = load_fault_file(args.faults)
    run = RunDirectory(args.output_dir)
    if not run.list_data_directories():
        choose_code(config)  # Fails before the directory is created.
    check_export_directory(run.model)
    run.check_results()
    with run.hold_lock(), ExitStack() as stack:
        client = Client(run.path)
        ledger = _read_stored_ledger(run)
        check_replicas_are_current(run)  # A local run has no --accept-data-loss.
        reporter = FailureReporter(run, is_resume=ledger.job is not None)
        if ledger.job is not None:
            config = submission.merge_stored_config(ledger.job, settings)
            deadline = deadline or submission.resolve_deadline(config)
        else:  # The results of a stored job stay until it resumes.
            check_new_job_settings(settings)
            stack.enter_context(reporter)
        previous_count = ledger.job.expected_worker_count if ledger.job else DEFAULT_WORKER_COUNT
        worker_count = args.workers or previous_count
        if args.sites > worker_count:
            raise InputError(f"--sites {args.sites} exceeds the {worker_count} workers")
        spec = _prepare_spec(config, run, ledger, worker_count, args.optional_warm_start)
        spec = add_export_archive(spec, run.inputs)
        provenance = submission.read_warm_start_provenance(config)
        job = submission.create_job_record(spec, worker_count, deadline, provenance)
        status = task = None
        if (step_count := job.target_version - ledger.saved_version) > 0:
            relay_count = args.relays
            if relay_count is None:
                parameter_count = spec.inputs.parameter_count
                relay_count = choose_relay_count(worker_count, args.sites, parameter_count)
            check_resources(spec, worker_count, relay_count, step_count, run.path)
            if ledger.saved_version and config.model.factory:
                check_resumed_run(run, spec)
            cluster = LocalCluster(
                run,
                worker_count,
                relay_count,
                args.sites,
                faults,
                etcd_path=args.etcd,
            )
            print(
                f"Training {spec.inputs.parameter_count:,} parameters from version "
                f"{ledger.saved_version} to {job.target_version} on {worker_count} workers and "
                f"{relay_count} relays",
                file=sys.stderr,
            )
            print_coalition_size(config.coding)
            print_setting_warnings(spec, worker_count)
            earlier_events = client.get_status().events if ledger.job else []
            if ledger.job is not None:
                stack.enter_context(reporter)
            job = replace(job, submission_id=create_request_id())
            status, task = _run_job(cluster, job, provenance, faults, earlier_events, reporter)
        else:
            print(f"Version {ledger.saved_version} is already saved", file=sys.stderr)
        results = conclude_job(
            client, job, status, run, ledger.saved_version + 1, task, args.notice
        )
    return print_results(*results, run)


def _read_stored_ledger(run: RunDirectory) -> Ledger:
    """Include a job whose submission has reached only one disk, since the recovery keeps it."""
    directories = run.list_data_directories()
    ledger = Client(run.path, single_replica=True).get_ledger() if directories else Ledger()
    for directory in directories if ledger.job is None else ():
        with suppress(UnreadableLog):
            client = Client(directory, single_replica=True)
            ledger = replace(ledger, job=ledger.job or client.get_ledger().job)
    if ledger.job is not None and not OfflineLog(directories).has_majority():
        raise InputError(
            f"{run.replicas} holds fewer than two complete replicas, so the job cannot resume; "
            "restore another one, or read the model with `export --single-replica`"
        )
    return ledger


def _relocate_inputs(inputs: JobInputs, run: RunDirectory) -> JobInputs:
    """The location is relative to the nodes' working directory, so that the run can move."""
    return replace(inputs, location=run.inputs.name)


def _prepare_spec(
    config: JobConfig,
    run: RunDirectory,
    ledger: Ledger,
    worker_count: int,
    is_warm_start_optional: bool,
) -> JobSpec:
    if ledger.job is None:
        inputs = _relocate_inputs(
            prepare_new_inputs(config, run.inputs, is_warm_start_optional), run
        )
        return create_job_spec(submission.create_job_id(), config, inputs, worker_count)
    stored = ledger.job.spec
    group_count = stored.count_worker_groups(worker_count)
    if worker_count < group_count * stored.min_group_size:
        raise InputError(
            f"--workers {worker_count} is too few to resume job {stored.job_id}: each of its "
            f"{group_count} groups needs {stored.min_group_size} workers"
        )
    spec = submission.prepare_resumed_spec(Client(run.path), stored, config, run.inputs)
    return replace(spec, inputs=_relocate_inputs(spec.inputs, run))


def _run_job(
    cluster: LocalCluster,
    job: JobRecord,
    provenance: Provenance | None,
    faults: "FaultFile | None",
    earlier_events: list[Event],
    reporter: FailureReporter,
) -> tuple[ClusterStatus | None, Task | None]:
    with cluster:
        print(f"Status page: {cluster.get_status_url(COORDINATOR_NAMES[0])}", file=sys.stderr)
        client = Client(cluster.run.credentials, timeout=0)
        _submit_when_available(cluster, client, job, provenance)
        # The nodes have exited by the time of a report, so a retry would wait in vain.
        reporter.set_job(Client(cluster.directory, timeout=0), job)
        _check_running_count(cluster, "worker", 1)
        with _start_injector(faults, cluster) as is_injecting:

            def check_health() -> None:
                if not is_injecting():  # Otherwise a restart may be due.
                    _check_running_count(cluster, "coordinator", len(COORDINATOR_NAMES) // 2 + 1)

            with preload_export_task(cluster.client, job) as task:
                status = wait_for_job(client, job, earlier_events, check_health)
        if status and status.job and status.job.state != "running":
            _wait_before_shutdown(cluster, client, job, status)
        return status, task


def _wait_before_shutdown(
    cluster: LocalCluster, client: Client, job: JobRecord, status: ClusterStatus
) -> None:
    """These waits leave the export half of the time that training.deadline reserves for it."""

    def get_seconds_left() -> float:
        return max((compute_store_deadline(job) or inf) - time.time(), 0)

    spec, version = job.spec, status.saved_version
    if version and spec.config.training.validation_interval:  # The last version may be the best.
        # The export needs this validation too, and can save time only by giving up on a store.
        timeout = get_seconds_left() if has_remote_dataset(spec.inputs) else inf
        timeout = min(VERDICT_TIMEOUT_SECONDS, timeout)
        Client(cluster.run.credentials).wait_for_verdict(spec.job_id, timeout)
    if version:  # Without this snapshot, every export applies the payloads since the previous one.
        seconds = SNAPSHOT_SECONDS_PER_PARAMETER * spec.inputs.parameter_count
        timeout = min(MIN_SNAPSHOT_TIMEOUT_SECONDS + seconds, get_seconds_left())
        cluster.wait_for_snapshot(spec.job_id, version, timeout)
    names = [item.name for item in status.coordinators if item.state in HEALTHY_STATES]
    wait_for_page_readers(client, map(cluster.get_status_url, names), get_seconds_left())


def _submit_when_available(
    cluster: LocalCluster, client: Client, job: JobRecord, provenance: Provenance | None
) -> None:
    printer, start_time = ProgressPrinter(), time.monotonic()
    while True:
        try:
            submission.upload_evidence(client, provenance)
            client.submit(job, submission_id=job.submission_id)
            return printer.clear_line()
        except ClusterUnavailable as error:
            _check_running_count(cluster, "coordinator", len(COORDINATOR_NAMES))
            if (elapsed_seconds := time.monotonic() - start_time) > SLOW_START_SECONDS:
                is_crashing = str(error).count(EXIT_PREFIX) >= MAJORITY
                if is_crashing or elapsed_seconds > START_TIMEOUT_SECONDS:
                    printer.clear_line()
                    message = f"the cluster has not started in {elapsed_seconds:.0f} s"
                    raise GradcodeError(f"{message}{_describe_limits()}: {error}") from None
                printer.print_line(str(error))
        time.sleep(RETRY_SECONDS)


def _describe_limits() -> str:
    """Name the resource limits that are too low for etcd, which maps 10 GiB for its database."""
    clauses = [
        f" under `ulimit -{flag} {limit // unit}` (etcd needs about {minimum // unit})"
        for flag, kind, unit, minimum in [
            ("n", resource.RLIMIT_NOFILE, 1, 256),
            ("v", resource.RLIMIT_AS, 1024, 16 << 30),
        ]
        if 0 <= (limit := resource.getrlimit(kind)[0]) < minimum
    ]
    return " and".join(clauses)


def _check_running_count(cluster: LocalCluster, role: str, minimum: int) -> None:
    names = cluster.names(role)
    exited_names = [name for name in names if not cluster.is_running(name)]
    if len(names) - len(exited_names) < minimum:
        log_file = cluster.run.get_log_file(exited_names[0])
        lines = log_file.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
        summary = (
            f"{len(exited_names)} of {len(names)} {role}s have exited ({format_names(exited_names)}"
            f"); the same command resumes the job. See {log_file}."
        )
        raise NodesExited(exited_names, summary, "\n".join(lines))


@contextmanager
def _start_injector(
    faults: "FaultFile | None", cluster: LocalCluster
) -> Iterator[Callable[[], bool]]:
    """Yield a function that tells whether faults are pending, and raises the injector's error."""
    if faults is None:
        yield lambda: False
        return
    from gradcode.testing.injector import inject_faults

    stop = threading.Event()
    outcome: Future[bool] = Future()

    def run_injector() -> None:
        try:
            inject_faults(faults, cluster, stop)
            outcome.set_result(False)
        except Exception as error:
            outcome.set_exception(error)

    # A daemon thread, because it may be blocked in a request to a cluster that has no leader.
    thread = threading.Thread(target=run_injector, name="injector", daemon=True)
    thread.start()
    try:
        yield lambda: not outcome.done() or outcome.result()
    finally:
        stop.set()
        thread.join(INJECTOR_EXIT_SECONDS)
