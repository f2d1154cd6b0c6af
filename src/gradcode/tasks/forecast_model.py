"""The exported forecaster: model.json and model.safetensors in one directory."""

from typing import Literal

import msgspec
import numpy as np
from msgspec import Struct

from gradcode.common.hashing import compute_digest
from gradcode.dataset.reader import decode_document
from gradcode.dataset.windows import Windows
from gradcode.errors import InputError
from gradcode.schema.config import DataConfig
from gradcode.schema.task import FloatArray
from gradcode.stores.blobs import ReadDenied, find_file, read_file, write_file
from gradcode.tasks.forecaster.features import (
    MIN_RELATIVE_SCALE,
    FeatureSpec,
    build_batch,
    forecast_seasonal_naive,
)
from gradcode.tasks.forecaster.idle_phases import find_idle_hours, find_idle_steps
from gradcode.tasks.forecaster.network import Architecture, Network

DESCRIPTION_FILE = "model.json"
TORCH_DESCRIPTION_FILE = "torch_model.json"  # Replaces DESCRIPTION_FILE in a PyTorch export.
WEIGHTS_FILE = "model.safetensors"
SEASONAL_BASELINE_VERSION, RELATIVE_SCALE_VERSION, COVARIATE_EFFECTS_VERSION = 2, 3, 4
SERIES_CHECK_VERSION, LASTING_LEVELS_VERSION, NEWEST_VERSION = 5, 6, 7


class ModelDescription(Struct, frozen=True, omit_defaults=True):
    format_version: int
    parameters: int  # The value of model.parameters.
    architecture: Architecture
    data: DataConfig
    has_negative_target: bool
    weights_digest: str
    series_ids: list[str]  # One per embedding row, if architecture.has_series_ids.
    seasonal_naive_weight: float | None = None  # See forecast_windows. None: 0.
    # What predict does with a series that fails its check. None: the output has no trace of it.
    series_check: Literal["flag", "replace"] | None = None


class ForecastModel(Struct, frozen=True):
    description: ModelDescription
    network: Network
    weights: FloatArray


def choose_export_version(features: FeatureSpec, seasonal_naive_weight: float) -> int:
    """Return the lowest format_version whose readers forecast correctly."""
    effects = features.covariate_effects
    if features.pooled_baseline or (effects and effects.tests_refutations):
        return NEWEST_VERSION
    if features.selects_lasting_levels:
        return LASTING_LEVELS_VERSION
    if features.covariate_join is not None or features.masks_earlier_levels:
        return SERIES_CHECK_VERSION
    is_robust = features.has_robust_baseline or features.min_outlier_ratio is not None
    if features.covariate_effects is not None or is_robust:
        return COVARIATE_EFFECTS_VERSION
    if features.min_relative_scale != MIN_RELATIVE_SCALE or seasonal_naive_weight:
        return RELATIVE_SCALE_VERSION
    return SEASONAL_BASELINE_VERSION if features.has_seasonal_baseline else 1


class WindowNetwork(Network):
    """A network that holds its weights, and builds its own inputs."""

    def predict_windows(self, windows: Windows) -> FloatArray:
        raise NotImplementedError


def forecast_windows(
    network: Network,
    weights: FloatArray,
    windows: Windows,
    has_negative_target: bool,
    seasonal_naive_weight: float = 0.0,
) -> FloatArray:
    """Return [sample, horizon, quantile]; non-negative for a series without negative targets.

    All quantiles are shifted by seasonal_naive_weight times seasonal naive minus the median.
    """
    features = network.architecture.features
    if isinstance(network, WindowNetwork):
        forecasts = network.predict_windows(windows)
    else:
        forecasts = network.predict_quantiles(weights, build_batch(features, windows))
    medians = forecasts[:, :, network.architecture.quantiles.index(0.5)]
    if features.zeroes_idle_phases:
        forecasts[find_idle_steps(windows.history, medians, features.season_length)] = 0
        if (lookback := windows.lookback) is not None:
            forecasts[find_idle_hours(windows.history, lookback, medians, features.frequency)] = 0
    if seasonal_naive_weight:
        naive = forecast_seasonal_naive(windows.history, features.season_length, features.horizon)
        forecasts = forecasts + seasonal_naive_weight * (naive - medians)[:, :, None]
    is_signed = has_negative_target | windows.is_signed | (windows.history < 0).any(axis=1)
    return np.where(is_signed[:, None, None] | ~(forecasts <= 0), forecasts, np.float32(0))


def save_model(model: ForecastModel, location: str) -> None:
    import safetensors.numpy

    matrices = model.network.split_weights(model.weights)
    metadata = {"format_version": str(model.description.format_version)}
    write_file(location, WEIGHTS_FILE, safetensors.numpy.save(matrices, metadata))
    write_file(location, DESCRIPTION_FILE, msgspec.json.encode(model.description))


def is_torch_export(location: str) -> bool:
    """Return whether location is the export, or the run directory, of a PyTorch model."""
    directories = (location, f"{location}/model")
    try:
        return find_file(directories, TORCH_DESCRIPTION_FILE) is not None
    except ReadDenied:
        if find_file(directories, DESCRIPTION_FILE):
            return False
        raise


def load_model(location: str) -> ForecastModel:
    """Load an export from its directory or URL, or from the run directory that contains it."""
    import safetensors.numpy

    if not (found := find_file([location, f"{location}/model"], DESCRIPTION_FILE)):
        raise InputError(
            f"{location} is not an export of the built-in forecaster: it has no {DESCRIPTION_FILE}"
        )
    directory, data = found
    path = f"{directory}/{DESCRIPTION_FILE}"
    description = decode_document(data, ModelDescription, path, NEWEST_VERSION)
    network = Network(description.architecture)
    path = f"{directory}/{WEIGHTS_FILE}"
    if (content := read_file(directory, WEIGHTS_FILE)) is None:
        raise InputError(f"{path} does not exist")
    try:
        matrices = safetensors.numpy.load(content)
    except safetensors.SafetensorError as error:
        raise InputError(f"{path} is malformed: {error}") from error
    del content
    if {name: matrix.shape for name, matrix in matrices.items()} != network.shapes:
        raise InputError(f"{path} does not have the tensors that {DESCRIPTION_FILE} describes")
    weights = np.concatenate([matrices[name].reshape(-1) for name in network.shapes])
    if compute_digest(weights.data) != description.weights_digest:
        raise InputError(f"{path} does not match weights_digest in {DESCRIPTION_FILE}")
    return ForecastModel(description, network, weights)
