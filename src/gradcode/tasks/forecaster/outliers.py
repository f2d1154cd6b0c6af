"""Replaces the few extreme values that would otherwise set a window's center and scale."""

import numpy as np

from gradcode.calendars.frequency import DAY, Frequency
from gradcode.dataset.reader import Dataset, Panel
from gradcode.schema.task import FloatArray
from gradcode.tasks.forecaster.regularization import MAX_MEASURED_PANELS

MIN_BURST_LENGTH = 3
# The least magnitude of an outlier: over that of every value outside one burst, or over that of
# all but two bursts' worth of values, which is the context's typical peak.
SINGLE_BURST_RATIO, REPEATED_BURST_RATIO = 4, 20
# Beside a higher peak, the other values of a context are below the network's resolution.
MAX_LEARNED_RATIO = 100
MAX_SAMPLED_PANELS = 6


def choose_burst_length(frequency: Frequency, context_length: int) -> int:
    """Return the most consecutive outliers: three time steps or one day. More are a new level."""
    steps_per_day = DAY // frequency.step if frequency.unit == "second" else 0
    return min(max(steps_per_day, MIN_BURST_LENGTH), context_length // 4)


def _compute_typical_peaks(magnitudes: FloatArray, burst_length: int) -> FloatArray:
    return np.sort(magnitudes, axis=1)[:, [-1 - 2 * burst_length]]


def fit_outlier_ratio(dataset: Dataset, context_length: int) -> float:
    """Return twice the ratio to its typical peak that the values of 5% of the contexts reach.

    The network of a large table learns peaks that are this common, such as month ends. The sample
    precedes the newest contexts, so an outlier in those does not count. The panel with the most
    peaks must also have them in one of two earlier spans, which one day in a wrong unit does not.
    """
    burst_length = choose_burst_length(dataset.manifest.frequency, context_length)

    def read_ratios(panel: Panel, span_index: int = 1) -> np.ndarray:
        stop = int(panel.ends.max()) - span_index * context_length
        values = dataset.read_values(panel, slice(None), stop - context_length, stop)[0]
        magnitudes = np.fmax(np.abs(values), 0)
        peaks = _compute_typical_peaks(magnitudes, burst_length)[:, 0].astype(np.float64)
        return np.asarray(magnitudes.max(axis=1) / np.where(peaks > 0, peaks, np.inf))

    def select_ratio(ratios: np.ndarray) -> float:
        return float(np.sort(ratios)[-len(ratios) // 20])

    stride = -(-dataset.panel_count // MAX_MEASURED_PANELS)  # These panels' headers are cached.
    stride *= -(-dataset.panel_count // (stride * MAX_SAMPLED_PANELS))
    samples = list(dataset.map_panels(lambda panel: (panel, read_ratios(panel)), stride))
    ratio = select_ratio(np.concatenate([ratios for _, ratios in samples]))
    panel, _ = max(samples, key=lambda sample: np.count_nonzero(sample[1] >= ratio))
    # A span before the table's first rows has the ratio 0.
    earlier_ratio = max(select_ratio(read_ratios(panel, index)) for index in (2, 3)) or ratio
    return float(np.clip(2 * min(ratio, earlier_ratio), 1, MAX_LEARNED_RATIO))


def find_extreme_runs(values: FloatArray, min_length: int) -> tuple[np.ndarray, np.ndarray]:
    """Return a mask of [sample, time], and whether a nonzero value follows each sample's run.

    A run has at least min_length values that all exceed REPEATED_BURST_RATIO times every other one,
    with only zeros between them.
    """
    magnitudes = np.fmax(np.abs(values), 0)
    ordered = np.sort(magnitudes, axis=1)
    is_gap = ordered[:, 1:] / REPEATED_BURST_RATIO > ordered[:, :-1]
    limits = np.where(is_gap, ordered[:, :-1], 0).max(axis=1, keepdims=True, initial=0)
    is_extreme = (magnitudes > limits) & (limits > 0)
    is_ordinary, counts = (magnitudes > 0) & ~is_extreme, is_extreme.cumsum(axis=1)
    is_inside = (counts > 0) & (counts < counts[:, -1:])
    is_run = (counts[:, -1] >= min_length) & ~(is_ordinary & is_inside).any(axis=1)
    is_run &= is_ordinary.sum(axis=1) >= min_length  # Fewer are dips in an ordinary level.
    return is_extreme & is_run[:, None], (is_ordinary & (counts > 0)).any(axis=1)


def _detect_new_level(
    is_extreme: np.ndarray, is_active: np.ndarray, burst_length: int
) -> np.ndarray:
    """Return whether extreme values outnumber a burst, and are most of the active ones since."""
    has_begun = is_extreme.cumsum(axis=1) > 0
    is_lasting = is_extreme.sum(axis=1) > burst_length
    return np.asarray(is_lasting & (2 * is_extreme.sum(1) > (has_begun & is_active).sum(1)))


def _find_extreme_values(
    magnitudes: FloatArray,
    season_length: int,
    burst_length: int,
    min_ratio: float,
    keeps_last_level: bool,
) -> np.ndarray:
    """Return a mask of [sample, time]. A window that is nearly all zero has none."""
    length, typical_peaks = magnitudes.shape[1], _compute_typical_peaks(magnitudes, burst_length)
    is_near = np.abs(np.arange(length) - magnitudes.argmax(axis=1, keepdims=True)) < burst_length
    other_peaks = np.where(is_near, 0, magnitudes).max(axis=1, keepdims=True)
    if keeps_last_level:  # is_near spans nearly two bursts, and can contain all of a new level.
        last_levels = magnitudes[:, -1 - burst_length :].min(axis=1, keepdims=True)
        other_peaks = np.maximum(other_peaks, last_levels)
    is_in_burst = magnitudes / SINGLE_BURST_RATIO > other_peaks
    is_extreme = is_in_burst | (magnitudes / REPEATED_BURST_RATIO > typical_peaks)
    is_extreme &= magnitudes / min_ratio > typical_peaks
    recent = np.s_[:, -max(season_length, 2 * burst_length) :]
    is_active = 2 * magnitudes[recent] > typical_peaks
    is_new_level = _detect_new_level(is_extreme[recent], is_active, burst_length)[:, None]
    return np.asarray(is_extreme & ~is_new_level & (typical_peaks > 0))


def replace_outliers(
    history: FloatArray,
    season_length: int,
    burst_length: int,
    min_ratio: float,
    keeps_last_level: bool = True,
) -> FloatArray:
    """Return history with each outlier replaced by the mean of its phase in the other seasons.

    Extreme values in half of a phase's seasons, and in more than one, are a seasonal peak. No value
    up to min_ratio times the typical peak is an outlier. With keeps_last_level, a single burst must
    also exceed the least of the last burst_length + 1 values by SINGLE_BURST_RATIO.
    """
    if not burst_length:
        return history
    is_extreme = _find_extreme_values(
        np.fmax(np.abs(history), 0), season_length, burst_length, min_ratio, keeps_last_level
    )
    return replace_rare_values(history, is_extreme, season_length)


def replace_rare_values(
    history: FloatArray, is_extreme: np.ndarray, season_length: int
) -> FloatArray:
    """Return history with the values in is_extreme replaced by the mean of their phase's other
    values, unless they are in half of the phase's seasons, and in more than one."""
    length = history.shape[1]
    if not len(rows := np.flatnonzero(is_extreme.any(axis=1))):
        return history
    padding, shape = ((0, 0), (-length % season_length, 0)), (len(rows), -1, season_length)
    seasons = np.pad(history[rows], padding, constant_values=np.nan).reshape(shape)
    is_extreme = np.pad(is_extreme[rows], padding).reshape(shape)
    is_ordinary = ~(is_extreme | np.isnan(seasons))
    ordinary_counts = is_ordinary.sum(axis=1, keepdims=True)
    extreme_counts = is_extreme.sum(axis=1, keepdims=True)
    is_rare = (ordinary_counts > 0) & (extreme_counts < np.maximum(ordinary_counts, 2))
    # Unlike sum, cumsum has one order on every CPU.
    sums = np.where(is_ordinary, seasons, 0).cumsum(axis=1, dtype=np.float64)[:, -1:]
    seasons = np.where(is_extreme & is_rare, sums / np.maximum(ordinary_counts, 1), seasons)
    history = history.copy()
    history[rows] = seasons.reshape(len(rows), -1)[:, -length:]
    return history
