"""The forecaster's gradient in float64, against which replay checks the error bound."""

import numpy as np
from numpy.typing import NDArray

from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.features import ForecastBatch
from gradcode.tasks.forecaster.network import EMBEDDING_MULTIPLIER, Network

# Relative to the RMS of a sample's values in one layer. float32 sums err by about 2^-20 of it.
KINK_TOLERANCE = 2.0**-16


def _select_branches(
    arguments: NDArray, magnitudes: NDArray, float32_arguments: FloatArray | None
) -> NDArray[np.bool_]:
    """Return arguments > 0, but the sign of float32_arguments, if given, near zero."""
    if float32_arguments is None:
        return np.asarray(arguments > 0)
    tolerances = KINK_TOLERANCE * np.sqrt(np.mean(np.square(magnitudes), axis=1, keepdims=True))
    return np.where(np.abs(arguments) <= tolerances, float32_arguments, arguments) > 0


def add_reference_gradient(
    network: Network,
    weights: FloatArray,
    batch: ForecastBatch,
    gradient: NDArray[np.float64],
    batch_size: int,
    is_strict: bool,
) -> None:
    """Add the batch's gradient, divided by batch_size, to gradient.

    With is_strict, float64 selects every branch. Without it, a float32 forward pass selects those
    that it cannot resolve, as the bound of a job of revision 1 assumes.
    """
    matrices, gradients = network.split_weights(weights), network.split_weights(gradient)
    sample_count, feature_count = batch.features.shape
    blocks = [f"block{index}" for index in range(network.architecture.block_count)]
    quantiles = np.array(network.architecture.quantiles)
    targets, has_target = (
        np.repeat(values, len(quantiles), axis=1) for values in (batch.targets, batch.has_target)
    )
    float32_arguments = {}
    if not is_strict:
        float32_outputs, float32_inputs = network.run_forward(matrices, batch, "float32")
        float32_arguments = dict(zip(blocks, float32_inputs[2::2], strict=True))
        float32_arguments["loss"] = float32_outputs.reshape(sample_count, -1) - targets

    embeddings = EMBEDDING_MULTIPLIER * matrices["embedding"][batch.series].astype(float)
    inputs = {"input": network.input_multiplier * np.hstack([batch.features, embeddings])}
    state = inputs["input"] @ matrices["input"]
    slopes = {}
    for block in blocks:
        arguments = state @ matrices[f"{block}.up"]
        is_active = _select_branches(arguments, arguments, float32_arguments.get(block))
        slopes[block] = network.block_multiplier * is_active
        inputs[f"{block}.up"], inputs[f"{block}.down"] = state, slopes[block] * arguments
        state = state + inputs[f"{block}.down"] @ matrices[f"{block}.down"]
    inputs["output"] = state
    outputs = network.output_multiplier * (state @ matrices["output"])

    is_above = _select_branches(outputs - targets, outputs, float32_arguments.get("loss"))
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
