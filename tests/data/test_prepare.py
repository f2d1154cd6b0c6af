"""The rules for irregular history, frequencies, covariates and --append."""

import json
import random

import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    get_date,
    prepare_rows,
    read_series,
    run_command,
    write_csv,
)

from gradcode.dataset.reader import Covariate, find_dataset
from gradcode.errors import InputError
from gradcode.stores.blobs import open_blob_reader, write_blob

LANES = [f"lane-{index:03d}" for index in range(150)]


def test_row_order_does_not_change_the_dataset(tmp_path):
    rows = build_rows(LANES, range(300))
    dataset = prepare_rows(tmp_path, rows)
    series = read_series(dataset)
    assert [(name, ds, y) for name in series for ds, y in series[name].items()] == [
        (name, str(ds), y) for name, ds, y in rows
    ]
    random.Random(0).shuffle(rows)
    assert prepare_rows(tmp_path, rows).digest == dataset.digest


GAPS = [("a", get_date(0), 1), ("a", get_date(1), ""), ("a", get_date(3), 4), ("b", get_date(1), 2)]


def test_missing_days_and_empty_targets_are_masked(tmp_path):
    assert read_series(prepare_rows(tmp_path, GAPS)) == {
        "a": {"2024-01-01": 1, "2024-01-04": 4},
        "b": {"2024-01-02": 2},
    }


def test_missing_zero_fills_from_the_first_target_to_the_end_of_the_dataset(tmp_path):
    series = read_series(prepare_rows(tmp_path, GAPS, missing="zero"))
    assert {name: list(values.values()) for name, values in series.items()} == {
        "a": [1, 0, 0, 4],
        "b": [2, 0, 0],
    }


def test_duplicate_rows_are_an_error_unless_summed(tmp_path):
    rows = [*build_rows(), ("b", get_date(5), 2)]
    with pytest.raises(InputError, match="series 'b' has duplicate rows for 2024-01-06"):
        prepare_rows(tmp_path, rows)
    assert read_series(prepare_rows(tmp_path, rows, duplicates="sum"))["b"]["2024-01-06"] == 1007


def test_series_without_a_target_is_an_error(tmp_path):
    with pytest.raises(InputError, match="series 'c' has no value in 'y'"):
        prepare_rows(tmp_path, [*build_rows(), ("c", get_date(0), "NA")])


@pytest.mark.parametrize(
    ("times", "interval", "season_length"),
    [
        (["2024-01-01T22:00:00", "2024-01-01T23:00:00", "2024-01-02T01:00:00"], "1 hour", 24),
        (["2024-01-07", "2024-01-14", "2024-01-28"], "1 week", 52),
        (["1969-12-01", "1970-01-01", "1970-03-01"], "1 month", 12),
        (["2024-01-31", "2024-02-29", "2024-04-30"], "1 month", 12),
        (["2024-02-15", "2024-05-15", "2024-08-15"], "3 months", 4),
        (["2020-01-01", "2021-01-01", "2022-01-01"], "12 months", 1),
    ],
)
def test_frequency_is_inferred(tmp_path, times, interval, season_length):
    dataset = prepare_rows(tmp_path, [("a", time, 1) for time in times])
    frequency = dataset.manifest.frequency
    assert (str(frequency), frequency.season_length) == (interval, season_length)
    assert list(read_series(dataset)["a"]) == times


def test_integer_times(tmp_path):
    dataset = prepare_rows(tmp_path, [("a", 1, 5), ("a", 2, 6)], time_format="integer")
    assert read_series(dataset) == {"a": {"1": 5, "2": 6}}


def test_single_shipments_are_aggregated_by_day(tmp_path):
    rows = [
        ("a", "2024-01-01 08:13", 1),
        ("a", "2024-01-01 17:02", 2),
        ("a", "2024-01-03 09:00", 4),
    ]
    with pytest.raises(InputError, match=r"not evenly spaced.*data\.frequency"):
        prepare_rows(tmp_path, rows)
    data = {"duplicates": "sum", "missing": "zero", "first_complete": "day", "last_complete": "day"}
    dataset = prepare_rows(tmp_path, rows, frequency="day", **data)
    assert read_series(dataset) == {"a": {"2024-01-01": 3, "2024-01-02": 0, "2024-01-03": 4}}


def test_covariate_encodings(tmp_path):
    header = (*HEADER, "holiday", "region", "distance")
    rows = [
        ("a", get_date(0), 1, "true", "NA", "1,5"),
        ("a", get_date(1), 1, "false", "", ""),
        ("b", get_date(0), 1, "", "EU", "3,5"),
        ("c", get_date(0), 1, "", "NA", "n/a"),
    ]
    columns = {"future_columns": ("holiday",), "static_columns": ("region", "distance")}
    manifest = prepare_rows(tmp_path, rows, header, **columns).manifest
    assert manifest.future_covariates == (Covariate("holiday", 0.5, 0.5),)
    assert manifest.static_covariates == (
        Covariate("region", categories=("NA", "EU")),
        Covariate("distance", 2.5, 1.0),
    )
    with pytest.raises(InputError, match=r"series 'b'.*'region'.*both"):
        prepare_rows(tmp_path, [*rows, ("b", get_date(1), 1, "", "NA", "")], header, **columns)


def test_append_adds_series_and_replaces_values(tmp_path):
    location, old_rows = tmp_path / "dataset", build_rows(LANES[:60], range(300))
    run_command("prepare", write_csv(tmp_path / "old.csv", old_rows), location)
    expected = read_series(find_dataset(str(location)))
    rows = [(LANES[3], get_date(2), 99), *build_rows([f"added-{i}" for i in range(80)], [299, 300])]
    run_command("prepare", write_csv(tmp_path / "new.csv", rows), location, "--append")
    for name, ds, y in rows:
        expected.setdefault(name, {})[str(ds)] = y
    assert read_series(find_dataset(str(location))) == expected


def test_failed_append_keeps_the_dataset(tmp_path):
    dataset = prepare_rows(tmp_path, build_rows())
    table = write_csv(tmp_path / "new.csv", [("a", "2024-03-01 12:00", 1)])
    with pytest.raises(InputError, match=r"line 2 .series 'a'.* is not at a time step"):
        run_command("prepare", table, tmp_path / "out", "--append")
    with pytest.raises(InputError, match=r"data\.missing = 'zero', but the dataset"):
        run_command("prepare", table, tmp_path / "out", "--append", "--set", "data.missing=zero")
    assert find_dataset(str(tmp_path / "out")).digest == dataset.digest


def test_unknown_format_version_is_refused(tmp_path):
    (tmp_path / "dataset.json").write_text(json.dumps({"format_version": 99}))
    with pytest.raises(InputError, match="format_version 99"):
        find_dataset(str(tmp_path))


def test_blob_reader_checks_digests(tmp_path):
    digest, read_blob = write_blob(str(tmp_path), b"content"), open_blob_reader(str(tmp_path))
    assert read_blob(digest) == b"content"
    for absent_digest in ("0" * 64, "../dataset.json"):
        with pytest.raises(FileNotFoundError):
            read_blob(absent_digest)
    (tmp_path / "blobs" / digest).write_bytes(b"changed")
    with pytest.raises(OSError, match="does not match its digest"):
        read_blob(digest)


def test_table_has_the_digest_that_release_0_3_0_gave_it(tmp_path):
    dataset = prepare_rows(tmp_path, build_rows(days=range(30)), duplicates="sum", overlap="add")
    assert dataset.digest == "f9b72125e83bbe944d8ed8c347ae0c212c92ca8a8c399a3a1b98224e089e7028"
