"""The commands that read a cluster or a run directory."""

import argparse
import sys
from pathlib import Path

from gradcode.cli.options import (
    ExitStatus,
    Subparsers,
    add_command,
    add_source_options,
    parse_positive_integer,
    parse_version_range,
    print_json,
    use_all_cores,
)


def add_commands(subparsers: Subparsers) -> None:
    status = add_command(subparsers, "status", run_status, "show the job, nodes and exclusions")
    versions = add_command(subparsers, "versions", run_versions, "list the saved versions")
    export = add_command(subparsers, "export", run_export, "write the model of a saved version")
    replay = add_command(subparsers, "replay", run_replay, "recompute and check saved versions")
    tensorboard = add_command(
        subparsers, "tensorboard", run_tensorboard, "write a job's curves for TensorBoard"
    )
    tensorboard.add_argument(
        "--output-dir",
        metavar="LOGDIR",
        type=Path,
        required=True,
        help="the event files go to LOGDIR/JOB_ID",
    )
    tensorboard.add_argument("--follow", action="store_true", help="continue until the job ends")
    for parser in (status, versions, export, tensorboard):
        add_source_options(parser)
    replay.add_argument(
        "directory", metavar="DIR", type=Path, help="a run directory or a coordinator's --data-dir"
    )
    status.add_argument(
        "--nodes", action="store_true", help="list every node, not only faulty ones"
    )
    status.add_argument("--evidence", action="store_true", help="print each exclusion's evidence")
    export.add_argument(
        "--output-dir",
        metavar="MODEL",
        type=Path,
        required=True,
        help="the model directory; an earlier export there is replaced",
    )
    selection = export.add_mutually_exclusive_group()
    selection.add_argument(
        "--version", metavar="N", type=parse_positive_integer, help="default: the latest"
    )
    selection.add_argument(
        "--best",
        action="store_true",
        help="the best of the versions that training.validation_interval has validated",
    )
    for parser in (versions, replay):
        parser.add_argument(
            "--versions",
            metavar="A:B",
            type=parse_version_range,
            default=(1, None),
            help="versions A to B, both included (default: all)",
        )
    for parser in (versions, export, replay, tensorboard):
        parser.add_argument("--job", metavar="ID", help="default: the most recent job")
    for parser in (status, versions, export, replay):
        parser.add_argument("--json", action="store_true", help="print JSON")


def run_status(args: argparse.Namespace) -> int:
    import msgspec

    from gradcode.cli.tables import format_status
    from gradcode.client import Client

    client = Client(args.cluster, timeout=10, single_replica=args.single_replica)
    client.request_reserve_release(is_for_read=True)
    status = client.get_status()
    exclusions = status.exclusions if args.evidence else []
    evidence = {exclusion.name: client.read_evidence(exclusion) for exclusion in exclusions}
    if args.json:
        print_json(msgspec.to_builtins(status) | ({"evidence": evidence} if args.evidence else {}))
        return ExitStatus.DONE
    print(format_status(status, args.nodes))
    for name, document in evidence.items():
        print(f"\nEvidence against {name}:")
        print_json(document)
    return ExitStatus.DONE


def run_versions(args: argparse.Namespace) -> int:
    from gradcode.cli.tables import format_versions
    from gradcode.client import Client

    first, last = args.versions
    client = Client(args.cluster, single_replica=args.single_replica)
    records = client.list_versions(first, last, args.job)
    if args.json:
        print_json(records)
    else:
        print(format_versions(records))
    return ExitStatus.DONE


def run_export(args: argparse.Namespace) -> int:
    from gradcode.client import Client
    from gradcode.client.export import find_best_version

    use_all_cores()
    client = Client(args.cluster, single_replica=args.single_replica)
    client.request_reserve_release(is_for_read=True)
    version, job_id = args.version, args.job
    if args.best:
        ledger = client.wait_for_verdict(job_id)
        version, job_id = find_best_version(client, ledger), ledger.get_job().spec.job_id
    record = client.export(args.output_dir, version, job_id)
    path = str(args.output_dir.absolute())
    if args.json:
        print_json({"version": record.version, "model_digest": record.model_digest, "path": path})
    else:
        print(f"Exported version {record.version} (digest {record.model_digest}) to {path}")
    return ExitStatus.DONE


def run_tensorboard(args: argparse.Namespace) -> int:
    from gradcode.client import Client
    from gradcode.client.tensorboard import write_event_files

    client = Client(args.cluster, single_replica=args.single_replica)
    directory = write_event_files(client, args.job, args.output_dir, args.follow)
    print(f"Wrote the event files to {directory}")
    return ExitStatus.DONE


def run_replay(args: argparse.Namespace) -> int:
    from gradcode.cli.progress import ProgressPrinter
    from gradcode.client.verification import verify_directory

    printer = ProgressPrinter()
    first, last = args.versions
    try:
        report = verify_directory(
            args.directory,
            first,
            last,
            args.job,
            lambda version: printer.print_line(f"replayed version {version}"),
        )
    finally:
        printer.clear_line()
    if args.json:
        print_json(report)
    elif not report.violations:
        print(
            f"Versions {report.first_version} to {report.last_version} are correct. The largest "
            f"quantization error is {report.max_error_ratio:.3f} of its bound."
        )
        if report.proven_exclusions:
            print(f"The proofs against {', '.join(report.proven_exclusions)} hold.")
        if report.unverified_keys:
            names = ", ".join(report.unverified_keys)
            print(f"{args.directory} records no key of {names}; those in the evidence were used.")
        for sentence in report.unchecked_exclusions:
            print(f"Note: {sentence}.")
        if (ratio := report.max_reference_error_ratio or 0) > 1:
            print(
                f"The bound excludes the rounding of model.precision = 'int16'. Against the "
                f"float64 gradient, the largest error is {ratio:.3f} of it."
            )
    for violation in report.violations:
        print(f"gradcode: violation: {violation}", file=sys.stderr)
    return ExitStatus.FAILED if report.violations else ExitStatus.DONE
