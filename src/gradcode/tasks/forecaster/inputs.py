"""The forecaster's job inputs: its dataset, architecture and warm start."""

import logging
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import DAY
from gradcode.dataset.covariate_join import list_join_blobs
from gradcode.dataset.covariates import normalize_label, respell_categories
from gradcode.dataset.reader import (
    FORMAT_VERSION,
    Covariate,
    Dataset,
    decode_document,
    list_uploaded_blobs,
)
from gradcode.errors import InputError
from gradcode.ingest.sources import resolve_dataset
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs
from gradcode.schema.job_rules import get_job_rules
from gradcode.schema.task import BlobReader, FloatArray
from gradcode.stores.blobs import write_blob, write_chunks
from gradcode.tasks.forecast_model import ForecastModel, load_model
from gradcode.tasks.forecaster.baseline_fit import fit_pooled_baseline, has_enough_seasons
from gradcode.tasks.forecaster.covariates import join_job_covariates
from gradcode.tasks.forecaster.effect_fit import fit_covariate_effects
from gradcode.tasks.forecaster.effects import EffectTerm
from gradcode.tasks.forecaster.features import (
    SMALL_TABLE_MIN_RELATIVE_SCALE,
    FeatureSpec,
    choose_context_length,
    restore_input_filters,
)
from gradcode.tasks.forecaster.loss_weights import fit_loss_weights
from gradcode.tasks.forecaster.network import Architecture, Network, choose_architecture
from gradcode.tasks.forecaster.outliers import fit_outlier_ratio
from gradcode.tasks.forecaster.regularization import choose_weight_decay, estimate_table_size

logger = logging.getLogger("gradcode.data")
MANIFEST_PREFIX = b'{"task":"forecaster"'
MAX_DEVIATION_RATIO = 3  # Of a covariate in the job's table, over that in the warm start's.


class PreviousModel(Struct, frozen=True):
    """What the initial weights need to give the forecasts of model.warm_start."""

    features: FeatureSpec  # With the series indices of the job's dataset.
    has_negative_target: bool
    seasonal_naive_weight: float = 0.0


class ForecastManifest(Struct, frozen=True, omit_defaults=True, tag_field="task", tag="forecaster"):
    format_version: int
    dataset: str
    architecture: Architecture
    initial_weights: list[str]  # The chunks of a warm start; empty for random weights.
    previous_model: PreviousModel | None = None  # Of a warm start, from revision 4.


def read_manifest(inputs: JobInputs, read_blob: BlobReader) -> ForecastManifest:
    return decode_document(read_blob(inputs.manifest), ForecastManifest, "the job manifest")


def choose_features(config: JobConfig, dataset: Dataset, covers_week: bool = False) -> FeatureSpec:
    manifest, horizon = dataset.manifest, config.data.horizon
    if manifest.max_series_length < 2 * horizon:
        raise InputError(
            f"data.horizon = {horizon} needs a series of at least {2 * horizon} time steps for "
            f"training and validation, but the longest has {manifest.max_series_length}"
        )
    season_length = config.data.season_length or manifest.frequency.season_length
    week_length = manifest.frequency.week_length * covers_week
    context_length = config.model.context_length or choose_context_length(
        season_length, horizon, week_length
    )
    has_covariates = manifest.future_covariates or config.data.covariate_columns
    # Seasonal naive needs one season, and the future covariates one earlier horizon.
    minimum = max(season_length, horizon if has_covariates else 1)
    if context_length < minimum:
        raise InputError(f"model.context_length = {context_length} is below the minimum {minimum}")
    return FeatureSpec(
        manifest.frequency,
        season_length,
        context_length,
        horizon,
        manifest.static_covariates,
        manifest.future_covariates,
    )


def may_lack_covariates(dataset: Dataset) -> bool:
    """Return whether a zero can lack a future covariate, as an absent row or an empty cell."""
    return bool(dataset.manifest.future_covariates)


def _check_quantiles(quantiles: tuple[float, ...]) -> None:
    if 0.5 not in quantiles or list(quantiles) != sorted(set(quantiles)):
        raise InputError(f"model.quantiles = {list(quantiles)} must increase and include 0.5")


def _list_settings(
    features: FeatureSpec, parameters: int, quantiles: tuple[float, ...]
) -> dict[str, object]:
    return {
        "model.quantiles": list(quantiles),
        "model.parameters": parameters,
        "data.horizon": features.horizon,
        "data.frequency": str(features.frequency),
        "data.season_length": features.season_length,
        "data.static_columns": [covariate.name for covariate in features.static_covariates],
        "data.future_columns": [covariate.name for covariate in features.future_covariates],
        "model.context_length": features.context_length,
    }


def refit_deviations(
    trained: tuple[Covariate, ...], fitted: tuple[Covariate, ...]
) -> tuple[Covariate, ...]:
    """Return trained, with the new deviation of each column that was constant or nearly so.

    Its new values would otherwise all be clipped. The mean stays, and so does the usual input.
    """
    return tuple(
        replace(old, deviation=new.deviation)
        if new.deviation > MAX_DEVIATION_RATIO * old.deviation and not old.categories
        else old
        for old, new in zip(trained, fitted, strict=True)
    )


def _adapt_model(
    model: ForecastModel, config: JobConfig, features: FeatureSpec, dataset: Dataset, revision: int
) -> tuple[Network, FloatArray] | None:
    """Return model with one embedding row per series of dataset, matched by series id."""
    architecture = model.description.architecture
    old_settings = _list_settings(
        architecture.features, model.description.parameters, architecture.quantiles
    )
    settings = _list_settings(features, config.model.parameters, config.model.quantiles)
    if config.model.context_length is None:
        del settings["model.context_length"]
    if architecture.features.frequency.slots != features.frequency.slots:
        del settings["data.season_length"]  # One append, such as a first Saturday, can change it.
    for key, value in settings.items():
        if value != old_settings[key]:
            raise InputError(
                f"{key} is {value}, but model.warm_start = {config.model.warm_start!r} was "
                f"trained with {old_settings[key]}"
            )
    if features.season_length > architecture.features.context_length:
        logger.warning(
            "The new season exceeds the context of model.warm_start; its weights are unused."
        )
        return None
    if (
        architecture.features.context_length
        < features.frequency.week_length
        <= features.context_length
        and (get_job_rules(revision).has_weekly_context and features.frequency.step < DAY)
    ):
        logger.warning("The context of model.warm_start is under a week; its weights are unused.")
        return None
    # The covariates keep the encoding that the weights were trained on.
    static_covariates = respell_categories(
        architecture.features.static_covariates, dataset.manifest
    )
    trained, rules = architecture.features, get_job_rules(revision)
    uses_effects = trained.has_seasonal_baseline or trained.covariate_effects is not None
    uses_effects |= rules.adds_effects_to_warm_starts
    future_covariates = trained.future_covariates
    if rules.adds_effects_to_warm_starts:
        static_covariates = refit_deviations(static_covariates, features.static_covariates)
        future_covariates = refit_deviations(future_covariates, features.future_covariates)
    features = replace(
        trained,
        frequency=features.frequency,
        season_length=features.season_length,
        static_covariates=static_covariates,
        future_covariates=future_covariates,
        covariate_effects=features.covariate_effects if uses_effects else None,
        masks_earlier_levels=features.masks_earlier_levels,
        selects_lasting_levels=features.selects_lasting_levels,
        zeroes_idle_phases=features.zeroes_idle_phases,
        min_outlier_ratio=features.min_outlier_ratio,
        hides_sparse_covariates=features.hides_sparse_covariates,
        covariate_join=features.covariate_join,
        loss_weights=features.loss_weights,
    )
    if trained.pooled_baseline is not None:
        features = replace(
            features, pooled_baseline=fit_pooled_baseline(dataset, features, revision)
        )
    elif rules.pools_series and has_enough_seasons(features):
        logger.warning(
            "model.warm_start is from release 0.4.1 or earlier, and its network forecasts busy "
            "series less well; train once without model.warm_start."
        )
    series_ids = dataset.list_series_ids() if architecture.embedding_width else []
    series_count = dataset.manifest.series_count
    network = Network(replace(architecture, features=features, series_count=series_count))
    weights = network.create_weights(config.seed)
    dense_size = network.regions[0].size
    weights[:dense_size] = model.weights[:dense_size]
    old_rows = {series_id: row for row, series_id in enumerate(model.description.series_ids)}
    rows = [row for row, series_id in enumerate(series_ids) if series_id in old_rows]
    old_embedding = model.network.split_weights(model.weights)["embedding"]
    embedding = network.split_weights(weights)["embedding"]
    if rules.describes_previous_model:
        embedding[:] = 0  # As in predict, so that version 0 is the previous model.
    embedding[rows] = old_embedding[[old_rows[series_ids[row]] for row in rows]]
    return network, weights


def _describe_previous_model(
    model: ForecastModel, features: FeatureSpec, dataset: Dataset
) -> PreviousModel:
    """Restore the fields of features, from _adapt_model, that the job has fitted anew."""
    description, trained = model.description, model.description.architecture.features
    series_ids = dataset.list_series_ids() if description.series_ids else []
    rows = {series_id: row for row, series_id in enumerate(series_ids)}

    def translate_term(term: EffectTerm) -> EffectTerm:
        by_id = {description.series_ids[row]: values for row, values in term.series_values.items()}
        term = replace(term, series_values={rows[i]: v for i, v in by_id.items() if i in rows})
        if dataset.manifest.format_version == 1:
            return term
        by_category = {normalize_label(text): v for text, v in term.category_values.items()}
        return replace(term, category_values=by_category)

    if (effects := trained.covariate_effects) is not None:
        terms, idle_terms = (
            tuple(map(translate_term, part)) for part in (effects.terms, effects.idle_terms)
        )
        effects = replace(effects, terms=terms, idle_terms=idle_terms)
        has_phases = any(t.moderator and t.moderator.column is None for t in terms + idle_terms)
        if has_phases and trained.frequency.slots != features.frequency.slots:
            effects = features.covariate_effects  # The phases are those of another calendar.
    features = replace(
        restore_input_filters(features, trained),
        covariate_effects=effects,
        static_covariates=respell_categories(trained.static_covariates, dataset.manifest),
        future_covariates=trained.future_covariates,
    )
    if trained.frequency.slots == features.frequency.slots:
        features = replace(features, pooled_baseline=trained.pooled_baseline)
    naive_weight = description.seasonal_naive_weight or 0.0
    return PreviousModel(features, description.has_negative_target, naive_weight)


def prepare_forecast_inputs(config: JobConfig, work_directory: Path, revision: int) -> JobInputs:
    if config.model.arguments:
        raise InputError("model.arguments is set, but model.factory is not")
    for key in (
        "files",
        "loss_reduction",
        "ignored_hooks",
        "weight_average_decay",
        "omit_frozen_parameters",
        "requirements",
    ):
        if getattr(config.model, key):
            raise InputError(f"model.{key} is set, but model.factory is not")
    _check_quantiles(config.model.quantiles)
    location, rules = str(work_directory.resolve()), get_job_rules(revision)
    try:
        model = None if config.model.warm_start is None else load_model(config.model.warm_start)
    except InputError as error:
        raise InputError(f"model.warm_start: {error}") from error
    dataset, dataset_location = resolve_dataset(config.data, work_directory)
    features = choose_features(config, dataset, rules.has_weekly_context)
    if rules.joins_covariates:
        dataset, features = join_job_covariates(config.data, dataset, features, work_directory)
    size = estimate_table_size(dataset, features.season_length)
    if rules.regularizes_small_tables and size.is_small:
        scale = SMALL_TABLE_MIN_RELATIVE_SCALE
        features = replace(features, has_seasonal_baseline=True, min_relative_scale=scale)
        features = replace(features, has_robust_baseline=rules.filters_outliers)
    effects = fit_covariate_effects(dataset, features, revision)
    features = replace(features, covariate_effects=effects)
    features = replace(features, masks_earlier_levels=rules.masks_earlier_levels)
    features = replace(features, selects_lasting_levels=rules.selects_lasting_levels)
    features = replace(features, zeroes_idle_phases=rules.zeroes_idle_phases)
    if rules.filters_outliers:
        ratio = 1.0 if size.is_small else fit_outlier_ratio(dataset, features.context_length)
        features = replace(features, min_outlier_ratio=ratio)
    if rules.hides_sparse_covariates:
        features = replace(features, hides_sparse_covariates=may_lack_covariates(dataset))
    features = replace(features, loss_weights=fit_loss_weights(config.data, dataset, features))
    adapted = None if model is None else _adapt_model(model, config, features, dataset, revision)
    if adapted is None:
        if rules.pools_series and has_enough_seasons(features):
            baseline = fit_pooled_baseline(dataset, features, revision)
            features = replace(features, pooled_baseline=baseline)
        shape = dataset.manifest.series_count, dataset.manifest.max_series_length
        network = Network(
            choose_architecture(features, *shape, config.model.parameters, config.model.quantiles)
        )
        chunks = []
    else:
        network, weights = adapted
        chunks = write_chunks(location, weights.data)
    manifest = ForecastManifest(FORMAT_VERSION, dataset.digest, network.architecture, chunks)
    if model is not None and adapted is not None and rules.describes_previous_model:
        previous_model = _describe_previous_model(model, network.architecture.features, dataset)
        manifest = replace(manifest, previous_model=previous_model)
    digest = write_blob(location, msgspec.json.encode(manifest))
    has_baseline = network.architecture.features.has_seasonal_baseline
    weight_decay = 0.0
    if rules.regularizes_small_tables:
        weight_decay = choose_weight_decay(config.training, size, has_baseline)
    inputs = JobInputs(digest, network.regions, location, dataset_location, weight_decay)
    return replace(inputs, ignores_warm_start=model is not None and adapted is None)


def list_forecast_blobs(inputs: JobInputs, read_blob: BlobReader) -> tuple[list[str], list[str]]:
    manifest = read_manifest(inputs, read_blob)
    dataset_blobs = list_uploaded_blobs(manifest.dataset, inputs, read_blob)
    join_blobs = list_join_blobs(manifest.architecture.features.covariate_join)
    return [inputs.manifest, *manifest.initial_weights, *join_blobs], dataset_blobs
