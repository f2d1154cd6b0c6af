"""The forecaster's network: a residual MLP over features and a series embedding.

Every matrix is stored with a deviation that grows as the square root of its input width, and a
constant multiplier restores the size of the activations. One Adam learning rate then suits every
model size (journal/design/forecaster.md).
"""

from collections.abc import Callable, Iterator
from functools import partial
from math import isqrt, prod, sqrt

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gradcode._native import compute_layer
from gradcode._native.arrays import Workspace
from gradcode._native.branches import Ties, multiply_float64
from gradcode._native.screening import create_screen_pool
from gradcode._native.sparse import expand_factors, multiply_sparse, try_multiply_sparse
from gradcode.common.hashing import derive_seed
from gradcode.common.parallel import run_in_chunks
from gradcode.dataset.manifest import MAX_INDEXED_SERIES_COUNT
from gradcode.schema.config import QUANTILES, Precision
from gradcode.schema.job import Region
from gradcode.schema.task import FactoredMatrix, FloatArray, GradientPart, WeightsCache
from gradcode.tasks.forecaster.backward import BackwardPass, get_dense_precision
from gradcode.tasks.forecaster.branches import BranchResolver
from gradcode.tasks.forecaster.cancellation import CancellationMeter
from gradcode.tasks.forecaster.features import FeatureSpec, ForecastBatch
from gradcode.tasks.forecaster.sparsity import select_sparse_kernels
from gradcode.tasks.forecaster.up_products import UpProducts

WIDTH_MULTIPLE = 32
MAX_EMBEDDING_WIDTH = 16
# On series shorter than this many horizons, an embedding memorizes trends that do not continue.
MIN_EMBEDDING_HORIZONS = 20
WEIGHT_DEVIATION = 0.002  # Times the square root of the input width.
EMBEDDING_DEVIATION = 0.01
EMBEDDING_MULTIPLIER = 4.0
BLOCK_GAIN = 0.5
OUTPUT_GAIN = 8.0  # Over the square root of the width.
RANDOM_WORD_COUNT = 1 << 18  # That one thread generates at a time.


class Architecture(Struct, frozen=True):
    features: FeatureSpec
    series_count: int
    embedding_width: int
    width: int
    hidden_width: int
    block_count: int
    quantiles: tuple[float, ...] = QUANTILES

    @property
    def has_series_ids(self) -> bool:
        """Whether an export lists the ids, which takes a read of every group of the dataset."""
        effects = self.features.covariate_effects
        terms = effects.terms + effects.idle_terms if effects else ()
        has_series_values = self.embedding_width > 0 or any(term.series_values for term in terms)
        return has_series_values or self.series_count <= MAX_INDEXED_SERIES_COUNT


def choose_block_count(parameters: int) -> int:
    return 1 if parameters < 100_000 else 2 if parameters < 20_000_000 else 4


def choose_architecture(
    features: FeatureSpec,
    series_count: int,
    max_series_length: int,
    parameters: int,
    quantiles: tuple[float, ...] = QUANTILES,
) -> Architecture:
    """Return the architecture nearest to a parameter count; embeddings take at most a quarter."""
    embedding_width = min(parameters // (4 * series_count), MAX_EMBEDDING_WIDTH)
    is_short = max_series_length < MIN_EMBEDDING_HORIZONS * features.horizon
    if is_short or series_count > MAX_INDEXED_SERIES_COUNT:
        embedding_width = 0
    embedding_width = 1 << embedding_width.bit_length() >> 1
    budget = parameters - series_count * embedding_width
    block_count = choose_block_count(parameters)
    outer_width = features.feature_count + embedding_width + features.horizon * len(quantiles)

    def round_width(width: float) -> int:
        return WIDTH_MULTIPLE * max(round(width / WIDTH_MULTIPLE), 1)

    # budget = outer_width * width + 2 * block_count * width * hidden_width
    root = isqrt(outer_width**2 + 8 * block_count * budget)
    width = round_width((root - outer_width) / (4 * block_count))
    hidden_width = round_width((budget / width - outer_width) / (2 * block_count))
    return Architecture(
        features, series_count, embedding_width, width, hidden_width, block_count, quantiles
    )


def _fill_uniform(values: FloatArray, seed: int, deviation: float, start: int, stop: int) -> None:
    """Fill four values from each of the generator's words from start to stop."""
    generator, part = np.random.PCG64(seed), values[4 * start : 4 * stop]
    part[:] = generator.advance(start).random_raw(stop - start).view(np.int16)[: len(part)]
    part *= np.float32(deviation * sqrt(3) / 2**15)


class Network:
    """Computes on flat weights; its only mutable state is each thread's scratch memory.

    jump_limit is that of BranchResolver. With None, gradients take the branches of the products.
    detects_cancellation selects BranchResolver.apply_product_relu and cancellation_meter, the rules
    from job revision 4. allows_input_fusion is JobRules.fuses_input_layer.
    """

    def __init__(
        self,
        architecture: Architecture,
        jump_limit: float | None = None,
        detects_cancellation: bool = False,
        allows_input_fusion: bool = False,
    ) -> None:
        self.architecture, self._jump_limit = architecture, jump_limit
        self._detects_cancellation = detects_cancellation
        self._allows_input_fusion = allows_input_fusion and detects_cancellation
        self.cancellation_meter = CancellationMeter()
        self._workspace = Workspace()
        width, hidden_width = architecture.width, architecture.hidden_width
        self._screen_pool = create_screen_pool((width, hidden_width), architecture.block_count)
        self._feature_count = architecture.features.feature_count
        self._quantiles = np.array(architecture.quantiles, np.float32)
        self._output_quantiles = np.tile(self._quantiles, architecture.features.horizon)
        input_width = self._feature_count + architecture.embedding_width
        self.shapes = {"input": (input_width, width)}
        self.sum_depth = input_width + width  # Of the input layer's sums and of one later layer's.
        for block in range(architecture.block_count):
            self.shapes[f"block{block}.up"] = (width, hidden_width)
            self.shapes[f"block{block}.down"] = (hidden_width, width)
        self.shapes["output"] = (width, architecture.features.horizon * len(self._quantiles))
        dense_size = sum(map(prod, self.shapes.values()))
        self.shapes["embedding"] = (architecture.series_count, architecture.embedding_width)
        embedding = Region("embedding", prod(self.shapes["embedding"]), self.shapes["embedding"][1])
        self.regions = (Region("dense", dense_size), *([embedding] if embedding.size else []))
        self.parameter_count = dense_size + embedding.size
        # A product with a stored matrix multiplies the RMS by WEIGHT_DEVIATION * its input width.
        self.input_multiplier = 1 / (WEIGHT_DEVIATION * input_width)
        self.block_multiplier = BLOCK_GAIN / (
            WEIGHT_DEVIATION * width * WEIGHT_DEVIATION * hidden_width
        )
        self.output_multiplier = OUTPUT_GAIN / (WEIGHT_DEVIATION * width * sqrt(width))

    def fuses_input_layer(self, sample_count: int) -> bool:
        """Return whether a gradient computes block 0's arguments as inputs @ (input @ up)."""
        input_width, width = self.shapes["input"]
        is_cheaper = input_width * (width + sample_count) < sample_count * width
        return self._allows_input_fusion and is_cheaper

    def split_weights(self, weights: NDArray) -> dict[str, NDArray]:
        """Return a named view of each matrix in the flat weights."""
        matrices, offset = {}, 0
        for name, shape in self.shapes.items():
            matrices[name] = weights[offset : offset + prod(shape)].reshape(shape)
            offset += prod(shape)
        return matrices

    def create_weights(self, seed: int) -> FloatArray:
        """Return uniform random weights. None is zero, so every segment has a first gradient."""
        weights = np.empty(self.parameter_count, np.float32)
        for name, matrix in self.split_weights(weights).items():
            is_embedding = name == "embedding"
            deviation = (
                EMBEDDING_DEVIATION if is_embedding else WEIGHT_DEVIATION * sqrt(len(matrix))
            )
            matrix_seed = derive_seed("weights", seed, name)
            fill = partial(_fill_uniform, matrix.reshape(-1), matrix_seed, deviation)
            run_in_chunks(fill, -(-matrix.size // 4), RANDOM_WORD_COUNT, RANDOM_WORD_COUNT)
        return weights

    def create_inputs(self, embedding: FloatArray, batch: ForecastBatch) -> FloatArray:
        """Return the left operand of the input matrix."""
        embeddings = embedding[batch.series] * np.float32(EMBEDDING_MULTIPLIER)
        embeddings[batch.series < 0] = 0
        inputs = np.concatenate([batch.features, embeddings], axis=1)
        inputs *= self.input_multiplier
        return inputs

    def create_float64_inputs(
        self, embedding: FloatArray, batch: ForecastBatch, samples: NDArray[np.intp]
    ) -> NDArray[np.float64]:
        """Return the rows of create_inputs for samples, without input_multiplier."""
        embeddings = embedding[batch.series[samples]].astype(np.float64)
        return np.hstack([batch.features[samples], EMBEDDING_MULTIPLIER * embeddings])

    def expand_targets(self, batch: ForecastBatch) -> tuple[FloatArray, NDArray]:
        """Return batch.targets and batch.has_target, with a column for each output."""
        count = len(self._quantiles)
        return batch.targets.repeat(count, 1), batch.has_target.repeat(count, 1)

    def compute_slopes(
        self, errors: FloatArray, is_above: NDArray[np.bool_], has_target: NDArray, batch_size: int
    ) -> tuple[FloatArray, float]:
        """Return the gradient of the loss by the last product's sums, and the loss."""
        slopes = is_above - self._output_quantiles
        slopes *= has_target * np.float32(1 / (batch_size * errors.shape[1]))
        # Workers sign the loss. Unlike sum, cumsum has one order in every release of NumPy.
        loss = float((slopes * errors).cumsum(dtype=np.float64)[-1])
        slopes *= self.output_multiplier
        return slopes, loss

    def run_forward(
        self,
        matrices: dict[str, FloatArray],
        batch: ForecastBatch,
        precision: Precision,
        resolver: BranchResolver | None = None,
        cache: WeightsCache | None = None,
    ) -> tuple[FloatArray, list[FloatArray]]:
        """Return [sample, horizon, quantile] and the input of each matrix product.

        The inputs are valid until this thread's next call.
        """
        inputs = self.create_inputs(matrices["embedding"], batch)
        activations = [inputs]
        multiply = partial(compute_layer, precision=get_dense_precision(precision))

        up_products = None
        if resolver and self._detects_cancellation:
            memory = {} if cache is None else cache, self._screen_pool, self._workspace
            up_products = UpProducts(matrices, self.block_multiplier, resolver, *memory)

        def get_output(name: str) -> FloatArray:
            return self._workspace.get_array(f"{name} output", (len(inputs), self.shapes[name][1]))

        state = multiply(inputs, matrices["input"], get_output("input"))
        for block in range(self.architecture.block_count):
            up, down = f"block{block}.up", f"block{block}.down"
            hidden = get_output(up)
            if up_products and block == 0 and self.fuses_input_layer(len(inputs)):
                up_products.activate_fused(up, inputs, state, hidden)
            elif up_products:
                up_products.activate_units(up, state, hidden)
            else:
                operands = state, matrices[up], hidden
                multiply(*operands, multiplier=self.block_multiplier, relu=resolver is None)
                if resolver:
                    resolver.apply_relu(hidden)
            activations += [state, hidden]
            operands = hidden, matrices[down], get_output(down)
            if precision == "mixed":
                state = multiply_sparse(*operands, state, "float32", self._workspace)
            elif select_sparse_kernels(hidden, precision).uses_product and try_multiply_sparse(
                *operands, state, self._workspace
            ):
                state = operands[-1]
            else:
                state = multiply(*operands, addend=state)
        activations.append(state)
        outputs = multiply(state, matrices["output"], multiplier=self.output_multiplier)
        return outputs.reshape(len(outputs), -1, len(self._quantiles)), activations

    def compute_float64_layers(
        self, matrices: dict[str, FloatArray], batch: ForecastBatch, ties: dict[int, Ties]
    ) -> dict[int, NDArray[np.float64]]:
        """Return the rows of each layer of ties, from one pass over the weights.

        Layer block_count has the outputs. A lower layer has the arguments of that block's ReLU,
        which are valid only at its ties.
        """
        samples, layers = np.unique(np.concatenate([rows for rows, _ in ties.values()])), {}
        inputs = self.create_float64_inputs(matrices["embedding"], batch, samples)
        state = self.input_multiplier * multiply_float64(inputs, matrices["input"])
        for block in range(self.architecture.block_count):
            up = matrices[f"block{block}.up"]
            if block in ties:
                rows, is_tie = ties[block]
                units = np.flatnonzero(is_tie.any(axis=0))
                products = multiply_float64(state[samples.searchsorted(rows)], up.take(units, 1))
                layers[block] = np.zeros(is_tie.shape)
                layers[block][:, units] = self.block_multiplier * products
            later_rows = [rows for layer, (rows, _) in ties.items() if layer > block]
            if not later_rows:
                return layers
            is_needed = np.isin(samples, np.concatenate(later_rows))
            samples, state = samples[is_needed], state[is_needed]
            hidden = self.block_multiplier * multiply_float64(state, up)
            state += multiply_float64(np.maximum(hidden, 0), matrices[f"block{block}.down"])
        state = state[samples.searchsorted(ties[self.architecture.block_count].rows)]
        outputs = self.output_multiplier * multiply_float64(state, matrices["output"])
        return layers | {self.architecture.block_count: outputs}

    def predict_quantiles(self, weights: FloatArray, batch: ForecastBatch) -> FloatArray:
        """Return [sample, horizon, quantile] in the data's units, sorted so that none cross."""
        outputs, _ = self.run_forward(self.split_weights(weights), batch, "float32")
        outputs.sort(axis=2)
        return batch.centers[:, :, None] + batch.scales[:, :, None] * outputs

    def compute_gradient(
        self,
        weights: FloatArray,
        batch: ForecastBatch,
        gradient: FloatArray,
        batch_size: int,
        precision: Precision,
        on_matrix: Callable[[FloatArray], object] = lambda matrix: None,
    ) -> float:
        """Overwrite gradient and return the pinball loss, both divided by batch_size.

        on_matrix is called with each finished view of gradient, in the backward pass's order.
        """
        gradients = self.split_weights(gradient)
        loss, parts = self._start_gradient(
            weights, batch, batch_size, precision, gradients.__getitem__
        )
        for name, part in parts:
            if isinstance(part, FactoredMatrix):
                expand_factors(part, gradients[name])
            on_matrix(gradients[name])
        return loss

    def compute_gradient_parts(
        self,
        weights: FloatArray,
        batch: ForecastBatch,
        batch_size: int,
        precision: Precision,
        cache: WeightsCache | None = None,
    ) -> tuple[list[GradientPart], float]:
        """Return the result of compute_gradient, valid until this thread computes another."""

        def get_gradient(name: str) -> FloatArray:
            return self._workspace.get_array(f"{name} gradient", self.shapes[name])

        loss, parts = self._start_gradient(
            weights, batch, batch_size, precision, get_gradient, cache
        )
        parts_by_name = dict(parts)
        return [parts_by_name[name] for name in self.shapes if name in parts_by_name], loss

    def _start_gradient(
        self,
        weights: FloatArray,
        batch: ForecastBatch,
        batch_size: int,
        precision: Precision,
        get_gradient: Callable[[str], FloatArray],
        cache: WeightsCache | None = None,
    ) -> tuple[float, Iterator[tuple[str, GradientPart]]]:
        """Return the loss and the backward pass, which yields each matrix's gradient."""
        matrices = self.split_weights(weights)
        resolver = None
        if self._jump_limit is not None:
            compute = partial(self.compute_float64_layers, matrices, batch)
            resolver = BranchResolver(compute, self.sum_depth, self._jump_limit, self._workspace)
        outputs, activations = self.run_forward(matrices, batch, precision, resolver, cache)
        outputs = outputs.reshape(len(outputs), -1)
        targets, has_target = self.expand_targets(batch)
        errors = outputs - targets
        if resolver:
            product = activations[-1], matrices["output"], self.output_multiplier
            is_above = resolver.compare_outputs(*product, outputs, targets, has_target)
        else:
            is_above = errors > 0
        slopes, loss = self.compute_slopes(errors, is_above, has_target, batch_size)
        meter = self.cancellation_meter if self._detects_cancellation else None
        backward = BackwardPass(
            matrices, activations, precision, get_gradient, self._workspace, resolver, meter
        )
        return loss, self._run_backward(backward, slopes, batch)

    def _run_backward(
        self, backward: BackwardPass, slopes: FloatArray, batch: ForecastBatch
    ) -> Iterator[tuple[str, GradientPart]]:
        yield from backward.propagate_output(slopes)
        for block in reversed(range(self.architecture.block_count)):
            yield from backward.propagate_block(block, self.block_multiplier)
        yield from backward.propagate_input()
        if self.architecture.embedding_width:
            multiplier = self.input_multiplier * EMBEDDING_MULTIPLIER
            yield from backward.propagate_embedding(batch.series, self._feature_count, multiplier)
