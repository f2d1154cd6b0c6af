"""Nights whose table has an unchanged plan beside the day's targets."""

import pytest
from data.data_fixtures import convert_to_release_0_4_0
from data.test_planned_rows import count_promotion_days, write_days
from night import test_night_appends

from gradcode.ingest import planned_rows

nights = test_night_appends.nights
WEEKLY_PLANS = '[data]\nfrequency = "week"\nduplicates = "sum"\nfuture_columns = ["x"]'


@pytest.mark.parametrize(("limit", "upgrade_night"), [(16, None), (10, None), (1000, 3)])
def test_unchanged_plan_stays_in_a_week_without_records(
    nights, tmp_path, monkeypatch, limit, upgrade_night
):
    """A limit of 16 values admits one week, and one of 10 admits none."""
    monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", limit)
    nights.job_file.write_text(WEEKLY_PLANS)
    (export := tmp_path / "export").mkdir()
    promotion_days, dataset = [day for day in range(70, 98) if day % 7], nights.state / "dataset"
    write_days(export / "plan.csv", "ab", [], range(70, 98), promotion_days)
    deliveries = [range(70), [70], [71], [72], range(73, 77), [77], [78]]
    for night, days in enumerate(deliveries, 1):
        if night == upgrade_night:
            convert_to_release_0_4_0(dataset)
        write_days(export / "today.csv", "ab", days, [], promotion_days)
        assert nights.run_night(night, f"--data={export}") == 0, night
        for week in 10, 11:
            assert count_promotion_days(dataset, week) == [6, 6], night
