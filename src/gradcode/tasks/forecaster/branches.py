"""Selects the branch of ReLU and of the pinball loss in float64 where float32 cannot.

The gradient jumps where an argument of either crosses zero. A tie is an argument within the float32
rounding error of zero. That error comes from all earlier layers, so a tie is resolved by a float64
forward pass of its sample (journal/design/mixed-precision.md).
"""

from collections.abc import Callable
from math import fsum, sqrt

import numpy as np
from numpy.typing import NDArray

from gradcode._native.arrays import Workspace
from gradcode._native.branches import Ties, find_row_minima, rectify_rows, sum_row_squares
from gradcode._native.screening import ScreenedRows
from gradcode.compression.quantizer import ERROR_BOUND_FACTOR
from gradcode.compression.scales import HEADROOM
from gradcode.schema.job import JobSpec
from gradcode.schema.task import FloatArray

# Times the square root of the depth of a sum, and the RMS of such sums.
TIE_TOLERANCE = 2.0**-23
CANCELLATION_RATIO = (
    4  # The sums of a row cancel if their terms have this multiple of their energy.
)
NORM_TOLERANCE = 2.0**-10  # Covers the float32 rounding of a row's norm and of its limit.
# The part of a shard's share of the error bound that one block's unresolved ties may use.
UNRESOLVED_BOUND_FRACTION = 0.25


def choose_jump_limit(spec: JobSpec) -> float | None:
    """Return BranchResolver's jump_limit, or None if the job takes the branches of its products."""
    if not spec.has_strict_bound:
        return None
    if spec.precision == "float32" or spec.config.compression.reference == "diana":
        return 0.0
    # The scale rule aims a shard's share of the bound at this fraction of its gradient's norm.
    share = ERROR_BOUND_FACTOR * 2 * HEADROOM / spec.code.prime * sqrt(spec.shards_per_group / 12)
    return UNRESOLVED_BOUND_FRACTION * share


def find_output_ties(
    tolerance: float,
    term_energies: NDArray[np.float64],
    outputs: FloatArray,
    targets: FloatArray,
    has_target: NDArray,
) -> Ties:
    """term_energies has the sum of squares of the terms of each sample's outputs."""
    # The terms of a sum may cancel, so their size counts as well as the outputs'.
    energies = term_energies + sum_row_squares(outputs)
    limits = (tolerance * np.sqrt(energies / outputs.shape[1])).astype(np.float32)
    is_tie = np.abs(outputs - targets) < limits[:, None]
    samples = np.flatnonzero((is_tie * has_target).any(axis=1) if is_tie.any() else ())
    return Ties(samples, is_tie[samples])


class BranchResolver:
    """Serves one forward pass and its backward pass.

    compute_layers is Network.compute_float64_layers for the weights and the batch. A block's ties
    keep their float32 branches if flipping all of them would change the gradient of its `up` matrix
    by at most jump_limit times its norm.
    """

    def __init__(
        self,
        compute_layers: Callable[[dict[int, Ties]], dict[int, NDArray[np.float64]]],
        depth: int,
        jump_limit: float,
        workspace: Workspace,
    ) -> None:
        self._compute_layers, self._workspace = compute_layers, workspace
        self._tolerance, self._jump_limit = TIE_TOLERANCE * sqrt(depth), jump_limit
        self._block_ties: list[Ties] = []
        self._float64_layers: dict[int, NDArray[np.float64]] = {}

    def _resolve_layer(self, layer: int, ties: Ties) -> NDArray[np.float64]:
        """Return the float64 rows of ties. Layers are resolved from the last to the first."""
        if layer not in self._float64_layers:
            # With a jump_limit of zero, the ties of the earlier layers will be needed too.
            earlier_ties = enumerate([] if self._jump_limit else self._block_ties[:layer])
            requests = {index: other for index, other in earlier_ties if len(other.rows)}
            self._float64_layers = self._compute_layers(requests | {layer: ties})
        return self._float64_layers[layer]

    def apply_relu(self, arguments: FloatArray) -> None:
        """Apply the next block's ReLU in place, and record its ties."""
        self._block_ties.append(rectify_rows(arguments, self._tolerance, self._workspace))

    def find_uncertain_rows(
        self, term_energies: NDArray[np.float64], arguments: FloatArray, rows: ScreenedRows
    ) -> NDArray[np.intp]:
        """Return the rows whose ties in apply_product_relu may depend on their omitted values."""
        energies, factor = sum_row_squares(arguments), self._tolerance / sqrt(arguments.shape[1])
        low_norms = (1 - NORM_TOLERANCE) * np.sqrt(energies)
        high_limits = factor * (1 + NORM_TOLERANCE) * (np.sqrt(energies) + rows.max_distances)
        is_certain = CANCELLATION_RATIO * low_norms * low_norms >= term_energies
        is_certain &= high_limits < rows.slacks
        for row in np.flatnonzero(is_certain & (find_row_minima(arguments) < high_limits)):
            magnitudes = np.abs(arguments[row])
            is_certain[row] = (
                magnitudes[magnitudes < high_limits[row]].max() < factor * low_norms[row]
            )
        return np.flatnonzero(~is_certain)

    def apply_product_relu(self, term_energies: NDArray[np.float64], arguments: FloatArray) -> None:
        """Like apply_relu, given the sum of squares of the terms of each row of arguments.

        In a row whose sums cancel, the rounding error follows the size of their terms.
        """
        rows = np.flatnonzero(CANCELLATION_RATIO * sum_row_squares(arguments) < term_energies)
        limits = self._tolerance * np.sqrt(term_energies[rows] / arguments.shape[1])
        is_tie = np.abs(arguments[rows]) < limits[:, None]
        ties = rectify_rows(arguments, self._tolerance, self._workspace)
        has_tie, is_other = is_tie.any(axis=1), ~np.isin(ties.rows, rows)
        self._block_ties.append(
            Ties(
                np.concatenate([ties.rows[is_other], rows[has_tie]]),
                np.concatenate([ties.is_tie[is_other], is_tie[has_tie]]),
            )
        )

    def compare_outputs(
        self,
        state: FloatArray,
        matrix: FloatArray,
        multiplier: float,
        outputs: FloatArray,
        targets: FloatArray,
        has_target: NDArray,
    ) -> NDArray[np.bool_]:
        """Return which outputs, the values of multiplier * state @ matrix, exceed their target."""
        matrix_energy = multiplier * multiplier * sum_row_squares(matrix.reshape(1, -1))
        term_energies, is_above = matrix_energy * sum_row_squares(state), outputs > targets
        ties = find_output_ties(self._tolerance, term_energies, outputs, targets, has_target)
        if len(samples := ties.rows):
            is_above[samples] = self._resolve_layer(len(self._block_ties), ties) > targets[samples]
        return is_above

    def correct_hidden_gradient(
        self,
        block: int,
        state: FloatArray,
        state_gradient: FloatArray,
        down: FloatArray,
        multiplier: float,
        hidden_gradient: FloatArray,
    ) -> None:
        """Give the block's ties their float64 branch in hidden_gradient.

        state is the block's input, and state_gradient the gradient of its output.
        """
        samples, is_tie = self._block_ties[block]
        if not len(samples):
            return
        units = [row.nonzero()[0] for row in is_tie]
        # Unlike sum, cumsum has one order on every CPU.
        jumps = [
            multiplier * (down[indices] * state_gradient[sample]).cumsum(1, np.float64)[:, -1]
            for sample, indices in zip(samples, units, strict=True)
        ]
        jump_energy = fsum(sum_row_squares(state[samples]) * [fsum(jump * jump) for jump in jumps])
        # A quarter of the samples usually has enough energy to show that the jumps are small.
        may_be_small = self._jump_limit or not jump_energy
        for count in (len(state) // 4 + 1, len(state)) if may_be_small else ():
            energies = sum_row_squares(state[:count]) * sum_row_squares(hidden_gradient[:count])
            if jump_energy <= self._jump_limit * self._jump_limit * energies.cumsum()[-1]:
                return
        arguments = self._resolve_layer(block, self._block_ties[block])
        for sample, indices, jump, row in zip(samples, units, jumps, arguments, strict=True):
            hidden_gradient[sample, indices] = np.where(row[indices] > 0, jump, 0)
