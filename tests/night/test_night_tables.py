"""The order in which the tables of nights take effect, with the real `prepare` in this process."""

import gzip
import json
from itertools import cycle
from unittest.mock import Mock

import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    convert_to_release_0_4_0,
    get_date,
    prepare_table,
    write_csv,
)
from mock_store import serve_directory
from night import test_night_appends
from night.test_night_appends import CORRECTION, index_rows, read_targets

from gradcode.cli.main import main
from gradcode.dataset.reader import find_dataset, read_pointer

nights = test_night_appends.nights
SUMS = '[data]\nfrequency = "day"\nduplicates = "sum"\noverlap = "replace"'
COVARIATES = '[data]\nfuture_columns = ["x"]\ncovariate_paths = ["{}"]'


def read_problems(nights, day):
    return json.loads((nights.state / f"nights/2030-01-0{day}/summary.json").read_text())[
        "problems"
    ]


def test_week_of_a_small_depot_is_appended_before_that_of_a_large_one(nights):
    nights.job_file.write_text('data.missing = "zero"')
    ids = [f"lane-{index}" for index in range(12)]
    tables = build_rows(ids, range(60)), *(build_rows(p, range(60, 67)) for p in (ids[:1], ids[1:]))
    for name, rows in zip(["0-history", "aachen", "berlin"], tables, strict=True):
        write_csv(nights.incoming / f"{name}.csv", rows)
    nights.run_night(1)
    assert read_targets(nights.state / "dataset") == index_rows(*tables)


def test_older_waiting_table_does_not_overwrite_the_corrected_first_table(nights):
    write_csv(nights.incoming / "history.csv", build_rows(days=[*range(50), 0]))
    write_csv(nights.incoming / "june.csv", [("a", get_date(55), 999)])
    nights.run_night(1)
    write_csv(nights.incoming / "history.csv", rows := build_rows(days=range(60)))
    assert nights.run_night(2) == 2
    refused = nights.incoming / ".appending/.batch-000001/history.csv"
    assert f"{refused} waits for the next run" in read_problems(nights, 2)[0]
    refused.unlink()
    assert nights.run_night(2) == 0
    assert read_targets(nights.state / "dataset") == index_rows(rows)


def test_first_table_that_a_setting_refuses_is_not_replaced_by_the_next_day(nights):
    nights.job_file.write_text('data.frequency = "day"')
    tables = build_rows(days=[day for day in range(1, 90) if day % 5 < 3]), build_rows(days=[90])
    for day, rows in enumerate(tables, 1):
        write_csv(nights.incoming / "export.csv", rows)
        nights.run_night(day)
    nights.run_night(3, "--set=data.missing=mask")
    assert read_targets(nights.state / "dataset") == index_rows(*tables)


@pytest.mark.parametrize("name", ["empty.csv", "truncated.csv.gz"])
def test_unreadable_first_table_does_not_hold_back_a_valid_one(nights, name):
    write_csv(table := nights.incoming / "valid.csv", build_rows())
    compressed = gzip.compress(table.read_bytes())
    (nights.incoming / name).write_bytes(b"" if name == "empty.csv" else compressed[:-100])
    nights.run_night(1)
    assert (nights.state / "rejected/2030-01-01" / name).exists()
    assert read_targets(nights.state / "dataset") == index_rows(build_rows())


@pytest.mark.parametrize("has_covariates", [False, True])
@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("header.csv", b"unique_id,ds,y\n"),
        ("short-row.csv", b"unique_id,ds,y\na,2024-01-01,1\na,20"),
        ("open-quote.csv", b'unique_id,ds,y\na,2024-01-01,1\n"a'),
        ("truncated.parquet", b"PAR1" + bytes(100)),
        ("truncated.zip", b"PK\x03\x04"),
        ("truncated.csv.xz", b"\xfd7zXZ\0"),
        ("table.xlsx", b"PK\x03\x04"),
    ],
)
def test_malformed_first_table_is_rejected(nights, tmp_path, name, content, has_covariates):
    if has_covariates:
        calendar = write_csv(tmp_path / "calendar.csv", [(get_date(0), 1)], ("ds", "x"))
        nights.job_file.write_text(COVARIATES.format(calendar))
    (nights.incoming / name).write_bytes(content)
    write_csv(nights.incoming / "valid.csv", build_rows())
    assert nights.run_night(1) == 2
    assert (nights.state / "rejected/2030-01-01" / name).read_bytes() == content
    assert read_targets(nights.state / "dataset") == index_rows(build_rows())


@pytest.mark.parametrize(
    "fault", ["encoding", "column", "covariates", "link", "mount_point", "server", "data_option"]
)
def test_first_table_waits_after_a_fault_that_is_not_its_own(nights, tmp_path, fault):
    table, options = nights.incoming / "history.csv", []
    (volume := tmp_path / "volume").mkdir()
    (malformed := tmp_path / "truncated.csv.gz").write_bytes(gzip.compress(b"ds,x\n")[:-12])
    write_csv(nights.incoming / "today.csv", build_rows(days=range(60, 70)))
    with serve_directory(tmp_path) as store:
        if fault == "encoding":  # The second byte of the id in Shift JIS is the delimiter.
            table.write_bytes("unique_id|ds|y\n\u30dd|2024-01-01|1\n".encode("shift_jis"))
            options = ["--set=data.encoding=latin-1"]
        elif fault in ("link", "mount_point"):
            table.symlink_to(volume / "history.csv" if fault == "link" else volume)
        elif fault == "server":
            (table := table.with_suffix(".urls")).write_text(f"{store.url}/{malformed.name}")
        else:
            write_csv(table, build_rows())
            nights.job_file.write_text(COVARIATES.format(malformed) * (fault == "covariates"))
            options = ["--set=data.target_column=sales"] * (fault == "column")
            options += [f"--data={malformed}"] * (fault == "data_option")
        assert nights.run_night(1, *options) == 2
    waiting_tables = (nights.incoming / ".appending/.batch-000001").iterdir()
    assert {path.name for path in waiting_tables} == {table.name, "today.csv"}
    assert find_dataset(str(nights.state / "dataset")) is None


def test_changed_sums_are_followed_by_the_unchanged_later_table(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    correction = [("a", get_date(5), 777)]
    tables = tmp_path / "history.csv", write_csv(tmp_path / "c.csv", correction)
    for day in (1, 2):
        write_csv(tables[0], rows := build_rows(days=range(60 + day)))
        assert nights.run_night(day, *(f"--data={table}" for table in tables)) == 0
    assert read_targets(nights.state / "dataset") == index_rows(rows, correction)


def test_sums_are_refused_if_a_new_format_changes_their_rows(nights, tmp_path):
    nights.job_file.write_text('[data]\nfrequency = "day"\nduplicates = "sum"')
    rows = [(name, time, "1,105") for name, time, _ in build_rows()]
    option = f"--data={write_csv(tmp_path / 'history.csv', rows)}"
    assert nights.run_night(1, option, "--set=data.decimal_mark=,") == 0
    assert nights.run_night(2, option, "--set=data.decimal_mark=.") == 2
    assert nights.run_night(3, option, "--set=data.decimal_mark=,") == 0


def test_new_file_does_not_replace_a_row_of_an_unchanged_file_of_its_table(nights, tmp_path):
    (directory := tmp_path / "tables").mkdir()
    write_csv(directory / "history.csv", build_rows())
    assert nights.run_night(1, f"--data={directory}") == 0
    write_csv(directory / "late.csv", [("a", get_date(59), 2)])
    assert nights.run_night(2, f"--data={directory}") == 2
    assert read_targets(nights.state / "dataset") == index_rows(build_rows())


def test_new_file_takes_the_decimal_mark_of_the_unchanged_files(nights, tmp_path):
    (directory := tmp_path / "tables").mkdir()
    write_csv(directory / "history.csv", [(name, time, "1,5") for name, time, _ in build_rows()])
    write_csv(nights.incoming / "correction.csv", [("a", get_date(5), "2.5")])
    assert nights.run_night(1, f"--data={directory}") == 0
    write_csv(directory / "day.csv", [("a", get_date(60), "1,125")])
    assert nights.run_night(2, f"--data={directory}") == 0
    assert read_targets(nights.state / "dataset")["a", str(get_date(60))] == 1.125


def test_later_tables_do_not_excuse_a_booking(nights):
    nights.job_file.write_text('data.missing = "zero"')
    ids = [f"lane-{index}" for index in range(12)]
    tables = build_rows(ids, range(60)), build_rows(ids[:1], [80]), build_rows(ids, [60])
    for index, rows in enumerate(tables):
        write_csv(nights.incoming / f"{index}.csv", rows)
    assert nights.run_night(1) == 2
    assert read_targets(nights.state / "dataset") == index_rows(tables[0], tables[2])


@pytest.mark.parametrize("settings", ["", SUMS])
@pytest.mark.parametrize(("ids", "days"), [("c", range(60)), ("ab", range(60, 70))])
def test_revised_table_does_not_revert_a_correction_of_another(
    nights, tmp_path, settings, ids, days
):
    nights.job_file.write_text(settings)
    tables = (
        tmp_path / "first.csv",
        write_csv(tmp_path / "second.csv", other := build_rows(ids, days)),
    )
    write_csv(nights.incoming / "correction.csv", correction := [(ids[0], get_date(days[5]), 777)])
    for day in (1, 2, 3):
        write_csv(tables[0], rows := [(name, time, y + day) for name, time, y in build_rows()])
        assert nights.run_night(day, *(f"--data={table}" for table in tables)) == 0
    assert read_targets(nights.state / "dataset") == index_rows(rows, other, correction)


def test_static_value_of_a_later_table_outlasts_a_changed_history(nights, tmp_path):
    nights.job_file.write_text('data.static_columns = ["depot"]')
    header = *HEADER, "depot"
    correction = write_csv(tmp_path / "c.csv", [("a", get_date(5), "", "south")], header)
    for day in (1, 2):
        rows = [(*row, "north") for row in build_rows(days=range(60 + day))]
        history = write_csv(tmp_path / "history.csv", rows, header)
        assert nights.run_night(day, f"--data={history}", f"--data={correction}") == 0
    panel = find_dataset(str(nights.state / "dataset")).read_panel(0)
    assert panel.header.static_values == [["south"], ["north"]]


def test_absent_url_does_not_hold_back_the_deliveries(nights, tmp_path):
    prepare_table(write_csv(tmp_path / "history.csv", build_rows()), nights.state / "dataset")
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    with serve_directory(tmp_path) as store:
        url = store.url
        assert nights.run_night(1, f"--data={url}/absent.csv") == 2
    assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION)
    assert f"Not in the dataset: {url}/absent.csv" in read_problems(nights, 1)


def run_night_of_release_0_4_0(nights, table, converts_dataset=True):
    """It ran these two commands, and recorded no file."""
    prepare_table(table, dataset := nights.state / "dataset")
    (archive := nights.state / "appended/2030-01-01").mkdir(parents=True)
    correction = write_csv(archive / "correction.csv", CORRECTION)
    assert main(["prepare", correction, str(dataset), "--append"]) == 0
    if converts_dataset:
        convert_to_release_0_4_0(dataset)


@pytest.mark.parametrize("converts_dataset", [False, True])
@pytest.mark.parametrize("is_directory", [False, True])
def test_first_night_after_an_upgrade_does_not_revert_a_correction(
    nights, tmp_path, is_directory, converts_dataset
):
    (tmp_path / "tables").mkdir()
    history, dataset = write_csv(tmp_path / "tables/1.csv", build_rows()), nights.state / "dataset"
    run_night_of_release_0_4_0(nights, history, converts_dataset)
    write_csv(tmp_path / "tables/2.csv", new_rows := build_rows(days=[60]))
    option = f"--set=data.path={tmp_path / 'tables' if is_directory else history}"
    for day in (2, 3):
        write_csv(nights.incoming / "today.csv", new_rows)
        assert nights.run_night(day, option) == 2
        assert read_targets(dataset) == index_rows(build_rows(), CORRECTION, new_rows)
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    assert nights.run_night(3, option, "--set=data.overlap=replace") == 0
    assert nights.run_night(4, option) == 0
    assert read_targets(dataset) == index_rows(build_rows(), CORRECTION, new_rows)


@pytest.mark.parametrize("is_corrected_after_upgrade", [False, True])
def test_first_night_after_an_upgrade_keeps_a_correction_that_prepare_appended(
    nights, tmp_path, is_corrected_after_upgrade
):
    history, dataset = write_csv(tmp_path / "history.csv", build_rows()), nights.state / "dataset"
    prepare_table(history, dataset)
    convert_to_release_0_4_0(dataset)
    main(["prepare", write_csv(tmp_path / "correction.csv", CORRECTION), str(dataset), "--append"])
    if not is_corrected_after_upgrade:
        convert_to_release_0_4_0(dataset)
    assert nights.run_night(2, f"--set=data.path={history}") == 2
    assert read_targets(dataset) == index_rows(build_rows(), CORRECTION)


@pytest.mark.parametrize(
    ("appended_rows", "delivered_rows", "expected_status"),
    [
        (CORRECTION, build_rows(), 2),
        (CORRECTION, build_rows(days=[60]), 0),
        (build_rows(days=[60]), build_rows(), 0),
        ([], build_rows(), 0),
        ([], CORRECTION, 0),
    ],
)
def test_first_night_refuses_only_a_table_that_may_revert_an_append_of_prepare(
    nights, tmp_path, appended_rows, delivered_rows, expected_status
):
    table, dataset = write_csv(tmp_path / "history.csv", build_rows()), nights.state / "dataset"
    prepare_table(table, dataset)
    if appended_rows:
        appended_table = write_csv(tmp_path / "appended.csv", appended_rows)
        assert main(["prepare", appended_table, str(dataset), "--append"]) == 0
    write_csv(tmp_path / "history.csv", delivered_rows)
    assert nights.run_night(1, f"--set=data.path={table}") == expected_status
    assert read_targets(dataset) == index_rows(build_rows(), delivered_rows, appended_rows)


@pytest.mark.parametrize("converts_dataset", [False, True])
@pytest.mark.parametrize(("last_day", "expected_status"), [(60, 0), (59, 2)])
def test_first_night_after_an_upgrade_appends_files_that_each_have_a_new_day(
    nights, tmp_path, last_day, expected_status, converts_dataset
):
    history = write_csv(tmp_path / "history.csv", build_rows())
    run_night_of_release_0_4_0(nights, history, converts_dataset)
    (directory := tmp_path / "window").mkdir()
    tables = build_rows("a", range(last_day + 1)), build_rows("b", range(61))
    for index, rows in enumerate(tables):
        write_csv(directory / f"part-{index}.csv", rows)
    assert nights.run_night(2, f"--data={directory}") == expected_status
    expected = (build_rows(), CORRECTION) if expected_status else tables
    assert read_targets(nights.state / "dataset") == index_rows(*expected)


@pytest.mark.parametrize("converts_dataset", [False, True])
def test_first_night_after_an_upgrade_appends_a_table_with_new_rows(
    nights, tmp_path, converts_dataset
):
    history = write_csv(tmp_path / "history.csv", build_rows())
    run_night_of_release_0_4_0(nights, history, converts_dataset)
    tables = [*build_rows(days=[60]), ("b", get_date(59), 888)], [("b", get_date(58), 999)]
    for day, rows in enumerate(tables, 2):
        assert nights.run_night(day, f"--data={write_csv(tmp_path / f'{day}.csv', rows)}") == 0
    assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION, *tables)


@pytest.mark.parametrize("converts_dataset", [False, True])
def test_standing_corrections_follow_a_changed_history_after_an_upgrade(
    nights, tmp_path, converts_dataset
):
    history, dataset = write_csv(tmp_path / "history.csv", build_rows()), nights.state / "dataset"
    corrections = write_csv(tmp_path / "corrections.csv", CORRECTION)
    prepare_table(history, dataset)  # Release 0.4.0 ran these two commands.
    assert main(["prepare", corrections, str(dataset), "--append"]) == 0
    if converts_dataset:
        convert_to_release_0_4_0(dataset)
    (nights.state / "appended/2030-01-01").mkdir(parents=True)
    write_csv(tmp_path / "history.csv", rows := build_rows(days=range(61)))
    nights.run_night(2, f"--data={history}", f"--data={corrections}")
    assert read_targets(dataset) == index_rows(rows, CORRECTION)


def test_reread_directory_keeps_the_days_between_its_files(nights, tmp_path):
    nights.job_file.write_text(SUMS.replace("replace", "replace_periods"))
    (directory := tmp_path / "corrections").mkdir()
    corrections = []
    for night, day in enumerate([40, 55], 1):
        window = write_csv(tmp_path / "window.csv", rows := build_rows(days=range(60 + night)))
        corrections.append([(name, get_date(day), 777) for name in "ab"])
        write_csv(directory / f"{day}.csv", corrections[-1])
        assert nights.run_night(night, f"--data={window}", f"--data={directory}") == 0
    assert read_targets(nights.state / "dataset") == index_rows(rows, *corrections)


def test_added_table_is_not_reread_as_a_replacement(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    rows = [(name, time, 100) for name, time, _ in build_rows(days=range(61))]
    history = write_csv(tmp_path / "history.csv", [row for row in rows if row[1] != get_date(60)])
    late = write_csv(tmp_path / "late.csv", [("a", get_date(5), 5)])
    options = f"--data={history}", f"--data={late}"
    assert nights.run_night(1, *options, "--set=data.overlap=add") == 0
    write_csv(tmp_path / "history.csv", rows)
    nights.run_night(2, *options)
    assert read_targets(nights.state / "dataset")["a", str(get_date(5))] == 100


def test_second_correction_of_a_sum_is_not_added_to_the_first(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    (directory := tmp_path / "corrections").mkdir()
    for night, target in enumerate([700, 710], 1):
        history = write_csv(tmp_path / "history.csv", build_rows(days=range(60 + night)))
        write_csv(directory / f"{night}.csv", [("a", get_date(5), target)])
        status = nights.run_night(night, f"--data={history}", f"--data={directory}")
    assert (status, read_targets(nights.state / "dataset")["a", str(get_date(5))]) == (2, 700)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_planned_value_of_a_later_table_outlasts_a_new_plan(nights, tmp_path, is_upgraded):
    nights.job_file.write_text('[data]\nfuture_columns = ["promo"]')
    header = *HEADER, "promo"
    overrides = write_csv(tmp_path / "overrides.csv", [("a", get_date(65), "", 1)], header)
    for night, days in enumerate([range(60), [60]], 1):
        rows = [(*row, 0) for row in build_rows(days=days)]
        rows += [(name, get_date(day), "", 0) for name in "ab" for day in range(days[-1] + 1, 70)]
        today = write_csv(tmp_path / "today.csv", rows, header)
        assert nights.run_night(night, f"--data={today}", f"--data={overrides}") == 0
        dataset = find_dataset(str(nights.state / "dataset"))
        index = dataset.manifest.start + 65
        assert dataset.read_values(dataset.read_panel(0), slice(1), index, index + 1)[1].item() == 1
        if is_upgraded:
            convert_to_release_0_4_0(nights.state / "dataset")


def test_unchanged_urls_that_differ_in_their_query_revert_no_correction(nights, tmp_path):
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    with serve_directory(tmp_path) as store:
        ids = cycle("ab")
        nights.on_append = lambda: write_csv(tmp_path / "t.csv", build_rows(next(ids))) and 0
        for day in (1, 2):
            options = [f"--data={store.url}/t.csv?depot={name}" for name in "ab"]
            assert nights.run_night(day, *options) == 0
            ids = cycle("ab")
    assert read_targets(nights.state / "dataset")["a", str(get_date(5))] == 777


def test_later_table_with_duplicates_does_not_excuse_a_small_depot(nights):
    nights.job_file.write_text('data.missing = "zero"')
    ids, week = [f"lane-{index}" for index in range(12)], range(60, 67)
    tables = build_rows(ids, range(60)), build_rows(ids[:1], week), build_rows(ids[1:], [*week, 60])
    for index, rows in enumerate(tables):
        write_csv(nights.incoming / f"{index}.csv", rows)
    assert nights.run_night(1) == 2
    assert read_targets(nights.state / "dataset") == index_rows(tables[0])


def test_weeks_to_date_do_not_inflate_the_rows_of_early_weekdays(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    for days in (range(28), *(range(28, stop) for stop in range(29, 33))):
        table = write_csv(tmp_path / "today.csv", [("a", get_date(day), 1) for day in days])
        assert nights.run_night(1, f"--data={table}") == 0
    counts = read_pointer(str(nights.state / "dataset")).weekly_profile.get_row_counts().sum(axis=1)
    assert counts.max() - counts.min() <= 1


def test_restored_correction_of_a_week_to_date_drops_no_later_day(nights, tmp_path):
    nights.job_file.write_text(SUMS.replace('"day"', '"week"'))
    correction = write_csv(tmp_path / "c.csv", [("a", get_date(day), 777) for day in (56, 57)])
    for night, (day_count, status) in enumerate([(58, 0), (63, 2)], 1):
        history = write_csv(tmp_path / "history.csv", build_rows(days=range(day_count)))
        assert nights.run_night(night, f"--data={history}", f"--data={correction}") == status
    assert read_targets(nights.state / "dataset")["a", str(get_date(56))] == sum(range(56, 63))


def test_only_files_with_the_times_of_an_overwritten_one_are_restored(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    (directory := tmp_path / "corrections").mkdir()
    for name, days in {"1": [5], "2": [50, 55], "3": [50]}.items():
        write_csv(directory / f"{name}.csv", [("a", get_date(day), 100) for day in days])
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    for night, days in enumerate([range(60), range(53, 61)], 1):
        window = write_csv(tmp_path / "window.csv", build_rows(days=days))
        assert nights.run_night(night, f"--data={window}", f"--data={directory}") == 0
    targets = read_targets(nights.state / "dataset")
    assert [targets["a", str(get_date(day))] for day in (5, 50, 55)] == [777, 200, 100]


def test_later_table_with_an_idle_lane_excuses_a_small_depot(nights):
    nights.job_file.write_text('data.missing = "zero"')
    ids, week = [f"lane-{index}" for index in range(12)], range(60, 67)
    large = [*build_rows(ids[2:], week), (ids[1], get_date(60), "")]
    for index, rows in enumerate([build_rows(ids, range(60)), build_rows(ids[:1], week), large]):
        write_csv(nights.incoming / f"{index}.csv", rows)
    assert nights.run_night(1) == 0
    assert read_targets(nights.state / "dataset")[ids[0], str(get_date(66))] == 66


@pytest.mark.parametrize("is_directory", [False, True])
@pytest.mark.parametrize("statuses", [[0, 0], [0, 1]])
def test_renamed_corrections_of_sums_follow_a_changed_history(
    nights, tmp_path, is_directory, statuses
):
    nights.job_file.write_text(SUMS)
    (directory := tmp_path / "corrections").mkdir()
    write_csv(correction := directory / "0.csv", CORRECTION)
    for day in (1, 2, 3):
        history = write_csv(tmp_path / "history.csv", rows := build_rows(days=range(60 + day)))
        correction = correction.rename(directory / f"{day}.csv")
        nights.on_append = Mock(side_effect=statuses if day == 2 else [0, 0])
        options = f"--data={history}", f"--data={directory if is_directory else correction}"
        assert nights.run_night(day, *options) == (statuses[1] if day == 2 else 0)
    assert read_targets(nights.state / "dataset") == index_rows(rows, CORRECTION)


@pytest.mark.parametrize("is_absent_once", [False, True])
def test_changed_history_does_not_revert_sums_that_an_earlier_release_corrected(
    nights, tmp_path, capsys, is_absent_once
):
    nights.job_file.write_text(SUMS)
    history, corrections = tmp_path / "history.csv", tmp_path / "corrections.csv"
    options, dataset = (f"--data={history}", f"--data={corrections}"), nights.state / "dataset"
    write_csv(history, build_rows())
    write_csv(corrections, CORRECTION)
    assert nights.run_night(1, *options) == 0
    convert_to_release_0_4_0(dataset)
    write_csv(history, rows := build_rows(days=range(61)))
    if is_absent_once:
        corrections.unlink()
        assert nights.run_night(2, *options) == 2
        write_csv(corrections, CORRECTION)
    digest = find_dataset(str(dataset)).digest
    assert (nights.run_night(2, *options), find_dataset(str(dataset)).digest) == (2, digest)
    assert f"prepare {corrections} DATASET --append --replace" in capsys.readouterr().err
    assert main(["prepare", str(corrections), str(dataset), "--append", "--replace"]) == 0
    assert nights.run_night(2, *options) == 0
    assert read_targets(dataset) == index_rows(rows, CORRECTION)


def test_sums_of_an_earlier_release_in_other_series_do_not_refuse_a_history(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    depot = write_csv(tmp_path / "depot.csv", depot_rows := build_rows("c"))
    for day in (1, 2):
        rows = [(name, time, y + day) for name, time, y in build_rows()]
        history = write_csv(tmp_path / "history.csv", rows)
        assert nights.run_night(day, f"--data={history}", f"--data={depot}") == 0
        convert_to_release_0_4_0(nights.state / "dataset")
    assert read_targets(nights.state / "dataset") == index_rows(rows, depot_rows)


def test_refused_restoration_does_not_hold_back_a_new_file(nights, tmp_path):
    nights.job_file.write_text(SUMS.replace('"day"', '"week"'))
    (directory := tmp_path / "corrections").mkdir()

    def run_night(night, day_count, name, days):
        write_csv(directory / name, [("a", get_date(day), 100) for day in days])
        history = write_csv(tmp_path / "history.csv", build_rows(days=range(day_count)))
        status = nights.run_night(night, f"--data={history}", f"--data={directory}")
        targets = read_targets(nights.state / "dataset")
        return status, [targets.get(("a", str(get_date(day)))) for day in (7, 21, 56)]

    write_csv(directory / "partial.csv", [("a", get_date(day), 777) for day in (56, 57)])
    assert run_night(1, 58, "1.csv", range(7, 14))[0] == 0
    status, (_, *sums) = run_night(2, 63, "2.csv", range(21, 28))
    assert (status, sums) == (2, [700, sum(range(56, 63))])
    assert run_night(3, 63, "2.csv", range(21, 28))[0] == 2
    (directory / "partial.csv").unlink()
    assert run_night(4, 63, "2.csv", range(21, 28)) == (0, [700, 700, sum(range(56, 63))])


def test_corrections_of_a_week_that_spans_two_files_are_restored(nights, tmp_path):
    nights.job_file.write_text(
        '[data]\nfrequency = "week"\nduplicates = "sum"\noverlap = "replace"'
    )
    (directory := tmp_path / "corrections").mkdir()
    for month, days in {"january": range(7, 31), "february": range(31, 56)}.items():
        write_csv(directory / f"{month}.csv", [("a", get_date(day), 100) for day in days])
    for night, day_count in enumerate([63, 70], 1):
        history = write_csv(tmp_path / "history.csv", build_rows(days=range(day_count)))
        status = nights.run_night(night, f"--data={history}", f"--data={directory}")
        targets = read_targets(nights.state / "dataset")
        assert (status, {targets["a", str(get_date(day))] for day in range(7, 56, 7)}) == (0, {700})


@pytest.mark.parametrize("first_name", ["corrections", "draft"])
def test_corrections_of_sums_that_return_to_earlier_bytes_are_delivered(
    nights, tmp_path, first_name
):
    nights.job_file.write_text(SUMS)
    for day, target in enumerate([777, 777, 7770, 777, 777, 7770, 777], 1):
        name = first_name if day == 1 else "corrections"
        history = write_csv(tmp_path / "history.csv", rows := build_rows(days=range(60 + day)))
        path = write_csv(tmp_path / f"{name}.csv", corrections := [("a", get_date(5), target)])
        assert nights.run_night(day, f"--data={history}", f"--data={path}") == 0
        assert read_targets(nights.state / "dataset") == index_rows(rows, corrections)


@pytest.mark.parametrize(("rule", "expected_factor"), [("replace", 1), ("add", 11)])
def test_history_of_sums_that_prepare_appended_can_be_rolled_back(
    nights, tmp_path, rule, expected_factor
):
    nights.job_file.write_text(SUMS.replace("replace", rule))
    history, dataset = write_csv(tmp_path / "history.csv", build_rows()), nights.state / "dataset"
    assert main(["prepare", history, str(dataset), f"--job={nights.job_file}"]) == 0
    for day, factor in enumerate([10, 1], 1):
        write_csv(tmp_path / "history.csv", [(*row[:2], row[2] * factor) for row in build_rows()])
        assert nights.run_night(day, f"--data={history}") == 0
    expected = [(*row[:2], row[2] * expected_factor) for row in build_rows()]
    assert read_targets(dataset) == index_rows(expected)


def test_rotated_files_of_sums_revert_no_correction(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    (directory := tmp_path / "days").mkdir()
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    tables = build_rows(), build_rows(days=[60])
    for day in (1, 2):
        for age, rows in enumerate(reversed(tables[:day])):
            write_csv(directory / f"{age}.csv", rows)
        assert nights.run_night(day, f"--data={directory}") == 0
    assert read_targets(nights.state / "dataset") == index_rows(*tables, CORRECTION)


@pytest.mark.parametrize(
    ("settings", "expected_status"),
    [(SUMS, 0), (SUMS.replace("replace", "replace_periods"), 2), (SUMS.replace("day", "week"), 2)],
)
def test_corrected_day_of_sums_is_appended_with_a_new_day(
    nights, tmp_path, settings, expected_status
):
    nights.job_file.write_text(settings)
    (directory := tmp_path / "days").mkdir()
    for day in range(42):
        write_csv(directory / f"{day}.csv", build_rows(days=[day]))
    assert nights.run_night(1, f"--data={directory}") == 0
    expected = read_targets(nights.state / "dataset")
    for day in (35, 42):
        write_csv(directory / f"{day}.csv", rows := [(name, get_date(day), 777) for name in "ab"])
        expected |= {} if expected_status else index_rows(rows)
    assert nights.run_night(2, f"--data={directory}") == expected_status
    assert read_targets(nights.state / "dataset") == expected


def test_night_skips_a_changed_file_that_prepare_has_summed(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    table, dataset = tmp_path / "today.csv", nights.state / "dataset"
    write_csv(table, build_rows(days=range(40)))
    assert nights.run_night(1, f"--data={table}") == 0
    write_csv(table, [*build_rows(days=[40]), ("a", get_date(35), 5)])
    assert main(["prepare", str(table), str(dataset), "--append", "--set=data.overlap=add"]) == 0
    expected = read_targets(dataset)
    assert nights.run_night(2, f"--data={table}") == 0
    assert read_targets(dataset) == expected


def test_night_accepts_a_directory_after_each_advised_replacement(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    directory, dataset = tmp_path / "days", nights.state / "dataset"
    directory.mkdir()
    write_csv(directory / "north.csv", rows := build_rows(days=range(40)))
    write_csv(directory / "south.csv", [("south", get_date(35), 1)])
    assert nights.run_night(1, f"--data={directory}") == 0
    for day, target in (2, 2), (4, 1), (6, 2):
        write_csv(directory / "south.csv", correction := [("south", get_date(35), target)])
        assert nights.run_night(day, f"--data={directory}") == 2
        assert main(["prepare", str(directory), str(dataset), "--append", "--replace"]) == 0
        assert nights.run_night(day + 1, f"--data={directory}") == 0
        assert read_targets(dataset) == index_rows(rows, correction)


@pytest.mark.parametrize("is_summed_again", [False, True])
def test_night_delivers_a_reverted_file_whose_correction_was_summed_from_a_copy(
    nights, tmp_path, is_summed_again
):
    nights.job_file.write_text(SUMS)
    table, dataset = tmp_path / "history.csv", nights.state / "dataset"
    write_csv(table, rows := build_rows(days=range(40)))
    assert nights.run_night(1, f"--data={table}") == 0
    copy = write_csv(tmp_path / "copy.csv", corrected_rows := [*rows, ("a", get_date(35), 5)])
    assert main(["prepare", copy, str(dataset), "--append"]) == 0
    write_csv(table, corrected_rows)
    assert nights.run_night(2, f"--data={table}") == 0
    assert read_targets(dataset) != index_rows(rows)
    write_csv(table, rows)
    corrections = CORRECTION if is_summed_again else []
    if is_summed_again:  # The night must then keep a later correction.
        assert main(["prepare", str(table), str(dataset), "--append", "--replace"]) == 0
        assert (
            main(
                ["prepare", write_csv(tmp_path / "fix.csv", corrections), str(dataset), "--append"]
            )
            == 0
        )
    assert nights.run_night(3, f"--data={table}") == 0
    assert read_targets(dataset) == index_rows(rows, corrections)


def test_night_keeps_a_correction_of_a_dataset_that_was_prepared_again(nights, tmp_path):
    history, dataset = write_csv(tmp_path / "history.csv", build_rows()), nights.state / "dataset"
    assert nights.run_night(1, f"--data={history}") == 0
    assert main(["prepare", history, str(dataset)]) == 0
    correction = write_csv(tmp_path / "correction.csv", CORRECTION)
    assert main(["prepare", correction, str(dataset), "--append"]) == 0
    assert nights.run_night(2, f"--data={history}") == 2
    assert read_targets(dataset) == index_rows(build_rows(), CORRECTION)
