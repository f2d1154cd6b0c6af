"""Opens a table or a dataset with the calendar, the columns and the covariates of a model."""

from collections.abc import Sequence
from contextlib import suppress

from msgspec import UNSET, Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import NAMED_FREQUENCIES
from gradcode.dataset.covariate_join import JoinedDataset
from gradcode.dataset.manifest import COMPLETENESS_KEYS
from gradcode.dataset.reader import SCHEMA_KEYS, Dataset, find_dataset
from gradcode.errors import InputError
from gradcode.ingest.dataset_copies import adapt_dataset
from gradcode.ingest.dataset_times import check_dataset_end
from gradcode.ingest.prepare import prepare_dataset
from gradcode.ingest.prepare_options import PreparedTable, PrepareOptions
from gradcode.ingest.sources import is_key_set, merge_dataset_config
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import open_blob_reader
from gradcode.tasks.forecast_model import ForecastModel
from gradcode.tasks.forecaster.covariates import create_join
from gradcode.tasks.forecaster.features import FeatureSpec

READING_KEYS = ("time_format", "decimal_mark", "encoding", "max_gap_days")


class PredictionInputs(Struct, frozen=True):
    dataset: Dataset
    id_column: str  # As the table spells it.
    time_column: str


def _inherit_config(
    config: DataConfig, trained: DataConfig, keys: Sequence[str], explicit_keys: frozenset[str]
) -> DataConfig:
    """Fill the keys that the user has not set from the training job."""
    unset_keys = [key for key in keys if not is_key_set(config, key, explicit_keys)]
    return replace(config, **{key: getattr(trained, key) for key in unset_keys})


def _prepare_table(
    table: str,
    location: str,
    config: DataConfig,
    model: ForecastModel,
    explicit_keys: frozenset[str],
) -> PreparedTable:
    """The training job's READING_KEYS apply only to a table that is unreadable without them.

    Its decimal mark also settles each number that the table itself leaves ambiguous, and its time
    format precedes any other reading of the times.
    """
    trained, frequency = model.description.data, model.description.architecture.features.frequency
    options = PrepareOptions(
        frequency=frequency, expects_appends=False, earlier_decimal_mark=trained.decimal_mark
    )
    if trained.time_format and not config.time_format:
        with suppress(InputError):
            preferred = replace(options, earlier_time_format=trained.time_format)
            return prepare_dataset(table, location, config, preferred)
    try:
        return prepare_dataset(table, location, config, options)
    except InputError as error:
        if (inherited := _inherit_config(config, trained, READING_KEYS, explicit_keys)) == config:
            raise
        try:
            return prepare_dataset(table, location, inherited, options)
        except InputError as second_error:
            if str(second_error) == str(error):
                raise
            raise InputError(f"{error}. With the training job's settings: {second_error}") from None


def _check_dataset(dataset: Dataset, model: ForecastModel, group_columns: Sequence[str]) -> None:
    manifest, description = dataset.manifest, model.description
    frequency = description.architecture.features.frequency
    if str(manifest.frequency) != str(frequency):
        raise InputError(f"the data has an interval of {manifest.frequency}, the model {frequency}")
    columns = manifest.config.static_columns
    check_group_columns(group_columns, columns)
    if not set(description.data.static_columns) <= set(columns):
        _check_columns("static_columns", columns, model)


def check_group_columns(group_columns: Sequence[str], static_columns: Sequence[str]) -> None:
    for name in group_columns:
        if name not in static_columns:
            raise InputError(
                f"--group-by {name} is not in the dataset's data.static_columns = "
                f"{list(static_columns)}"
            )


def _check_columns(key: str, columns: tuple[str, ...], model: ForecastModel) -> None:
    if columns != (expected := getattr(model.description.data, key)):
        raise InputError(f"data.{key} is {list(columns)}, but the model needs {list(expected)}")


def _check_covariate_paths(features: FeatureSpec, config: DataConfig) -> None:
    """Without its tables, a column's default would silently replace the events of the horizon."""
    columns = features.covariate_join.columns if features.covariate_join else ()
    if config.covariate_paths is UNSET and (names := [c.name for c in columns if c.sources]):
        raise InputError(
            f"the model was trained with {names} from data.covariate_paths; pass the current "
            "tables with --job JOB.toml or --set, or set that key to [] if --data has all values"
        )


def _join_covariates(
    dataset: Dataset, model: ForecastModel, config: DataConfig, location: str
) -> Dataset:
    features = model.description.architecture.features
    if not config.covariate_paths and not features.covariate_join:
        _check_columns("future_columns", dataset.manifest.config.future_columns, model)
        if not (config.future_defaults or config.open_column):
            return dataset
    columns = config.future_columns or model.description.data.future_columns
    config = replace(merge_dataset_config(dataset, config), future_columns=columns)
    # Any other static column of the dataset was no key of a covariate table in the training.
    config = replace(config, static_columns=model.description.data.static_columns)
    _check_columns("future_columns", config.covariate_columns, model)
    join = create_join(config, dataset, features.season_length, location, features)
    if features.covariate_join and config.open_column is UNSET:
        pairs = zip(join.columns, features.covariate_join.columns, strict=True)
        join = replace(
            join, columns=tuple(replace(new, closure_value=old.closure_value) for new, old in pairs)
        )
    return JoinedDataset(dataset, join, open_blob_reader(location))


def open_prediction_inputs(
    model: ForecastModel,
    table: str,
    config: DataConfig,
    explicit_keys: frozenset[str],
    group_columns: Sequence[str],
    work_directory: str,
) -> PredictionInputs:
    """The dataset has the static columns of model and group_columns."""
    trained = model.description.data
    keys = [*SCHEMA_KEYS, *(["time_format"] if trained.time_format == "integer" else [])]
    # A date describes only the training table.
    keys += [key for key in COMPLETENESS_KEYS if getattr(trained, key) in NAMED_FREQUENCIES]
    architecture = model.description.architecture
    is_horizon_set = is_key_set(config, "horizon", explicit_keys)
    if is_horizon_set and config.horizon != architecture.features.horizon:
        raise InputError(
            f"data.horizon = {config.horizon}, but the model forecasts "
            f"{architecture.features.horizon} time steps"
        )
    _check_covariate_paths(architecture.features, config)
    config = _inherit_config(config, trained, ["future_defaults", "open_column"], explicit_keys)
    config = replace(config, past_columns=trained.past_columns, weight_column=trained.weight_column)
    if dataset := find_dataset(table):
        _check_dataset(dataset, model, group_columns)
        if config.series_columns == trained.series_columns:  # The dataset may have further ones.
            config = replace(config, static_columns=dataset.manifest.config.static_columns)
        merge_dataset_config(dataset, config, explicit_keys)
        if not is_key_set(config, "missing", explicit_keys):
            if trained.missing == "zero" != dataset.manifest.config.missing:
                check_dataset_end(dataset, config.max_gap_days or trained.max_gap_days or None)
            dataset = dataset.apply_missing_rule(trained)
        stored = dataset.manifest.config
        names = [stored.id_column, "ds" if stored.time_column == "ds=" else stored.time_column]
    else:
        config = _inherit_config(config, trained, keys, explicit_keys)
        static_columns = tuple(dict.fromkeys([*config.series_columns, *group_columns]))
        config = replace(config, static_columns=static_columns)
        prepared = _prepare_table(table, work_directory, config, model, explicit_keys)
        dataset, names = prepared.dataset, prepared.column_names[:2]
        _check_dataset(dataset, model, group_columns)
    dataset = adapt_dataset(dataset, architecture.features.frequency, work_directory)
    dataset = _join_covariates(dataset, model, config, work_directory)
    return PredictionInputs(dataset, names[0] or DataConfig().id_column, names[1])
