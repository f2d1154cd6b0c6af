"""The pooled baseline follows a busy series' own days, and gives a sparse one the table's."""

import numpy as np
import pytest
from data.data_fixtures import create_spec, export_model, open_task
from data.test_effect_regression import DAYS, WEEKDAY_FACTORS, write_lanes
from msgspec.structs import replace

from gradcode.calendars.frequency import NAMED_FREQUENCIES
from gradcode.dataset.windows import Windows
from gradcode.tasks.forecaster.features import FeatureSpec
from gradcode.tasks.forecaster.means import estimate_means
from gradcode.tasks.forecaster.pooled_baseline import PooledBaseline, fit_contexts

PROFILE = WEEKDAY_FACTORS / WEEKDAY_FACTORS.mean()
FACTORS = PROFILE[np.arange(70) % 7]


def fit_histories(history):
    count, history = len(history), np.float32(history)
    indices, targets = np.zeros(count, np.int64), np.zeros((count, 14), np.float32)
    windows = Windows(indices, indices, history, targets, targets[:, :0], [], [], indices < 0)
    baseline = PooledBaseline(tuple(PROFILE), 0.001, 6.4e-5)
    return fit_contexts(baseline, NAMED_FREQUENCIES["day"], windows)


def test_sparse_series_gets_the_profile_of_the_table_and_a_median_of_zero():
    fit = fit_histories(np.random.default_rng(0).poisson(0.2 * FACTORS[:56], (500, 56)))
    shapes = fit.means[:, -7:] / fit.means[:, -7:].mean(axis=1, keepdims=True)
    assert np.abs(shapes - PROFILE).mean() < 0.05
    assert fit.means[:, -14:].mean() == pytest.approx(0.2, rel=0.05)
    assert np.median(fit.centers) == 0


def test_busy_series_keeps_its_own_profile_and_its_last_level():
    means = 3000 * FACTORS[::-1] * np.where(np.arange(70) < 42, 1, 1.3)
    fit = fit_histories(np.random.default_rng(0).poisson(means[:56], (20, 56)))
    np.testing.assert_allclose(fit.means[:, -14:].mean(axis=0), means[56:], rtol=0.07)


@pytest.mark.parametrize("unit", [1e-20, 1, 1e20, -1])
def test_fit_is_proportional_to_the_unit(unit):
    history = np.random.default_rng(0).poisson(3000 * FACTORS[:56], (20, 56))
    expected, actual = fit_histories(history), fit_histories(unit * history)
    np.testing.assert_allclose(actual.means / unit, expected.means, rtol=1e-3 if unit > 0 else 0.1)


def test_context_without_a_nonzero_value_has_no_scale():
    fit = fit_histories([[0] * 56, [np.nan] * 56])
    assert not any(part.any() for part in fit)


@pytest.mark.parametrize("amplitude", [0, 0.3])
def test_annual_cycle_is_fitted_only_if_it_repeats(tmp_path, amplitude):
    generator = np.random.default_rng(0)
    levels = np.exp(generator.normal(0, 0.01, (40, len(DAYS))).cumsum(axis=1))
    cycle = 1 + amplitude * np.sin(2 * np.pi * DAYS / 365)
    targets = generator.poisson(50 * levels * cycle * PROFILE[DAYS % 7])
    features = open_task(create_spec(tmp_path, write_lanes(tmp_path, targets))).features
    actual = features.pooled_baseline.annual_cycle or [1] * 12
    np.testing.assert_allclose(actual, cycle[15:365:30], atol=0.05)


def test_warm_start_keeps_the_network_of_an_earlier_release(tmp_path, caplog):
    table = write_lanes(tmp_path, np.random.default_rng(0).poisson(50, (4, 200)))
    for revision, has_baseline in ((6, False), (7, True)):
        directory = tmp_path / str(revision)
        export_model(create_spec(directory, table, revision=revision), directory / "model")
        caplog.clear()
        spec = create_spec(
            directory / "next", table, model={"warm_start": str(directory / "model")}
        )
        assert not spec.inputs.ignores_warm_start
        assert (open_task(spec).features.pooled_baseline is not None) == has_baseline
        assert ("train once without model.warm_start" in caplog.text) != has_baseline


def test_series_with_only_a_quiet_weekday_is_not_scaled_up():
    history = np.where(np.arange(56) == 55, 800, np.nan)
    np.testing.assert_allclose(fit_histories([history]).means[:, -14:], 800, rtol=1e-3)


@pytest.mark.parametrize(
    "steps",
    [
        slice(1, 7),
        pytest.param(
            slice(0, 1),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="It gets the table's profile."
            ),
        ),
    ],
    ids=["observed_weekdays", "unobserved_weekday"],
)
def test_first_six_days_of_a_busy_series_refute_the_profile_of_the_table(steps):
    counts = np.random.default_rng(0).poisson(800, (20, 56))
    means = fit_histories(np.where(np.arange(56) >= 50, counts, np.nan)).means[:, -7:]
    np.testing.assert_allclose(means.mean(axis=0)[steps], 800, rtol=0.1)


@pytest.mark.parametrize(
    ("steps", "value"), [([30], -1), ([49, 50], 0)], ids=["return", "unmarked_outage"]
)
def test_a_few_unusual_values_keep_the_level_and_the_profile(steps, value):
    history = np.random.default_rng(0).poisson(3000 * FACTORS[:56], (20, 56))
    history[:, steps] = value
    actual = fit_histories(history).means[:, -14:].mean(axis=0)
    np.testing.assert_allclose(actual, 3000 * FACTORS[56:], rtol=0.1)


def test_sharp_annual_peak_is_left_to_the_network(tmp_path):
    targets = np.random.default_rng(0).poisson(np.where(DAYS % 365 // 30 == 5, 150, 50), (20, 730))
    features = open_task(create_spec(tmp_path, write_lanes(tmp_path, targets))).features
    assert features.pooled_baseline.annual_cycle == ()


@pytest.mark.parametrize("factor", [1, 0.45])
def test_mean_reads_earlier_contexts_only_if_the_table_has_kept_its_level(tmp_path, factor):
    targets = np.random.default_rng(0).poisson(np.where(DAYS < 660, 0.5, 0.5 * factor), (200, 730))
    features = open_task(create_spec(tmp_path, write_lanes(tmp_path, targets))).features
    assert features.pooled_baseline.has_steady_levels == (factor == 1)


def test_mean_ignores_earlier_contexts_that_contradict_the_newest():
    baseline = PooledBaseline((1.0,) * 7, 0.001, 1e-6)
    features = FeatureSpec(NAMED_FREQUENCIES["day"], 7, 56, 14, (), (), pooled_baseline=baseline)
    history = np.float32([np.arange(168) % 5 == 0] * 2)
    history[:, 40] = 4, 1000
    indices, targets = np.zeros(2, np.int64), np.zeros((2, 14), np.float32)
    earlier = Windows(indices, indices, history, targets, targets[:, :0], [], [], indices < 0)
    windows, quantiles = replace(earlier, history=history[:, -56:]), np.zeros((2, 14, 3), "f4")
    means = estimate_means(features, windows, quantiles, (0.1, 0.5, 0.9), earlier)
    assert means.mean(axis=1) == pytest.approx([0.22, 11 / 56], rel=0.05)
