"""The float32 products with the blocks' `up` matrices, whose results are the arguments of ReLU.

They reuse what the first shard of a version has derived from the weights
(journal/design/screened-products.md).
"""

from collections.abc import Callable
from typing import TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from gradcode._native import multiply_matrices
from gradcode._native.arrays import Workspace
from gradcode._native.branches import sum_row_squares
from gradcode._native.pool import ArrayPool
from gradcode._native.screening import Screen
from gradcode.schema.task import FloatArray, WeightsCache
from gradcode.tasks.forecaster import sparsity
from gradcode.tasks.forecaster.branches import BranchResolver

SAMPLED_UNIT_COUNT = 64  # Their activations estimate the block's density.
Value = TypeVar("Value")


class UpProducts:
    """Serves one forward pass. Each method applies ReLU to hidden, and records its ties."""

    def __init__(
        self,
        matrices: dict[str, FloatArray],
        multiplier: float,
        resolver: BranchResolver,
        cache: WeightsCache,
        screen_pool: ArrayPool,
        workspace: Workspace,
    ) -> None:
        self._matrices, self._multiplier, self._resolver = matrices, multiplier, resolver
        self._cache, self._screen_pool, self._workspace = cache, screen_pool, workspace

    def _get_cached(self, key: str, create: Callable[[], Value]) -> Value:
        if key not in self._cache:
            self._cache[key] = create()
        return cast(Value, self._cache[key])

    def _sum_matrix_squares(self, name: str) -> float:
        matrix, screen = self._matrices[name], self._cache.get(f"{name} screen")
        rows = self._get_cached(
            f"{name} energies", lambda: screen.row_energies if screen else sum_row_squares(matrix)
        )
        return cast(float, rows.cumsum()[-1])

    def _compute_term_energies(self, name: str, state_energies: NDArray) -> NDArray[np.float64]:
        matrix_energy = self._multiplier * self._multiplier * self._sum_matrix_squares(name)
        return matrix_energy / len(self._matrices[name]) * state_energies

    def activate_fused(
        self, name: str, inputs: FloatArray, state: FloatArray, hidden: FloatArray
    ) -> None:
        """Like activate_units, for a state that is inputs times the input matrix."""
        input_matrix = self._matrices["input"]
        fused = self._get_cached(
            "fused input", lambda: multiply_matrices(input_matrix, self._matrices[name])
        )
        multiply_matrices(inputs, fused, hidden, multiplier=self._multiplier)
        # If a state's terms cancel, the rounding error of fused follows their size.
        term_energies = self._sum_matrix_squares("input") / len(fused) * sum_row_squares(inputs)
        state_energies = np.maximum(sum_row_squares(state), term_energies)
        self._resolver.apply_product_relu(self._compute_term_energies(name, state_energies), hidden)

    def activate_units(self, name: str, state: FloatArray, hidden: FloatArray) -> None:
        """Screening changes neither a bit of hidden nor a tie."""
        matrix, multiplier, rows = self._matrices[name], self._multiplier, None
        screen, first_unit = self._cache.get(f"{name} screen"), 0
        limit = sparsity.get_screen_limit(len(state), *matrix.shape)
        if screen is None and limit >= 0:
            first_unit = SAMPLED_UNIT_COUNT
            sample = hidden[:, :first_unit]
            multiply_matrices(state, matrix[:, :first_unit], sample, multiplier=multiplier)
            if np.count_nonzero(sample > 0) <= limit * sample.size:
                screen = self._cache[f"{name} screen"] = Screen(matrix, self._screen_pool)
        if screen:
            first_unit = 0
            rows = screen.try_multiply(state, matrix, hidden, multiplier, self._workspace)
        if rows is None:
            columns = slice(None), slice(first_unit, None)
            multiply_matrices(state, matrix[columns], hidden[columns], multiplier=multiplier)
        term_energies = self._compute_term_energies(name, sum_row_squares(state))
        if rows and len(samples := self._resolver.find_uncertain_rows(term_energies, hidden, rows)):
            hidden[samples] = multiply_matrices(state[samples], matrix, multiplier=multiplier)
        self._resolver.apply_product_relu(term_energies, hidden)
