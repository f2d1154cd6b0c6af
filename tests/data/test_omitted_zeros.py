"""A table with many gaps and no target of 0 needs data.missing."""

import random

import numpy as np
import pytest
from data.data_fixtures import (
    create_spec,
    forecast_table,
    get_date,
    open_task,
    prepare_rows,
    read_series,
    run_command,
    write_csv,
)
from data.test_appends import resume_inputs

from gradcode.cli.main import main
from gradcode.errors import InputError


def draw_rows(probabilities, days=range(400)):
    """Lane i ships 20 on a day with probabilities[i], and otherwise has no row."""
    generator = random.Random(0)
    return [
        (f"lane{index}", get_date(day), 20)
        for index, probability in enumerate(probabilities)
        for day in days
        if generator.random() < probability
    ]


@pytest.mark.parametrize("probabilities", [[1, 0.6, 0.15, 0.05], [0.7] * 4, [1] * 30 + [0.05]])
def test_table_that_may_omit_zeros_exits_2(tmp_path, capsys, probabilities):
    table = write_csv(tmp_path / "table.csv", draw_rows(probabilities))
    assert main(["prepare", table, str(tmp_path / "out")]) == 2
    assert 'set data.missing = "zero"' in capsys.readouterr().err
    assert not (tmp_path / "out/dataset.json").exists()
    with pytest.raises(InputError, match=r"data\.missing"):
        create_spec(tmp_path / "run", table)
    series = read_series(prepare_rows(tmp_path, draw_rows(probabilities), missing="zero"))
    mean = np.mean(list(series[f"lane{len(probabilities) - 1}"].values()))
    assert mean == pytest.approx(20 * probabilities[-1], rel=0.4)


@pytest.mark.parametrize(
    "rows",
    [
        draw_rows([0.9] * 4),
        [*draw_rows([1, 0.1]), ("lane0", get_date(400), 0)],
        draw_rows([1, 1], [*range(50), *range(100, 150)]),
        draw_rows([1]) + draw_rows([0, 1, 1], [day for day in range(400) if day % 7 < 2]),
    ],
    ids=["few_gaps", "explicit_zero", "outage", "fixed_weekdays"],
)
def test_ordinary_gaps_need_no_declaration(tmp_path, rows):
    assert sum(map(len, read_series(prepare_rows(tmp_path, rows)).values())) == len(rows)


def test_dataset_and_model_remember_the_declared_mask(tmp_path):
    table = write_csv(tmp_path / "table.csv", draw_rows([1, 0.1]))
    run_command("prepare", table, tmp_path / "out", "--set=data.missing=mask")
    day = write_csv(tmp_path / "day.csv", draw_rows([1], [400]))
    run_command("prepare", day, tmp_path / "out", "--append")
    assert len(forecast_table(tmp_path, tmp_path / "out", predicted_table=table)["lane0"]) == 14


def test_job_checks_a_dataset_that_appends_made_sparse(tmp_path):
    prepare_rows(tmp_path, draw_rows([1]))
    table = write_csv(tmp_path / "lane.csv", draw_rows([0, 0.1]))
    run_command("prepare", table, location := tmp_path / "out", "--append")
    with pytest.raises(InputError, match=r"'lane1' lacks.*prepare the dataset again"):
        create_spec(tmp_path / "run", location)
    assert create_spec(tmp_path / "run", location, missing="mask").inputs.dataset_location


def test_stored_default_of_an_earlier_job_does_not_contradict_its_dataset(tmp_path):
    prepare_rows(tmp_path, draw_rows([1, 0.1]), missing="zero")
    spec = create_spec(tmp_path / "run", tmp_path / "out", missing="mask")
    assert resume_inputs(spec, tmp_path / "out", tmp_path / "run") == spec.inputs
    (task := open_task(spec)).export(task.create_weights(), tmp_path / "model")
