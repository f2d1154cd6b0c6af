"""data.past_columns: covariates that are known only up to the origin of a forecast."""

import numpy as np
import pytest
from data.data_fixtures import (
    HEADER,
    build_rows,
    create_spec,
    export_model,
    get_date,
    open_task,
    prepare_table,
    run_command,
    write_csv,
)

import gradcode
from gradcode.dataset.windows import WindowReader
from gradcode.errors import InputError
from gradcode.job_file import load_job_config


def write_history(path, days=range(90)):
    """The fuel price of a day is its number."""
    rows = [(*row, row[2] % 1000) for row in build_rows(days=days)]
    return write_csv(path, rows, (*HEADER, "fuel"))


@pytest.mark.parametrize("source", ["history", "weekly table", "dataset"])
def test_no_window_has_a_value_from_its_origin_on(tmp_path, source):
    table, data = write_history(tmp_path / "table.csv"), {"past_columns": ("fuel",)}
    if source == "weekly table":  # It also covers the days after the history.
        table, rows = (
            write_csv(tmp_path / "table.csv", build_rows(days=range(90))),
            range(0, 120, 7),
        )
        path = write_csv(tmp_path / "fuel.csv", [(get_date(d), d) for d in rows], ("ds", "fuel"))
        data["covariate_paths"] = (path,)
    elif source == "dataset":  # Neither the append nor the job repeats the key.
        prepare_table(write_history(tmp_path / "old.csv", range(80)), tmp_path / "dataset", **data)
        run_command("prepare", table, tmp_path / "dataset", "--append")
        table, data = tmp_path / "dataset", {}
    spec = create_spec(tmp_path / "run", table, **data)
    reader = WindowReader(dataset := open_task(spec).dataset, 28, 14)
    validation = [windows for _, windows in reader.iterate_validation_windows(spec.revision)]
    training = [reader.sample_batch(spec, version, 0) for version in (1, 2)]
    for windows in (*training, *validation, *reader.iterate_forecast_windows()):
        days = windows.origins - dataset.manifest.start - 1
        expected = days - days % 7 * (source == "weekly table")
        assert (windows.covariates[:, 0, 27:] == expected[:, None]).all()


def test_forecast_follows_the_latest_value_and_needs_no_later_one(tmp_path):
    generator = np.random.default_rng(0)
    prices = generator.uniform(1, 2, (8, 10)).repeat(30, axis=1)
    demand = 100 / prices * generator.lognormal(0, 0.05, prices.shape)
    rows = [(i, get_date(d), demand[i, d], prices[i, d]) for i, d in np.ndindex(prices.shape)]
    table = write_csv(tmp_path / "table.csv", rows, header := (*HEADER, "fuel"))
    export_model(create_spec(tmp_path / "run", table, past_columns=("fuel",)), tmp_path / "model")
    for price in (1.1, 1.9):  # The new price has been in effect for one day.
        last_rows = [(i, get_date(300), 100 / price, price) for i in range(8)]
        table = write_csv(tmp_path / "table.csv", rows + last_rows, header)
        forecasts = gradcode.predict(tmp_path / "model", table)["forecast"].to_numpy()
        assert forecasts.mean() == pytest.approx(100 / price, rel=0.08)


def test_past_column_cannot_be_known_in_advance_too(tmp_path):
    with pytest.raises(InputError, match="'fuel' is in both"):
        load_job_config(None, ["data.past_columns=['fuel']", "data.future_columns=['fuel']"])
    table = write_history(tmp_path / "table.csv")
    with pytest.raises(InputError, match=r"open_column = 'fuel' is in data\.past_columns"):
        create_spec(tmp_path / "run", table, past_columns=("fuel",), open_column="fuel")
