"""The rule for the factors of rows and columns, from the gradients of earlier steps.

Every operation is correctly rounded, so all replicas derive the same factors.
journal/design/axis-factors.md has the measurements behind the constants.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode.compression.axes import Axes
from gradcode.schema.task import FloatArray

Levels = NDArray[np.float64]

# A level rises at once, and otherwise is multiplied each step by one of these: if its line has a
# gradient; if it has none, as the line may be rarely used; and if it has never had one, as its
# gradient may be below the noise.
ACTIVE_DECAY = 0.8
IDLE_DECAY = 0.98
SEARCH_DECAY = 0.25
SEARCH_STEP_COUNT = 16
# After this many idle steps a level keeps its share of the axis, which limits a later overflow.
MAX_IDLE_STEP_COUNT = 75
# In an axis of at least this many lines, lines that repeatedly exceed their level JUMP_RATIO times
# predict that others will, so the axis gets a floor at FLOOR_FRACTION of their mean square.
MIN_SPARSE_LINE_COUNT = 32
JUMP_RATIO = 256
FLOOR_FRACTION = 1 / 256
FLOOR_DECAY = 0.99
JUMP_DECAY = 0.8
# A line of the probe shard may be small by chance, so it moves this far toward its axis's median.
PROBE_MARGIN = 256
# A step is computed again only for a line whose mean square is this many times its level.
MIN_EXCESS_RATIO = 16
MIN_SHARE = 2.0**-60  # Of the largest level of the axis.
MIN_STATE_SHARE = 2.0**-160  # A vector of variances spans the square of its inputs' range.
MIN_LEVEL = 2.0**-120


class AxisState(NamedTuple):
    levels: Levels  # Per line: the predicted mean square of the gradient.
    search_steps: Levels  # Per line: the remaining steps of SEARCH_DECAY.
    idle_steps: Levels  # Per line: the steps since its last gradient.
    floors: Levels  # Per axis: the least level in use, as a fraction of the largest.
    jumps: Levels  # Per axis: the recent jumps' largest mean square, as such a fraction.


class AxisRule:
    def __init__(self, axes: Axes) -> None:
        self._first_lines, self._line_counts = axes.first_lines, axes.line_counts
        self._is_short = self._expand(axes.line_counts < MIN_SPARSE_LINE_COUNT)
        self._min_shares = np.where(axes.is_state_vector, MIN_STATE_SHARE, MIN_SHARE)
        self._is_state = self._expand(axes.is_state_vector)
        self._is_column = self._expand(np.arange(len(axes.line_counts)) % 2 == 1)

    def _expand(self, axis_values: NDArray) -> NDArray:
        return np.repeat(axis_values, self._line_counts)

    def _get_maxima(self, levels: Levels) -> Levels:
        return np.maximum.reduceat(levels, self._first_lines)

    def _apply_floors(self, state: AxisState) -> Levels:
        floors = np.maximum(state.floors, self._min_shares) * self._get_maxima(state.levels)
        return np.maximum(state.levels, self._expand(np.maximum(floors, MIN_LEVEL)))

    def create_state(self, mean_squares: Levels) -> AxisState:
        """Return the state for a first gradient with about these mean squares."""
        parts = np.split(mean_squares, self._first_lines)[1:]
        medians = np.array([np.median(part[part > 0]) if part.any() else 0 for part in parts])
        is_idle = medians == 0
        typical = 1.0 if is_idle.all() else np.median(medians[~is_idle])
        line_medians = self._expand(np.where(is_idle, typical, medians))
        levels = np.maximum(mean_squares, np.minimum(line_medians, PROBE_MARGIN * mean_squares))
        # In a long axis, a line without a gradient is usually one that is rarely used.
        is_searched = (mean_squares > 0) | self._is_short | self._expand(is_idle)
        return AxisState(
            np.where(mean_squares > 0, levels, line_medians),
            is_searched * float(SEARCH_STEP_COUNT),
            np.zeros_like(mean_squares),
            np.zeros(len(medians)),
            np.zeros(len(medians)),
        )

    def advance_state(self, state: AxisState, mean_squares: Levels) -> AxisState:
        """Record the lines of a total. mean_squares is zero where the total was only noise."""
        # A gradient that exceeds float32 makes the weights non-finite, which fails the next step.
        mean_squares = np.nan_to_num(mean_squares, posinf=0)
        is_active, used_levels = mean_squares > 0, self._apply_floors(state)
        # The floor, not the level, prepares the idle lines of a long axis for their next gradient.
        has_floor = ~self._is_short & self._expand(self._get_maxima(mean_squares) > 0)
        decays = np.where(is_active | has_floor | self._is_state, ACTIVE_DECAY, IDLE_DECAY)
        decayed = state.levels * np.where(
            ~is_active & (state.search_steps > 0), SEARCH_DECAY, decays
        )
        levels = np.maximum(np.maximum(mean_squares, decayed), MIN_LEVEL)
        maxima = self._get_maxima(levels)
        held = state.levels * self._expand(maxima / self._get_maxima(state.levels))
        idle_steps = np.where(is_active, 0, state.idle_steps + 1)
        levels = np.where(has_floor & (idle_steps > MAX_IDLE_STEP_COUNT), held, levels)
        # A jump of the whole tensor says nothing about its single lines.
        growth = np.maximum(maxima / self._get_maxima(used_levels), 1)
        has_jumped = mean_squares > JUMP_RATIO * used_levels * self._expand(growth)
        # A floor would drown the small values of a vector of state, such as running variances.
        jumps = self._get_maxima(mean_squares * (has_jumped & ~self._is_short & ~self._is_state))
        jumps /= maxima
        return AxisState(
            levels,
            np.where(is_active, 0, np.maximum(state.search_steps - 1, 0)),
            idle_steps,
            np.maximum(FLOOR_DECAY * state.floors, FLOOR_FRACTION * np.minimum(jumps, state.jumps)),
            np.maximum(JUMP_DECAY * state.jumps, jumps),
        )

    def compute_factors(self, state: AxisState) -> FloatArray:
        """Return each row's RMS, and each column's RMS relative to that of its tensor."""
        levels = self._apply_floors(state)
        shares, sums = self._sum_shares(levels)
        relative_levels = shares * self._expand(self._line_counts / sums)
        return np.sqrt(np.where(self._is_column, relative_levels, levels)).astype(np.float32)

    def _sum_shares(self, levels: Levels) -> tuple[Levels, Levels]:
        """Return each level as a fraction of the largest of its axis, and each axis's sum."""
        shares = levels / self._expand(self._get_maxima(levels))
        return shares, np.diff(
            shares.cumsum()[self._first_lines + self._line_counts - 1], prepend=0
        )

    def _recover_levels(self, factors: FloatArray) -> Levels:
        """Return the mean square of each line of a gradient that equals its factors."""
        squares = np.square(factors, dtype=np.float64)
        means = self._get_maxima(squares) * self._sum_shares(squares)[1] / self._line_counts
        return squares * np.where(self._is_column, self._expand(np.roll(means, 1)), 1)

    def raise_factors(self, factors: FloatArray, mean_squares: Levels) -> FloatArray | None:
        """Return factors that cover mean_squares, or None if no line is far above its factor."""
        levels = self._recover_levels(factors)
        mean_squares = np.nan_to_num(mean_squares, posinf=0)
        if not (mean_squares > MIN_EXCESS_RATIO * levels).any():
            return None
        zeros, axis_zeros = np.zeros_like(levels), np.zeros(len(self._line_counts))
        state = AxisState(np.maximum(levels, mean_squares), zeros, zeros, axis_zeros, axis_zeros)
        return self.compute_factors(state)

    def find_raised_levels(self, state: AxisState, factors: FloatArray) -> Levels:
        """Return the level of each line that raise_factors has raised in factors, else zero."""
        levels, planned = map(self._recover_levels, (factors, self.compute_factors(state)))
        return np.where(levels > MIN_EXCESS_RATIO * planned, levels, 0)
