"""The forecaster's gradient in float64, against which replay checks the error bound."""

import numpy as np
from numpy.typing import NDArray

from gradcode.schema.task import FloatArray
from gradcode.tasks.forecast_features import ForecastBatch
from gradcode.tasks.forecast_network import EMBEDDING_MULTIPLIER, Network

# Relative to the RMS of a sample's values in one layer. float32 sums err by about 2^-20 of it.
KINK_TOLERANCE = 2.0**-16


def _select_branches(
    arguments: NDArray, magnitudes: NDArray, float32_arguments: FloatArray
) -> NDArray[np.bool_]:
    """Return arguments > 0, except where float32 cannot resolve the sign.

    There the slope of either branch is a subgradient at float32 resolution, and the float32
    forward pass selects one (journal/mixed-precision.md).
    """
    tolerances = KINK_TOLERANCE * np.sqrt(np.mean(np.square(magnitudes), axis=1, keepdims=True))
    return np.where(np.abs(arguments) <= tolerances, float32_arguments, arguments) > 0


def add_reference_gradient(
    network: Network,
    weights: FloatArray,
    batch: ForecastBatch,
    gradient: NDArray[np.float64],
    batch_size: int,
) -> None:
    """Add the batch's gradient, divided by batch_size, to gradient."""
    matrices, gradients = network.split_weights(weights), network.split_weights(gradient)
    float32_outputs, float32_inputs = network.run_forward(matrices, batch, "float32")
    sample_count, feature_count = batch.features.shape
    blocks = [f"block{index}" for index in range(network.architecture.block_count)]

    embeddings = EMBEDDING_MULTIPLIER * matrices["embedding"][batch.series].astype(float)
    inputs = {"input": network.input_multiplier * np.hstack([batch.features, embeddings])}
    state = inputs["input"] @ matrices["input"]
    slopes = {}
    for block, float32_hidden in zip(blocks, float32_inputs[2::2], strict=True):
        arguments = state @ matrices[f"{block}.up"]
        is_active = _select_branches(arguments, arguments, float32_hidden)
        slopes[block] = network.block_multiplier * is_active
        inputs[f"{block}.up"], inputs[f"{block}.down"] = state, slopes[block] * arguments
        state = state + inputs[f"{block}.down"] @ matrices[f"{block}.down"]
    inputs["output"] = state
    outputs = network.output_multiplier * (state @ matrices["output"])

    quantiles = np.array(network.architecture.quantiles)
    targets, has_target = (
        np.repeat(values, len(quantiles), axis=1) for values in (batch.targets, batch.has_target)
    )
    float32_errors = float32_outputs.reshape(sample_count, -1) - targets
    is_above = _select_branches(outputs - targets, outputs, float32_errors)
    loss_slopes = (is_above - np.tile(quantiles, batch.targets.shape[1])) * has_target
    loss_slopes *= network.output_multiplier / (batch_size * outputs.shape[1])

    def propagate_gradient(name: str, output_gradient: NDArray) -> NDArray:
        gradients[name] += inputs[name].T @ output_gradient
        return np.asarray(output_gradient @ matrices[name].T)

    state_gradient = propagate_gradient("output", loss_slopes)
    for block in reversed(blocks):
        hidden_gradient = slopes[block] * propagate_gradient(f"{block}.down", state_gradient)
        state_gradient = state_gradient + propagate_gradient(f"{block}.up", hidden_gradient)
    rows = propagate_gradient("input", state_gradient)[:, feature_count:]
    rows *= network.input_multiplier * EMBEDDING_MULTIPLIER
    np.add.at(gradients["embedding"], batch.series, rows)
