"""data.open_column masks closed time steps, and forecasts them as zero."""

import numpy as np
import pytest
from data.data_fixtures import (
    create_spec,
    get_date,
    open_task,
    read_csv,
    write_csv,
)
from data.test_covariate_effects import (
    DEMAND,
    FLAGS,
    HORIZON,
    NOISE,
    compute_forecasts,
    compute_wape,
    create_table_spec,
    judge_weights,
)

from gradcode.errors import InputError


def create_closure_spec(directory, flags, targets):
    return create_table_spec(directory, flags, targets, open_column="x")


def build_reopening_flags():
    flags = 1 - FLAGS
    flags[0, -HORIZON - 60 : -HORIZON] = 0
    return flags


def test_closed_days_are_zero_in_every_quantile_despite_their_targets(tmp_path):
    targets = DEMAND * np.where(FLAGS, 0.6, 1)
    spec = create_closure_spec(tmp_path, 1 - FLAGS, targets * NOISE)
    forecasts, weights = compute_forecasts(spec, tmp_path)
    assert compute_wape(forecasts, DEMAND * (1 - FLAGS)) < 0.07
    upper_quantiles = np.array([row["q90"] for row in read_csv(tmp_path / "forecast.csv")], float)
    np.testing.assert_array_equal(upper_quantiles == 0, FLAGS[:, -HORIZON:].ravel())
    assert judge_weights(spec, weights)[0].result == "passed"


def test_undeclared_reopening_is_refused_by_the_job_and_by_predict(tmp_path):
    flags, message = build_reopening_flags(), "series '0'.*set data.open_column"
    with pytest.raises(InputError, match=message):
        create_table_spec(tmp_path, flags, DEMAND * flags)
    create_table_spec(tmp_path, flags, DEMAND * flags, open_column="")
    earlier_spec = create_table_spec(tmp_path / "earlier", 1 - FLAGS, DEMAND * (1 - FLAGS))
    with pytest.raises(InputError, match=message):
        compute_forecasts(earlier_spec, tmp_path, 1)


def test_model_of_revision_4_infers_a_reopening(tmp_path):
    flags = build_reopening_flags()
    spec = create_table_spec(tmp_path, flags, DEMAND * flags, revision=4)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], (DEMAND * flags)[:1]) < 0.15


def test_series_that_reopens_after_a_whole_context_is_forecast_like_earlier_ones(tmp_path):
    flags = 1 - FLAGS
    flags[1, 200:270] = flags[2, 300:370] = flags[0, -HORIZON - 60 : -HORIZON] = 0
    spec = create_closure_spec(tmp_path, flags, 100 * flags * NOISE)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], 100 * flags[:1]) < 0.15


@pytest.mark.long
def test_series_that_is_nonzero_throughout_a_shared_closure_keeps_its_level(tmp_path):
    flags = 1 - FLAGS[0]
    flags[-HORIZON - 80 : -HORIZON], flags[-HORIZON:] = 0, 1
    targets = np.tile(DEMAND * NOISE, (52, 1))
    targets[1:] *= flags
    targets[8, flags == 0] = 1
    rows = [
        (f"{series:03}", get_date(day), y if day < 500 else "", flags[day])
        for (series, day), y in np.ndenumerate(targets)
    ]
    table = write_csv(tmp_path / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(tmp_path, table, open_column="x")
    assert not open_task(spec).features.has_seasonal_baseline
    forecasts = compute_forecasts(spec, tmp_path)[0].reshape(416, -1)
    np.testing.assert_allclose(forecasts.mean(axis=1), targets[:, -HORIZON:].mean(axis=1), rtol=0.2)


def test_first_series_that_reopens_is_forecast_at_its_former_level(tmp_path):
    flags = build_reopening_flags()
    spec = create_closure_spec(tmp_path, flags, DEMAND * flags)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], (DEMAND * flags)[:1]) < 0.15


def forecast_reopening(directory, closed_length, absent_days=(), missing="mask"):
    """Return the mean forecast of a series of level 1000. Other series have reopened at 100."""
    flags = 1 - FLAGS
    flags[1, 200:270] = flags[2, 300:370] = flags[0, -HORIZON - closed_length : -HORIZON] = 0
    flags[0, -HORIZON:] = 1
    rows = [
        (series, get_date(day), (100 if series else 1000) * flag if day < 500 else "", flag)
        for (series, day), flag in np.ndenumerate(flags)
        if series or day not in absent_days
    ]
    table = write_csv(directory / "table.csv", rows, ("unique_id", "ds", "y", "x"))
    spec = create_spec(directory, table, open_column="x", missing=missing)
    return compute_forecasts(spec, directory)[0][0].mean()


@pytest.mark.parametrize("missing", ["zero", "mask"])
@pytest.mark.parametrize("absent_day", [430, 480], ids=["before_context", "in_context"])
def test_absent_row_does_not_end_a_closure(tmp_path, absent_day, missing):
    assert forecast_reopening(tmp_path, 150, [absent_day], missing) == pytest.approx(1000, rel=0.2)


def test_series_that_was_never_open_has_no_level(tmp_path):
    assert forecast_reopening(tmp_path, 63, range(437)) == 0


def test_series_that_reopens_after_eight_contexts_is_forecast_at_its_former_level(tmp_path):
    assert forecast_reopening(tmp_path, 450) == pytest.approx(1000, rel=0.2)


@pytest.mark.parametrize("age", [3, 50])
def test_nonzero_target_does_not_end_a_closure(tmp_path, age):
    flags = 1 - FLAGS
    flags[0, -HORIZON - 90 : -HORIZON] = 0
    targets = DEMAND * flags
    targets[0, -HORIZON - age] = 3
    spec = create_closure_spec(tmp_path, flags, targets)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.15


@pytest.mark.long
@pytest.mark.parametrize(
    ("days", "target"),
    [(slice(6, 410, 7), 3), (slice(200, 260), 3), (slice(365, 410), 5)],
    ids=["weekday", "earlier_closure", "start_of_closure"],
)
def test_small_targets_on_earlier_closed_days_do_not_prevent_a_reopening(tmp_path, days, target):
    flags = 1 - FLAGS
    flags[0, days] = flags[0, 410:500] = 0
    targets = DEMAND * flags
    targets[0, days] = target
    spec = create_closure_spec(tmp_path, flags, targets)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.15


@pytest.mark.parametrize(
    ("first_day", "is_in_training"),
    [(0, False), (410, False), (0, True)],
    ids=["always_closed", "launched_in_closure", "always_closed_in_training"],
)
def test_series_that_is_nonzero_only_in_closures_keeps_its_level(
    tmp_path, first_day, is_in_training
):
    flags, targets = 1 - FLAGS, DEMAND * (1 - FLAGS)
    spec = create_closure_spec(tmp_path / "training", flags, targets)
    flags[0], targets[0, :first_day], targets[0, first_day:] = 1, 0, 1000
    flags[0, first_day:-HORIZON] = 0
    forecast_spec = create_closure_spec(tmp_path, flags, targets)
    forecasts, _ = compute_forecasts(forecast_spec if is_in_training else spec, tmp_path)
    assert compute_wape(forecasts[:1], targets[:1]) < 0.15


def test_series_that_reopens_in_a_table_of_offsets_is_forecast_at_its_former_level(tmp_path):
    flags = build_reopening_flags()
    targets = np.vstack([1000 * flags[:1], 100 * flags[1:] - 50])
    spec = create_closure_spec(tmp_path, flags, targets)
    assert compute_wape(compute_forecasts(spec, tmp_path)[0][:1], targets[:1]) < 0.15


@pytest.mark.parametrize(("closure_count", "lags"), [(3, []), (40, [1])])
def test_day_after_a_closure_has_a_shared_effect_only_with_many_closures(
    tmp_path, closure_count, lags
):
    is_closed = np.zeros(FLAGS.shape, int)
    is_closed[0, 100 : 100 + 9 * closure_count : 9] = 1
    targets = DEMAND * (1 - is_closed) * (1 + 3 * np.roll(is_closed, 1, axis=1))
    spec = create_closure_spec(tmp_path, 1 - is_closed, targets)
    effects = open_task(spec).features.covariate_effects
    assert [term.lag for term in (effects.terms if effects else ())] == lags
