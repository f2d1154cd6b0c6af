"""Defaults that keep the forecaster from overfitting a table (journal/design/small-tables.md)."""

import numpy as np
from msgspec import Struct

from gradcode.dataset.reader import Dataset
from gradcode.schema.config import TrainingConfig

MAX_MEASURED_PANELS = 16
SMALL_TARGET_COUNT = 200_000
# With fewer seasons the network memorizes dates, however many series there are.
MIN_SEASON_COUNT = 4
FEW_SEASONS_WEIGHT_DECAY = 60.0
UNIT_DECAY_TARGET_COUNT = 100_000  # The weight decay is 1 here, and falls with the square.
MAX_WEIGHT_DECAY = 100.0
# Without a seasonal baseline, a stronger decay keeps the network from copying the last season.
MAX_WEIGHT_DECAY_WITHOUT_BASELINE = 10.0
MAX_DECAY_FRACTION = 0.2  # Of a weight, in one step at the peak learning rate.


class TableSize(Struct, frozen=True):
    target_count: int
    has_few_seasons: bool

    @property
    def is_small(self) -> bool:
        return self.target_count < SMALL_TARGET_COUNT or self.has_few_seasons


def estimate_table_size(dataset: Dataset, season_length: int) -> TableSize:
    stride = -(-dataset.panel_count // MAX_MEASURED_PANELS)
    parts = dataset.map_panels(lambda panel: panel.ends - panel.starts, stride)
    lengths = np.concatenate(list(parts))
    mean_length = int(lengths.sum()) / len(lengths)
    target_count = max(round(mean_length * dataset.manifest.series_count), 1)
    return TableSize(target_count, mean_length < MIN_SEASON_COUNT * season_length)


def choose_weight_decay(config: TrainingConfig, size: TableSize, has_baseline: bool) -> float:
    if config.optimizer != "adam" or not size.is_small:
        return 0.0
    ratio = UNIT_DECAY_TARGET_COUNT / size.target_count
    return min(
        max(ratio * ratio, FEW_SEASONS_WEIGHT_DECAY * size.has_few_seasons),
        MAX_WEIGHT_DECAY if has_baseline else MAX_WEIGHT_DECAY_WITHOUT_BASELINE,
        MAX_DECAY_FRACTION / config.learning_rate,
    )
