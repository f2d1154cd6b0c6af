"""predict and the quality gate check each series, whatever the average error is."""

import numpy as np
import pytest
from data.data_fixtures import (
    HEADER,
    create_spec,
    get_date,
    open_task,
    read_csv,
    run_command,
    write_csv,
)

from gradcode.schema.config import TrainingConfig
from gradcode.schema.quality import judge_quality
from gradcode.tasks.forecaster.network import Network

DAY_COUNT, HORIZON = 420, 14
DAYS = np.arange(DAY_COUNT + HORIZON)
WEEKDAY_VOLUMES = np.array([100, 120, 90, 110, 80, 0, 0])[DAYS % 7]


class ScriptedJob:
    """A job whose network returns forecasts[id][day], or else the target of that day."""

    def __init__(self, directory, monkeypatch):
        self._directory, self._monkeypatch = directory, monkeypatch

    def create_task(self, targets, forecasts, covariates=None, **options):
        covariates = covariates or {}
        rows = [
            (name, get_date(day), values[day] if day < DAY_COUNT else "", *cells)
            for name, values in targets.items()
            for day, *cells in zip(DAYS.tolist(), *covariates.values(), strict=True)
        ]
        self._table = write_csv(self._directory / "table.csv", rows, (*HEADER, *covariates))
        self._task = task = open_task(create_spec(self._directory / "run", self._table, **options))
        values = np.array([(targets | forecasts)[name] for name in sorted(targets)], np.float32)

        def predict_quantiles(network, weights, windows):
            days = windows.origins[:, None] - task.dataset.manifest.start + np.arange(HORIZON)
            return values[windows.series[:, None], days][:, :, None].repeat(3, axis=2)

        self._monkeypatch.setattr("gradcode.tasks.forecast_model.build_batch", lambda _, w: w)
        self._monkeypatch.setattr(Network, "predict_quantiles", predict_quantiles)
        task.export(task.create_weights(), self._directory / "model")

    def predict_rows(self, *options):
        model, output = self._directory / "model", self._directory / "out.csv"
        run_command("predict", model, "--data", self._table, "--output", output, *options)
        return read_csv(output)

    def judge_model(self):
        return judge_quality(
            TrainingConfig(), 200, self._task.evaluate(self._task.create_weights())
        )


@pytest.fixture
def job(tmp_path, monkeypatch):
    return ScriptedJob(tmp_path, monkeypatch)


def get_flags(rows):
    return {row["unique_id"]: row["flag"] for row in rows if row["flag"] != "ok"}


def get_forecasts(rows, name):
    return np.array([row["forecast"] for row in rows if row["unique_id"] == name], float)


def test_baseline_replaces_a_wrong_forecast(job, capsys):
    targets = dict.fromkeys(["high", "low", "right"], WEEKDAY_VOLUMES)
    targets["stopped"] = WEEKDAY_VOLUMES * (DAYS < DAY_COUNT - 16)
    factors = {"high": 9, "low": 0, "stopped": 0.5}
    job.create_task(targets, {name: factor * WEEKDAY_VOLUMES for name, factor in factors.items()})
    rows = job.predict_rows()
    for name, values in targets.items():
        np.testing.assert_array_equal(get_forecasts(rows, name), values[DAY_COUNT:])
    assert get_flags(rows) == dict.fromkeys(factors, "replaced")
    assert "'high', 'low', 'stopped'; a baseline replaces 3" in capsys.readouterr().err
    rows = job.predict_rows("--no-fallback")
    assert get_flags(rows) == {"high": "too_high", "low": "too_low", "stopped": "too_high"}
    assert not get_forecasts(rows, "low").any()


@pytest.mark.parametrize(("wrong_count", "expected_result"), [(3, "passed"), (4, "failed")])
def test_many_wrong_small_series_fail_the_gate(job, wrong_count, expected_result):
    targets = {f"lane{index}": WEEKDAY_VOLUMES for index in range(29)}
    targets["busy"] = np.random.default_rng(0).integers(10_000, 20_000, len(DAYS))
    job.create_task(targets, {f"lane{index}": 0 * DAYS for index in range(wrong_count)})
    verdict = job.judge_model()
    assert verdict.result == expected_result and "exceeds" not in verdict.reason
    assert f"{wrong_count} of 30 series are flagged" in verdict.reason


@pytest.mark.parametrize("period", [30, 365])
def test_learned_event_wins_its_holdout(job, period):
    volumes = 2000 * ((DAYS - DAY_COUNT - 5) % period == 0) + 10 * (period == 365)
    job.create_task(dict.fromkeys("abcd", volumes), {})
    rows = job.predict_rows()
    assert get_flags(rows) == dict.fromkeys("abcd", "too_high")
    np.testing.assert_array_equal(get_forecasts(rows, "a"), volumes[DAY_COUNT:])
    assert job.judge_model().reason.endswith(
        "4 of 4 series are flagged for a forecast far from their recent targets"
    )


def test_zero_median_of_an_intermittent_or_signed_series_is_not_flagged(job):
    generator = np.random.default_rng(0)
    targets = {f"lane{i}": 50 * (generator.random(len(DAYS)) < 0.35) for i in range(20)}
    targets["signed"] = generator.normal(0, 10, len(DAYS))
    job.create_task(targets, dict.fromkeys(targets, 0 * DAYS))
    assert get_flags(job.predict_rows()) == {}


def test_covariates_cause_no_flag_and_apply_to_the_baseline(job):
    is_promotion, is_open = DAYS % 84 < HORIZON, DAYS % 60 >= 3
    volumes = WEEKDAY_VOLUMES * np.where(is_promotion, 9, 1) * is_open
    job.create_task(
        {"right": 3 * volumes, "wrong": volumes},
        {"wrong": 0 * DAYS},
        {"promotion": 1 * is_promotion, "is_open": 1 * is_open},
        future_columns=("promotion",),
        open_column="is_open",
    )
    rows = job.predict_rows()
    assert get_flags(rows) == {"wrong": "replaced"}
    np.testing.assert_allclose(get_forecasts(rows, "wrong"), volumes[DAY_COUNT:], rtol=0.2)


def test_export_of_an_earlier_revision_keeps_its_output(job, capsys):
    job.create_task({"a": WEEKDAY_VOLUMES}, {"a": 0 * DAYS}, revision=4)
    rows = job.predict_rows()
    assert "flag" not in rows[0] and not get_forecasts(rows, "a").any()
    assert "such as 'a'; a baseline replaces 0" in capsys.readouterr().err


def test_last_shipment_of_a_sparse_series_supports_no_level_but_a_reopening_does(job):
    targets = {"sparse": 100 * np.isin(DAY_COUNT - DAYS, [44, 36, 1])}
    targets["reopened"] = 100 * ((DAYS < DAY_COUNT - 35) | (DAYS >= DAY_COUNT - 1))
    job.create_task(targets, dict.fromkeys(targets, np.full(len(DAYS), 60)))
    assert get_flags(job.predict_rows()) == {"sparse": "replaced"}
