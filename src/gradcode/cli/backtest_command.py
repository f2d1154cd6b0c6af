"""The `backtest` command."""

import argparse
from pathlib import Path
from typing import Any

from gradcode.cli.options import (
    ExitStatus,
    Subparsers,
    add_command,
    add_job_options,
    load_settings,
    parse_positive_integer,
    print_result,
    use_all_cores,
)
from gradcode.errors import InputError

MAX_PRINTED_GROUP_COUNT = 20
# The heading, the metric and the format of each printed column.
COLUMNS = (
    ("WAPE", "wape", ".1%"),
    ("SEASONAL NAIVE", "seasonal_naive_wape", ".1%"),
    ("BIAS", "bias", "+.1%"),
    ("COVERAGE", "coverage", ".1%"),
    ("WAPE OF THE TOTAL", "total_wape", ".1%"),
)


def add_commands(subparsers: Subparsers) -> None:
    summary = "train and forecast from past cutoffs, and report the errors"
    add_job_options(parser := add_command(subparsers, "backtest", run_backtest, summary))
    add_option = parser.add_argument
    count_options: dict[str, Any] = {"metavar": "N", "type": parse_positive_integer}
    add_option(
        "--output-dir",
        metavar="DIR",
        type=Path,
        help="write metrics.csv, forecasts.parquet and backtest.html here",
    )
    add_option(
        "--cutoff",
        metavar="TIME",
        action="append",
        default=[],
        help="the last time that a model sees; repeatable",
    )
    add_option("--cutoff-count", help="without --cutoff (default: 3)", **count_options)
    add_option(
        "--cutoff-step", help="time steps between them (default: a horizon)", **count_options
    )
    add_option(
        "--group-by",
        metavar="COLUMN",
        action="append",
        default=[],
        help="also report the groups of this static column; repeatable",
    )
    add_option("--cluster", metavar="DIR", type=Path, help="train there (default: on this machine)")
    add_option("--workers", help="as for `submit`, or else for `train`", **count_options)


def run_backtest(args: argparse.Namespace) -> int:
    from gradcode.backtest import runner
    from gradcode.backtest.report import select_rows
    from gradcode.cli.tables import format_table

    if args.cutoff and (args.cutoff_count or args.cutoff_step):
        raise InputError("--cutoff cannot be combined with --cutoff-count or --cutoff-step")
    options = runner.BacktestOptions(
        cutoffs=tuple(args.cutoff),
        cutoff_count=args.cutoff_count or runner.BacktestOptions().cutoff_count,
        cutoff_step=args.cutoff_step,
        group_columns=tuple(args.group_by),
        cluster=args.cluster,
        worker_count=args.workers,
    )
    use_all_cores()
    metrics = runner.run_backtest(load_settings(args).config, options, args.output_dir)
    rows = [*select_rows(metrics, "all"), *select_rows(metrics, "cutoff")]
    rows += select_rows(metrics, "group", MAX_PRINTED_GROUP_COUNT)
    lines = [["", *(heading for heading, _, _ in COLUMNS)]]
    for row in rows:
        values = ("-" if row[key] is None else format(row[key], spec) for _, key, spec in COLUMNS)
        lines.append([f"{row['level']} {row['key']}", *values])
    print_result(format_table(lines))
    if args.output_dir:
        print_result(f"Report: {args.output_dir / runner.REPORT_FILE}")
    return ExitStatus.DONE
