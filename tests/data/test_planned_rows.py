"""Appends to weekly and monthly sums that restate or revise the plan of the current period."""

import random
import tracemalloc
from contextlib import nullcontext
from datetime import timedelta
from itertools import product

import pytest
from data.data_fixtures import (
    HEADER,
    convert_to_release_0_4_0,
    get_date,
    prepare_table,
    run_command,
    write_csv,
)
from data.test_appends import list_seeds
from data.test_covariate_tables import read_column

from gradcode.cli.main import main
from gradcode.dataset.reader import find_dataset, read_pointer
from gradcode.errors import InputError
from gradcode.ingest import planned_rows

WEEKLY_SUMS = {"frequency": "week", "duplicates": "sum", "future_columns": ("x",)}


def write_days(path, ids, target_days, planned_days, promotion_days=()):
    rows = [
        (name, get_date(day), 5 if day in target_days else "", int(day in promotion_days))
        for name, day in product(ids, [*target_days, *planned_days])
    ]
    return write_csv(path, rows, (*HEADER, "x"))


@pytest.fixture
def location(tmp_path):
    """A dataset with targets until Monday, day 70, and a promotion from Wednesday to Friday."""
    (tmp_path / "tables").mkdir()
    table = write_days(tmp_path / "tables/0.csv", "ab", range(71), range(71, 84), range(72, 75))
    prepare_table(table, tmp_path / "dataset", **WEEKLY_SUMS)
    return tmp_path / "dataset"


def count_promotion_days(location, week=10):
    means = read_column(find_dataset(str(location)), week, week + 1)[:, 0]
    return pytest.approx((7 * means).tolist())


@pytest.mark.parametrize(
    ("target_days", "planned_days", "expected_count"),
    [([71], range(72, 84), 0), ([], [74], 2), ([71], [], 3), ([71, 72], [73], 1)],
)
def test_rows_replace_only_the_planned_values_of_their_series_and_times(
    location, tmp_path, target_days, planned_days, expected_count
):
    write_days(tmp_path / "tables/1.csv", "a", target_days, planned_days)
    write_days(tmp_path / "tables/2.csv", "b", target_days, [])
    for path in ("tables/1.csv", "tables/2.csv")[: 1 + bool(target_days)]:
        run_command("prepare", tmp_path / path, location, "--append", "--set=data.overlap=add")
    assert count_promotion_days(location) == [expected_count, 3 - (72 in target_days)]


def test_new_day_of_a_growing_directory_keeps_the_plan_of_a_skipped_file(location, tmp_path):
    write_days(tmp_path / "tables/1.csv", "ab", [71], [])
    for _ in range(2):  # The second append skips every file.
        run_command("prepare", tmp_path / "tables", location, "--append")
        assert count_promotion_days(location) == [3, 3]


def test_planned_value_for_a_day_with_a_target_is_refused(location, tmp_path):
    run_command("prepare", write_days(tmp_path / "1.csv", "a", [71], []), location, "--append")
    table = write_days(tmp_path / "2.csv", "a", [], [71], [71])
    with pytest.raises(InputError, match="only the mean of that period"):
        run_command("prepare", table, location, "--append")


def test_equal_mean_does_not_stand_for_the_rows_that_an_earlier_release_stored(tmp_path):
    table = write_days(tmp_path / "0.csv", "a", range(71), range(71, 84))
    prepare_table(table, location := tmp_path / "dataset", **WEEKLY_SUMS)
    convert_to_release_0_4_0(location)
    table = write_days(tmp_path / "1.csv", "a", [71], range(72, 84))
    run_command("prepare", table, location, "--append")
    table = write_days(tmp_path / "2.csv", "a", [72], range(73, 84), [74])
    with pytest.raises(InputError, match="only the mean of that period"):
        run_command("prepare", table, location, "--append")


@pytest.mark.parametrize("frequency", ["week", "month"])
@pytest.mark.parametrize("seed", list_seeds(1, 6))
def test_nightly_plans_give_the_dataset_of_the_latest_rows(tmp_path, seed, frequency):
    """Each depot's table has up to two shipments a day, and a new plan for 70 days."""
    generator, location, latest = random.Random(seed), tmp_path / "dataset", {}
    data = {"frequency": frequency, "duplicates": "sum", "future_columns": ("x", "z")}
    header = *HEADER, "x", "z"

    def write_rows(ids, first_day, last_target_day):
        rows = {}
        for name, day in product(ids, range(first_day, last_target_day + 70)):
            date = get_date(day)
            period_start = date - timedelta(date.weekday() if frequency == "week" else date.day - 1)
            if name == "d" and period_start < get_date(first_day) and day > last_target_day:
                continue  # This series does not restate the plan of a period that has begun.
            count = generator.randint(name in "ac", 2) if day <= last_target_day else 0
            rows[name, day] = [
                (name, date, 1 + day if count else "", *generator.choices(range(9), k=2))
                for _ in range(count or 1)
            ]
        latest.update(rows)
        return write_csv(tmp_path / "table.csv", [r for v in rows.values() for r in v], header)

    prepare_table(write_rows("abcd", 0, last_day := generator.randrange(70, 77)), location, **data)
    while last_day < 100:
        first_day, last_day = last_day + 1, last_day + generator.choice([1, 1, 1, 3])
        for ids in generator.choice([["abcd"], ["ab", "cd"]]):
            options = write_rows(ids, first_day, last_day), location, "--set=data.overlap=add"
            stages = ["--scan=1/1", "--write=1/1", "--commit=1"] if last_day % 3 else ["--prune"]
            for stage in stages:
                run_command("prepare", *options, "--append", stage)
        table = write_csv(tmp_path / "all.csv", [r for v in latest.values() for r in v], header)
        expected = prepare_table(table, tmp_path / "expected", **data)
        assert find_dataset(str(location)).digest == expected.digest, last_day


@pytest.mark.parametrize("has_records", [True, False])
def test_planned_row_beside_a_skipped_file_replaces_only_its_day(
    location, tmp_path, monkeypatch, has_records
):
    if not has_records:  # The limit admits only the current week.
        monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", 14)
    write_days(tmp_path / "tables/1.csv", "a", [], [74])
    run_command("prepare", tmp_path / "tables", location, "--append")
    assert count_promotion_days(location) == [2, 3]
    write_days(tmp_path / "tables/2.csv", "a", [], [81], [81])
    with (
        nullcontext()
        if has_records
        else pytest.raises(InputError, match="only the mean of that period")
    ):
        run_command("prepare", tmp_path / "tables", location, "--append")
    assert count_promotion_days(location, 11) == [int(has_records), 0]


@pytest.mark.parametrize("has_records", [True, False])
def test_first_target_of_a_series_may_follow_the_first_day_of_its_planned_week(
    tmp_path, monkeypatch, has_records
):
    if not has_records:
        monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", 0)
    table = write_days(tmp_path / "history.csv", "ab", range(70), range(70, 84), [71, 74])
    prepare_table(table, location := tmp_path / "dataset", **WEEKLY_SUMS)
    for day in range(70, 77):
        table = write_days(tmp_path / f"{day}.csv", "ab" if day > 70 else "a", [day], [], [71, 74])
        run_command("prepare", table, location, "--append")
    assert count_promotion_days(location) == [2, 2 if has_records else 7 * 2 / 6]


@pytest.mark.parametrize(("limit", "has_records"), [(14, True), (13, False)])
def test_period_with_too_many_values_has_no_records_and_keeps_the_refusal(
    tmp_path, monkeypatch, limit, has_records
):
    monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", limit)
    table = write_days(tmp_path / "0.csv", "ab", range(71), range(71, 84), [74])
    prepare_table(table, location := tmp_path / "dataset", **WEEKLY_SUMS)
    assert bool(read_pointer(str(location)).planned_rows) == has_records
    with nullcontext() if has_records else pytest.raises(InputError, match="only the mean"):
        run_command("prepare", write_days(tmp_path / "1.csv", "a", [], [74]), location, "--append")
    assert count_promotion_days(location) == [0 if has_records else 1, 1]


@pytest.mark.parametrize("has_records", [True, False])
@pytest.mark.parametrize(
    ("stored_days", "file_name", "new_days", "is_accepted"),
    [
        (range(70, 75), "plan-b.csv", range(70, 75), True),
        (range(70, 75), "plan-b.csv", [73], False),
        (range(70, 73), "more-b.csv", range(73, 76), False),
    ],
)
def test_only_a_complete_plan_replaces_a_mean_beside_the_skipped_plan_of_another_series(
    tmp_path, monkeypatch, stored_days, file_name, new_days, is_accepted, has_records
):
    if not has_records:
        monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", 0)
    is_accepted |= has_records  # The records give the exact mean of any plan.
    (tables := tmp_path / "tables").mkdir()
    write_days(tables / "history.csv", "ab", range(70), [])
    write_days(tables / "plan-a.csv", "a", [], range(70, 76), [71])
    write_days(tables / "plan-b.csv", "b", [], stored_days)
    prepare_table(tables, location := tmp_path / "dataset", **WEEKLY_SUMS)
    write_days(tables / file_name, "b", [], new_days, [73])
    with nullcontext() if is_accepted else pytest.raises(InputError, match="only the mean"):
        run_command("prepare", tables, location, "--append")
    means = read_column(find_dataset(str(location)), 10, 11)[:, 0]
    assert means == pytest.approx([1 / 6, is_accepted / len({*stored_days, *new_days})])


def test_rows_of_one_series_and_day_count_once_in_the_limit_of_the_records(tmp_path, monkeypatch):
    monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", 2000)
    table = write_days(tmp_path / "0.csv", "ab", [*range(71), *[30] * 1500], range(71, 84), [74])
    prepare_table(table, location := tmp_path / "dataset", **WEEKLY_SUMS)
    run_command("prepare", write_days(tmp_path / "1.csv", "ab", [71], []), location, "--append")
    assert count_promotion_days(location) == [1, 1]


def test_plan_is_appended_while_a_series_has_no_target_in_the_current_week(tmp_path):
    history = write_days(tmp_path / "history.csv", "ab", range(70), range(70, 84), [74])
    prepare_table(history, location := tmp_path / "dataset", **WEEKLY_SUMS)
    run_command("prepare", write_days(tmp_path / "today.csv", "a", [70], []), location, "--append")
    plan = write_days(tmp_path / "plan.csv", "ab", [], range(71, 84), [74])
    assert main(["prepare", str(plan), str(location), "--append"]) == 0
    assert count_promotion_days(location) == [1, 1]


def test_plan_can_follow_a_history_that_ends_within_a_week(tmp_path):
    table = write_days(tmp_path / "history.csv", "ab", range(72), [])
    prepare_table(table, location := tmp_path / "dataset", **WEEKLY_SUMS)
    table = write_days(tmp_path / "plan.csv", "ab", [], range(72, 84), [74])
    assert main(["prepare", str(table), str(location), "--append"]) == 0
    assert count_promotion_days(location) == [1, 1]


def test_depots_add_their_plans_and_targets_to_an_unplanned_week(tmp_path):
    table = write_days(tmp_path / "history.csv", "ab", [*range(72), 70, 71], [])
    prepare_table(table, location := tmp_path / "dataset", **WEEKLY_SUMS)
    for index, rows in enumerate([("a", [], [72, 73]), ("b", [72], []), ("b", [], [73])]):
        table = write_days(tmp_path / f"{index}.csv", *rows, [72, 73])
        run_command("prepare", table, location, "--append")
    assert count_promotion_days(location) == [7 * 2 / 6] * 2


def test_corrected_target_keeps_the_plan_of_the_rest_of_its_week(location, tmp_path):
    table = write_days(tmp_path / "1.csv", "a", [70], [], [70])
    run_command("prepare", table, location, "--append", "--set=data.overlap=replace")
    assert count_promotion_days(location) == [4, 3]
    run_command("prepare", table, location, "--append", "--replace")
    assert count_promotion_days(location) == [7, 3]


@pytest.mark.parametrize("rule", ["replace", "replace_periods"])
def test_replacing_export_removes_its_withdrawn_planned_rows(tmp_path, rule):
    location, data = tmp_path / "dataset", {**WEEKLY_SUMS, "overlap": rule}
    for last_day in 69, 70, 72, 74, 77:
        target_days = [day for day in range(last_day + 1) if day % 7 < 3]
        planned_days = [day for day in range(last_day + 1, 91) if day != 75 or last_day < 72]
        table = write_days(tmp_path / "export.csv", "ab", target_days, planned_days, range(73, 77))
        expected = prepare_table(table, location if last_day == 69 else tmp_path / "all", **data)
        run_command("prepare", table, location, "--append")
        assert find_dataset(str(location)).digest == expected.digest, last_day


def test_corrected_target_keeps_the_elapsed_plan_of_a_skipped_file(tmp_path):
    (tables := tmp_path / "tables").mkdir()
    write_days(tables / "history.csv", "ab", range(70), [])
    write_days(tables / "plan.csv", "ab", [], range(70, 84), [71, 74])
    write_days(tables / "week.csv", "ab", [70, 72], [])
    prepare_table(tables, location := tmp_path / "dataset", **WEEKLY_SUMS, overlap="replace")
    write_days(tables / "week.csv", "ab", [70, 72], [], [70])
    run_command("prepare", tables, location, "--append")
    assert count_promotion_days(location) == [3, 3]


@pytest.mark.parametrize("has_records", [True, False])
@pytest.mark.parametrize(
    ("day", "other_rows"), [(79, ([], range(77, 84))), (77, ([], [])), (79, ([77], []))]
)
def test_one_planned_day_does_not_become_the_mean_of_its_week(
    location, tmp_path, has_records, day, other_rows
):
    if not has_records:
        convert_to_release_0_4_0(location)
    (tables := tmp_path / "new").mkdir()
    write_days(tables / "a.csv", "a", *other_rows)
    write_days(tables / "b.csv", "b", [], [day], [day])
    with nullcontext() if has_records else pytest.raises(InputError, match="only the mean"):
        run_command("prepare", tables, location, "--append")
    assert count_promotion_days(location, 11) == [0, int(has_records)]


NO_RECORDS = pytest.param(
    False,
    marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="The cell has only a mean"),
)


@pytest.mark.parametrize("has_records", [True, False])
def test_first_target_of_a_week_keeps_the_plan_of_a_skipped_file(tmp_path, has_records):
    (tables := tmp_path / "tables").mkdir()
    write_days(tables / "history.csv", "ab", range(70), [])
    write_days(tables / "plan.csv", "ab", [], range(70, 84), range(71, 77))
    prepare_table(tables, location := tmp_path / "dataset", **WEEKLY_SUMS)
    if not has_records:
        convert_to_release_0_4_0(location)
    write_days(tables / "monday.csv", "ab", [70], [])
    run_command("prepare", tables, location, "--append")
    assert count_promotion_days(location) == [6, 6]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A large period has no records")
def test_first_target_above_the_limit_keeps_the_plan_of_a_skipped_file(tmp_path, monkeypatch):
    monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", 10)
    test_first_target_of_a_week_keeps_the_plan_of_a_skipped_file(tmp_path, has_records=True)


def test_skipped_file_does_not_revert_the_cancellation_of_an_unrecorded_plan(tmp_path):
    (tables := tmp_path / "tables").mkdir()
    write_days(tables / "history.csv", "ab", range(70), [])
    write_days(tables / "plan.csv", "ab", [], range(70, 84), range(71, 77))
    prepare_table(tables, location := tmp_path / "dataset", **WEEKLY_SUMS)
    cancellation = write_days(tmp_path / "cancellation.csv", "a", [], range(70, 77))
    run_command("prepare", cancellation, location, "--append")
    convert_to_release_0_4_0(location)
    write_days(tables / "monday.csv", "ab", [70], [])
    run_command("prepare", tables, location, "--append")
    assert count_promotion_days(location) == [0, 6]


@pytest.mark.parametrize("has_records", [True, NO_RECORDS])
def test_second_half_of_a_plan_does_not_replace_the_first(tmp_path, has_records):
    (tables := tmp_path / "tables").mkdir()
    write_days(tables / "history.csv", "ab", range(70), [])
    write_days(tables / "plan-a.csv", "a", [], range(77, 84))
    write_days(tables / "plan-b.csv", "b", [], range(77, 80), range(77, 80))
    prepare_table(tables, location := tmp_path / "dataset", **WEEKLY_SUMS)
    if not has_records:
        convert_to_release_0_4_0(location)
    write_days(tables / "plan-b.csv", "b", [], range(80, 84))
    assert main(["prepare", str(tables), str(location), "--append"]) == 0
    assert count_promotion_days(location, 11) == [0, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A large period has no records")
def test_unchanged_plan_above_the_limit_of_the_records_can_be_appended(
    location, tmp_path, monkeypatch
):
    monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", 10)
    table = write_days(tmp_path / "1.csv", "ab", [71], range(72, 84), range(72, 75))
    assert main(["prepare", str(table), str(location), "--append"]) == 0
    assert count_promotion_days(location) == [3, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Skipped files replace no plan")
def test_extended_plan_keeps_the_actual_values_of_a_skipped_file(tmp_path):
    (tables := tmp_path / "tables").mkdir()
    write_days(tables / "history.csv", "ab", range(77), [], range(70, 77))
    write_days(tables / "plan.csv", "ab", [], range(70, 84))
    prepare_table(tables, location := tmp_path / "dataset", **WEEKLY_SUMS)
    write_days(tables / "plan.csv", "ab", [], range(70, 91))
    run_command("prepare", tables, location, "--append")
    assert count_promotion_days(location) == [7, 7]


@pytest.fixture
def long_plan(tmp_path):
    """A dataset of 300 series with a daily plan for 30 weeks, and the table of its next day."""
    ids = [f"lane-{index}" for index in range(300)]
    table = write_days(tmp_path / "0.csv", ids, range(70), range(70, 280), range(0, 280, 5))
    prepare_table(table, tmp_path / "dataset", **WEEKLY_SUMS)
    return tmp_path / "dataset", write_days(tmp_path / "1.csv", ids, [70], [])


def test_append_of_one_day_does_not_write_the_records_of_later_weeks(long_plan):
    location, table = long_plan
    old_paths = set(location.rglob("*"))
    run_command("prepare", table, location, "--append")
    new_paths = set(location.rglob("*")) - old_paths
    assert sum(path.stat().st_size for path in new_paths if path.is_file()) < 50_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An append decodes all records")
def test_records_of_later_weeks_fit_the_memory_limit(long_plan):
    location, table = long_plan
    run_command("prepare", table, location, "--append")  # Imports the modules.
    tracemalloc.start()
    try:
        run_command("prepare", table, location, "--append", "--memory-mb=4")
        peak_size = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_size < 4 << 20


@pytest.mark.parametrize("has_records", [True, False])
@pytest.mark.parametrize("rule", ["replace", "replace_periods"])
@pytest.mark.parametrize("withdrawn_days", [[70, 71, 75], [79], [83]])
def test_replacing_export_withdraws_planned_rows_of_cells_without_a_target(
    tmp_path, monkeypatch, rule, has_records, withdrawn_days
):
    if not has_records:
        monkeypatch.setattr(planned_rows, "MAX_RECORDED_VALUE_COUNT", 0)
    location, data = tmp_path / "dataset", {**WEEKLY_SUMS, "overlap": rule}
    (tables := tmp_path / "tables").mkdir()
    write_days(tables / "export.csv", "ab", range(70), range(70, 84), withdrawn_days)
    prepare_table(tables, location, **data)
    days = [day for day in range(70, 84) if day not in withdrawn_days]
    write_days(tables / "export.csv", "ab", range(70), days)
    write_days(tables / "today.csv", "a", [72], [])
    run_command("prepare", tables, location, "--append")
    expected = prepare_table(tables, tmp_path / "expected", **data)
    assert find_dataset(str(location)).digest == expected.digest


def test_cleared_sum_loses_the_values_of_its_cancelled_shipments(tmp_path):
    (tables := tmp_path / "tables").mkdir()
    write_days(tables / "a.csv", "a", range(71), range(71, 84))
    write_days(tables / "b.csv", "b", range(71), range(71, 84), [70])
    prepare_table(tables, location := tmp_path / "dataset", **WEEKLY_SUMS)
    write_days(tables / "a.csv", "a", range(72), range(72, 84))
    write_days(tables / "b.csv", "b", range(70), range(71, 84))
    run_command("prepare", tables, location, "--append", "--set=data.overlap=replace_periods")
    assert count_promotion_days(location) == [0, 0]


@pytest.mark.parametrize("layout", ["repeated_rows", "changed_second_file"])
def test_first_target_of_a_week_without_records_keeps_all_rows_of_a_skipped_plan(tmp_path, layout):
    (tables := tmp_path / "tables").mkdir()
    write_days(tables / "history.csv", "ab", range(70), [])
    values = [0, 1, 1, 0, 1, 0, 1]
    days = range(70, 73 if layout == "changed_second_file" else 77)
    rows = [(name, get_date(day), "", values[day - 70]) for name, day in product("ab", days)]
    write_csv(tables / "plan.csv", rows * (1 + (layout == "repeated_rows")), (*HEADER, "x"))
    write_days(tables / "rest.csv", "ab", [], range(days.stop, 84))
    prepare_table(tables, location := tmp_path / "dataset", **WEEKLY_SUMS)
    convert_to_release_0_4_0(location)
    write_days(tables / "rest.csv", "ab", [], range(days.stop, 91))
    write_days(tables / "monday.csv", "ab", [70], [], [70])
    run_command("prepare", tables, location, "--append")
    expected = read_column(prepare_table(tables, tmp_path / "expected", **WEEKLY_SUMS), 10, 11)
    means = read_column(find_dataset(str(location)), 10, 11)
    assert means == pytest.approx(expected, abs=1e-4)


def test_records_of_small_periods_share_blobs(tmp_path):
    table = write_days(tmp_path / "0.csv", "ab", range(70), range(70, 770), [74, 760])
    prepare_table(table, location := tmp_path / "dataset", **WEEKLY_SUMS)
    assert len(read_pointer(str(location)).planned_rows) <= 5
    run_command("prepare", write_days(tmp_path / "1.csv", "a", [], [761]), location, "--append")
    assert count_promotion_days(location, 108) == [1, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A cell without rows is not written")
def test_replacing_export_withdraws_the_whole_plan_of_a_week(location, tmp_path):
    options = "--append", "--set=data.overlap=replace_periods"
    run_command(
        "prepare", write_days(tmp_path / "2.csv", "ab", [], [79], [79]), location, "--append"
    )
    table = write_days(tmp_path / "1.csv", "ab", range(72), [*range(72, 77), *range(84, 91)])
    run_command("prepare", table, location, *options)
    assert not (read_column(find_dataset(str(location)), 11, 12) > 0).any()
