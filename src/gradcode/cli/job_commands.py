"""The commands that control jobs: train, submit, stop, jobs and readmit."""

import argparse
import sys
import time
from pathlib import Path

from gradcode.cli.options import (
    ExitStatus,
    Subparsers,
    add_cluster_option,
    add_command,
    add_job_options,
    create_integer_type,
    load_settings,
    parse_positive_integer,
    print_coalition_size,
    print_json,
    use_all_cores,
)
from gradcode.errors import InputError

DEFAULT_WORKER_COUNT = 16


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(
        subparsers, "train", run_train, "train on a cluster of processes on this machine"
    )
    add_job_options(parser)
    parser.add_argument(
        "--output-dir",
        metavar="DIR",
        type=Path,
        required=True,
        help="the run directory; an existing run is resumed",
    )
    parser.add_argument(
        "--workers",
        metavar="N",
        type=parse_positive_integer,
        help=f"worker processes (default: {DEFAULT_WORKER_COUNT}, or as in the resumed run)",
    )
    parser.add_argument(
        "--relays",
        metavar="N",
        type=create_integer_type(0),
        help="relay processes (default: chosen from the fleet and the model)",
    )
    parser.add_argument(
        "--sites",
        metavar="N",
        type=parse_positive_integer,
        default=1,
        help="sites to spread the nodes over (default: 1)",
    )
    parser.add_argument("--faults", metavar="FILE", type=Path, help="a fault file to rehearse")
    parser.add_argument("--etcd", metavar="PATH", help="the etcd program (default: from PATH)")

    parser = add_command(subparsers, "submit", run_submit, "start a job on a running cluster")
    add_job_options(parser)
    add_cluster_option(parser)
    parser.add_argument(
        "--workers",
        metavar="N",
        type=parse_positive_integer,
        help="the fleet size that the shards are fixed for (default: the connected workers)",
    )
    parser.add_argument(
        "--resume", action="store_true", help="continue the most recent job up to --steps"
    )
    parser.add_argument("--wait", action="store_true", help="show progress until the job ends")
    parser.add_argument(
        "--output-dir",
        metavar="DIR",
        type=Path,
        help="with --wait: write the model, summary.json and report.html here",
    )
    parser.add_argument(
        "--notice",
        metavar="TEXT",
        action="append",
        default=[],
        help="with --output-dir: list TEXT in the report under what went wrong; repeatable",
    )

    parser = add_command(subparsers, "stop", run_stop, "end the running job of a cluster")
    add_cluster_option(parser)

    parser = add_command(subparsers, "jobs", run_jobs, "list the jobs of a cluster, or delete one")
    add_cluster_option(parser, positional=True)
    parser.add_argument(
        "--delete",
        metavar="ID",
        help="delete the final model, the payloads and the inputs of a job that has ended",
    )
    parser.add_argument("--json", action="store_true", help="print JSON")

    parser = add_command(subparsers, "readmit", run_readmit, "lift the exclusion of a node")
    parser.add_argument("names", metavar="NAME", nargs="+")
    add_cluster_option(parser)


def run_train(args: argparse.Namespace) -> int:
    settings = load_settings(args)
    from gradcode.cli.train import train_locally

    use_all_cores()
    return train_locally(settings, args)


def run_submit(args: argparse.Namespace) -> int:
    if args.output_dir and not args.wait:
        raise InputError("--output-dir requires --wait")
    from gradcode.cli.failure_report import FailureReporter
    from gradcode.cli.progress import wait_for_job
    from gradcode.cli.verdict import conclude_job
    from gradcode.client import Client
    from gradcode.client.export import check_export_directory
    from gradcode.client.submission import merge_stored_config, prepare_remote_job
    from gradcode.schema.status import Event
    from gradcode.storage.run_directory import RunDirectory, create_output_directory

    use_all_cores()
    output = RunDirectory(args.output_dir) if args.output_dir else None
    if output is not None:
        create_output_directory(output.path)
        check_export_directory(output.model)
    with FailureReporter(output) as reporter:
        settings, client = load_settings(args), Client(args.cluster)
        config = settings.config
        if args.resume:
            config = merge_stored_config(client.get_ledger().get_job().spec, settings)
        job = prepare_remote_job(client, config, args.workers, args.resume)
        earlier_status = client.get_status()
        first_version = 1 + (earlier_status.saved_version if args.resume else 0)
        print_coalition_size(config.coding)
        client.submit(job)
        print(f"Submitted job {job.spec.job_id}", flush=True)
        if not args.wait:
            return ExitStatus.DONE
        polling_client = Client(args.cluster, timeout=0)
        reporter.set_job(polling_client, job.spec.job_id)
        status = wait_for_job(polling_client, job, earlier_status.events) or client.get_status()
        status.events += [Event(time.time(), "notice", 0, text) for text in args.notice]
        return conclude_job(client, job, status, output, first_version)


def run_stop(args: argparse.Namespace) -> int:
    from gradcode.client import Client

    client = Client(args.cluster)
    if client.get_ledger().get_job().state == "running":
        client.stop()
    ledger = client.get_ledger()
    job = ledger.get_job()
    print(f"Job {job.spec.job_id}: {job.state} at version {ledger.saved_version}")
    return ExitStatus.DONE


def run_jobs(args: argparse.Namespace) -> int:
    from gradcode.cli.tables import format_jobs
    from gradcode.client import Client

    client = Client(args.cluster)
    if args.delete is not None:
        client.delete_job(args.delete)
        print(f"Deleted job {args.delete}", file=sys.stderr)
    if args.json:
        print_json(client.list_jobs())
    else:
        print(format_jobs(client.list_jobs()))
    return ExitStatus.DONE


def run_readmit(args: argparse.Namespace) -> int:
    from gradcode.client import Client

    client = Client(args.cluster)
    for name in args.names:
        client.readmit(name)
        print(f"Readmitted {name}; it joins when it is started again")
    return ExitStatus.DONE
