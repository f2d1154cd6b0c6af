"""The commands that control jobs: train, submit, wait, stop, jobs and readmit."""

import argparse
import sys
from pathlib import Path

from gradcode.cli.options import (
    ExitStatus,
    Subparsers,
    add_cluster_option,
    add_command,
    add_job_options,
    add_source_options,
    create_integer_type,
    load_settings,
    parse_positive_integer,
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
    _add_warm_start_option(parser)
    _add_notice_option(parser)

    parser = add_command(subparsers, "submit", run_submit, "start a job on a running cluster")
    add_job_options(parser)
    add_cluster_option(parser)
    parser.add_argument(
        "--workers",
        metavar="N",
        type=parse_positive_integer,
        help="the workers that the first step waits for briefly (default: the connected ones)",
    )
    parser.add_argument("--resume", action="store_true", help="continue a job up to --steps")
    parser.add_argument(
        "--job", dest="job_id", metavar="ID", help="the job to resume (default: the most recent)"
    )
    parser.add_argument(
        "--queue", action="store_true", help="start after the running and the queued jobs"
    )
    # For `night`, which exports a job without a resume only if it has the night's inputs.
    parser.add_argument("--verify-only", action="store_true", help=argparse.SUPPRESS)
    # For `night`, whose resume must not undo a `stop` that arrives before it.
    parser.add_argument("--keep-stop", action="store_true", help=argparse.SUPPRESS)
    _add_warm_start_option(parser)
    parser.add_argument("--name", metavar="TEXT", default="", help="a name for `jobs` to list")
    parser.add_argument("--wait", action="store_true", help="show progress until the job ends")
    _add_result_options(parser)

    parser = add_command(subparsers, "wait", run_wait, "wait for a job, as `submit --wait` does")
    add_cluster_option(parser)
    parser.add_argument("--job", metavar="ID", help="default: the most recent job")
    _add_result_options(parser)

    parser = add_command(subparsers, "stop", run_stop, "end a running job, or cancel a queued one")
    add_cluster_option(parser)
    parser.add_argument("--job", metavar="ID", help="default: the running job")

    parser = add_command(subparsers, "jobs", run_jobs, "list the jobs of a cluster, or delete one")
    add_source_options(parser)
    parser.add_argument(
        "--delete",
        metavar="ID",
        help="delete the final model, the payloads and the inputs of a job that has ended",
    )
    parser.add_argument("--json", action="store_true", help="print JSON")

    parser = add_command(subparsers, "readmit", run_readmit, "lift the exclusion of a node")
    parser.add_argument("names", metavar="NAME", nargs="+")
    add_cluster_option(parser)


def _add_warm_start_option(parser: argparse.ArgumentParser) -> None:
    """For `night`, whose current model may predate a change of the job file."""
    parser.add_argument("--optional-warm-start", action="store_true", help=argparse.SUPPRESS)


def _add_result_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--output-dir",
        metavar="DIR",
        type=Path,
        help="after the wait, write the model, summary.json and report.html here",
    )
    _add_notice_option(parser)


def _add_notice_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--notice",
        metavar="TEXT",
        action="append",
        default=[],
        help="with --output-dir: list TEXT in the report under what went wrong; repeatable",
    )


def run_train(args: argparse.Namespace) -> int:
    settings = load_settings(args, may_resume=True)
    from gradcode.cli.train import train_locally

    use_all_cores()
    return train_locally(settings, args)


def run_submit(args: argparse.Namespace) -> int:
    if args.output_dir and not args.wait:
        raise InputError("--output-dir requires --wait")
    if args.queue and args.resume:
        raise InputError("--resume cannot take --queue; resume the job once no other runs or waits")
    if args.job_id is not None and not args.resume:
        raise InputError("--job requires --resume")
    from gradcode.cli.submit import submit_job, verify_job_inputs

    use_all_cores()
    return verify_job_inputs(args) if args.verify_only else submit_job(args)


def run_wait(args: argparse.Namespace) -> int:
    from gradcode.cli.submit import wait_for_submitted_job

    use_all_cores()
    return wait_for_submitted_job(args)


def run_stop(args: argparse.Namespace) -> int:
    from gradcode.client import Client

    client = Client(args.cluster)
    client.request_reserve_release()
    if not (job := client.get_ledger(args.job).get_job()).has_ended:
        client.stop(job.spec.job_id)
    ledger = client.get_ledger(job.spec.job_id)
    job = ledger.get_job()
    print(f"Job {job.spec.job_id}: {job.state} at version {ledger.saved_version}")
    return ExitStatus.DONE


def run_jobs(args: argparse.Namespace) -> int:
    from gradcode.cli.tables import format_jobs
    from gradcode.client import Client

    client = Client(args.cluster, single_replica=args.single_replica)
    client.request_reserve_release(is_for_read=args.delete is None)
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
