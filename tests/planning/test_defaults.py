"""The schedule and the batch that a job gets from its length and its fleet."""

import pytest

from gradcode.client.submission import merge_stored_config
from gradcode.job_file import load_job_config, load_job_settings
from gradcode.schema.defaults import list_setting_warnings
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.schema.records import JobRecord


def create_spec(worker_count, *overrides):
    inputs = JobInputs("", (Region("weights", 10**6),), "")
    return create_job_spec("job", load_job_config(None, overrides), inputs, worker_count)


@pytest.mark.parametrize(("step_count", "expected"), [(10, 180), (200, 180), (5000, 4980)])
def test_rate_decays_until_the_last_step_of_a_long_job(step_count, expected):
    assert create_spec(16, f"training.steps={step_count}").config.training.decay_steps == expected


@pytest.mark.parametrize(("worker_count", "expected"), [(16, 2048), (64, 2048), (480, 15360)])
def test_batch_grows_with_a_large_fleet(worker_count, expected):
    spec = create_spec(worker_count)
    assert spec.config.training.batch_size == expected
    assert spec.get_sample_count(spec.shard_count - 1) >= 128
    assert list_setting_warnings(spec.config.training, worker_count, 11 * spec.shard_count) == []


def test_resumed_job_keeps_its_schedule_and_batch():
    stored = create_spec(480, "training.steps=1000")
    config = merge_stored_config(
        JobRecord(stored, 1, 1), load_job_settings(None, ["training.steps=3000"])
    ).training
    assert (config.steps, config.decay_steps, config.batch_size) == (3000, 980, 15360)


@pytest.mark.parametrize(
    ("worker_count", "overrides", "expected"),
    [
        (480, ["training.batch_size=2048"], "occupy at most 88 of 480 workers"),
        (16, ["training.steps=5000", "training.decay_steps=180"], "from step 200 of 5000"),
    ],
)
def test_wasteful_setting_is_kept_and_gets_a_warning(worker_count, overrides, expected):
    spec = create_spec(worker_count, *overrides)
    [warning] = list_setting_warnings(spec.config.training, worker_count, 11 * spec.shard_count)
    assert expected in warning
