"""On small tables with a known mean, few forecasts are off by over 5 times."""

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


@pytest.mark.long
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a few settled series are still wrong"
)
@pytest.mark.parametrize(
    ("table_type", "seed"),
    [("PatternTable", 28), ("KnownMeanTable", 920)],
    ids=["hourly", "monthly"],
)
def test_small_table_has_no_settled_gross_error(monkeypatch, table_type, seed):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    known_mean = import_module("known_mean")
    result = known_mean.measure_table(seed, table_type=getattr(known_mean, table_type))
    if result.verdict != "passed":
        pytest.fail("the model must pass the gate")
    errors = [item for item in result.series if item.is_gross_error(("forecast", True))]
    assert [item.series_id for item in errors if item.is_settled] == []
