"""Adapts the job's data keys to a published model that predates a change of the job file."""

from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import UNSET
from msgspec.structs import replace

from gradcode.job_file import JobSettings
from gradcode.schema.config import DataConfig
from gradcode.tables.table_columns import find_column
from gradcode.tables.table_files import list_table_files, read_header
from gradcode.tasks.forecast_model import ForecastModel


def _has_any_column(path: str, names: tuple[str, ...], config: DataConfig) -> bool:
    with TemporaryDirectory(prefix="gradcode-download-") as directory:
        files = list_table_files(path, config, Path(directory), directory)
        headers = (read_header(file, config) for file in files)
        return any(find_column(header, name) for header in headers for name in names)


def adapt_settings_to_model(settings: JobSettings, model: ForecastModel) -> JobSettings:
    """Return settings with the horizon and the covariates of model."""
    trained, explicit_keys = model.description.data, settings.explicit_keys
    data = replace(settings.config.data, horizon=model.description.architecture.features.horizon)
    if data.covariate_columns != (names := trained.covariate_columns):
        defaults = (trained.future_defaults or {}) | (data.future_defaults or {})
        paths = data.covariate_paths
        if paths and not set(data.covariate_columns) <= set(names):
            paths = tuple(path for path in paths if _has_any_column(path, names, data))
        data = replace(
            data,
            future_columns=(),  # predict takes those of the model.
            covariate_paths=paths,
            future_defaults={name: defaults[name] for name in names if name in defaults} or UNSET,
            open_column=data.open_column if data.open_column in ("", *names) else UNSET,
        )
        explicit_keys -= {"data.future_columns", "data.future_defaults", "data.open_column"}
    return JobSettings(replace(settings.config, data=data), explicit_keys)
