"""Joins across changes of the clock, with partitions and revisions, equal an independent model."""

import random
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from data.data_fixtures import HEADER, write_csv, write_table
from data.test_covariate_joins import DEFAULTS, HUBS, compute_expected_values, join_dataset
from data.test_covariate_tables import read_column

ZONES = ["UTC", "Europe/Berlin", "America/New_York", "Asia/Tokyo"]
HOUR_COUNT = 24 * 42  # From a Monday on which Europe and America have not yet changed their clocks.


def write_partitions(generator, directory, times, uses_dates, values):
    """Write a plan and its revision for each hub, and apply them to values."""
    table_zone = ZoneInfo(generator.choice(ZONES))
    for hub in sorted(set(HUBS.values())):
        # A midnight without further rows on its day would be a date.
        candidates = [t for t in times if t.hour and t.astimezone(table_zone).hour]
        candidates = generator.sample(candidates, 20)
        for file_name in ("1.csv", "2.csv"):
            # Two adjacent rows show the resolution.
            adjacent = times[26:51:24] if uses_dates else times[2:4]
            rows = [
                (t, generator.randrange(9)) for t in adjacent + generator.sample(candidates, 12)
            ]
            for time, value in rows:
                covered = [t for t in times if t.date() == time.date()] if uses_dates else [time]
                for name in (name for name in HUBS if HUBS[name] == hub):
                    values[name] |= {t.isoformat(): value for t in covered}
            rows = [
                ((time.date() if uses_dates else time.astimezone(table_zone)).isoformat(), value)
                for time, value in rows
            ]
            write_table(directory / f"hub={hub}" / file_name, rows, ("ds", "x"))


@pytest.mark.parametrize("default", DEFAULTS)
@pytest.mark.parametrize("uses_dates", [False, True], ids=["instants", "dates"])
@pytest.mark.parametrize("frequency", [None, "day", "week"])
@pytest.mark.parametrize("first_day", [(2024, 3, 4), (2024, 10, 7)], ids=["spring", "autumn"])
def test_join_of_a_zoned_history(tmp_path, first_day, frequency, uses_dates, default):
    generator = random.Random(f"{first_day} {frequency} {uses_dates} {default}")
    zone = ZoneInfo(generator.choice(ZONES[1:3]))
    start = datetime(*first_day, tzinfo=zone).astimezone(UTC)
    times = [(start + timedelta(hours=hour)).astimezone(zone) for hour in range(HOUR_COUNT + 1)]
    times = [time for time in times if (time.date() - times[0].date()).days < 42]
    rows = [(name, time.isoformat(), 1, hub) for name, hub in HUBS.items() for time in times]
    values = {name: {} for name in HUBS}
    write_partitions(generator, tmp_path / "table", times, uses_dates, values)
    dataset = join_dataset(
        tmp_path,
        write_csv(tmp_path / "history.csv", rows, (*HEADER, "hub")),
        frequency=frequency,
        duplicates="sum" if frequency else "error",
        static_columns=("hub",),
        future_columns=("x",),
        future_defaults={} if default is None else {"x": default},
        covariate_paths=(str(tmp_path / "table"),),
    )

    units = times
    if frequency:  # A sum's day has the 24 hours of the clock, also if one is skipped or repeated.
        days = sorted({time.date() for time in times})
        units = [datetime(*day.timetuple()[:3], hour) for day in days for hour in range(24)]
        units = units[12::24] if uses_dates else units
    steps = {
        None: datetime.isoformat,
        "day": datetime.date,
        "week": lambda time: time.isocalendar()[:2],
    }
    unit_steps = {unit.isoformat(): steps[frequency](unit) for unit in units}
    if frequency:
        values = {name: {key[:19]: x for key, x in values[name].items()} for name in HUBS}
    expected = np.array(
        [
            compute_expected_values(unit_steps, unit_steps.get, values[name], default)
            for name in HUBS
        ]
    )
    np.testing.assert_allclose(read_column(dataset, 0, expected.shape[1]), expected, rtol=1e-6)
