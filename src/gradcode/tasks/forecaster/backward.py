"""The backward pass of the forecaster's network, in each precision."""

from collections.abc import Callable, Iterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

from gradcode._native import ProductPrecision, compute_layer
from gradcode._native.arrays import Workspace
from gradcode._native.sparse import (
    are_zero_terms_neutral,
    copy_factors,
    multiply_masked,
    multiply_sparse,
    prepare_factors,
    try_multiply_masked,
    try_multiply_sparse,
)
from gradcode.schema.config import Precision
from gradcode.schema.task import FactoredMatrix, FloatArray, GradientPart
from gradcode.tasks.forecaster import sparsity
from gradcode.tasks.forecaster.branches import BranchResolver
from gradcode.tasks.forecaster.cancellation import CancellationMeter

NamedParts = Iterator[tuple[str, GradientPart]]


def get_dense_precision(precision: Precision) -> ProductPrecision:
    """Return the precision of every product but the blocks' backward products in "mixed"."""
    return "int16" if precision == "int16" else "float32"


class BackwardPass:
    """Each method consumes the last activations and yields the gradients of its matrices.

    get_gradient(name) returns the array for a gradient that is not left as its factors.
    """

    def __init__(
        self,
        matrices: dict[str, FloatArray],
        activations: list[FloatArray],
        precision: Precision,
        get_gradient: Callable[[str], FloatArray],
        workspace: Workspace,
        resolver: BranchResolver | None,
        meter: CancellationMeter | None,
    ) -> None:
        self._meter = meter
        self._matrices, self._activations, self._precision = matrices, activations, precision
        self._get_gradient, self._workspace, self._resolver = get_gradient, workspace, resolver
        self._multiply = partial(compute_layer, precision=get_dense_precision(precision))

    def _compute_matrix_gradient(
        self, name: str, inputs: FloatArray, slopes: FloatArray
    ) -> FloatArray:
        if self._meter:
            self._meter.measure_product(inputs, slopes)
        return self._multiply(inputs.T, slopes, self._get_gradient(name))

    def _compute_block_gradient(
        self, name: str, inputs: FloatArray, slopes: FloatArray
    ) -> GradientPart:
        """Like _compute_matrix_gradient, but return the factors if they are much smaller."""
        size, factor_size = inputs.shape[1] * slopes.shape[1], inputs.size + slopes.size
        if self._precision != "float32" or size < sparsity.MIN_FACTORED_RATIO * factor_size:
            return self._compute_matrix_gradient(name, inputs, slopes)
        if self._meter:
            self._meter.measure_product(inputs, slopes)
        return copy_factors(inputs, slopes, self._workspace, name)

    def _try_factor_gradient(
        self, name: str, inputs: FloatArray, slopes: FloatArray, has_sparse_slopes: bool
    ) -> FactoredMatrix | None:
        """Return the factors of _compute_matrix_gradient's result, or None if a bit may differ."""
        sparse, dense = (slopes, inputs) if has_sparse_slopes else (inputs, slopes)
        factors, packing = prepare_factors(
            sparse.T, dense, has_sparse_slopes, self._workspace, name, "float32"
        )
        if not are_zero_terms_neutral(inputs, slopes, packing):
            return None
        if self._meter:
            self._meter.measure_product(inputs, slopes)
        return factors

    def propagate_output(self, slopes: FloatArray) -> NamedParts:
        state = self._activations.pop()
        gradient = self._multiply(state.T, slopes, self._get_gradient("output"))
        if self._meter:
            self._meter.measure_output(state, slopes, gradient)
        yield "output", gradient
        # Here and below, a state's gradient overwrites the state after its last use.
        self._state_gradient = self._multiply(slopes, self._matrices["output"].T, state)

    def propagate_block(self, block: int, multiplier: float) -> NamedParts:
        up, down = f"block{block}.up", f"block{block}.down"
        hidden, state = self._activations.pop(), self._activations.pop()
        state_gradient, workspace = self._state_gradient, self._workspace
        hidden_gradient = workspace.get_array("hidden gradient", hidden.shape)
        down_operands = state_gradient, self._matrices[down].T, hidden_gradient
        up_operands = hidden_gradient, self._matrices[up].T

        def resolve_ties() -> None:
            if self._resolver:
                self._resolver.correct_hidden_gradient(
                    block, state, state_gradient, self._matrices[down], multiplier, hidden_gradient
                )

        if self._precision == "mixed":
            factors, packing = prepare_factors(hidden.T, state_gradient, False, workspace, down)
            multiply_masked(*down_operands, multiplier, hidden, workspace, packing)
            resolve_ties()
            yield down, factors
            factors, packing = prepare_factors(hidden_gradient.T, state, True, workspace, up)
            multiply_sparse(
                *up_operands, state_gradient, state_gradient, "int16", workspace, packing
            )
            yield up, factors
            return
        uses_product, uses_factors, uses_mask = sparsity.select_sparse_kernels(
            hidden, self._precision
        )
        part = uses_factors and self._try_factor_gradient(down, hidden, state_gradient, False)
        yield down, part or self._compute_block_gradient(down, hidden, state_gradient)
        # A dense product could depend on the signs of the masked zeros, so only sparse ones follow.
        if uses_mask and try_multiply_masked(*down_operands, multiplier, hidden, workspace):
            resolve_ties()
            output = workspace.get_array(f"state gradient {block % 2}", state.shape)
            part = self._try_factor_gradient(up, state, hidden_gradient, True)
            if part and try_multiply_sparse(*up_operands, output, state_gradient, workspace):
                self._state_gradient = output
                yield up, part
                return
        self._multiply(*down_operands, multiplier=multiplier, mask=hidden)
        resolve_ties()
        part = uses_factors and self._try_factor_gradient(up, state, hidden_gradient, True)
        yield up, part or self._compute_block_gradient(up, state, hidden_gradient)
        if not (
            uses_product and try_multiply_sparse(*up_operands, state, state_gradient, workspace)
        ):
            self._multiply(*up_operands, state, addend=state_gradient)
        self._state_gradient = state

    def propagate_input(self) -> NamedParts:
        inputs = self._activations.pop()
        yield "input", self._compute_matrix_gradient("input", inputs, self._state_gradient)

    def propagate_embedding(self, series: NDArray, first_row: int, multiplier: float) -> NamedParts:
        """The rows of the input matrix from first_row multiply the embedding."""
        rows = self._multiply(self._state_gradient, self._matrices["input"][first_row:].T)
        rows *= multiplier
        if self._meter:
            self._meter.measure_embedding(rows)
        gradient = self._get_gradient("embedding")
        gradient.fill(0)
        cells = series[:, None] * rows.shape[1] + np.arange(rows.shape[1])
        np.add.at(gradient.reshape(-1), cells.reshape(-1), rows.reshape(-1))
        yield "embedding", gradient
