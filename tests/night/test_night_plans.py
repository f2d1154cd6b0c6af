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


@pytest.mark.parametrize("idle_day", [None, 71])
@pytest.mark.parametrize("first_planned_day", [70, 71])
def test_restored_plan_keeps_the_actual_values_of_a_replacing_export(
    nights, tmp_path, first_planned_day, idle_day
):
    """Each day with a target has an unplanned promotion."""
    nights.job_file.write_text(WEEKLY_PLANS + '\noverlap = "replace"')
    plan = write_days(tmp_path / "plan.csv", "ab", [], range(first_planned_day, 84), [75])
    for night, stop in enumerate(range(first_planned_day, 75), 1):
        days = [day for day in range(stop) if day != idle_day]
        history = write_days(tmp_path / "history.csv", "ab", days, [], range(70, 75))
        assert nights.run_night(night, f"--data={history}", f"--data={plan}") == 0, night
        expected_count = 1 + sum(day >= 70 for day in days)
        assert count_promotion_days(nights.state / "dataset") == [expected_count] * 2, night


@pytest.mark.parametrize("rule", ["replace", "replace_periods"])
@pytest.mark.parametrize("week_count", [3, 20])
def test_replacing_export_keeps_the_unchanged_plan_of_earlier_weeks(
    nights, tmp_path, rule, week_count
):
    """The plan has promotions on weekends, without targets. Each Monday has an unplanned one."""
    nights.job_file.write_text(WEEKLY_PLANS + f'\noverlap = "{rule}"')
    (export := tmp_path / "export").mkdir()
    write_days(export / "plan.csv", "ab", [], range(70, 112), [d for d in range(112) if d % 7 > 4])
    for night, week in enumerate(range(10, 15), 1):
        first_day = 0 if night == 1 else 7 * max(week + 1 - week_count, 0)
        days = [day for day in range(first_day, 7 * week + 1) if day % 7 < 5]
        write_days(export / "history.csv", "ab", days, [], range(0, 112, 7))
        assert nights.run_night(night, f"--data={export}") == 0, night
        for earlier_week in range(10, week + 1):
            assert count_promotion_days(nights.state / "dataset", earlier_week) == [3, 3], night


@pytest.mark.parametrize("is_revised", [True, False])
def test_replacing_export_accepts_plan_files_that_share_a_week_without_records(
    nights, tmp_path, monkeypatch, is_revised
):
    monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", 0)
    nights.job_file.write_text(WEEKLY_PLANS + '\noverlap = "replace"')
    (export := tmp_path / "export").mkdir()
    write_days(export / "plan-1.csv", "ab", [], range(70, 80), [78])
    for night in 1, 2:
        promotion_days = [81] if is_revised and night == 2 else []
        write_days(export / "plan-2.csv", "ab", [], range(80, 91), promotion_days)
        write_days(export / "history.csv", "ab", range(69 + night), [])
        assert nights.run_night(night, f"--data={export}") == 0, night
    assert count_promotion_days(nights.state / "dataset", 11) == [1 + is_revised] * 2


def test_replacing_export_withdraws_the_rest_of_a_week_of_an_unchanged_plan(nights, tmp_path):
    nights.job_file.write_text(WEEKLY_PLANS + '\noverlap = "replace"')
    (export := tmp_path / "export").mkdir()
    write_days(export / "plan-1.csv", "ab", [], range(77, 80))
    for night, first_day in (1, 80), (2, 84):
        write_days(export / "plan-2.csv", "ab", [], range(first_day, 91), [81])
        write_days(export / "history.csv", "ab", range(69 + night), [])
        assert nights.run_night(night, f"--data={export}") == 0, night
    assert count_promotion_days(nights.state / "dataset", 11) == [0, 0]


def test_cancelled_shipment_restores_the_unchanged_plan_of_its_day(nights, tmp_path):
    nights.job_file.write_text(WEEKLY_PLANS + '\noverlap = "replace"')
    (export := tmp_path / "export").mkdir()
    write_days(export / "plan.csv", "ab", [], range(70, 84), [72])
    for night, days in enumerate([range(70), range(73), [*range(72), 73]], 1):
        write_days(export / "history.csv", "ab", days, [], [72])
        assert nights.run_night(night, f"--data={export}") == 0, night
    assert count_promotion_days(nights.state / "dataset") == [1, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An elapsed row deletes a record")
def test_extended_plan_with_elapsed_days_does_not_block_the_week(nights, tmp_path):
    nights.job_file.write_text(WEEKLY_PLANS)
    (export := tmp_path / "export").mkdir()
    for night, days in enumerate([range(70), [70], [71], [72]], 1):
        write_days(export / "plan.csv", "ab", [], range(70, 84 + 7 * (night > 2)), [73, 74, 75])
        write_days(export / "today.csv", "a" if night == 2 else "ab", days, [])
        assert nights.run_night(night, f"--data={export}") == 0, night


def test_replacing_export_keeps_an_unchanged_plan_of_one_row_a_week(nights, tmp_path):
    nights.job_file.write_text(WEEKLY_PLANS + '\noverlap = "replace"')
    (export := tmp_path / "export").mkdir()
    write_days(export / "plan.csv", "ab", [], [70, 77], [70])
    for night, days in enumerate([range(70), [*range(70), 71]], 1):
        write_days(export / "history.csv", "ab", days, [])
        assert nights.run_night(night, f"--data={export}") == 0, night
    assert count_promotion_days(nights.state / "dataset") == [3.5, 3.5]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a later table is restored")
def test_replacing_export_keeps_the_elapsed_days_of_an_earlier_plan_table(nights, tmp_path):
    nights.job_file.write_text(WEEKLY_PLANS + '\noverlap = "replace"')
    prepared = write_days(tmp_path / "history.csv", "ab", range(70), [])
    assert nights.run_night(1, f"--data={prepared}") == 0
    plan = write_days(tmp_path / "plan.csv", "ab", [], range(70, 84), [70, 71])
    for night, days in enumerate([range(70), [*range(70), 72]], 2):
        history = write_days(tmp_path / "history.csv", "ab", days, [])
        assert nights.run_night(night, f"--data={plan}", f"--data={history}") == 0, night
    assert count_promotion_days(nights.state / "dataset") == [2, 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The cell has only a mean")
def test_remaining_plan_of_an_idle_series_is_accepted_after_an_upgrade(nights, tmp_path):
    nights.job_file.write_text(WEEKLY_PLANS)
    first = write_days(tmp_path / "first.csv", "ab", range(70), range(70, 84), [72])
    assert nights.run_night(1, f"--data={first}") == 0
    convert_to_release_0_4_0(nights.state / "dataset")
    (export := tmp_path / "export").mkdir()
    write_days(export / "a.csv", "a", [70, 71], range(72, 84), [72])
    write_days(export / "b.csv", "b", [], range(72, 84), [72])
    assert nights.run_night(2, f"--data={export}") == 0
