"""The generate, prepare and predict commands."""

import argparse
import json
import logging
import re
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from gradcode.cli.options import (
    ExitStatus,
    Subparsers,
    add_command,
    create_integer_type,
    use_all_cores,
)
from gradcode.errors import GradcodeError, InputError, StoreUnavailable, TableError
from gradcode.job_file import load_job_settings
from gradcode.redaction import redact_text

if TYPE_CHECKING:
    from gradcode.ingest.prepare_options import PreparedTable


class _MessagePrinter(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        print(redact_text(record.getMessage()), file=sys.stderr)


@contextmanager
def print_data_messages() -> Iterator[None]:
    """Print the records of the logger gradcode.data, which describe the input tables."""
    logger, handler = logging.getLogger("gradcode.data"), _MessagePrinter()
    logger.setLevel(logging.INFO)
    logger.addHandler(handler)
    try:
        yield
    finally:
        logger.removeHandler(handler)
        logger.setLevel(logging.NOTSET)


def _parse_part(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"([0-9]+)/([0-9]+)", text)
    if not match or not 1 <= int(match[1]) <= int(match[2]):
        raise argparse.ArgumentTypeError(f"{text!r} is not K/N with K from 1 to N")
    return int(match[1]) - 1, int(match[2])


def _add_config_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--job", type=Path, metavar="JOB.toml", help="read data.* from this file")
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="override a data.* key"
    )


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "generate", run_generate, "write synthetic history")
    parser.add_argument("output", type=Path, metavar="OUTPUT", help="a .csv or .parquet file")
    for option, minimum, maximum, default in [
        ("--series", 1, 10**7, 1000),
        ("--days", 1, 36_500, 730),
        ("--seed", 0, 2**63 - 1, 0),
    ]:
        parser.add_argument(
            option,
            type=create_integer_type(minimum, maximum),
            default=default,
            metavar="N",
            help=f"default: {default}",
        )
    kinds = parser.add_mutually_exclusive_group()
    kinds.add_argument(
        "--covariates", action="store_true", help="add the columns promotion and region"
    )
    kinds.add_argument(
        "--shipments",
        action="store_true",
        help="write one row per shipment, and the holidays to NAME-calendar.csv beside OUTPUT",
    )

    parser = add_command(subparsers, "prepare", run_prepare, "turn a table into a dataset")
    parser.add_argument("table", metavar="TABLE", help="a CSV or Parquet file, directory or URL")
    parser.add_argument("dataset", metavar="DATASET", help="the directory or URL to write")
    parser.add_argument(
        "--append", action="store_true", help="add the rows of TABLE to an existing DATASET"
    )
    parser.add_argument(
        "--prune",
        action="store_true",
        help="delete the blobs of earlier states of DATASET, which earlier jobs need for replay",
    )
    parser.add_argument(
        "--prune-all",
        action="store_true",
        help="as --prune, including blobs that the export of a job of 0.2.0 or earlier may need",
    )
    parser.add_argument(
        "--single-writer",
        action="store_true",
        help="declare that only one prepare of DATASET runs at a time, so that its store need not "
        "enforce conditional writes; DATASET remembers it",
    )
    parser.add_argument(
        "--replace",
        action="store_true",
        help='with --append and data.duplicates = "sum": replace stored sums, do not add to them',
    )
    parser.add_argument(
        "--identical-files",
        choices=["error", "skip", "add"],
        help='with data.duplicates = "sum", for a file that has the bytes of another: "add" adds '
        "every file at a new path (default: skip it, but refuse two such files in one TABLE)",
    )
    parser.add_argument(
        "--memory-mb",
        type=create_integer_type(1),
        metavar="N",
        help="memory for the rows that are sorted at once (default: 268 per core, and at most a "
        "quarter of the available memory)",
    )
    # For `night`: exit with ExitStatus.BAD_TABLE after a TableError.
    parser.add_argument("--report-table-errors", action="store_true", help=argparse.SUPPRESS)
    # For `night`: see PrepareOptions.
    parser.add_argument("--table-key", action="append", default=[], help=argparse.SUPPRESS)
    parser.add_argument("--table-index", type=int, default=0, help=argparse.SUPPRESS)
    parser.add_argument("--may-be-unrecorded", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("--later-tables", nargs="*", default=[], help=argparse.SUPPRESS)
    stages = parser.add_argument_group(
        "several machines", "run --scan on each of N machines, then --write, then --commit on one"
    ).add_mutually_exclusive_group()
    stages.add_argument("--scan", type=_parse_part, metavar="K/N", help="validate part K of TABLE")
    stages.add_argument("--write", type=_parse_part, metavar="K/N", help="write part K of DATASET")
    stages.add_argument("--commit", type=create_integer_type(1), metavar="N", help="publish it")
    _add_config_options(parser)

    parser = add_command(subparsers, "predict", run_predict, "forecast every series of a table")
    parser.add_argument("model", metavar="MODEL", help="an exported model or a run directory")
    parser.add_argument("--data", required=True, metavar="TABLE", help="a table or a dataset")
    parser.add_argument(
        "--output",
        required=True,
        metavar="FILE",
        help="a path or URL that ends in .csv, .csv.gz or .parquet",
    )
    parser.add_argument(
        "--group-by",
        action="append",
        default=[],
        metavar="COLUMN",
        help="write the total mean for each value of this static column; repeatable",
    )
    parser.add_argument(
        "--part",
        type=_parse_part,
        metavar="K/N",
        help="forecast only the K-th of N ranges of the series, as one of N machines",
    )
    parser.add_argument(
        "--raw-ids",
        action="store_true",
        help="do not put an apostrophe before ids that a spreadsheet would evaluate as formulas",
    )
    parser.add_argument(
        "--no-fallback",
        action="store_true",
        help="keep the model's forecast of a flagged series even if the baseline wins its holdout",
    )
    parser.add_argument(
        "--include-ended",
        action="store_true",
        help="also forecast the series that ended over a year before most others",
    )
    parser.add_argument(
        "--run-model-code",
        action="store_true",
        help="allow a PyTorch export, whose Python file is executed; only for a model you trust",
    )
    # For `night`: see night/model_settings.py.
    parser.add_argument("--use-model-settings", action="store_true", help=argparse.SUPPRESS)
    # For `night`: write the WAPE of the holdout as JSON, in place of a forecast.
    parser.add_argument("--score-holdout", action="store_true", help=argparse.SUPPRESS)
    _add_config_options(parser)


@contextmanager
def _convert_storage_errors(destination: object) -> Iterator[None]:
    try:
        yield
    except (IsADirectoryError, NotADirectoryError, FileExistsError) as error:
        raise InputError(f"cannot write {destination}: {error}") from error
    except StoreUnavailable:
        raise
    except OSError as error:
        raise GradcodeError(f"could not produce {destination}: {error}") from error


def run_generate(arguments: argparse.Namespace) -> int:
    from gradcode.ingest import synthetic

    output, settings = arguments.output, (arguments.series, arguments.days, arguments.seed)
    if arguments.shipments:
        batches = synthetic.generate_shipments(*settings)
    else:
        batches = synthetic.generate_history(*settings, arguments.covariates)
    with _convert_storage_errors(output):
        row_count = synthetic.write_history(output, batches)
    print(f"Wrote {row_count:,} rows of {arguments.series:,} series to {output}")
    if arguments.shipments:
        with _convert_storage_errors(path := output.with_name(f"{output.stem}-calendar.csv")):
            synthetic.write_history(path, iter([synthetic.generate_calendar(arguments.days)]))
        print(f"Wrote the column holiday to {path}; list that file in data.covariate_paths")
    return ExitStatus.DONE


def _skip_pandas_import() -> None:
    """pyarrow imports pandas, if that is installed, on its first conversion of a Python value.

    That takes as long as reading 70M rows. pyarrow remembers a failed import until it needs pandas.
    """
    import pyarrow as pa

    class PandasBlocker:
        def find_spec(self, name: str, *_: object) -> None:
            if name == "pandas":
                raise ModuleNotFoundError(name)

    sys.meta_path.insert(0, blocker := PandasBlocker())
    try:
        pa.array([])
    finally:
        sys.meta_path.remove(blocker)


def _run_stages(arguments: argparse.Namespace) -> "PreparedTable | None":
    """Run all stages, or the one that an option names. Return None before the last stage."""
    from gradcode.ingest import split_prepare
    from gradcode.ingest.prepare import prepare_dataset, start_preparation
    from gradcode.ingest.prepare_options import PrepareOptions
    from gradcode.ingest.table_scan import Part

    settings = load_job_settings(arguments.job, arguments.set)
    options = PrepareOptions(
        appends=arguments.append,
        replaces_values=arguments.replace,
        identical_files=arguments.identical_files,
        memory_limit=arguments.memory_mb and arguments.memory_mb * 10**6,
        prunes_blobs=arguments.prune or arguments.prune_all,
        prunes_retained=arguments.prune_all,
        has_single_writer=arguments.single_writer,
        is_parallel_stage=bool(arguments.scan or arguments.write),
        explicit_keys=settings.explicit_keys,
        night_table_keys=tuple(arguments.table_key),
        night_table_index=arguments.table_index,
        may_be_unrecorded=arguments.may_be_unrecorded,
        later_tables=tuple(arguments.later_tables),
    )
    inputs = arguments.table, arguments.dataset, settings.config.data
    if not (arguments.scan or arguments.write or arguments.commit):
        return prepare_dataset(*inputs, options)
    with start_preparation(*inputs, options) as preparation:
        if arguments.commit:
            return split_prepare.commit_parts(preparation, arguments.commit)
        if arguments.scan:
            summary = split_prepare.scan_part(preparation, Part(*arguments.scan))
            print(f"Scanned {summary.row_count:,} rows.")
        else:
            groups = split_prepare.write_part(preparation, Part(*arguments.write)).groups
            print(f"Wrote {sum(group.entry.series_count for group in groups):,} series.")
    return None


def run_prepare(arguments: argparse.Namespace) -> int:
    from gradcode.ingest.sources import describe_table
    from gradcode.ingest.unchanged_files import TableUnchanged
    from gradcode.stores.blobs import is_http_url

    if arguments.replace and not arguments.append:
        raise InputError("--replace requires --append")
    if (arguments.prune or arguments.prune_all) and is_http_url(arguments.dataset):
        raise InputError(
            "--prune needs a listing of the blobs, which an HTTP store lacks; run it on the "
            "dataset's directory or s3:// URL"
        )
    _skip_pandas_import()
    try:
        with _convert_storage_errors(arguments.dataset):
            if (prepared := _run_stages(arguments)) is None:
                return ExitStatus.DONE
    except TableUnchanged:
        print("Skipped the table, which is unchanged since a night appended it from this path.")
        return ExitStatus.DONE
    except TableError as error:
        if not arguments.report_table_errors:
            raise
        print(f"gradcode: error: {error}", file=sys.stderr)
        return ExitStatus.BAD_TABLE
    if arguments.prune or arguments.prune_all:
        print(f"Deleted {prepared.pruned_blob_count:,} unreferenced blobs.")
    print(describe_table(prepared))
    for covariate in prepared.dataset.manifest.static_covariates:
        count = len(covariate.categories)
        print(f"Static column {covariate.name!r}: {f'{count} categories' if count else 'numeric'}")
    print(f"Digest: {prepared.dataset.digest}")
    return ExitStatus.DONE


def run_predict(arguments: argparse.Namespace) -> int:
    from gradcode.ingest.table_scan import Part
    from gradcode.tasks.forecast_model import is_torch_export
    from gradcode.tasks.forecast_predict import PredictOptions, score_holdout, write_forecasts
    from gradcode.tasks.prediction.output_files import OutputFile
    from gradcode.tasks.registry import load_forecaster

    settings, output = load_job_settings(arguments.job, arguments.set), arguments.output
    output_file = None if arguments.score_holdout else OutputFile(output)
    use_all_cores()
    if not is_torch_export(arguments.model):
        _skip_pandas_import()
    model = load_forecaster(arguments.model, arguments.run_model_code)
    if arguments.use_model_settings:
        from gradcode.night.model_settings import adapt_settings_to_model

        settings = adapt_settings_to_model(settings, model)
    options = PredictOptions(
        settings.config.data,
        settings.explicit_keys,
        escapes_formulas=not arguments.raw_ids,
        includes_ended=arguments.include_ended,
        replaces_flagged=not arguments.no_fallback,
        group_columns=tuple(arguments.group_by),
        part=arguments.part and Part(*arguments.part),
    )
    if output_file is None:
        Path(output).write_text(json.dumps(score_holdout(model, arguments.data, options)))
        return ExitStatus.DONE
    with _convert_storage_errors(output):
        summary = write_forecasts(model, arguments.data, output_file, options)
    if count := summary.unknown_series_count:
        print(f"{count:,} series are new to the model and have no embedding", file=sys.stderr)
    if count := summary.partial_series_count:
        print(f"{count:,} series are forecast only from an incomplete period", file=sys.stderr)
    if count := summary.escaped_id_count:
        print(f"{count:,} ids start with an added apostrophe; see --raw-ids", file=sys.stderr)
    if count := summary.ended_series_count:
        examples = ", ".join(f"{name!r} on {time}" for name, time in summary.ended_examples)
        print(f"{count:,} series ended before the others, such as {examples}", file=sys.stderr)
    if count := summary.omitted_series_count:
        print(f"{count:,} of them get no forecast; see --include-ended", file=sys.stderr)
    if count := summary.flagged_series_count:
        print(
            f"{count:,} series have a forecast far from their recent targets, such as "
            f"{', '.join(map(repr, summary.flagged_examples))}; a baseline replaces "
            f"{summary.replaced_series_count:,} of them",
            file=sys.stderr,
        )
    if count := summary.closed_row_count:
        print(
            f"{count:,} rows are left out: their series skip that time of the week", file=sys.stderr
        )
    horizon = model.description.architecture.features.horizon
    subject = "the totals of" if arguments.group_by else "each of"
    print(
        f"Wrote {horizon} time steps for {subject} {summary.series_count:,} series to "
        f"{redact_text(output)}"
    )
    return ExitStatus.DONE
