"""The `night` command."""

import argparse
import os
import signal
from datetime import date
from pathlib import Path

from gradcode.cli.options import (
    CLUSTER_VARIABLE,
    Subparsers,
    add_command,
    create_integer_type,
    parse_positive_integer,
    print_result,
)


def add_commands(subparsers: Subparsers) -> None:
    summary = "append new rows, train, publish the model if it passes, and forecast"
    add_option = add_command(subparsers, "night", run_night, summary).add_argument
    add_option("job", metavar="JOB.toml", nargs="?", type=Path, help="the job file")
    add_option(
        "--state-dir",
        metavar="DIR",
        type=Path,
        required=True,
        help="has incoming/, nights/, and the links current and forecast.csv",
    )
    add_option(
        "--cluster",
        metavar="DIR",
        type=Path,
        default=os.environ.get(CLUSTER_VARIABLE),
        help=f"an operator's credentials or the output of `init` (default: ${CLUSTER_VARIABLE}, "
        "else a cluster is started on this machine)",
    )
    add_option("--dataset", metavar="PATH", help="a directory or URL (default: DIR/dataset)")
    add_option(
        "--data",
        metavar="TABLE",
        action="append",
        default=[],
        help="append TABLE, or create the dataset from it; repeatable",
    )
    add_option("--night", metavar="DATE", type=date.fromisoformat, help="default: today")
    add_option("--deadline", metavar="TIME", help="training.deadline, shared by all runs")
    add_option("--workers", metavar="N", type=parse_positive_integer, help="as for `submit`")
    add_option("--set", metavar="KEY=VALUE", action="append", default=[], help="as for `submit`")
    add_option("--retrain", action="store_true", help="start a new job, even after a `stop`")
    add_option("--format", choices=["csv", "parquet"], default="csv", help="of the forecast")
    add_option(
        "--group-by",
        metavar="COLUMN",
        action="append",
        default=[],
        help="also write the totals for this static column; repeatable",
    )
    for option, minimum, default, text in [
        ("--attempts", 1, 10, "for each stage"),
        ("--retry-seconds", 0, 60, "between attempts"),
        ("--keep-nights", 1, 14, "in nights/"),
    ]:
        number_type, text = create_integer_type(minimum), f"{text} (default: {default})"
        add_option(option, metavar="N", type=number_type, default=default, help=text)
    add_option(
        "--token",
        metavar=("NAME", "OPTIONS"),
        nargs=2,
        action="append",
        default=[],
        help="write tokens/NAME.token with `gradcode token OPTIONS`; repeatable",
    )


def run_night(args: argparse.Namespace) -> int:
    from gradcode.night.options import NightOptions
    from gradcode.night.runner import Night

    # Without a handler, process 1 of a container ignores SIGTERM.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = NightOptions(
        job_file=args.job,
        state_directory=args.state_dir,
        cluster=args.cluster,
        dataset=args.dataset,
        tables=tuple(args.data),
        night=args.night or date.today(),
        deadline=args.deadline,
        worker_count=args.workers,
        overrides=tuple(args.set),
        retrains=args.retrain,
        output_format=args.format,
        group_columns=tuple(args.group_by),
        attempt_count=args.attempts,
        retry_seconds=args.retry_seconds,
        kept_night_count=args.keep_nights,
        tokens=tuple(map(tuple, args.token)),
    )
    result = Night(options).run_stages()
    rows = {"current model": result.model, "forecast": result.forecast_file}
    rows["report of the night"] = result.directory / "report.html"
    print_result("\n".join(f"{name + ':':<24} {value or 'none'}" for name, value in rows.items()))
    return result.exit_status
