"""Versions that share one vector of moments have the bits of those that each have their own."""

import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace
from numerics_fixtures import apply_total, create_spec

from gradcode.schema.job import OptimizerSettings, Region
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.training import optimizer
from gradcode.training.numerics import Numerics
from gradcode.training.step_builder import StepBuilder

SGD = OptimizerSettings("sgd", momentum=0.9, is_nesterov=True, is_decay_decoupled=False)
REGIONS = [
    Region("embedding", 24 * 300, 24),
    Region("conditional", 5000, is_conditional=True),
    Region("sgd", 5000, optimizer=SGD),
    *(Region(f"layer{index}", 4000 + 10 * index) for index in range(20)),
]


class Chain:
    """Applies each step with shared moments and without, and compares the results."""

    def __init__(self, monkeypatch, revision=JOB_REVISION, has_single_vector=True, **training):
        regions = REGIONS if revision > 3 else REGIONS[:1] + REGIONS[3:]
        spec = create_spec(regions, weight_decay=0.1, warmup_steps=1, **training)
        self.reference = Numerics(spec := replace(spec, revision=revision))
        monkeypatch.setattr(optimizer, "MIN_SHARED_MOMENT_BYTES", 0)
        if has_single_vector:
            monkeypatch.setattr(optimizer, "MIN_SINGLE_MOMENT_BYTES", 0)
        else:
            monkeypatch.setattr("gradcode._native.pool.MIN_POOLED_SIZE", 0)
        self.numerics, self.rng = Numerics(spec), np.random.default_rng(0)
        self._expected = weakref.WeakKeyDictionary()

    def create_state(self):
        weights = self.rng.standard_normal(self.numerics.layout.parameter_count, np.float32)
        state = self.numerics.create_state(weights, weights)
        self._expected[state] = self.reference.create_state(weights, weights)
        return state

    def create_child(self, parent):
        """Each step has other ranges, which several threads apply."""
        layout, rng = self.numerics.layout, self.rng
        total = rng.integers(-300, 300, layout.padded_length, np.int32)
        if parent.version % 2:  # The conditional region is skipped.
            total[layout.offsets[1] : layout.offsets[2]] = 0
        scales = np.full(self.numerics.scale_count, 0.01, np.float32)
        builder = StepBuilder(self.numerics, parent, "parent", scales)
        ranges = layout.split_slices(int(rng.integers(1, 6)))
        terms = [[layout.gather_segments(total, segments)] for segments in ranges]
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(builder.apply_range, ranges, terms))
        child = builder.finish()
        expected = apply_total(self.reference, self._expected[parent], total, scales)
        assert child.weights_id == expected.weights_id
        self._expected[child.state] = expected.state
        return child.state

    def check_states(self, states):
        for state in states:
            expected = self.reference.encode_state(self._expected[state])
            assert b"".join(self.numerics.encode_state(state)) == b"".join(expected)


def count_vectors(states):
    return len({id(state.moments._vector) for state in states})


@pytest.mark.parametrize(
    "settings",
    [{}, {"max_gradient_norm": 1}, {"revision": 3}, {"revision": 3, "optimizer": "sgd"}],
    ids=["default", "clipped", "ungated", "ungated_sgd"],
)
def test_random_saves_and_refusals_leave_every_referenced_version_intact(monkeypatch, settings):
    chain = Chain(monkeypatch, **settings)
    states, refused = [chain.create_state()], []
    for _ in range(40):
        if (action := chain.rng.integers(5)) == 0 and len(states) > 1:
            refused = [states.pop()]
        elif action == 1 or len(states) == 4:
            states, refused = states[-max(len(states) - 1, 1) :], []
        states.append(chain.create_child(states[-1]))
        assert count_vectors(states) == 1
        if chain.rng.integers(3) == 0:
            chain.check_states([*states, *refused][::-1])
    chain.check_states(states)


def test_the_weights_of_a_version_are_freed_once_the_vector_has_passed_it(monkeypatch):
    chain = Chain(monkeypatch)
    saved = chain.create_child(parent := chain.create_state())
    weights, candidate = weakref.ref(parent.weights), chain.create_child(saved)
    assert not saved.moments.has_obsolete_steps()
    del parent
    assert saved.moments.has_obsolete_steps() and weights() is not None
    saved.moments.apply_obsolete_steps()
    assert not saved.moments.has_obsolete_steps() and weights() is None
    chain.check_states([saved, candidate])


def test_an_old_version_that_stays_referenced_retains_no_later_weights(monkeypatch):
    """A snapshot that is being written does this. The later versions get another vector."""
    chain = Chain(monkeypatch)
    state, weights = (old_state := chain.create_state()), []
    for version in range(1, optimizer.MAX_REPLAYED_STEP_COUNT + 3):
        assert not any(reference() is not None for reference in weights[: version - 2])
        state = chain.create_child(state)
        weights.append(weakref.ref(state.weights))
        is_shared = version <= optimizer.MAX_REPLAYED_STEP_COUNT
        assert count_vectors([old_state, state]) == (1 if is_shared else 2)
    chain.check_states([old_state, state])


def test_threads_read_versions_while_another_advances_the_vector(monkeypatch):
    chain = Chain(monkeypatch)
    states = [chain.create_state()]
    with ThreadPoolExecutor(3) as executor:
        for _ in range(10):
            states = [*states[-2:], chain.create_child(states[-1])]
            futures = [executor.submit(chain.check_states, [state]) for state in states]
            states[0].moments.apply_obsolete_steps()
            for future in futures:
                future.result()


def test_four_versions_have_their_own_vectors_and_a_fifth_shares_that_of_its_parent(monkeypatch):
    chain = Chain(monkeypatch, has_single_vector=False)
    states = [chain.create_state()]
    for _ in range(6):
        states = states[-3:]
        states.append(chain.create_child(states[-1]))
        assert count_vectors(states) == len(states)
    states.append(chain.create_child(states[-1]))
    assert count_vectors(states) == 4 and count_vectors(states[-2:]) == 1
    chain.check_states(states)


@pytest.mark.parametrize("settings", [{}, {"max_gradient_norm": 1}], ids=["default", "clipped"])
def test_four_vectors_serve_three_unsaved_steps_with_refusals_and_snapshots(monkeypatch, settings):
    chain = Chain(monkeypatch, has_single_vector=False, **settings)
    states, snapshots, counts, replay_counts = [chain.create_state()], [], set(), set()
    for index in range(40):
        if index % 5 == 0:
            snapshots = [states[0]] if index % 10 else []
        if (action := chain.rng.integers(6)) == 0 and len(states) > 1:
            states.pop()
        elif action == 1 or len(states) == 4:
            states = states[-max(len(states) - chain.rng.integers(1, 3), 1) :]
        states[0].moments.apply_obsolete_steps()
        states.append(chain.create_child(states[-1]))
        replay_counts.add(states[-1].moments.count_replayed_steps())
        counts.add(count_vectors([*snapshots, *states]))
        chain.check_states([*snapshots, *states][::-1])
    assert max(counts) == 4 and replay_counts > {0}
