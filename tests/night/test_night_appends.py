"""The append stage of `gradcode night`, with the real `prepare` in this process."""

import os
import random
import shutil
from datetime import date
from unittest.mock import Mock

import pyarrow as pa
import pytest
from data.data_fixtures import HEADER, build_rows, get_date, prepare_table, read_series, write_csv
from night.scripted_nights import ScriptedNights

import gradcode
from gradcode.cli.main import main
from gradcode.dataset.reader import find_dataset
from gradcode.errors import StoreUnavailable

CORRECTION = [("a", get_date(5), 777)]


@pytest.fixture
def nights(tmp_path, monkeypatch):
    nights = ScriptedNights(tmp_path, monkeypatch)
    nights.dataset_options, nights.runs_prepare = [], True
    return nights


def read_targets(location):
    series = read_series(find_dataset(str(location)))
    return {(name, time): y for name, targets in series.items() for time, y in targets.items()}


def index_rows(*tables):
    """A later row replaces an earlier one."""
    return {(name, str(time)): y for rows in tables for name, time, y in rows}


@pytest.mark.parametrize("source", ["data.path", "--data"])
def test_unchanged_table_does_not_revert_a_correction(nights, tmp_path, source):
    history = write_csv(tmp_path / "history.csv", build_rows())
    options = [f"--data={history}" if source == "--data" else f"--set=data.path={history}"]
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    assert [nights.run_night(day, *options) for day in (1, 1, 2)] == [0, 0, 0]
    assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION)


def test_new_file_of_a_directory_does_not_revert_a_correction(nights, tmp_path):
    (directory := tmp_path / "tables").mkdir()
    write_csv(directory / "history.csv", build_rows())
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    assert nights.run_night(1, f"--data={directory}") == 0
    write_csv(directory / "day.csv", new_rows := build_rows(days=[60]))
    assert nights.run_night(2, f"--data={directory}") == 0
    assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION, new_rows)


def test_changed_table_is_followed_by_the_unchanged_later_one(nights, tmp_path):
    options = [
        f"--data={tmp_path / 'history.csv'}",
        f"--data={write_csv(tmp_path / 'c.csv', CORRECTION)}",
    ]
    for day, statuses in enumerate([[0, 0], [0, 1], [0, 0]], 1):  # Night 2 fails between them.
        write_csv(tmp_path / "history.csv", rows := build_rows(days=range(60 + (day > 1))))
        nights.on_append = Mock(side_effect=statuses)
        assert nights.run_night(day, *options) == statuses[1]
    assert read_targets(nights.state / "dataset") == index_rows(rows, CORRECTION)


def test_table_is_read_again_only_if_a_new_format_changes_its_rows(nights, tmp_path):
    rows = [(name, time, "1,105") for name, time, _ in build_rows()]
    option = f"--data={write_csv(tmp_path / 'history.csv', rows)}"
    assert nights.run_night(1, option, "--set=data.decimal_mark=,") == 0
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    assert nights.run_night(2, option, "--set=data.decimal_mark=.") == 0
    assert (
        nights.run_night(3, option, "--set=data.decimal_mark=.", "--set=data.time_format=%Y-%m-%d")
        == 0
    )
    assert sorted(set(read_targets(nights.state / "dataset").values())) == [777, 1105]


def test_unchanged_table_takes_a_new_last_complete(nights, tmp_path):
    nights.job_file.write_text('[data]\nfrequency = "week"\nduplicates = "sum"')
    rows, counts = build_rows(days=range(61)), []
    option = f"--data={write_csv(tmp_path / 'history.csv', rows)}"
    for options in ([], ["--set=data.last_complete=week"]):
        assert nights.run_night(1, option, *options) == 0
        counts.append(len(targets := read_targets(nights.state / "dataset")))
    assert counts == [16, 18] and sum(targets.values()) == sum(row[2] for row in rows)


@pytest.mark.parametrize("text", ["", "unique_id,ds,y\n"])
def test_new_file_without_rows_is_no_fault(nights, tmp_path, text):
    (directory := tmp_path / "tables").mkdir()
    write_csv(directory / "history.csv", build_rows())
    assert nights.run_night(1, f"--data={directory}") == 0
    (directory / "day.csv").write_text(text)
    assert nights.run_night(2, f"--data={directory}") == 0


def test_table_that_lacks_the_datasets_time_format_is_rejected(nights):
    nights.job_file.write_text('data.time_format = "%d/%m/%Y"')
    for name, rows in {"a": build_rows(), "c": CORRECTION}.items():
        write_csv(nights.incoming / f"{name}.csv", [(i, f"{t:%d/%m/%Y}", y) for i, t, y in rows])
    write_csv(nights.incoming / "b.csv", build_rows(days=[60]))
    assert nights.run_night(1) == 2
    assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION)


def test_path_that_returns_to_earlier_bytes_is_appended(nights, tmp_path):
    prepare_table(write_csv(tmp_path / "history.csv", build_rows()), nights.state / "dataset")
    for day, target in enumerate([1, 2, 1], 1):
        table = write_csv(tmp_path / "today.csv", [("a", get_date(5), target)])
        assert nights.run_night(day, f"--data={table}") == 0
        assert read_targets(nights.state / "dataset")["a", str(get_date(5))] == target


def test_records_of_tables_survive_a_prune_but_not_a_new_dataset(nights, tmp_path):
    history, dataset = write_csv(tmp_path / "history.csv", build_rows()), nights.state / "dataset"
    prepare_table(history, dataset)
    option = f"--data={write_csv(tmp_path / 'today.csv', CORRECTION)}"
    assert nights.run_night(1, option) == 0
    assert main(["prepare", history, str(dataset), "--append", "--prune"]) == 0
    assert (nights.run_night(1, option), read_targets(dataset)) == (0, index_rows(build_rows()))
    prepare_table(history, dataset)
    assert nights.run_night(1, option) == 0
    assert read_targets(dataset) == index_rows(build_rows(), CORRECTION)


def test_unchanged_table_in_memory_does_not_revert_a_correction(nights):
    table = pa.Table.from_pylist([dict(zip(HEADER, row, strict=True)) for row in build_rows()])
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    for _ in range(2):
        result = gradcode.run_night(None, nights.state, table, cluster="c", night=date(2030, 1, 1))
        assert result.exit_status == 0
    assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION)


def test_table_is_appended_to_the_dataset_of_the_job_file(nights, tmp_path):
    prepare_table(
        write_csv(tmp_path / "history.csv", build_rows()), dataset := tmp_path / "freight"
    )
    nights.job_file.write_text('data.path = "freight"')
    option = f"--data={write_csv(tmp_path / 'today.csv', CORRECTION)}"
    assert nights.run_night(1, option) == 0
    assert read_targets(dataset) == index_rows(build_rows(), CORRECTION)
    assert str(dataset) in nights.predict_arguments
    shutil.rmtree(dataset)  # As if its volume were not mounted.
    assert nights.run_night(2, option) == 2
    assert not dataset.exists() and not (nights.state / "dataset").exists()


def test_absent_dataset_is_created_only_until_a_night_has_used_it(nights, tmp_path):
    nights.dataset_options = [f"--dataset={(dataset := tmp_path / 'volume/dataset')}"]
    option = f"--data={tmp_path / 'today.csv'}"
    assert nights.run_night(1, option) == 2
    write_csv(tmp_path / "today.csv", build_rows())
    assert nights.run_night(2, option) == 0
    dataset.parent.rename(tmp_path / "unmounted")
    write_csv(tmp_path / "today.csv", window := build_rows(days=range(30, 61)))
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    assert [nights.run_night(day, option) for day in (3, 4)] == [2, 2]
    assert not dataset.parent.exists()
    (tmp_path / "unmounted").rename(dataset.parent)
    assert nights.run_night(5, option) == 0
    assert read_targets(dataset) == index_rows(build_rows(), window, CORRECTION)


def test_outage_of_the_job_files_dataset_is_retried(nights, monkeypatch):
    nights.job_file.write_text('data.path = "http://127.0.0.1:1/dataset"')
    replies = [StoreUnavailable("status 503")] * 3 + [object()]
    monkeypatch.setattr("gradcode.night.sources.find_dataset", Mock(side_effect=replies))
    assert nights.run_night(1, "--attempts=3") == 0
    assert "http://127.0.0.1:1/dataset" in nights.predict_arguments


@pytest.mark.parametrize(
    "settings",
    [
        'data.future_columns = ["holiday"]\ndata.covariate_paths = ["absent.csv"]',
        'data.time_format = "%d.%m.%Y"',
        'data.last_complete = "dya"',
    ],
)
def test_invalid_setting_rejects_no_table(nights, tmp_path, settings):
    prepare_table(write_csv(tmp_path / "history.csv", build_rows()), nights.state / "dataset")
    write_csv(nights.incoming / "correction.csv", CORRECTION)
    nights.job_file.write_text(settings)
    assert nights.run_night(1) == 2
    nights.job_file.write_text("")
    assert nights.run_night(2) == 0
    assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION)


def test_delivery_does_not_replace_a_table_that_waits_after_an_outage(nights):
    nights.runs_prepare, nights.on_append, expected = False, lambda: 1, []
    for day in (1, 2, 3):
        for name in "ab":
            nights.deliver_table(f"{name}.csv", text := f"{name}{day}")
            expected.append(text)
        nights.on_append = Mock(return_value=int(day < 3))
        nights.run_night(day)
    assert nights.appended == expected


def test_table_that_cannot_be_claimed_delays_only_the_later_ones(nights, monkeypatch):
    def rename_except_b(source, destination, rename=os.rename):
        if os.path.basename(source) == "b":
            raise PermissionError(source)
        rename(source, destination)

    nights.runs_prepare = False
    for name in "abc":
        nights.deliver_table(name, name)
    monkeypatch.setattr(os, "rename", rename_except_b)
    assert (nights.run_night(1), nights.appended) == (1, ["a"])


def test_summary_names_a_rejected_table_whose_name_is_not_utf_8(nights):
    write_csv(nights.incoming / "a.csv", build_rows())
    write_csv(nights.incoming / os.fsdecode(b"k\xf6ln.csv"), CORRECTION)
    assert nights.run_night(1) == 2
    assert "ln.csv" in (nights.state / "nights/2030-01-01/summary.json").read_text()


def test_table_that_release_0_4_0_claimed_is_appended_first(nights):
    nights.runs_prepare = False
    (nights.incoming / ".appending").mkdir()
    (nights.incoming / ".appending" / "b.csv").write_text("first")
    nights.deliver_table("a.csv", "second")
    assert (nights.run_night(1), nights.appended) == (0, ["first", "second"])


def test_dataset_can_be_rebuilt_from_tables_of_one_name(nights, tmp_path):
    for days in (range(60), [60], [61]):
        write_csv(nights.incoming / "today.csv", build_rows(days=days))
        assert nights.run_night(1) == 0
    prepare_table(nights.state / "appended", tmp_path / "rebuilt")
    assert read_targets(tmp_path / "rebuilt") == index_rows(build_rows(days=range(62)))


@pytest.mark.parametrize("seed", range(3))
def test_nights_under_faults_give_the_dataset_of_the_final_rows(nights, tmp_path, seed):
    generator, tables = random.Random(seed), [build_rows()]
    write_csv(tmp_path / "history.csv", tables[0])
    calendar_rows = [(get_date(day), day % 2) for day in range(100)]
    job = '[data]\npath = "history.csv"\nfuture_columns = ["x"]\ncovariate_paths = ["x.csv"]\n'
    faults = ["calendar", "setting", "outage", "kill_before_prepare", "kill_after_commit", "none"]
    generator.shuffle(faults)
    for day, fault in enumerate(["none", *faults, "none"], 1):
        tables.append([*build_rows(days=[59 + day]), ("a", get_date(generator.randrange(3)), day)])
        write_csv(nights.incoming / "today.csv", tables[-1])
        write_csv(tmp_path / "x.csv", calendar_rows, ("ds", "x"))
        nights.job_file.write_text(job + 'time_format = "%d.%m.%Y"' * (fault == "setting"))
        if fault == "calendar":
            (tmp_path / "x.csv").unlink()
        nights.on_append = Mock(return_value=int(fault == "outage"))
        if fault.startswith("kill"):
            with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
                name = "_append_table" if fault == "kill_before_prepare" else "_archive_table"
                interrupt = Mock(side_effect=KeyboardInterrupt)
                patch.setattr(f"gradcode.night.appends.TableAppender.{name}", interrupt)
                nights.run_night(day)
        else:
            statuses = [nights.run_night(day) for _ in range(generator.randint(1, 2))]
            assert set(statuses) == {{"none": 0, "outage": 1}.get(fault, 2)}
    final_rows = [(*key, target) for key, target in index_rows(*tables).items()]
    expected = prepare_table(write_csv(tmp_path / "final.csv", final_rows), tmp_path / "expected")
    assert read_targets(nights.state / "dataset") == index_rows(*tables)
    assert find_dataset(str(nights.state / "dataset")).digest == expected.digest
    assert not (nights.state / "rejected").exists()
