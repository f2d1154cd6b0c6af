"""Runs and measures a job. Unknown options go to the gradcode command."""

import argparse
import subprocess
import sys
import time
from math import inf
from pathlib import Path

from benchmarks.fleet import machines, report
from benchmarks.fleet.measurement import (
    Measurement,
    compute_loads,
    read_measurement,
    write_measurement,
)
from benchmarks.fleet.table import format_table
from gradcode.client import Client
from gradcode.errors import GradcodeError

POLL_SECONDS = 0.25
MAX_TRACED_STEP_COUNT = 64  # The spans of more steps would not fit in a coordinator's buffer.


def create_credentials(arguments, _):
    fleet = machines.read_machines(arguments.fleet)
    machines.create_credentials(fleet, arguments.credentials, arguments.port)


def run_node(arguments, options):
    (machine,) = [m for m in machines.read_machines(arguments.fleet) if m.host == arguments.host]
    return machines.run_node(machine, arguments.credentials, options, arguments.load_file)


def run_job(arguments, options):
    """Stop the job after the report, since a fleet is billed while a slow one runs."""
    command = [*machines.GRADCODE, "submit", f"--cluster={arguments.credentials}", *options]
    started_at = time.time()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    print(f"`submit` took {time.time() - started_at:.1f} s.", flush=True)
    try:
        return watch_job(arguments, options)
    finally:
        client = Client(arguments.credentials, timeout=60)
        if not (arguments.keep_running or client.get_ledger().get_job().has_ended):
            client.stop()


def run_local_job(arguments, options):
    """`train` ends its cluster with its job, so the job is longer than the measurement."""
    if arguments.last_version == inf and arguments.seconds == inf:
        sys.exit("train needs --last-version or --seconds")
    command = [*machines.GRADCODE, "train", f"--output-dir={arguments.credentials}", "--steps=5000"]
    with subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL) as process:
        try:
            while not _has_running_job(arguments.credentials):
                if process.poll() is not None:
                    sys.exit(f"gradcode train exited with status {process.returncode}")
                time.sleep(POLL_SECONDS)
            return watch_job(arguments, options)
        finally:
            process.terminate()


def _has_running_job(directory):
    try:
        status = Client(directory, timeout=1).get_status()
    except GradcodeError:  # The run's directory or its cluster does not exist yet.
        return False
    return bool(status.leader and status.job and not status.job.has_ended)


def _wait_for_version(client, version, deadline):
    """Return the ledger once version is saved, the job has ended or deadline has passed."""
    while True:
        ledger = client.get_ledger()
        if ledger.get_job().has_ended or ledger.saved_version >= version or time.time() > deadline:
            return ledger
        time.sleep(POLL_SECONDS)


def watch_job(arguments, _):
    client, deadline = Client(arguments.credentials, timeout=60), time.time() + arguments.seconds
    _wait_for_version(client, arguments.warmup, deadline)
    first_trace, first_version = client.collect_trace(1), client.get_ledger().saved_version + 1
    ledger = _wait_for_version(client, arguments.last_version, deadline)
    job, versions = ledger.get_job(), range(first_version, ledger.saved_version + 1)
    trace = client.collect_trace(min(max(len(versions), 1), MAX_TRACED_STEP_COUNT))
    traced_at, records = time.time(), client.list_versions()
    if not records:
        print(f"No version was saved: {client.get_status().activity}")
        return 1
    idle_seconds = traced_at - records[-1].metrics.saved_at if job.has_ended else 0
    loads = compute_loads(first_trace, trace, idle_seconds) if versions else []
    measurement = Measurement(records, trace, loads)
    if arguments.output:
        write_measurement(arguments.output, measurement)
    print(format_table(measurement, versions, versions, arguments.link_mb_s), end="\n\n```\n")
    print(f"the first version took {records[0].metrics.saved_at - job.submitted_at:.1f} s")
    report.print_intervals(records, versions)
    report.print_events(client.get_status())
    print("```")
    return 0


def print_table(arguments, _):
    core_counts = dict.fromkeys(("worker", "relay"), arguments.worker_cores)
    core_counts["coordinator"] = arguments.coordinator_cores
    measurement = read_measurement(arguments.prefix, core_counts)
    traced_versions = arguments.traced or arguments.versions
    print(format_table(measurement, arguments.versions, traced_versions, arguments.link_mb_s))


def print_load(arguments, _):
    report.print_load(arguments.load_files, arguments.start, arguments.end)


def parse_versions(text):
    first, last = map(int, text.split(":"))
    return range(first, last + 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)

    def add_command(name, run, summary, *paths):
        command = subparsers.add_parser(name, help=summary, allow_abbrev=False)
        command.set_defaults(run=run)
        for path in paths:
            command.add_argument(path, type=Path)
        return command

    init = add_command("init", create_credentials, "enroll every machine", "fleet", "credentials")
    init.add_argument("--port", type=int, default=7400, help="each coordinator's first of six")
    node = add_command("node", run_node, "run this machine's node", "fleet", "credentials")
    node.add_argument("--host", required=True)
    node.add_argument("--load-file", required=True)
    job = add_command("job", run_job, "submit a job, wait and report", "credentials")
    job.add_argument("--keep-running", action="store_true", help="do not stop it after the report")
    watch = add_command("watch", watch_job, "wait and report on the running job", "credentials")
    train = add_command("train", run_local_job, "train on this machine, report and interrupt it")
    train.add_argument("credentials", type=Path, metavar="directory", help="of the run")
    for command in (job, watch, train):
        command.add_argument("--seconds", type=float, default=inf, help="until the report")
        command.add_argument("--last-version", type=int, default=inf, help="likewise")
        command.add_argument("--warmup", type=int, default=20, help="versions that are not timed")
        command.add_argument("--output", metavar="PREFIX", help="of three files for `table`")
    table = add_command("table", print_table, "print the table of the files of --output", "prefix")
    options = {"type": parse_versions, "metavar": "FIRST:LAST"}
    table.add_argument("--versions", required=True, help="those that were timed", **options)
    table.add_argument("--traced", help="the versions whose spans count (default: all)", **options)
    for role, count in (("worker", 4), ("coordinator", 8)):
        table.add_argument(
            f"--{role}-cores", type=int, default=count, help="if the file lacks them"
        )
    for command in (job, watch, train, table):
        command.add_argument("--link-mb-s", type=float, help="a worker's link, for its bound")
    load = add_command("load", print_load, "summarize the machines' load files")
    load.add_argument("load_files", type=Path, nargs="+")
    load.add_argument("--start", type=float, default=0, help="a Unix time")
    load.add_argument("--end", type=float, default=inf)
    arguments, options = parser.parse_known_args()
    return arguments.run(arguments, options)


if __name__ == "__main__":
    sys.exit(main())
