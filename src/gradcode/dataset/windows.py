"""Windows of history for training, validation and prediction.

The origin of a window is the first time index that it forecasts.
"""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache, lru_cache, partial
from itertools import chain, islice, pairwise

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gradcode.calendars.frequency import IntegerArray
from gradcode.common.hashing import derive_seed
from gradcode.dataset.covariate_join import JoinedDataset
from gradcode.dataset.holdout import MAX_WINDOW_COUNT, compute_holdout
from gradcode.dataset.panel_stores import GroupStore
from gradcode.dataset.reader import BLOCK_LENGTH, PANEL_CACHE_COUNT, PANEL_SIZE, Dataset, Panel
from gradcode.dataset.window_gaps import fill_gaps, find_closed_seasons, select_open_steps
from gradcode.schema.job import JobSpec
from gradcode.schema.job_rules import get_job_rules
from gradcode.schema.task import FloatArray

# A batch is drawn from at most MAX_DRAW_COUNT blocks, which bounds what an auditor must read.
MAX_DRAW_COUNT = 4
SAMPLES_PER_DRAW = 128
MIXED_DRAW_COUNT = 16  # Of a batch whose statistics must resemble those of all series.
# From revision 4, a shard of at least MIN_GROUP_DRAW_SERIES series has one draw, from a whole
# stored group. It keeps the draw's blocks for one version per SHARDS_PER_REUSE shards of the job,
# so a small job replaces all its blocks at every step (journal/design/batch-reads.md).
MIN_GROUP_DRAW_SERIES = MAX_DRAW_COUNT * PANEL_SIZE
SHARDS_PER_REUSE = 8
MAX_REUSE_COUNT = 16
GROUP_PANEL_CACHE_COUNT = 16
MAX_VALIDATION_PANELS = 128
PARTS_PER_BATCH = 8
MAX_UNPACKED_VALUE_COUNT = 1 << 21  # A dataset with no more values stays unpacked in memory.

# A panel, rows, origins, and how many targets of each origin precede the holdout.
Draw = tuple[Panel, IntegerArray, IntegerArray, IntegerArray]


class Windows(Struct, frozen=True):
    """A batch of windows. NaN marks a value that is absent or reserved for validation."""

    series: IntegerArray  # [sample]: the index of the series in the dataset.
    origins: IntegerArray  # [sample]
    history: FloatArray  # [sample, context_length]: the targets before the origin.
    targets: FloatArray  # [sample, horizon]
    covariates: FloatArray  # [sample, future column, context_length + horizon]
    static_values: list[list[str]]  # [sample][static column]
    ids: list[str]  # [sample]
    is_signed: np.ndarray  # [sample]: whether the series has a negative target at any time.
    stays_open: np.ndarray | bool = False  # [sample]; see tasks/forecaster/closures.py.
    open_index: int | None = None  # Of data.open_column among the future columns.
    lookback: FloatArray | None = None  # [sample, time]; see tasks/forecaster/intraday_levels.py.

    @property
    def is_closed(self) -> np.ndarray:
        """[sample, horizon]: whether data.open_column is 0."""
        if self.open_index is None:
            return np.zeros(self.targets.shape, bool)
        return np.asarray(self.covariates[:, self.open_index, self.history.shape[1] :] == 0)


def concatenate_windows(parts: Sequence[Windows]) -> Windows:
    if len(parts) == 1:
        return parts[0]
    return Windows(
        np.concatenate([part.series for part in parts]),
        np.concatenate([part.origins for part in parts]),
        np.concatenate([part.history for part in parts]),
        np.concatenate([part.targets for part in parts]),
        np.concatenate([part.covariates for part in parts]),
        [values for part in parts for values in part.static_values],
        [series_id for part in parts for series_id in part.ids],
        np.concatenate([part.is_signed for part in parts]),
        open_index=parts[0].open_index,
    )


def merge_windows(parts: Iterable[Windows]) -> Iterator[Windows]:
    """Yield parts in batches that are large enough for an efficient matrix product."""
    iterator = iter(parts)
    while batch := list(islice(iterator, PARTS_PER_BATCH)):
        yield concatenate_windows(batch)


def get_shard_series(series_count: int, shard: int, shard_count: int) -> range:
    """Return the series of shard. With fewer series than shards, shards share a series."""
    start = series_count * shard // shard_count
    return range(start, max(series_count * (shard + 1) // shard_count, start + 1))


def _generate_numbers(seed: int, count: int) -> IntegerArray:
    """NumPy keeps the raw stream of a bit generator stable across releases."""
    return (np.random.PCG64(seed).random_raw(count) >> np.uint64(1)).astype(np.int64)


class WindowReader:
    """Cuts windows of context_length + horizon time steps from a dataset. Thread-safe."""

    def __init__(self, dataset: Dataset, context_length: int, horizon: int) -> None:
        self.dataset = dataset
        self.context_length = context_length
        self.horizon = horizon
        self._join = dataset.join if isinstance(dataset, JoinedDataset) else None

        @lru_cache(PANEL_CACHE_COUNT)
        def get_holdout(panel_index: int, revision: int) -> tuple[IntegerArray, IntegerArray]:
            panel = dataset.read_panel(panel_index)
            return compute_holdout(panel.starts, panel.ends, horizon, revision)

        self._get_holdout = get_holdout
        self._load_series = lru_cache(GROUP_PANEL_CACHE_COUNT)(dataset.load_series)
        manifest = dataset.manifest
        times = range(manifest.start - context_length, manifest.end + horizon)
        value_count = manifest.series_count * dataset.channel_count * (times.stop - times.start)
        self._is_small, self._first_time = value_count <= MAX_UNPACKED_VALUE_COUNT, times.start

        @cache
        def unpack_panel(panel_index: int) -> FloatArray:
            panel = dataset.read_panel(panel_index)
            dataset.prefetch_values([(panel, times.start, times.stop)])
            return dataset.read_values(panel, slice(None), times.start, times.stop)

        self._unpack_panel = unpack_panel
        self._has_sampled = False  # A reader that audits one batch reads only that batch's blocks.

    def sample_batch(
        self, spec: JobSpec, version: int, shard: int, mixes_series: bool = False
    ) -> Windows:
        """Return the training windows of shard for the step that produces version."""
        config, store = spec.config, self.dataset.store
        version = 0 if config.training.fixed_batches else version
        seed, sample_count = (
            derive_seed("batch", config.seed, version, shard),
            spec.get_sample_count(shard),
        )
        if mixes_series:
            series, draw_count = range(self.dataset.manifest.series_count), MIXED_DRAW_COUNT
            return self.sample_windows(series, sample_count, seed, spec.revision, draw_count)
        series = get_shard_series(self.dataset.manifest.series_count, shard, spec.shard_count)
        is_large = len(series) >= MIN_GROUP_DRAW_SERIES and not self._is_small
        if not spec.rules.draws_from_one_group or not is_large or not isinstance(store, GroupStore):
            return self.sample_windows(series, sample_count, seed, spec.revision)
        reuse_count = min(max(spec.shard_count // SHARDS_PER_REUSE, 1), MAX_REUSE_COUNT)
        # Adding shard makes the shards replace their blocks at different versions.
        block_seed = derive_seed("blocks", config.seed, (version + shard) // reuse_count, shard)
        series_number, time_number = _generate_numbers(block_seed, 2)
        anchor = series[series_number % len(series)]
        group = store.find_group_series(anchor)
        panel = self._load_series(
            range(max(group.start, series.start), min(group.stop, series.stop))
        )
        holdout = compute_holdout(panel.starts, panel.ends, self.horizon, spec.revision)
        numbers = np.append(time_number, _generate_numbers(seed, sample_count))
        return self._cut_group_draw(self._draw_origins(panel, holdout, series, anchor, numbers))

    def _cut_group_draw(self, draw: Draw) -> Windows:
        """Unpack only the rows that have a window, which are a fraction of the group."""
        panel, rows, origins, target_counts = draw
        start, stop = self._get_span(origins)
        self.dataset.prefetch_values([(panel, start, stop)])
        distinct_rows, positions = np.unique(rows, return_inverse=True)
        values = self.dataset.read_values(panel, distinct_rows, start, stop)
        windows = self._select_windows(panel, rows, origins, values, positions, start)
        windows.targets[np.arange(self.horizon) >= target_counts[:, None]] = np.nan
        return self._apply_join(windows)

    def sample_windows(
        self,
        series: range,
        sample_count: int,
        seed: int,
        revision: int = 1,
        min_draw_count: int = 1,
    ) -> Windows:
        """Return sample_count random training windows of series, a pure function of seed."""
        draw_count = min(-(-sample_count // SAMPLES_PER_DRAW), MAX_DRAW_COUNT)
        draw_count = max(draw_count, min(min_draw_count, sample_count))
        numbers = _generate_numbers(seed, 2 * draw_count + sample_count)
        anchors = [series[number % len(series)] for number in numbers[:draw_count].tolist()]
        self.dataset.prefetch_panels(anchor // PANEL_SIZE for anchor in anchors)
        draws = [
            self._draw_origins(
                self.dataset.read_panel(anchor // PANEL_SIZE),
                self._get_holdout(anchor // PANEL_SIZE, revision),
                series,
                anchor,
                numbers[draw_count + draw :: draw_count],
            )
            for draw, anchor in enumerate(anchors)
        ]
        if not (self._is_small and self._has_sampled):
            self.dataset.prefetch_values(
                (panel, *self._get_span(origins)) for panel, _, origins, _ in draws
            )
        windows = concatenate_windows([self._cut_windows(*draw[:3]) for draw in draws])
        target_counts = np.concatenate([draw[3] for draw in draws])
        windows.targets[np.arange(self.horizon) >= target_counts[:, None]] = np.nan
        self._has_sampled = True
        return self._apply_join(windows)

    def _draw_origins(
        self,
        panel: Panel,
        holdout: tuple[IntegerArray, IntegerArray],
        series: range,
        anchor_series: int,
        numbers: IntegerArray,
    ) -> Draw:
        """numbers[0] picks a block of anchor_series; each other number picks an origin in it."""
        time_number, numbers = int(numbers[0]), numbers[1:]
        anchor_row = anchor_series - panel.first_series
        holdout_starts, holdout_lengths = holdout
        training_ends = panel.ends - holdout_lengths  # Origins are drawn with the holdout cut out.
        first_origin = int(panel.starts[anchor_row]) + 1
        anchor = first_origin + time_number % max(int(training_ends[anchor_row]) - first_origin, 1)
        block_start = anchor - anchor % BLOCK_LENGTH
        low = max(series.start - panel.first_series, 0)
        high = series.stop - panel.first_series
        first_origins = np.maximum(panel.starts[low:high] + 1, block_start)
        stops = np.minimum(training_ends[low:high], block_start + BLOCK_LENGTH)
        counts = np.maximum(stops - first_origins, 0)
        # A series with a single observation has one window, whose targets are all absent.
        counts[anchor_row - low] = max(counts[anchor_row - low], 1)
        totals = np.cumsum(counts)
        positions = numbers % totals[-1]
        choices = np.searchsorted(totals, positions, side="right")
        origins = (first_origins - totals + counts)[choices] + positions
        rows = choices + low
        target_counts = holdout_starts[rows] - origins
        is_after_holdout = target_counts <= 0
        origins += holdout_lengths[rows] * is_after_holdout
        target_counts[is_after_holdout] = self.horizon
        return panel, rows, origins, target_counts

    def _get_span(self, origins: IntegerArray) -> tuple[int, int]:
        return int(origins.min()) - self.context_length, int(origins.max()) + self.horizon

    def _cut_windows(self, panel: Panel, rows: IntegerArray, origins: IntegerArray) -> Windows:
        if self._is_small and self._has_sampled:
            low, start = 0, self._first_time
            values = self._unpack_panel(panel.first_series // PANEL_SIZE)
        else:
            low, (start, stop) = int(rows.min()), self._get_span(origins)
            values = self.dataset.read_values(panel, slice(low, int(rows.max()) + 1), start, stop)
        return self._select_windows(panel, rows, origins, values, rows - low, start)

    def _select_windows(
        self,
        panel: Panel,
        rows: IntegerArray,
        origins: IntegerArray,
        values: FloatArray,
        positions: IntegerArray,
        start: int,
    ) -> Windows:
        """values[:, positions] holds the rows of panel, from the time index start."""
        length = self.context_length + self.horizon
        # A sliding window view as [row, window, channel, time], without its costly validation.
        shape = (values.shape[1], values.shape[2] - length + 1, len(values), length)
        strides = [values.strides[axis] for axis in (1, 2, 0, 2)]
        views = np.ndarray(shape, np.float32, values, strides=strides)
        windows = views[positions, origins - (start + self.context_length)]
        for index in self._join.past_indices if self._join else ():
            # Every window passes here, so no reader sees a past column from the origin on.
            column = windows[:, 1 + index]
            column[:, self.context_length :] = column[:, self.context_length - 1, None]
        row_list, static_values, ids = rows.tolist(), panel.header.static_values, panel.header.ids
        return Windows(
            rows + panel.first_series,
            origins,
            windows[:, 0, : self.context_length],
            windows[:, 0, self.context_length :],
            windows[:, 1:],
            [static_values[row] for row in row_list],
            [ids[row] for row in row_list],
            panel.is_signed[rows],
        )

    def _cut_spread_windows(
        self, panel: Panel, rows: IntegerArray, origins: IntegerArray
    ) -> list[Windows]:
        """Cut windows whose origins may be far apart, without reading the blocks between them."""
        starts = np.flatnonzero(np.diff(origins // BLOCK_LENGTH, prepend=np.nan)).tolist()
        return [
            self._cut_windows(panel, rows[start:stop], origins[start:stop])
            for start, stop in pairwise([*starts, len(rows)])
        ]

    def _apply_join(self, windows: Windows) -> Windows:
        """Fill the gaps in the covariates, and remove the targets of closed time steps."""
        if self._join is None:
            return windows
        length, open_index = self.context_length, self._join.open_index
        covariates = fill_gaps(windows.covariates, length, open_index)
        if open_index is None:
            return replace(windows, covariates=covariates)
        is_closed, absent = covariates[:, open_index] == 0, np.float32(np.nan)
        return replace(
            windows,
            history=np.where(is_closed[:, :length], absent, windows.history),
            targets=np.where(is_closed[:, length:], absent, windows.targets),
            covariates=covariates,
            open_index=open_index,
        )

    def _choose_skipped_length(self, season_length: int) -> int:
        """Return the time steps by which a context can move and keep its phases and weekdays."""
        frequency = self.dataset.manifest.frequency
        week_length = len(frequency.slots or range(frequency.weekly_period_count))
        has_weeks = 0 < week_length <= self.context_length and week_length % season_length == 0
        return week_length if has_weeks else season_length

    def _skip_closed_seasons(self, windows: Windows, open_index: int, season_length: int) -> None:
        """Replace each context that is at least half closed seasons by earlier ones, in place."""
        length = self.context_length
        flags = windows.covariates[:, open_index, :length]
        samples = np.flatnonzero(find_closed_seasons(flags, season_length).mean(axis=1) >= 0.5)
        locations = (divmod(series, PANEL_SIZE) for series in windows.series[samples].tolist())
        starts = [self.dataset.read_panel(index).starts[row] for index, row in locations]
        ages, read_length = windows.origins[samples] - starts, length - length % season_length
        while len(samples):
            read_length *= 4
            reader = WindowReader(self.dataset, read_length, 0)
            earlier = reader._read_unfilled_windows(
                windows.series[samples], windows.origins[samples]
            )
            flags = earlier.covariates[:, open_index]
            steps = select_open_steps(flags, season_length, length)
            history = np.take_along_axis(earlier.history, steps, 1)
            covariates = np.take_along_axis(earlier.covariates, steps[:, None], 2)
            has_level = ((np.abs(history) > 0) & (covariates[:, open_index] != 0)).any(axis=1)
            windows.history[samples[has_level]] = history[has_level]
            windows.covariates[samples[has_level], :, :length] = covariates[has_level]
            open_lengths = season_length * (~find_closed_seasons(flags, season_length)).sum(1)
            is_pending = (open_lengths < length) & (ages > read_length)
            samples, ages = samples[is_pending], ages[is_pending]

    def fill_forecast_windows(self, windows: Windows) -> Windows:
        """Like _apply_join, but give a closed context a level. Training reads no earlier rows."""
        if self._join is not None and (open_index := self._join.open_index) is not None:
            history, covariates = windows.history.copy(), windows.covariates.copy()
            windows = replace(windows, history=history, covariates=covariates)
            season_length = self._choose_skipped_length(self._join.season_length)
            self._skip_closed_seasons(windows, open_index, season_length)
            flags, is_nonzero = covariates[:, open_index, : self.context_length], abs(history) > 0
            # The targets of closed time steps are the only level of such a series.
            flags[is_nonzero.any(axis=1) & ~(is_nonzero & (flags != 0)).any(axis=1)] = 1
        return self._apply_join(windows)

    def read_windows(self, series: IntegerArray, origins: IntegerArray) -> Windows:
        return self.fill_forecast_windows(self._read_unfilled_windows(series, origins))

    def read_panel_windows(
        self, panel: Panel, rows: IntegerArray, origins: IntegerArray
    ) -> Windows:
        """Unlike read_windows, keep the closed seasons of a context, as training does."""
        return self._apply_join(concatenate_windows(self._cut_spread_windows(panel, rows, origins)))

    def _read_unfilled_windows(self, series: IntegerArray, origins: IntegerArray) -> Windows:
        starts, parts = np.flatnonzero(np.diff(series // PANEL_SIZE, prepend=-1)).tolist(), []
        for start, stop in pairwise([*starts, len(series)]):
            panel = self.dataset.read_panel(int(series[start]) // PANEL_SIZE)
            rows = series[start:stop] - panel.first_series
            parts += self._cut_spread_windows(panel, rows, origins[start:stop])
        return concatenate_windows(parts)

    def iterate_validation_windows(self, revision: int) -> Iterator[tuple[int, Windows]]:
        """Yield the windows of each series' holdout with their index, which is 0 for the newest.

        At most MAX_VALIDATION_PANELS panels are cut, counting a panel once for each index.
        """

        def cut_panel(window_index: int, panel: Panel) -> list[Windows]:
            starts, lengths = compute_holdout(panel.starts, panel.ends, self.horizon, revision)
            lengths = lengths - window_index * self.horizon
            rows = np.flatnonzero(lengths > 0)
            origins = starts + np.maximum(lengths - self.horizon, 0)
            parts = self._cut_spread_windows(panel, rows, origins[rows])
            for part in parts:
                target_counts = lengths[part.series - panel.first_series, None]
                part.targets[np.arange(self.horizon) >= target_counts] = np.nan
            return parts

        window_count = 1 if get_job_rules(revision).holds_out_newest_horizon else MAX_WINDOW_COUNT
        stride = -(-self.dataset.panel_count // (MAX_VALIDATION_PANELS // window_count))
        for index in range(window_count):
            parts = chain.from_iterable(self.dataset.map_panels(partial(cut_panel, index), stride))
            for windows in merge_windows(parts):
                yield index, self.fill_forecast_windows(windows)

    def iterate_forecast_windows(self, stride: int = 1) -> Iterator[Windows]:
        """Yield the window after the last target of each series of every stride-th panel."""
        return map(self.fill_forecast_windows, self.iterate_unfilled_forecast_windows(stride))

    def _cut_forecast_windows(self, panel: Panel) -> list[Windows]:
        return self._cut_spread_windows(panel, np.arange(len(panel.ends)), panel.ends)

    def iterate_unfilled_forecast_windows(self, stride: int = 1) -> Iterator[Windows]:
        return chain.from_iterable(self.dataset.map_panels(self._cut_forecast_windows, stride))

    def read_unfilled_forecast_windows(self, panel_indices: range) -> Iterator[Windows]:
        """Threads only load the blobs, since they would slow each other down in Python code."""
        self.dataset.prefetch_panels(panel_indices[::PARTS_PER_BATCH])
        panels = list(map(self.dataset.read_panel, panel_indices))
        self.dataset.prefetch_values(
            (panel, *self._get_span(panel.ends.max(keepdims=True))) for panel in panels
        )
        return chain.from_iterable(map(self._cut_forecast_windows, panels))
