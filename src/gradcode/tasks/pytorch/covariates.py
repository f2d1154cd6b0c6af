"""The covariates of windows as separate arrays, and their names."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from gradcode.dataset.covariates import encode_static_covariate, standardize_covariate
from gradcode.dataset.reader import Covariate
from gradcode.dataset.windows import Windows
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.features import MAX_INPUT, FeatureSpec

TARGET_NAME = "gradcode_target"  # In a library's batch. It differs from every covariate's name.


def list_temporal_indices(features: FeatureSpec, is_past: bool) -> list[int]:
    """Return the indices in features.future_covariates of the past or of the future columns."""
    indices = range(len(features.future_covariates))
    return [index for index in indices if (index in features.past_indices) == is_past]


def list_temporal_names(features: FeatureSpec, is_past: bool) -> list[str]:
    indices = list_temporal_indices(features, is_past)
    return [features.future_covariates[index].name for index in indices]


def list_static_names(covariates: Sequence[Covariate]) -> list[str]:
    return [
        name
        for item in covariates
        for name in [f"{item.name}={category}" for category in item.categories] or [item.name]
    ]


def restore_covariates(features: FeatureSpec, trained: FeatureSpec) -> FeatureSpec:
    """Return features with an earlier model's encoding of the covariates."""
    static, future = trained.static_covariates, trained.future_covariates
    return replace(features, static_covariates=static, future_covariates=future)


def _limit_values(covariate: Covariate, values: FloatArray, clips_constants: bool) -> FloatArray:
    """A column that was constant has the deviation 1, so a later change is in its own units."""
    is_clipped = clips_constants and covariate.deviation == 1
    return values.clip(-MAX_INPUT, MAX_INPUT) if is_clipped else values


def encode_temporal_covariates(
    covariates: Sequence[Covariate], windows: Windows, clips_constants: bool
) -> FloatArray:
    """Return [sample, context_length + horizon, column]."""
    result = np.empty_like(windows.covariates)
    for index, covariate in enumerate(covariates):
        values = standardize_covariate(covariate, windows.covariates[:, index])
        result[:, index] = _limit_values(covariate, values, clips_constants)
    return result.swapaxes(1, 2)


def encode_static_covariates(
    covariates: Sequence[Covariate], windows: Windows, clips_constants: bool
) -> FloatArray:
    """Return [sample, name], in the order of list_static_names."""
    parts = []
    for index, covariate in enumerate(covariates):
        values = encode_static_covariate(covariate, [row[index] for row in windows.static_values])
        parts.append(_limit_values(covariate, values, clips_constants))
    return np.concatenate([np.empty((len(windows.ids), 0), np.float32), *parts], axis=1)


def create_time_series_dataset(features: FeatureSpec, add_relative_time_idx: bool) -> Any:
    """Return a TimeSeriesDataSet of one placeholder window with the columns of features."""
    import pandas
    from pytorch_forecasting.data import EncoderNormalizer, NaNLabelEncoder, TimeSeriesDataSet

    steps = np.arange(features.context_length + features.horizon)
    categorical = {x.name: x.categories for x in features.static_covariates if x.categories}
    numeric = [item.name for item in features.static_covariates if not item.categories]
    columns: dict[str, Any] = {
        "gradcode_time": steps,
        "gradcode_series": "",
        TARGET_NAME: 1.0 * steps,
    }
    columns |= {item.name: 0.0 for item in features.future_covariates} | dict.fromkeys(numeric, 0.0)
    columns |= {name: categories[0] for name, categories in categorical.items()}
    return TimeSeriesDataSet(
        pandas.DataFrame(columns),
        time_idx="gradcode_time",
        target=TARGET_NAME,
        group_ids=["gradcode_series"],
        max_encoder_length=features.context_length,
        max_prediction_length=features.horizon,
        static_categoricals=list(categorical),
        static_reals=numeric,
        time_varying_known_reals=list_temporal_names(features, is_past=False),
        time_varying_unknown_reals=[TARGET_NAME, *list_temporal_names(features, is_past=True)],
        categorical_encoders={
            name: NaNLabelEncoder(add_nan=True).fit(pandas.Series(categories))
            for name, categories in categorical.items()
        },
        target_normalizer=EncoderNormalizer(),
        add_relative_time_idx=add_relative_time_idx,
    )
