"""The output of predict: formats, URLs, means, totals, parts and the Python API."""

import gzip
import os
from datetime import UTC, datetime, timedelta, timezone
from statistics import NormalDist

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    create_spec,
    export_model,
    get_date,
    open_task,
    read_csv,
    run_command,
    write_csv,
)
from mock_store import serve_directory

import gradcode
from gradcode.errors import GradcodeError, InputError
from gradcode.ingest.worker_pool import map_in_processes
from gradcode.stores import blobs
from gradcode.tasks.forecaster.idle_phases import find_idle_steps
from gradcode.tasks.forecaster.means import compute_integral_weights
from gradcode.tasks.prediction import columns, predictor

IDS = [f"lane-{index:03}" for index in range(200)]


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """It has a model, and a table whose column depot the model does not read."""
    directory = tmp_path_factory.mktemp("predict")
    rows = [(*row, ["=north", "south"][row[0] > "lane-149"]) for row in build_rows(IDS)]
    table = write_csv(directory / "table.csv", rows, (*HEADER, "depot"))
    export_model(create_spec(directory / "run", table), directory / "model")
    return directory


def predict_file(directory, output, *options):
    data = directory / "table.csv"
    run_command("predict", directory / "model", "--data", data, "--output", output, *options)
    return output


def test_every_format_and_the_api_have_the_same_rows(directory, tmp_path):
    table = pq.read_table(predict_file(directory, tmp_path / "forecast.parquet"))
    assert table.column_names == [*HEADER[:2], "forecast", "q10", "q50", "q90", "mean", "flag"]
    assert table["ds"][:14].to_pylist() == [get_date(day) for day in range(60, 74)]
    path = predict_file(directory, tmp_path / "forecast.csv")
    options = pyarrow.csv.ConvertOptions(column_types=table.schema)
    assert pyarrow.csv.read_csv(path, convert_options=options).equals(table)
    compressed = predict_file(directory, tmp_path / "forecast.csv.gz").read_bytes()
    assert gzip.decompress(compressed) == path.read_bytes()
    history = pyarrow.csv.read_csv(directory / "table.csv")
    assert gradcode.predict(directory / "model", history).equals(table)
    pytest.importorskip("pandas")
    assert gradcode.predict(directory / "model", history.to_pandas()).equals(table)


def test_output_may_be_an_http_url(directory, tmp_path):
    expected = predict_file(directory, tmp_path / "local.parquet").read_bytes()
    with serve_directory(tmp_path) as store:
        predict_file(directory, f"{store.url}/remote.parquet")
        store.is_body_lost = lambda path: True
        with pytest.raises(GradcodeError, match="400"):
            predict_file(directory, f"{store.url}/remote.parquet")
    assert (tmp_path / "remote.parquet").read_bytes() == expected


@pytest.mark.parametrize("buffer_size", [0, 1 << 30])
def test_output_may_be_in_an_object_store(directory, tmp_path, monkeypatch, buffer_size):
    monkeypatch.setattr(blobs, "MAX_BUFFERED_UPLOAD_SIZE", buffer_size)
    expected = predict_file(directory, tmp_path / "local.parquet").read_bytes()
    url = predict_file(directory, f"memory://{tmp_path.name}/remote.parquet")
    assert blobs.read_file(*url.rsplit("/", 1)) == expected


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("forecast.xlsx", [], "must end in .csv"),
        ("forecast.csv", ["--group-by=region"], "'region'"),
    ],
)
def test_bad_option_writes_no_file(directory, tmp_path, name, options, message):
    with pytest.raises(InputError, match=message):
        predict_file(directory, tmp_path / name, *options)
    assert not list(tmp_path.iterdir())


def test_totals_are_the_sums_of_the_means(directory, tmp_path, monkeypatch):
    monkeypatch.setattr(predictor, "PANELS_PER_TASK", 1)
    monkeypatch.setattr(columns, "MIN_MERGED_ROW_COUNT", 0)
    means = gradcode.predict(directory / "model", directory / "table.csv")["mean"].to_numpy()
    expected = [part.sum(axis=0, dtype=float) for part in np.split(means.reshape(-1, 14), [150])]
    rows = read_csv(predict_file(directory, tmp_path / "totals.csv", "--group-by=depot"))
    assert [(row["depot"], row["ds"], row["series_count"]) for row in rows] == [
        (depot, str(get_date(day)), count)
        for depot, count in [("'=north", "150"), ("south", "50")]
        for day in range(60, 74)
    ]
    np.testing.assert_allclose([float(row["mean"]) for row in rows], np.ravel(expected), 1e-12)


def test_parts_and_processes_give_the_rows_of_one_process(directory, tmp_path, monkeypatch):
    expected = pq.read_table(predict_file(directory, tmp_path / "whole.parquet"))
    monkeypatch.setattr(predictor, "PANELS_PER_TASK", 1)
    monkeypatch.setattr(predictor, "get_thread_count", lambda: 2)
    for count in (1, 5):  # One of five parts is empty.
        paths = [
            predict_file(directory, tmp_path / f"{k}.parquet", f"--part={k}/{count}")
            for k in range(1, count + 1)
        ]
        assert pa.concat_tables(map(pq.read_table, paths)).equals(expected)


def test_killed_process_is_an_error():
    with (
        pytest.raises(GradcodeError, match="was killed"),
        map_in_processes(os._exit, [1, 1], 2) as results,
    ):
        list(results)


@pytest.mark.parametrize("levels", [(0.1, 0.5, 0.9), (0.5, 0.9), (0.025, 0.5, 0.75, 0.99), (0.5,)])
def test_integral_of_normal_quantiles_is_their_mean(levels):
    quantiles = list(map(NormalDist(7, 3).inv_cdf, levels))
    assert compute_integral_weights(levels) @ quantiles == pytest.approx(7, rel=1e-5)


def test_phase_is_idle_only_if_neither_chance_nor_an_event_explains_it():
    history = np.tile(np.float32([5, 5, 5, 5, 5, 5, 0]), (4, 8))
    history[1, 7:], history[2, :35] = 0, np.nan  # A sparse series, and one of three weeks.
    medians = np.float32([[1], [0], [0], [3]]).repeat(14, axis=1)
    assert np.argwhere(find_idle_steps(history, medians, 7)).tolist() == [[0, 6], [0, 13]]


def test_means_of_shipment_rows_add_up_to_the_volume(tmp_path):
    """Half of the lanes ship on under a fifth of the days, and only one ships on Sundays."""
    generator, days = np.random.default_rng(0), np.arange(182 + 14)
    levels = np.append(generator.uniform(0.02, 0.2, 200), generator.uniform(1, 6, 200))
    is_holiday = days % 17 == 0
    rates = levels[:, None] * (days % 7 < 6) * np.where(is_holiday, 0.3, 1)
    rates[-1] = 1
    counts = generator.poisson(rates[:, :-14])
    ids, dates = pa.array([f"{i:03}" for i in range(400)]), pa.array(map(get_date, range(196)))
    calendar = pa.table({"ds": dates, "holiday": is_holiday})
    pq.write_table(calendar, tmp_path / "calendar.parquet")
    series, offsets = (indices.repeat(counts.ravel()) for indices in np.indices(counts.shape))
    rows = pa.table({"unique_id": ids.take(series), "ds": dates.take(offsets), "y": 1 + 0 * series})
    pq.write_table(rows, tmp_path / "rows.parquet")
    data = {"duplicates": "sum", "missing": "zero", "future_columns": ("holiday",)}
    data |= {"covariate_paths": (str(tmp_path / "calendar.parquet"),), "frequency": "day"}
    spec = create_spec(tmp_path / "run", tmp_path / "rows.parquet", **data)
    weights = export_model(spec, tmp_path / "model", 100)

    table = gradcode.predict(tmp_path / "model", rows, covariates=[calendar])
    indices = np.array(table["unique_id"].to_pylist()[::14], int)
    means, medians, uppers = (
        table[name].to_numpy().reshape(-1, 14) for name in ("mean", "forecast", "q90")
    )
    expected, is_sparse = rates[indices, -14:], indices < 200
    assert means.sum() == pytest.approx(expected.sum(), rel=0.05)
    assert means[is_sparse].sum() == pytest.approx(expected[is_sparse].sum(), rel=0.1)
    assert medians[is_sparse].sum() < 0.6 * expected[is_sparse].sum()
    is_sunday = days[-14:] % 7 == 6
    assert uppers[:-1, is_sunday].mean() < 0.05 * uppers[:, ~is_sunday].mean()
    metrics = open_task(spec).evaluate(weights)
    assert metrics["validation_median_bias"] < -0.05 < metrics["validation_bias"] < 0.05


def test_csv_totals_add_series_with_different_utc_offsets(tmp_path):
    times = [datetime(2025, 5, 1, tzinfo=UTC) + timedelta(hours=hour) for hour in range(400)]
    rows = [
        (f"lane-{offset}", time.astimezone(timezone(timedelta(hours=offset))).isoformat(), 9, "eu")
        for offset in (1, 2)
        for time in times
    ]
    table = write_csv(tmp_path / "table.csv", rows, (*HEADER, "region"))
    export_model(create_spec(tmp_path / "inputs", table), tmp_path / "model", step_count=1)
    gradcode.predict(tmp_path / "model", table, tmp_path / "totals.csv", group_by="region")
    assert {row["series_count"] for row in read_csv(tmp_path / "totals.csv")} == {"2"}
