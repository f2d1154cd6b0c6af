"""Seeded sequences of appends to sums give the cells of a model of docs/data.md, or are refused.

The model keeps every shipment with its time zone, and knows the window that each table was
exported for. It uses no code of gradcode.
"""

import random
from collections import Counter
from datetime import UTC, datetime, timedelta
from typing import NamedTuple
from zoneinfo import ZoneInfo

import pytest
from data.data_fixtures import read_series, write_csv
from data.test_appends import list_seeds

from gradcode.dataset.reader import find_dataset
from gradcode.errors import InputError
from gradcode.ingest.prepare import prepare_dataset
from gradcode.ingest.prepare_options import PrepareOptions
from gradcode.schema.config import DataConfig

ZONE_NAMES = ["Europe/Berlin", "America/New_York", "Europe/London", "Asia/Tokyo"]
# The first is far from any change of a clock. Each other precedes one by 4 to 6 days.
START_DATES = ["2025-01-10", "2025-03-04", "2025-03-25", "2025-10-21", "2025-10-28"]
RULES = [None, "error", "add", "replace", "replace_periods"]
HOUR, DAY = timedelta(hours=1), timedelta(days=1)
APPEND_COUNT = 10


class Shipment(NamedTuple):
    series: str
    instant: datetime  # In UTC.
    zone: ZoneInfo
    target: int
    has_offset: bool

    def get_clock_time(self):
        return self.instant.astimezone(self.zone).replace(tzinfo=None)

    def get_offset(self):
        return self.instant.astimezone(self.zone).utcoffset()

    def format_row(self):
        time = self.instant.astimezone(self.zone) if self.has_offset else self.get_clock_time()
        return self.series, time.isoformat(), self.target


class Window(NamedTuple):
    """An export has the shipments between two instants, or between two local clock times."""

    start: datetime
    stop: datetime
    is_local: bool

    def contains_shipment(self, shipment):
        time = shipment.get_clock_time() if self.is_local else shipment.instant.replace(tzinfo=None)
        return self.start <= time < self.stop


class DatasetModel:
    def __init__(self, frequency, shipments):
        self.frequency, self.shipments, self.remembered_rule = frequency, shipments, None

    def list_cells(self, shipments):
        """Hours count as instants, at the lowest offset, once the rows have two offsets."""
        offsets, cells = {item.get_offset() for item in shipments if item.has_offset}, []
        for item in shipments:
            time = item.get_clock_time()
            if self.frequency == "hour" and len(offsets) > 1:
                time = item.instant + min(offsets)
            time_format = "%Y-%m-%d" if self.frequency == "day" else "%Y-%m-%dT%H:00:00"
            cells.append((item.series, time.strftime(time_format)))
        return cells

    def compute_sums(self):
        sums = Counter()
        for cell, item in zip(self.list_cells(self.shipments), self.shipments, strict=True):
            sums[cell] += item.target
        return dict(sums)

    def is_wholly_outside(self, table):
        """Two times are compared as instants if both have an offset, and else as written."""
        is_later = is_earlier = True
        for has_offset in {item.has_offset for item in self.shipments}:
            stored, new = (
                [
                    item.instant if has_offset and table[0].has_offset else item.get_clock_time()
                    for item in items
                ]
                for items in ([s for s in self.shipments if s.has_offset == has_offset], table)
            )
            is_later &= min(new) > max(stored)
            is_earlier &= max(new) < min(stored)
        return is_later or is_earlier

    def append_table(self, table, window, declared_rule):
        """Return the shipments after the append, or None if it must be refused."""
        rule, shipments = declared_rule or self.remembered_rule or "error", self.shipments + table
        if rule == "add" or self.is_wholly_outside(table):
            return shipments
        cells, result = self.list_cells(shipments), list(table)
        new_cells = set(cells[len(self.shipments) :])
        first, last = (select(period for _, period in new_cells) for select in (min, max))
        for item, (series, period) in zip(self.shipments, cells, strict=False):
            is_shared = (series, period) in new_cells
            is_cleared = rule == "replace_periods" and first <= period <= last and not is_shared
            if (is_shared and rule == "error") or (
                is_cleared and item.target and not declared_rule
            ):
                return None
            is_dropped = is_shared or is_cleared
            if is_dropped and item.target and not window.contains_shipment(item):
                return None  # No replacing rule drops a row that the export could not have had.
            result.append(item._replace(target=0) if is_dropped else item)
        return result


def draw_shipments(generator, zones, window, has_offset, density):
    """With a density of 1, each zone has a row in every hour, so that no hour is closed."""
    instant, shipments = (window.start - DAY).replace(tzinfo=UTC), []
    while instant.replace(tzinfo=None) < window.stop + DAY:
        for zone in zones:
            for index, probability in enumerate([density, density / 4]):
                if generator.random() < probability:
                    time = instant + timedelta(minutes=generator.choice([0, 15, 40]))
                    name, target = f"{zone}-{index}", generator.randint(1, 999)
                    shipments.append(Shipment(name, time, zone, target, has_offset))
        instant += HOUR
    return [item for item in shipments if window.contains_shipment(item)]


def draw_window(generator, last_window):
    """Return the next export, a sliding window, or a correction of earlier days."""
    kind = generator.choice(["next", "next", "sliding", "correction"])
    stop = last_window.stop + generator.choice([DAY, DAY, 30 * HOUR])
    if kind == "next":
        return Window(last_window.stop, stop, last_window.is_local), kind
    midnight = last_window.stop.replace(hour=0)
    start = midnight - DAY * generator.randint(1, 3) + HOUR * generator.choice([0, 0, 0, -1, 5])
    stop = stop if kind == "sliding" else start + DAY
    return Window(start, stop, generator.random() < 0.6), kind


def run_sequence(directory, seed, frequency):
    """Return the number of appends by their outcome."""
    generator, location, outcomes = random.Random(seed), directory / "dataset", Counter()
    zones = list(map(ZoneInfo, generator.sample(ZONE_NAMES, generator.choice([1, 1, 2, 3]))))
    offset_probability = generator.choice([1, 1, 0.7])
    start = datetime.fromisoformat(generator.choice(START_DATES))
    last_window = Window(start, start + 4 * DAY, generator.random() < 0.5)

    def prepare_shipments(shipments, config, options=None):
        table = write_csv(directory / "table.csv", [item.format_row() for item in shipments])
        prepare_dataset(table, str(location), config, options)

    def read_cells():
        series = read_series(find_dataset(str(location)))
        return {(name, time): y for name in series for time, y in series[name].items()}

    has_offset = generator.random() < offset_probability
    model = DatasetModel(frequency, draw_shipments(generator, zones, last_window, has_offset, 1))
    data = {"first_complete": "year", "last_complete": "year", "missing": "mask"}
    prepare_shipments(model.shipments, DataConfig(frequency=frequency, duplicates="sum", **data))
    for _ in range(APPEND_COUNT):
        assert read_cells() == model.compute_sums()
        (window, kind), rule = draw_window(generator, last_window), generator.choice(RULES)
        has_offset = generator.random() < offset_probability
        # Without offsets, nothing shows that the zones of a table end at different clock times.
        window = window._replace(is_local=window.is_local or (len(zones) > 1 and not has_offset))
        density = 0.5 if kind == "correction" else 1
        table = draw_shipments(generator, zones, window, has_offset, density)
        expected = model.append_table(table, window, rule)
        pointer = (location / "dataset.json").read_bytes()
        try:
            prepare_shipments(table, DataConfig(overlap=rule), PrepareOptions(appends=True))
        except InputError as error:
            assert (location / "dataset.json").read_bytes() == pointer
            is_unambiguous = offset_probability == 1 and expected is not None
            assert not (is_unambiguous and (rule == "add" or model.is_wholly_outside(table))), error
            outcomes["refused"] += 1
            continue
        assert expected is not None, (window, rule)
        model.shipments, model.remembered_rule = expected, rule or model.remembered_rule
        last_window = window if kind != "correction" else last_window
        outcomes["replaced" if kind != "next" and "replace" in (rule or "") else "stored"] += 1
    assert read_cells() == model.compute_sums()
    return outcomes


@pytest.mark.parametrize("frequency", ["day", "hour"])
@pytest.mark.parametrize("seed", list_seeds(1, 4))
def test_appends_give_the_cells_of_the_model_or_change_nothing(tmp_path, seed, frequency):
    outcomes = Counter()
    for index in range(10 * seed, 10 * seed + 10):
        (directory := tmp_path / str(index)).mkdir()
        outcomes += run_sequence(directory, index, frequency)
    assert min(outcomes[name] for name in ("stored", "replaced", "refused")) >= 3, outcomes
