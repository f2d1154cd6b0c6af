"""An update can be subtracted exactly, from its bytes and a few residuals."""

import numpy as np
import pytest
from msgspec.structs import replace
from numerics_fixtures import apply_total, create_spec

from gradcode.protocol.manifests import list_slices
from gradcode.schema.job import Region
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.training.numerics import Numerics

REGIONS = (Region("dense", 150_001), Region("shaped", 31_000, 0, ((300, 100), (1, 1000))))


def apply_slices(optimizer, update, weights):
    """Return the new weights and the undo records of three slices."""
    new_weights, update = np.empty_like(weights), np.frombuffer(update, np.uint8)
    records = [
        optimizer.apply_reversibly(s, optimizer.get_update_slice(update, s), weights, new_weights)
        for s in list_slices(optimizer.split_slices(3))
    ]
    return new_weights, records


@pytest.mark.parametrize("revision", [1, JOB_REVISION])
@pytest.mark.parametrize("is_in_place", [False, True])
def test_any_update_of_any_bits_is_reverted_exactly(rng, revision, is_in_place):
    numerics = Numerics(replace(create_spec(REGIONS), revision=revision))
    optimizer, count = numerics.optimizer, numerics.layout.parameter_count
    weights = np.frombuffer(rng.bytes(4 * count), np.float32).copy()
    special_values = np.array([0.0, -0.0, np.inf, -np.inf, np.nan, 1e-45, 1.0], np.float32)
    weights[::3] = rng.choice(special_values, len(weights[::3]))
    update = rng.bytes(sum(optimizer.chunk_sizes))
    new_weights, records = apply_slices(optimizer, update, weights)
    restored = new_weights if is_in_place else np.empty_like(weights)
    optimizer.revert_update(records, new_weights, restored)
    assert restored.tobytes() == weights.tobytes()


def test_a_training_step_needs_less_than_a_tenth_of_the_weights_as_residuals(rng):
    numerics = Numerics(replace(create_spec(REGIONS[:1], warmup_steps=0), revision=JOB_REVISION))
    optimizer, layout = numerics.optimizer, numerics.layout
    weights = rng.standard_normal(layout.parameter_count, np.float32) / 20
    state, scales = numerics.create_state(weights, weights), np.ones(numerics.scale_count, "f4")
    total = rng.integers(-100, 101, layout.padded_length).astype(np.int32)
    candidate = apply_total(numerics, state, total, scales)
    new_weights, records = apply_slices(optimizer, b"".join(candidate.chunks), weights)
    assert new_weights.tobytes() == candidate.state.weights.tobytes() != weights.tobytes()
    assert sum(record.residuals.nbytes for record in records) < weights.nbytes / 10
    truncated = records[0]._replace(residuals=records[0].residuals[:-1])
    with pytest.raises(ValueError, match="residuals"):
        optimizer.revert_update([truncated], new_weights, new_weights)
