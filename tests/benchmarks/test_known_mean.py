"""On small tables with a known mean, few forecasts are off by over 5 times."""

from functools import cache
from importlib import import_module
from pathlib import Path

import pytest

SETTINGS = [
    "model.parameters=20000",
    "training.batch_size=256",
    "training.steps=30",
    "training.quality_gate=true",
]


@pytest.mark.long
@pytest.mark.parametrize("seeds", [(0, 1, 2), (6, 7, 8)], ids=["dense", "shipments"])
def test_gross_errors_are_rare_and_no_settled_series_has_one(monkeypatch, seeds):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    known_mean = import_module("known_mean")
    monkeypatch.setattr(known_mean, "MIN_FORECAST", 0)
    results = [known_mean.measure_table(seed, SETTINGS) for seed in seeds]
    assert [result.verdict for result in results] == ["passed"] * len(seeds)
    series = [item for result in results for item in result.series]
    for variant in known_mean.VARIANTS:
        errors = [item for item in series if item.is_gross_error(variant)]
        assert len(errors) <= 0.01 * len(series)
        assert [item.series_id for item in errors if item.is_settled] == []


@cache
def measure_errors(table_type, seed):
    """Return the series of one table with a gross error in the column forecast, and their rate."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
        known_mean = import_module("known_mean")
        result = known_mean.measure_table(seed, table_type=getattr(known_mean, table_type))
    if result.verdict != "passed":
        pytest.fail("the model must pass the gate")
    errors = [item for item in result.series if item.is_gross_error(("forecast", True))]
    return errors, len(errors) / len(result.series)


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


INTERMITTENT_FAILURE = expect_failure("24 months do not identify an intermittent lane's median")


@pytest.mark.long
@pytest.mark.parametrize(
    ("table_type", "seed"),
    [
        pytest.param("PatternTable", 28, id="hourly"),
        pytest.param("KnownMeanTable", 920, id="monthly"),
        pytest.param("WarmStartTable", 1, id="warm_start"),
        pytest.param("KnownMeanTable", 2003, id="large_monthly", marks=INTERMITTENT_FAILURE),
        pytest.param("KnownMeanTable", 3023, id="intermittent_monthly", marks=INTERMITTENT_FAILURE),
    ],
)
def test_table_has_no_settled_gross_error(table_type, seed):
    errors, _ = measure_errors(table_type, seed)
    assert [item.series_id for item in errors if item.is_settled] == []


@pytest.mark.long
def test_only_intermittent_lanes_of_a_large_monthly_table_have_settled_gross_errors():
    errors, _ = measure_errors("KnownMeanTable", 2003)
    assert {item.lane.kind for item in errors if item.is_settled} <= {"intermittent"}


@pytest.mark.long
def test_rare_closures_give_no_factor_to_the_month_of_a_reopening():
    errors, _ = measure_errors("KnownMeanTable", 2036)
    assert [item.series_id for item in errors if item.lane.kind == "closure"] == []


@pytest.mark.long
@expect_failure("a rise of two or three months is replaced as an outlier")
def test_gross_errors_of_a_large_monthly_table_are_rare():
    assert measure_errors("KnownMeanTable", 2003)[1] <= 0.0025
