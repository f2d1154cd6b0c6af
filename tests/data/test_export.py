"""Export, predict and warm start."""

import json
import shutil
import subprocess
import sys

import numpy as np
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

from gradcode.errors import InputError


@pytest.fixture
def model(tmp_path):
    """An export trained on table.csv, whose series a and b have 60 days."""
    spec = create_spec(tmp_path / "run", write_csv(tmp_path / "table.csv", build_rows()))
    export_model(spec, tmp_path / "model")
    return tmp_path / "model"


def predict_rows(model, rows, *options, header=HEADER):
    table, output = write_csv(model.parent / "input.csv", rows, header), model.parent / "out.csv"
    run_command("predict", model, "--data", table, "--output", output, *options)
    return read_csv(output)


@pytest.mark.parametrize("revision", [3, 4])
def test_export_gives_the_same_forecasts_in_a_new_process(tmp_path, revision):
    table = write_csv(tmp_path / "table.csv", build_rows())
    spec = create_spec(tmp_path / "run", table, revision=revision)
    weights = export_model(spec, tmp_path / "model")
    [(_, windows, expected)] = open_task(spec).iterate_validation_forecasts(weights)
    if revision == 3:  # After three steps, seasonal naive has its largest weight.
        expected += 0.5 * (np.tile(windows.history[:, -7:], 2) - expected[:, :, 1])[:, :, None]
    shutil.rmtree(tmp_path / "run")
    (tmp_path / "model").rename(tmp_path / "moved")
    # The history in reverse order, up to the validation origin.
    write_csv(tmp_path / "table.csv", build_rows(days=range(32))[::-1])
    arguments = ["predict", "moved", "--data", "table.csv", "--output", "out.csv"]
    script = "import sys; from gradcode.cli.main import main; sys.exit(main())"
    subprocess.run([sys.executable, "-c", script, *arguments], cwd=tmp_path, check=True)
    rows = read_csv(tmp_path / "out.csv")
    assert list(rows[0]) == ["unique_id", "ds", "forecast", "q10", "q50", "q90", "mean"]
    assert [(row["unique_id"], row["ds"]) for row in rows] == [
        (name, str(get_date(day))) for name in "ab" for day in range(32, 46)
    ]
    assert all(row["forecast"] == row["q50"] for row in rows)
    actual = np.array([[row[key] for key in ("q10", "q50", "q90")] for row in rows], np.float32)
    np.testing.assert_array_equal(actual, expected.reshape(-1, 3))


def test_irregular_series_are_trained_and_forecast(tmp_path):
    # No series has a trend, so the correct forecast of each is near its level.
    rows = [
        *[("gaps", get_date(day), 100 + day % 7) for day in [*range(0, 50, 3), 900, 901]],
        *[("regular", get_date(day), 200 + day % 7) for day in range(60)],
        ("regular", get_date(60), ""),
        ("single", get_date(7), 5),
        *[("zeros", get_date(day), 0) for day in range(40)],
    ]
    table = write_csv(tmp_path / "table.csv", rows)
    export_model(create_spec(tmp_path / "run", table, shard_count=8), tmp_path / "model", 60)
    forecasts = predict_rows(tmp_path / "model", rows)
    assert {row["unique_id"]: row["ds"] for row in forecasts[::14]} == {
        name: str(get_date(day))
        for name, day in {"gaps": 902, "regular": 60, "single": 8, "zeros": 40}.items()
    }
    values = np.array([row["forecast"] for row in forecasts], float).reshape(4, 14)
    for series_values, level in zip(values[:3], [103, 203, 5], strict=True):
        assert series_values == pytest.approx(level, rel=0.05)
    assert (values[3] == 0).all()


def test_quantiles_and_context_length_reach_the_forecast_and_the_warm_start(tmp_path):
    table, model = write_csv(tmp_path / "table.csv", build_rows()), tmp_path / "model"
    options = {"quantiles": (0.025, 0.5, 0.75, 0.99)}
    spec = create_spec(tmp_path / "run", table, model={"context_length": 10, **options})
    export_model(spec, model)
    rows = predict_rows(model, build_rows())
    assert list(rows[0])[2:] == ["forecast", "q2.5", "q50", "q75", "q99", "mean", "flag"]
    assert rows == predict_rows(model, build_rows(days=range(50, 60)))
    assert rows != predict_rows(model, build_rows(days=range(51, 60)))
    spec = create_spec(tmp_path / "next", table, model={"warm_start": str(model), **options})
    assert open_task(spec).features.context_length == 10


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"quantiles": (0.1, 0.9)}, "must increase and include 0.5"),
        ({"quantiles": (0.9, 0.5)}, "must increase and include 0.5"),
        ({"context_length": 6}, "model.context_length = 6 is below the minimum 7"),
    ],
)
def test_invalid_quantiles_and_context_length_are_refused(tmp_path, options, message):
    with pytest.raises(InputError, match=message):
        create_spec(tmp_path, write_csv(tmp_path / "table.csv", build_rows()), model=options)


def test_ids_stay_text(model):
    ids = ["-5", "007", "1e3", "=1+1", "NA", 'a "b", c', "東京"]
    header = ("item_id", "timestamp", "target")
    rows = predict_rows(model, build_rows(ids), header=header)
    assert [row["item_id"] for row in rows[::14]] == [*ids[:3], "'=1+1", *ids[4:]]
    rows = predict_rows(model, build_rows(ids), "--raw-ids")
    assert [row["unique_id"] for row in rows[::14]] == ids


def test_predict_finds_the_embedding_by_series_id(tmp_path):
    rows, model = build_rows("ab", range(300)), tmp_path / "model"
    export_model(create_spec(tmp_path / "run", write_csv(tmp_path / "table.csv", rows)), model)
    expected = [row["forecast"] for row in predict_rows(model, rows)[14:]]
    assert [row["forecast"] for row in predict_rows(model, rows[300:])] == expected
    renamed_rows = [("new", ds, y) for _, ds, y in rows[300:]]
    assert [row["forecast"] for row in predict_rows(model, renamed_rows)] != expected


def test_predict_reads_a_prepared_dataset(model, tmp_path):
    run_command("prepare", tmp_path / "table.csv", tmp_path / "dataset")
    run_command("predict", model, "--data", tmp_path / "dataset", "--output", tmp_path / "f.csv")
    assert read_csv(tmp_path / "f.csv") == predict_rows(model, build_rows())


def test_predict_refuses_another_frequency(model):
    with pytest.raises(InputError, match=r"7 time steps apart.*1 day"):
        predict_rows(model, build_rows(days=range(0, 140, 7)))


def test_predict_needs_future_covariates_and_inherits_column_names(tmp_path):
    header, rows = ("lane", "ds", "y", "price"), [(*row, row[2] % 3) for row in build_rows(["a"])]
    table = write_csv(tmp_path / "table.csv", rows, header)
    spec = create_spec(tmp_path / "run", table, id_column="lane", future_columns=("price",))
    export_model(spec, tmp_path / "model")
    with pytest.raises(InputError, match="series 'a' has no 'price' for 2024-03-01"):
        predict_rows(tmp_path / "model", rows, header=header)
    assert not (tmp_path / "out.csv").exists()
    first, second = (
        predict_rows(
            tmp_path / "model",
            rows + [("a", get_date(day), "", price) for day in range(60, 74)],
            header=header,
        )
        for price in (0, 2)
    )
    assert (first[0]["lane"], first[0]["ds"]) == ("a", "2024-03-01")
    assert first[0]["forecast"] != second[0]["forecast"]


def test_damaged_export_is_refused(model):
    path = model / "model.safetensors"
    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    with pytest.raises(InputError, match="does not match weights_digest"):
        predict_rows(model, build_rows())
    path.write_bytes(data[:100])
    with pytest.raises(InputError, match="is malformed"):
        predict_rows(model, build_rows())
    (model / "model.json").write_text(json.dumps({"format_version": 99}))
    with pytest.raises(InputError, match="format_version 99"):
        predict_rows(model, build_rows())


def test_warm_start_matches_embedding_rows_by_series_id(tmp_path):
    old_spec = create_spec(
        tmp_path / "old", write_csv(tmp_path / "old.csv", build_rows("bcd", range(300)))
    )
    old_weights = export_model(old_spec, tmp_path / "model")
    table = write_csv(tmp_path / "new.csv", build_rows("abde", range(301)))
    spec = create_spec(tmp_path / "new", table, model={"warm_start": str(tmp_path / "model")})
    shutil.rmtree(tmp_path / "model")
    task = open_task(spec)
    old = open_task(old_spec).network.split_weights(old_weights)
    new = task.network.split_weights(task.create_weights())
    old_embedding, embedding = old.pop("embedding"), new.pop("embedding")
    np.testing.assert_equal(new, old)
    np.testing.assert_array_equal(embedding[[1, 2]], old_embedding[[0, 2]])
    assert embedding.shape == (4, 16)
    assert not embedding[[0, 3]].any()


@pytest.mark.parametrize(
    ("model_options", "data", "message"),
    [
        ({"parameters": 50_000}, {}, "model.parameters is 50000"),
        ({}, {"horizon": 7}, "horizon is 7"),
        ({"quantiles": (0.5, 0.9)}, {}, r"model.quantiles is \[0.5, 0.9\]"),
        ({"context_length": 28}, {}, "model.context_length is 28"),
    ],
)
def test_incompatible_warm_start_names_the_key(model, tmp_path, model_options, data, message):
    options = {"warm_start": str(model), **model_options}
    with pytest.raises(InputError, match=message):
        create_spec(tmp_path / "new", tmp_path / "table.csv", model=options, **data)
