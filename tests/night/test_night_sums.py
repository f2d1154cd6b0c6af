"""The records from which a night decides which files of sums it delivers, and in which order."""

from itertools import count

import pytest
from data.data_fixtures import build_rows, convert_to_release_0_4_0, get_date, write_table
from mock_store import serve_directory
from night import test_night_appends
from night.test_night_appends import CORRECTION, index_rows, read_targets
from night.test_night_tables import SUMS

from gradcode.cli.main import main
from gradcode.dataset.pointer_file import PointerFile
from gradcode.dataset.reader import find_dataset, read_pointer
from gradcode.errors import StoreUnavailable
from gradcode.ingest.unchanged_files import read_table_records

nights = test_night_appends.nights
EDITED_ROWS = [*build_rows(), ("a", get_date(50), 500)]


def run_prepare(nights, table, *options):
    dataset = nights.state / "dataset"
    options += ("--append",) * dataset.exists()
    assert main(["prepare", str(table), str(dataset), f"--job={nights.job_file}", *options]) == 0


def read_digest(nights):
    return find_dataset(str(nights.state / "dataset")).digest


@pytest.fixture
def export_url(tmp_path):
    """A URL to which the name of a file of tmp_path is appended as the query, or history.csv."""
    with serve_directory(tmp_path) as store:

        class QueryHandler(store.RequestHandlerClass):
            def do_GET(self):
                self.path = "/" + (self.path.partition("?")[2] or "history.csv")
                super().do_GET()

            do_HEAD = do_GET

        store.RequestHandlerClass = QueryHandler
        yield f"{store.url}/export?"


def write_url_list(directory, export_url, tables):
    for name, rows in tables.items():
        write_table(directory / f"{name}.csv", rows)
    (path := directory / "days.urls").write_text("".join(f"{export_url}{n}.csv\n" for n in tables))
    return path


def test_records_of_urls_that_share_a_path_grow_linearly(nights, tmp_path, export_url):
    nights.job_file.write_text(SUMS)
    dataset = str(nights.state / "dataset")
    for night in (1, 2, 3):
        tables = {day: build_rows(days=[day]) for day in range(night, night + 30)}
        assert (
            nights.run_night(night, f"--data={write_url_list(tmp_path, export_url, tables)}") == 0
        )
    records = read_table_records(dataset, read_pointer(dataset).night_file_lists).values()
    assert sum(1 + len(file.earlier_digests) for record in records for file in record.files) == 32
    assert read_targets(dataset) == index_rows(build_rows(days=range(1, 33)))


def test_only_the_reverted_url_of_a_shared_path_is_delivered(nights, tmp_path, export_url):
    nights.job_file.write_text(SUMS)
    write_table(nights.incoming / "correction.csv", CORRECTION)
    tables = {day: build_rows(days=[day]) for day in range(30)}
    for night, target in enumerate([1, 2, 1, 2], 1):
        tables[20] = [(name, get_date(20), target) for name in "ab"]
        assert (
            nights.run_night(night, f"--data={write_url_list(tmp_path, export_url, tables)}") == 0
        )
        assert read_targets(nights.state / "dataset") == index_rows(*tables.values(), CORRECTION)


@pytest.mark.parametrize("is_first_night", [False, True])
def test_urls_that_prepare_has_summed_revert_no_correction(
    nights, tmp_path, export_url, is_first_night
):
    nights.job_file.write_text(SUMS)
    tables = {day: build_rows(days=[day]) for day in range(30)}
    if not is_first_night:
        assert nights.run_night(1, f"--data={write_url_list(tmp_path, export_url, tables)}") == 0
    tables |= {day: build_rows(days=[day]) for day in (30, 31)}
    run_prepare(nights, table := write_url_list(tmp_path, export_url, tables))
    run_prepare(nights, write_table(tmp_path / "fix.csv", correction := [("a", get_date(30), 777)]))
    assert nights.run_night(2, f"--data={table}") == 0
    assert read_targets(nights.state / "dataset") == index_rows(*tables.values(), correction)


def test_first_night_does_not_take_a_second_query_for_an_edit(nights, tmp_path, export_url):
    nights.job_file.write_text(SUMS)
    for name in "ab":
        write_table(tmp_path / name, build_rows(name))
        run_prepare(nights, export_url + name)
    run_prepare(nights, write_table(tmp_path / "fix.csv", CORRECTION))
    digest = read_digest(nights)
    assert nights.run_night(1, *(f"--data={export_url}{name}" for name in "ab")) == 0
    assert read_digest(nights) == digest


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_first_night_skips_an_unchanged_url_whose_path_had_a_query(
    nights, tmp_path, export_url, is_upgraded
):
    nights.job_file.write_text(SUMS)
    write_table(tmp_path / "history.csv", build_rows())
    write_table(tmp_path / "day.csv", build_rows(days=[60]))
    history_url = export_url.removesuffix("?")
    for table in (history_url, f"{export_url}day.csv", write_table(tmp_path / "c.csv", CORRECTION)):
        run_prepare(nights, table)
    if is_upgraded:
        convert_to_release_0_4_0(nights.state / "dataset")
    digest = read_digest(nights)
    expected = 2 if is_upgraded else 0  # Release 0.4.0 did not record that day.csv was added.
    assert (nights.run_night(1, f"--data={history_url}"), read_digest(nights)) == (expected, digest)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_first_night_delivers_a_file_that_has_returned_to_earlier_bytes(
    nights, tmp_path, is_upgraded
):
    nights.job_file.write_text(SUMS)
    run_prepare(nights, write_table(table := tmp_path / "history.csv", build_rows()))
    if is_upgraded:
        convert_to_release_0_4_0(nights.state / "dataset")
    run_prepare(nights, write_table(table, EDITED_ROWS))
    write_table(table, build_rows())
    write_table(nights.incoming / "correction.csv", CORRECTION)
    for night in (1, 2):
        assert nights.run_night(night, f"--data={table}") == 0
        assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION)


@pytest.mark.parametrize("suffix", ["?history.csv", ""])
def test_first_night_refuses_a_url_that_has_returned_to_earlier_bytes(
    nights, tmp_path, export_url, suffix
):
    nights.job_file.write_text(SUMS)
    for rows in (build_rows(), EDITED_ROWS):
        write_table(tmp_path / "history.csv", rows)
        run_prepare(nights, url := export_url.removesuffix("?") + suffix)
    write_table(tmp_path / "history.csv", build_rows())
    digest = read_digest(nights)
    assert (nights.run_night(1, f"--data={url}"), read_digest(nights)) == (2, digest)
    run_prepare(nights, url, "--replace")
    assert nights.run_night(1, f"--data={url}") == 0
    assert read_targets(nights.state / "dataset") == index_rows(build_rows())


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_first_night_skips_the_last_bytes_that_prepare_has_summed(nights, tmp_path, is_upgraded):
    nights.job_file.write_text(SUMS)
    for rows in (EDITED_ROWS, build_rows()):
        run_prepare(nights, write_table(table := tmp_path / "history.csv", rows))
    run_prepare(nights, write_table(tmp_path / "fix.csv", CORRECTION))
    if is_upgraded:
        convert_to_release_0_4_0(nights.state / "dataset")
    assert nights.run_night(1, f"--data={table}") == 0
    assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION)


def test_first_night_refuses_a_reverted_file_whose_edit_release_0_4_0_has_summed(
    nights, tmp_path, capsys
):
    """That release recorded no later --replace with the earlier bytes."""
    nights.job_file.write_text(SUMS)
    for rows in (build_rows(), EDITED_ROWS):
        run_prepare(nights, write_table(table := tmp_path / "history.csv", rows))
    convert_to_release_0_4_0(nights.state / "dataset")
    write_table(table, build_rows())
    digest = read_digest(nights)
    assert (nights.run_night(1, f"--data={table}"), read_digest(nights)) == (2, digest)
    assert f"prepare {table} DATASET --append --replace" in capsys.readouterr().err
    run_prepare(nights, table, "--replace")
    run_prepare(nights, write_table(tmp_path / "fix.csv", CORRECTION))
    assert nights.run_night(2, f"--data={table}") == 0
    assert read_targets(nights.state / "dataset") == index_rows(build_rows(), CORRECTION)


def append_corrections(nights, tmp_path, tables, day_count=60):
    """Append a history, and then each of tables by itself. Return the options of a night."""
    history = write_table(tmp_path / "history.csv", build_rows(days=range(day_count)))
    run_prepare(nights, history)
    for name, rows in tables.items():
        run_prepare(nights, write_table(tmp_path / f"corrections/{name}.csv", rows))
    return f"--data={history}", f"--data={tmp_path / 'corrections'}"


SUCCESSIVE_CORRECTIONS = {
    "3": [("a", get_date(5), 300), ("a", get_date(6), 301), ("b", get_date(5), 302)],
    "1": [("a", get_date(5), 310)],
    "4": [("a", get_date(40), 400)],
    "2": [("a", get_date(6), 321)],
}


def test_successive_corrections_of_a_sum_are_restored_in_their_order(nights, tmp_path):
    nights.job_file.write_text(SUMS)
    options = append_corrections(nights, tmp_path, SUCCESSIVE_CORRECTIONS)
    for night in (1, 2):
        write_table(tmp_path / "history.csv", rows := build_rows(days=range(60 + night)))
        assert nights.run_night(night, *options) == 0
        expected = index_rows(rows, *SUCCESSIVE_CORRECTIONS.values())
        assert read_targets(nights.state / "dataset") == expected
    run_prepare(nights, tmp_path / "corrections", "--replace")  # One append adds its files.
    write_table(tmp_path / "history.csv", build_rows(days=range(63)))
    assert nights.run_night(3, *options) == 0
    assert read_targets(nights.state / "dataset")["a", str(get_date(5))] == 610


@pytest.mark.parametrize("fault_index", [1, 2, 3])
def test_interrupted_restoration_is_repeated(nights, tmp_path, monkeypatch, fault_index):
    nights.job_file.write_text(SUMS)
    options = append_corrections(nights, tmp_path, SUCCESSIVE_CORRECTIONS)
    write_table(tmp_path / "history.csv", rows := build_rows(days=range(61)))
    indices, replace_pointer = count(), PointerFile.replace_pointer

    def replace_pointer_with_fault(*arguments):
        if next(indices) == fault_index:
            raise StoreUnavailable("outage")
        replace_pointer(*arguments)

    monkeypatch.setattr(PointerFile, "replace_pointer", replace_pointer_with_fault)
    assert [nights.run_night(1, *options) for _ in range(2)] == [1, 0]
    expected = index_rows(rows, *SUCCESSIVE_CORRECTIONS.values())
    assert read_targets(nights.state / "dataset") == expected


def test_superseded_correction_is_not_restored_if_its_successor_is_refused(nights, tmp_path):
    nights.job_file.write_text(SUMS.replace('"day"', '"week"'))
    tables = {
        name: [("a", get_date(day), target) for day in range(49, stop)]
        for name, target, stop in [("1", 100, 56), ("2", 200, 58)]
    }
    options = append_corrections(nights, tmp_path, tables, 58)
    write_table(tmp_path / "history.csv", build_rows(days=range(63)))
    assert nights.run_night(1, *options) == 2
    assert read_targets(nights.state / "dataset")["a", str(get_date(49))] == sum(range(49, 56))


def run_nights_with_partial_week(nights, tmp_path, appends, day_count):
    """Append a history and each (name, rows, *options), extend the history, and run two nights."""
    nights.job_file.write_text(SUMS.replace('"day"', '"week"'))
    options = append_corrections(nights, tmp_path, {}, day_count)
    for name, rows, *prepare_options in appends:
        run_prepare(nights, write_table(tmp_path / f"{name}.csv", rows), *prepare_options)
    write_table(tmp_path / "history.csv", build_rows(days=range(70)))
    statuses = [nights.run_night(night, *options) for night in (1, 2)]
    targets = read_targets(nights.state / "dataset")
    return statuses, [targets[series_id, str(get_date(49))] for series_id in "ab"]


WHOLE_WEEK_APPEND = "corrections/a", [("a", get_date(day), 120) for day in range(49, 56)]


@pytest.mark.parametrize("day_count", [56, 63])
@pytest.mark.parametrize("order", [1, -1])
def test_separate_corrections_of_two_series_are_restored(nights, tmp_path, order, day_count):
    rows = [("b", get_date(day), 130) for day in range(50, 54)]
    appends = [WHOLE_WEEK_APPEND, ("corrections/b", rows, "--replace")][::order]
    result = run_nights_with_partial_week(nights, tmp_path, appends, day_count)
    assert result == ([0, 0], [840, 520])


@pytest.mark.parametrize("options", [(), ("--replace",)])
def test_restoration_drops_no_rows_that_followed_a_correction(nights, tmp_path, options):
    """The whole week of series a does not show that the correction of series b is complete."""
    appends = [
        ("corrections/b", [("b", get_date(day), 130) for day in range(49, 52)], *options),
        ("days", build_rows(days=range(52, 56))),
        WHOLE_WEEK_APPEND,
    ]
    statuses, sums = run_nights_with_partial_week(nights, tmp_path, appends, 52)
    expected = sum(row[2] for row in build_rows(days=range(49, 56)) if row[0] == "b")
    assert (statuses, sums[1]) == ([2, 2], expected)
