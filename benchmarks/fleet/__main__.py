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
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    client, submitted_at = Client(arguments.credentials, timeout=60), time.time()
    while not client.get_ledger().get_job().has_ended:
        if time.time() > submitted_at + arguments.seconds:
            client.stop()
        time.sleep(0.5)
    records = client.list_versions()
    if arguments.output:
        job = client.get_ledger().get_job()
        arguments.output.write_bytes(msgspec.json.encode({"spec": job.spec, "records": records}))
    if records:
        seconds = records[0].metrics.saved_at - submitted_at
        print(f"{submitted_at:.0f} to {time.time():.0f}; the first version took {seconds:.1f} s")
    if len(records) > 1:
        report.print_intervals(records, max(min(arguments.warmup, len(records) // 2), 1))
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
    job.add_argument("--seconds", type=float, default=inf, help="then the job is stopped")
    job.add_argument("--warmup", type=int, default=20, help="versions that are not timed")
    job.add_argument("--output", type=Path, help="a JSON file for the job and its versions")
    load = add_command("load", print_load, "summarize the machines' load files")
    load.add_argument("load_files", type=Path, nargs="+")
    load.add_argument("--start", type=float, default=0, help="a Unix time")
    load.add_argument("--end", type=float, default=inf)
    arguments, options = parser.parse_known_args()
    return arguments.run(arguments, options)


if __name__ == "__main__":
    sys.exit(main())
