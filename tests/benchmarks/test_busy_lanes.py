"""On uneven Poisson lanes, every volume tier matches a pooled Poisson regression."""

from importlib import import_module
from pathlib import Path

import pytest

SETTINGS = [
    "model.parameters=20000",
    "training.batch_size=512",
    "training.steps=100",
    "training.quality_gate=true",
]


@pytest.mark.long
@pytest.mark.parametrize(("seed", "lane_count"), [(100, 200), (102, 600)], ids=["small", "large"])
def test_each_tier_has_the_error_of_the_reference_and_its_coverage(monkeypatch, seed, lane_count):
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "benchmarks")
    result = import_module("busy_lanes").measure_table(seed, lane_count, SETTINGS)
    assert result.verdict == "passed"
    assert result.false_ratio < 1.1
    assert result.total_error < 0.1
    for error, reference_error, coverage, _ in result.tiers.values():
        assert error < 1.25 * reference_error
        assert 0.7 < coverage < 0.95
