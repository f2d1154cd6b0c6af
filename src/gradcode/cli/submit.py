"""The `submit` and `wait` commands: one job on a running cluster."""

import argparse
import tempfile
import time
from collections.abc import Iterable
from contextlib import ExitStack
from math import inf
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from gradcode.cli.failure_report import FailureReporter
from gradcode.cli.options import (
    ExitStatus,
    load_settings,
    print_coalition_size,
    print_result,
    print_setting_warnings,
)
from gradcode.cli.progress import POLL_SECONDS, ProgressPrinter, is_past_deadline, wait_for_job
from gradcode.cli.verdict import (
    conclude_job,
    preload_export_task,
    print_results,
    read_submitted_ledger,
)
from gradcode.client import Client, ClusterUnavailable
from gradcode.client.export_directory import check_export_directory
from gradcode.client.submission import merge_stored_config, prepare_remote_job, prepare_resumed_spec
from gradcode.jobs.queue import check_job_name
from gradcode.schema.records import JobRecord
from gradcode.schema.status import Event
from gradcode.storage.run_directory import RunDirectory, create_output_directory

VERDICT_TIMEOUT_SECONDS = 10.0


def submit_job(args: argparse.Namespace) -> int:
    check_job_name(args.name)
    output = _create_output(args.output_dir)
    reporter = FailureReporter(output, args.resume)
    with ExitStack() as stack:
        if not args.resume:
            stack.enter_context(reporter)
        settings, client = load_settings(args, args.resume), Client(args.cluster)
        config, first_version, job_id = settings.config, 1, None
        if args.resume:
            stored = client.get_ledger(args.job_id).get_job()
            config, job_id = merge_stored_config(stored, settings), stored.spec.job_id
        job = prepare_remote_job(
            client, config, args.workers, args.resume, args.queue, job_id, args.optional_warm_start
        )
        earlier_status = client.get_status()
        if args.resume:
            first_version += client.get_ledger(job.spec.job_id).saved_version
        print_coalition_size(config.coding)
        print_setting_warnings(job.spec, job.expected_worker_count)
        if args.resume:
            stack.enter_context(reporter)
        job = client.submit(
            replace(job, keeps_stop=args.keep_stop), name=args.name, queue=args.queue
        )
        print_result(f"Submitted job {job.spec.job_id}")
        if not args.wait:
            return ExitStatus.DONE
        results = _follow_job(args, job, output, reporter, earlier_status.events, first_version)
    return print_results(*results, output)


def verify_job_inputs(args: argparse.Namespace) -> int:
    """Compare the settings and inputs with those of args.job_id as a resume does, read-only."""
    settings, client = load_settings(args, may_resume=True), Client(args.cluster)
    stored = client.get_ledger(args.job_id).get_job()
    config = merge_stored_config(stored, settings)
    with tempfile.TemporaryDirectory(prefix="gradcode-") as work_directory:
        prepare_resumed_spec(client, stored.spec, config, Path(work_directory))
    return ExitStatus.DONE


def wait_for_submitted_job(args: argparse.Namespace) -> int:
    output = _create_output(args.output_dir)
    job = Client(args.cluster).get_ledger(args.job).get_job()
    with FailureReporter(output) as reporter:
        results = _follow_job(args, job, output, reporter, (), 1)
    return print_results(*results, output)


def _create_output(path: Path | None) -> RunDirectory | None:
    if path is None:
        return None
    output = RunDirectory(path)
    create_output_directory(output.path)
    check_export_directory(output.model)
    output.check_results()
    return output


def _follow_job(
    args: argparse.Namespace,
    job: JobRecord,
    output: RunDirectory | None,
    reporter: FailureReporter,
    earlier_events: Iterable[Event],
    first_version: int,
) -> tuple[JobRecord, dict[str, Any]]:
    client, polling_client = Client(args.cluster), Client(args.cluster, timeout=0)
    reporter.set_job(polling_client, job)
    with preload_export_task(client, job) as task:
        _wait_for_start(polling_client, job)
        status = wait_for_job(polling_client, job, earlier_events)
    stored = read_submitted_ledger(client, job).get_job()
    if status is None:
        status = client.read_job_status(job.spec.job_id)  # The next job has started.
    reporter.last_status = status
    if stored.needs_verdict:
        # The results reuse the leader's validation if it is in time.
        seconds_left = (stored.export_deadline or inf) - time.time()
        client.wait_for_verdict(job.spec.job_id, min(VERDICT_TIMEOUT_SECONDS, seconds_left / 4))
    return conclude_job(client, job, status, output, first_version, task, args.notice)


def _wait_for_start(client: Client, job: JobRecord) -> None:
    """Return once job has left the queue, or its deadline has passed."""
    printer, job_id = ProgressPrinter(), job.spec.job_id
    while not is_past_deadline(job):
        try:
            if read_submitted_ledger(client, job).get_job().state != "queued":
                break
            printer.print_line(f"job {job_id} is queued; `gradcode jobs` lists the jobs before it")
        except ClusterUnavailable as error:
            printer.print_line(f"waiting for a leader: {error}")
        time.sleep(POLL_SECONDS)
    printer.clear_line()
