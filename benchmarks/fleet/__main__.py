"""Runs and measures a job on separate machines. Unknown options go to the gradcode command."""

import argparse
import subprocess
import sys
import time
from math import inf
from pathlib import Path

import msgspec

from benchmarks.fleet import machines, report
from gradcode.client import Client


def create_credentials(arguments, _):
    machines.create_credentials(machines.read_machines(arguments.fleet), arguments.credentials)


def run_node(arguments, options):
    (machine,) = [m for m in machines.read_machines(arguments.fleet) if m.host == arguments.host]
    return machines.run_node(machine, arguments.credentials, options, arguments.load_file)


def run_job(arguments, options):
    """Stop the job after --seconds, since a fleet is billed while a slow one runs."""
    command = [*machines.GRADCODE, "submit", f"--cluster={arguments.credentials}", *options]
    started_at = time.time()
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    print(f"submit took {time.time() - started_at:.1f} s")
    exit_status = watch_job(arguments, options)
    client = Client(arguments.credentials, timeout=60)
    if not (arguments.keep_running or client.get_ledger().get_job().has_ended):
        client.stop()
    return exit_status


def watch_job(arguments, _):
    client, started_at = Client(arguments.credentials, timeout=60), time.time()
    while time.time() < started_at + arguments.seconds:
        ledger = client.get_ledger()
        if ledger.get_job().has_ended or ledger.saved_version >= arguments.last_version:
            break
        time.sleep(0.5)
    records, job = client.list_versions(), client.get_ledger().get_job()
    if arguments.output:
        arguments.output.write_bytes(msgspec.json.encode({"spec": job.spec, "records": records}))
    if records:
        seconds = records[0].metrics.saved_at - job.submitted_at
        print(f"{started_at:.0f} to {time.time():.0f}; the first version took {seconds:.1f} s")
    if len(records) > 1:
        report.print_intervals(records, max(min(arguments.warmup, len(records) - 1), 1))
    report.print_timeline(client.collect_trace())
    report.print_events(client.get_status())
    return int(not records)


def print_load(arguments, _):
    report.print_load(arguments.load_files, arguments.start, arguments.end)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(required=True)

    def add_command(name, run, summary, *paths):
        command = subparsers.add_parser(name, help=summary, allow_abbrev=False)
        command.set_defaults(run=run)
        for path in paths:
            command.add_argument(path, type=Path)
        return command

    add_command("init", create_credentials, "enroll every machine", "fleet", "credentials")
    node = add_command("node", run_node, "run this machine's node", "fleet", "credentials")
    node.add_argument("--host", required=True)
    node.add_argument("--load-file", required=True)
    job = add_command("job", run_job, "submit a job, wait and report", "credentials")
    job.add_argument("--keep-running", action="store_true", help="do not stop it after the report")
    watch = add_command("watch", watch_job, "wait and report on the running job", "credentials")
    for command in (job, watch):
        command.add_argument("--seconds", type=float, default=inf, help="until the report")
        command.add_argument("--last-version", type=int, default=inf, help="likewise")
        command.add_argument("--warmup", type=int, default=20, help="versions that are not timed")
        command.add_argument("--output", type=Path, help="a JSON file for the job and its versions")
    load = add_command("load", print_load, "summarize the machines' load files")
    load.add_argument("load_files", type=Path, nargs="+")
    load.add_argument("--start", type=float, default=0, help="a Unix time")
    load.add_argument("--end", type=float, default=inf)
    arguments, options = parser.parse_known_args()
    return arguments.run(arguments, options)


if __name__ == "__main__":
    sys.exit(main())
