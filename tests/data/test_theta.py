"""Small weekly and coarser tables blend the network's forecast with the Theta method's."""

import numpy as np
import pytest
from data.data_fixtures import create_spec, open_task, write_csv

from gradcode.tasks.forecaster.theta import blend_theta, forecast_theta


@pytest.mark.parametrize("profile", [[1], [0.7, 1, 1.3], [0.5, 1, 1.5, 1]], ids=len)
def test_theta_continues_a_trend_and_a_season_after_absent_values(profile):
    means = (100 + np.arange(54)) * np.resize(profile, 54)
    history = np.float32([means[:48], np.where(np.arange(48) < 24, np.nan, means[:48])])
    forecasts = forecast_theta(history, len(profile), 6)
    np.testing.assert_allclose(forecasts, [means[48:]] * 2, rtol=0.02)


def test_blend_stays_inside_the_interval_and_skips_a_history_with_a_zero():
    history = np.float32([[104] * 8, [500] * 8, [500] * 7 + [0]])
    quantiles = np.tile(np.float32([90, 100, 110]), (3, 1, 1))
    blend_theta(history, 1, quantiles, 1)
    np.testing.assert_allclose(quantiles[:, 0], [[92, 102, 112], [95, 105, 115], [90, 100, 110]])


@pytest.mark.parametrize(
    ("step", "is_pooled"),
    [(np.timedelta64(1, "D"), True), (np.timedelta64(3, "M"), False)],
    ids=["daily", "quarterly"],
)
def test_only_short_seasons_get_the_pooled_baseline(tmp_path, step, is_pooled):
    """The quarterly context has four seasons too, but its trend matters more than its noise."""
    rows = [("a", np.datetime64("2000-01") + step * index, 100 + index) for index in range(80)]
    task = open_task(create_spec(tmp_path, write_csv(tmp_path / "table.csv", rows), horizon=8))
    assert (task.features.pooled_baseline is not None) == is_pooled
    assert task.features.blends_theta != is_pooled
    [(_, windows, forecasts), *_] = task.iterate_validation_forecasts(0 * task.create_weights())
    np.testing.assert_allclose(forecasts[:, :, 1], windows.targets, rtol=0.1)


def test_blend_needs_three_seasons_of_a_known_length(tmp_path):
    history, quantiles = np.float32([[np.nan] + [500] * 11]), np.float32([[[90, 100, 110]]])
    blend_theta(history, 4, quantiles, 1)
    assert quantiles.tolist() == [[[90, 100, 110]]]
    table = write_csv(tmp_path / "table.csv", [("a", step, 1 + step % 9) for step in range(80)])
    assert not open_task(create_spec(tmp_path, table, time_format="integer")).features.blends_theta
