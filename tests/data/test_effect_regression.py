"""The regression finds the true effects on uneven Poisson lanes, no others, and the same bits."""

import os
import subprocess
import sys

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import create_spec, open_task

from gradcode.common.hashing import compute_digest
from gradcode.dataset.windows import Windows
from gradcode.tasks.forecaster.effects import CovariateEffects, EffectTerm

DAYS = np.arange(730)
IS_HOLIDAY = np.isin(DAYS % 365, [0, 17, 120, 194, 358, 359])
WEEKDAY_FACTORS = np.array([1.2, 1.15, 1.1, 1.1, 1.0, 0.35, 0.1])


def write_lanes(directory, targets, **covariates):
    lanes, days = np.indices(targets.shape).reshape(2, -1)
    columns = {"unique_id": lanes, "ds": np.datetime64("2024-01-01") + days, "y": targets.ravel()}
    columns |= {name: np.broadcast_to(x, targets.shape).ravel() for name, x in covariates.items()}
    pq.write_table(pa.table(columns), directory / "table.parquet")
    return directory / "table.parquet"


def fit_effects(directory, targets, **covariates):
    table = write_lanes(directory, targets, **covariates)
    spec = create_spec(directory, table, future_columns=tuple(covariates))
    return open_task(spec).features.covariate_effects


def draw_lanes(seed, factors, lane_count=400, shock_deviation=0.0):
    """factors has the holiday's factor for each lag. The busiest lanes have random indices."""
    generator = np.random.default_rng(seed)
    rates = 3 / np.arange(1, lane_count + 1) ** 0.75
    rates[:3] = 1500, 900, 600
    day_factors = WEEKDAY_FACTORS[DAYS % 7] * (1 + 0.25 * np.sin(DAYS / 58))
    day_factors *= generator.lognormal(0, shock_deviation, len(DAYS))
    for lag, factor in factors.items():
        day_factors *= np.where(np.roll(IS_HOLIDAY, lag), factor, 1)
    return generator.poisson(np.outer(generator.permutation(rates), day_factors))


@pytest.mark.parametrize(
    "factors", [{0: 0.15}, {0: 3}, {0: 0.4, 1: 1.3, -1: 0.8}, {1: 1.5}], ids=str
)
def test_mostly_sparse_lanes_get_exactly_the_true_terms(tmp_path, factors):
    effects = fit_effects(tmp_path, draw_lanes(0, factors), holiday=1 * IS_HOLIDAY)
    ratios = {term.lag: term.values[1] / term.values[0] for term in effects.terms}
    assert ratios == pytest.approx(factors, rel=0.06)
    assert not any(term.series_values for term in effects.terms)


@pytest.mark.parametrize("seed", range(3))
def test_shocks_that_all_lanes_share_give_a_rare_flag_no_effect(tmp_path, seed):
    targets = draw_lanes(seed, {}, lane_count=40, shock_deviation=0.2)
    assert fit_effects(tmp_path, targets, rare=1 * np.isin(DAYS, [100, 400])) is None


def test_a_few_negative_targets_keep_the_factors(tmp_path):
    targets = 0.37 * draw_lanes(0, {0: 0.4}, lane_count=40)
    targets[np.random.default_rng(1).random(targets.shape) < 0.005] *= -1
    effects = fit_effects(tmp_path, targets, holiday=1 * IS_HOLIDAY)
    [term] = effects.terms
    assert effects.form == "factor"
    assert term.values[1] / term.values[0] == pytest.approx(0.4, rel=0.15)


def test_one_holiday_in_a_wrong_unit_keeps_the_factors(tmp_path):
    targets = draw_lanes(0, {0: 0.2}, lane_count=40)
    targets[:, 485] *= 1000
    assert fit_effects(tmp_path, targets, holiday=1 * IS_HOLIDAY).form == "factor"


def test_busy_context_refutes_a_closure_and_one_sparse_shipment_does_not():
    term = EffectTerm(0, 0, (0, 1), (1, 0.001), 0)
    effects = CovariateEffects("factor", (term,), season_length=7, tests_refutations=True)
    flags = np.float32(np.tile(np.isin(np.arange(70), [20, 30, 60]), (2, 1, 1)))
    history = np.float32([9 + np.arange(56) % 3, 3 * (np.arange(56) % 4 == 0)])
    indices, targets = np.arange(2), np.zeros((2, 14), np.float32)
    windows = Windows(indices, indices, history, targets, flags, [[], []], ["a", "b"], indices < 0)
    assert effects.compute_checked_values(windows)[:, 60] == pytest.approx([1, 0.001])


FIT_PROGRAM = """
import sys, tempfile
from pathlib import Path
from data.test_effect_regression import compute_fit_digest
with tempfile.TemporaryDirectory() as directory:
    print(compute_fit_digest(Path(directory)))
"""


def compute_fit_digest(directory):
    """The table comes from integers, so that it has the same bits on every machine."""
    numbers = np.random.PCG64(0).random_raw((3, 12, len(DAYS))).astype(np.uint16).astype(int)
    flags, prices = 1 * (numbers[0] % 10 == 0), 20 + numbers[1] % 20
    targets = (900 + numbers[2] % 200) * (2 + flags * (1 + DAYS % 7 // 5)) // prices
    targets[0] *= 1 + flags[0]
    targets = targets * (200 + abs(DAYS % 365 - 182)) // 200
    table = write_lanes(directory, targets, flag=flags, price=prices)
    task = open_task(create_spec(directory, table, future_columns=("flag", "price")))
    effects, batch = task.features.covariate_effects, task.load_batch(1, 0)
    assert task.features.pooled_baseline.annual_cycle
    assert any(term.series_values for term in effects.terms)
    assert any(term.moderator for term in effects.terms)
    return compute_digest(msgspec.json.encode([task.features, batch], enc_hook=np.ndarray.tobytes))


def test_fits_and_batches_have_the_same_bits_without_vector_instructions(tmp_path):
    features = " ".join(np._core._multiarray_umath.__cpu_dispatch__)
    variables = {"NPY_DISABLE_CPU_FEATURES": features, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", FIT_PROGRAM]
    output = subprocess.check_output(command, env=os.environ | variables, text=True)
    assert output.strip() == compute_fit_digest(tmp_path)
