"""Nights whose tables have a plan beside the day's targets."""

import pytest
from data.test_planned_rows import (
    LISTED_PLAN,
    WEEKLY_JOB,
    compute_expected_digest,
    count_promotion_days,
    prepare_as_release_0_4_1,
    write_days,
    write_first_export,
)
from night import test_night_appends
from night.test_night_sums import read_digest

nights = test_night_appends.nights


@pytest.fixture(autouse=True)
def weekly_job(nights, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    nights.job_file.write_text(WEEKLY_JOB)


def test_table_with_planned_rows_waits_for_its_declaration(nights):
    history = write_days("history.csv", "ab", range(70), [])
    write_days(nights.incoming / "1.csv", "ab", [70], range(71, 84), [72])
    assert nights.run_night(1, f"--data={history}") == 2
    assert read_digest(nights) == compute_expected_digest(range(70), [])
    write_days("plan.csv", "ab", [70], range(71, 84), [72])
    assert nights.run_night(2, f"--data={history}", LISTED_PLAN) == 0
    assert read_digest(nights) == compute_expected_digest(range(71), [])


def test_table_waits_for_the_upgrade_of_a_stored_plan(nights):
    prepare_as_release_0_4_1(write_days("0.csv", "ab", range(70), [70]), nights.state / "dataset")
    write_days(nights.incoming / "1.csv", "ab", [70], [])
    assert nights.run_night(1) == 2
    write_days("plan.csv", "ab", [], [71, 72])
    assert nights.run_night(2, LISTED_PLAN) == 0
    assert read_digest(nights) == compute_expected_digest(range(71), [])


@pytest.mark.parametrize("tables", [["export.csv", "plan.csv"], ["plan.csv", "export.csv"]])
def test_plan_may_stay_in_data_beside_a_replacing_export(nights, tables):
    write_days("plan.csv", "ab", [], range(70, 84), [70, 74, 80])
    prepare_as_release_0_4_1(write_first_export(), dataset := nights.state / "dataset")
    options = LISTED_PLAN, "--set=data.overlap=replace"
    write_days("export.csv", "ab", range(71), [])
    assert nights.run_night(1, "--data=export.csv", *options) == 0
    for night in (2, 3):
        write_days("export.csv", "ab", range(70 + night), [])
        assert nights.run_night(night, *(f"--data={table}" for table in tables), *options) == 0
        assert read_digest(nights) == compute_expected_digest(range(70 + night), [])
        assert count_promotion_days(dataset, "plan.csv") == [[2, 1]] * 2
