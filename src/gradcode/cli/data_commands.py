"""The generate, prepare and predict commands."""

import argparse
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from gradcode.cli.options import ExitStatus, Subparsers, add_command, create_integer_type
from gradcode.errors import GradcodeError, InputError
from gradcode.job_file import load_job_config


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
    parser.add_argument(
        "--covariates", action="store_true", help="add the columns promotion and region"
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
    _add_config_options(parser)

    parser = add_command(subparsers, "predict", run_predict, "forecast every series of a table")
    parser.add_argument("model", metavar="MODEL", help="an exported model or a run directory")
    parser.add_argument("--data", required=True, metavar="TABLE", help="a table or a dataset")
    parser.add_argument("--output", required=True, type=Path, metavar="FILE.csv")
    parser.add_argument(
        "--raw-ids",
        action="store_true",
        help="do not put an apostrophe before ids that a spreadsheet would evaluate as formulas",
    )
    parser.add_argument(
        "--run-model-code",
        action="store_true",
        help="allow a PyTorch export, whose Python file is executed; only for a model you trust",
    )
    _add_config_options(parser)


@contextmanager
def _convert_storage_errors(destination: object) -> Iterator[None]:
    try:
        yield
    except (PermissionError, IsADirectoryError, NotADirectoryError, FileExistsError) as error:
        raise InputError(f"cannot write {destination}: {error}") from error
    except OSError as error:
        raise GradcodeError(f"could not produce {destination}: {error}") from error


def run_generate(arguments: argparse.Namespace) -> int:
    from gradcode.data.synthetic import generate_history, write_history

    batches = generate_history(
        arguments.series, arguments.days, arguments.seed, arguments.covariates
    )
    with _convert_storage_errors(arguments.output):
        row_count = write_history(arguments.output, batches)
    print(f"Wrote {row_count:,} rows of {arguments.series:,} series to {arguments.output}")
    return ExitStatus.DONE


def run_prepare(arguments: argparse.Namespace) -> int:
    import numpy as np

    from gradcode.data.blobs import prune_blobs
    from gradcode.data.dataset import find_dataset
    from gradcode.data.prepare import prepare_dataset
    from gradcode.data.sources import merge_dataset_config

    config, base = load_job_config(arguments.job, arguments.set).data, None
    with _convert_storage_errors(arguments.dataset):
        if arguments.append:
            if (base := find_dataset(arguments.dataset)) is None:
                raise InputError(f"--append needs a prepared dataset at {arguments.dataset}")
            config = merge_dataset_config(base, config)
        prepared = prepare_dataset(arguments.table, arguments.dataset, config, base=base)
        if arguments.prune:
            count = prune_blobs(arguments.dataset, set(prepared.dataset.list_blobs()))
            print(f"Deleted {count:,} unreferenced blobs.")
    manifest = prepared.dataset.manifest
    [last_time] = manifest.frequency.format_indices(np.array([manifest.end - 1]))
    print(
        f"Read {prepared.row_count:,} rows. The dataset has {manifest.series_count:,} series at "
        f"an interval of {manifest.frequency}, up to {last_time}."
    )
    for covariate in manifest.static_covariates:
        count = len(covariate.categories)
        print(f"Static column {covariate.name!r}: {f'{count} categories' if count else 'numeric'}")
    print(f"Digest: {prepared.dataset.digest}")
    return ExitStatus.DONE


def run_predict(arguments: argparse.Namespace) -> int:
    from gradcode.common.parallel import get_core_count, set_thread_count
    from gradcode.tasks.forecast_model import is_torch_export, load_model
    from gradcode.tasks.forecast_predict import predict_table

    config, output = load_job_config(arguments.job, arguments.set).data, arguments.output
    if output.resolve() == Path(arguments.data).resolve():
        raise InputError(f"--output {output} would overwrite --data")
    set_thread_count(min(get_core_count(), 8))
    if not is_torch_export(arguments.model):
        model = load_model(arguments.model)
    elif arguments.run_model_code:
        from gradcode.tasks.pytorch import load_torch_model

        model = load_torch_model(arguments.model)
    else:
        raise InputError(
            f"{arguments.model} is a PyTorch export, and loading it executes its Python file; "
            "pass --run-model-code if you trust that file"
        )
    with _convert_storage_errors(output):
        summary = predict_table(model, arguments.data, output, config, not arguments.raw_ids)
    if count := summary.unknown_series_count:
        print(f"{count:,} series are new to the model and have no embedding", file=sys.stderr)
    if count := summary.escaped_id_count:
        print(f"{count:,} ids start with an added apostrophe; see --raw-ids", file=sys.stderr)
    horizon = model.description.architecture.features.horizon
    print(f"Wrote {horizon} time steps for each of {summary.series_count:,} series to {output}")
    return ExitStatus.DONE
