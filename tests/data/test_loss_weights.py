"""data.weight_column: the weight of each series in the loss."""

import numpy as np
import pytest
from data.data_fixtures import (
    HEADER,
    create_spec,
    export_model,
    get_date,
    open_task,
    prepare_table,
    write_csv,
)
from msgspec.structs import replace

import gradcode
from gradcode.errors import InputError


def write_history(directory, weights):
    """Series i has a mean of 10 * (i + 1)."""
    rows = [
        (index, get_date(day), (index + 1) * (9 + 2 * (day % 2)), weight)
        for index, weight in enumerate(weights)
        for day in range(200)
    ]
    return write_csv(directory / "table.csv", rows, (*HEADER, "revenue"))


@pytest.mark.parametrize(
    ("column", "expected"), [("revenue", [2.5, 0.5, 0, 1]), ("y", [0.4, 0.8, 1.2, 1.6])]
)
def test_gradient_of_a_series_is_multiplied_by_its_weight(tmp_path, column, expected):
    table = write_history(tmp_path, [50, 10, 0, ""])
    spec = create_spec(tmp_path / "run", table, weight_column=column)
    weights = (task := open_task(spec)).create_weights()
    for shard, factor in enumerate(expected):  # Each shard has one series.
        batch, gradients = task.load_batch(1, shard), np.empty((2, len(weights)), np.float32)
        assert np.median(batch.has_target.max(axis=1)) == pytest.approx(factor)
        if column == "revenue" and factor:
            task.compute_gradient(weights, batch, gradients[0])
            unweighted = replace(batch, has_target=np.sign(batch.has_target))
            task.compute_gradient(weights, unweighted, gradients[1])
            np.testing.assert_allclose(gradients[0], factor * gradients[1], rtol=1e-3, atol=1e-6)
    export_model(spec, tmp_path / "model")
    assert len(gradcode.predict(tmp_path / "model", table)) == 4 * 14


@pytest.mark.parametrize(
    ("weights", "message"),
    [([1, -2], "series '1' has '-2'"), ([1, "high"], "has 'high'"), ([0, 0], "no value above 0")],
)
def test_invalid_weight_is_refused(tmp_path, weights, message):
    with pytest.raises(InputError, match=message):
        create_spec(tmp_path / "run", write_history(tmp_path, weights), weight_column="revenue")


def test_dataset_must_have_the_column(tmp_path):
    table = write_history(tmp_path, [1, 3])
    prepare_table(table, tmp_path / "with", weight_column="revenue")
    spec = create_spec(tmp_path / "first", tmp_path / "with", weight_column="revenue")
    assert open_task(spec).features.loss_weights.mean == 2
    prepare_table(table, tmp_path / "without")
    with pytest.raises(InputError, match=r"prepared without data\.weight_column"):
        create_spec(tmp_path / "second", tmp_path / "without", weight_column="revenue")
