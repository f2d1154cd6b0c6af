"""No version of a seeded sweep over the forecaster's settings exceeds its bound against float64.

GRADCODE_BOUND_SEED_COUNT sets the number of seeds. From seed 8, models have up to 10M parameters.
"""

import os
from random import Random

import numpy as np
import pytest
from data.data_fixtures import get_date, open_task, run_command, write_csv
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.tasks.registry import prepare_inputs
from gradcode.training import chain
from gradcode.training.numerics import Numerics

QUICK_SEED_COUNT = 8
SEED_COUNT = int(os.environ.get("GRADCODE_BOUND_SEED_COUNT", QUICK_SEED_COUNT))


def write_history(directory, kind):
    if kind == "synthetic":
        run_command("generate", directory / "history.parquet", "--series", 600, "--days", 400)
        return directory / "history.parquet"
    if kind == "opposite":  # Equal contexts, with targets far below and far above them.
        targets = np.array([[10, 10, 1], [10, 10, 100]] * 4)
        rows = [(series, day, int(y)) for (series, day), y in np.ndenumerate(targets)]
        return write_csv(directory / "history.csv", rows)
    generator, shape = np.random.default_rng(0), (20, 400)
    targets = {
        "sparse": generator.random(shape) < 0.02,
        "constant": np.broadcast_to(generator.integers(1, 200, (20, 1)), shape),
        "heavy_tail": generator.pareto(0.7, shape).round(),
    }[kind]
    rows = [(series, get_date(day), int(y)) for (series, day), y in np.ndenumerate(targets)]
    return write_csv(directory / "history.csv", rows)


def measure_max_error_ratio(
    directory, kind, settings, step_count, revision=JOB_REVISION, resumed_version=0
):
    """Return the largest error of any segment after resumed_version, divided by its bound."""
    settings = settings | {"data.path": write_history(directory, kind)}
    config = load_job_config(None, [f"{key}={value}" for key, value in settings.items()])
    spec = create_job_spec("job", config, prepare_inputs(config, directory / "inputs"), 16)
    spec = replace(spec, revision=revision).switch_to_float32(resumed_version)
    task, numerics, max_ratio = open_task(spec), Numerics(spec), 0
    checkpoint, layout = chain.create_checkpoint(numerics, task), numerics.layout
    with threadpool_limits(1):
        for version in range(1, step_count + 1):
            payload = chain.compute_step(numerics, task, checkpoint).payload
            errors = chain.compute_reference_gradient(numerics, task, checkpoint.state)
            errors -= numerics.dequantize(payload.total, version, payload.scales)
            norms = np.sqrt(np.add.reduceat(errors * errors, layout.weight_offsets[:-1]))
            bounds = 1.3 * payload.scales * np.sqrt(spec.shard_count * layout.lengths / 12)
            if version > resumed_version:
                max_ratio = np.maximum(max_ratio, np.max(norms / bounds))
            checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    return max_ratio


@pytest.mark.long
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_bound_holds_for_random_settings(tmp_path, seed):
    random = Random(seed)
    sizes = [30_000, 300_000] + [500_000, 2_000_000, 10_000_000] * (seed >= QUICK_SEED_COUNT)
    settings = {
        "seed": seed,
        "model.parameters": random.choice(sizes),
        "training.learning_rate": random.choice([0.002, 0.03, 0.1, 0.3, 1]),
        "training.batch_size": random.choice([8, 16, 64, 256]),
        "training.weight_decay": random.choice([0, 0, 0.1]),
        "compression.prime": random.choice([61, 251, 4093]),
    }
    kind = random.choice(["synthetic", "sparse", "constant", "heavy_tail"])
    assert measure_max_error_ratio(tmp_path, kind, settings, 120) <= 1, (kind, settings)


@pytest.mark.long
def test_bound_holds_at_a_learning_rate_that_leaves_few_active_units(tmp_path):
    settings = {"model.parameters": 500_000, "training.learning_rate": 0.1}
    settings["training.batch_size"] = 64
    assert measure_max_error_ratio(tmp_path, "synthetic", settings, 200) <= 1


@pytest.mark.parametrize("prime", [251, 4093])
@pytest.mark.parametrize(
    ("precision", "resume"), [("mixed", ()), ("mixed", (3, 2)), ("float32", (3, 2))], ids=str
)
def test_bound_holds_for_a_table_whose_samples_cancel(tmp_path, prime, precision, resume):
    settings = {
        "model.precision": precision,
        "data.time_format": "integer",
        "data.horizon": 1,
        "data.season_length": 1,
        "model.context_length": 1,
        "model.parameters": 30_000,
        "model.quantiles": [0.5],
        "training.batch_size": 4,
        "coding.shards_per_group": 2,
        "compression.prime": prime,
    }
    assert measure_max_error_ratio(tmp_path, "opposite", settings, 40, *resume) <= 1


def test_bound_holds_for_a_new_job_that_sets_precision_int16(tmp_path):
    settings = {"model.parameters": 300_000, "model.precision": "int16", "compression.prime": 4093}
    assert measure_max_error_ratio(tmp_path, "synthetic", settings, 10) <= 1


@pytest.mark.parametrize("revision", [1, 3])
def test_bound_holds_for_a_resumed_int16_job(tmp_path, revision):
    settings = {"model.parameters": 300_000, "model.precision": "int16", "compression.prime": 4093}
    assert measure_max_error_ratio(tmp_path, "synthetic", settings, 12, revision, 2) <= 1
