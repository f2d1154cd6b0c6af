"""How many vectors of weights a coordinator holds for a model with a single vector of moments."""

from unittest.mock import Mock

import numpy as np
import pytest
from numerics_fixtures import create_spec

from gradcode.compression.packing import pack_integers
from gradcode.protocol.messages import OwnerPlan, RouteOrder, SliceRoute, StepContext, Total
from gradcode.protocol.owner.core import OwnerCore
from gradcode.schema.job import Region
from gradcode.training import optimizer
from gradcode.training.chain import Checkpoint
from gradcode.training.numerics import Numerics

PARAMETER_COUNT = 1 << 18  # The smallest vector that ArrayPool counts.
REGIONS = [Region(name, PARAMETER_COUNT // 2) for name in ("first", "second")]


class Follower:
    """Receives whole totals. Its executors run only in run_tasks."""

    def __init__(self):
        self.numerics, self.tasks = Numerics(create_spec(REGIONS)), []
        weights = np.ones(PARAMETER_COUNT, np.float32)
        self.saved = Checkpoint(self.numerics.create_state(weights, weights), "initial")
        self.numerics.optimizer.reserve_states()
        environment = Mock(get_time=lambda: 0.0, submit=lambda _, *task: self.tasks.append(task))
        environment.stage_payload = environment.cancel_frames = lambda *_: None
        self.owner = OwnerCore(environment, self.numerics, "follower", lambda: self.saved)
        self.pool = self.numerics.optimizer._weight_pool

    def run_tasks(self):
        while self.tasks:
            function, callback = self.tasks.pop(0)
            callback(function())

    def get_candidate(self, version):
        return self.owner.steps[bytes([version])].candidate

    def receive_step(self, version, slice_indexes=(0, 1)):
        step_id = bytes([version])
        is_parent_saved = version - 1 == self.saved.state.version
        parent_id = (self.saved if is_parent_saved else self.get_candidate(version - 1)).weights_id
        scales = np.full(self.numerics.scale_count, 0.01, np.float32).tobytes()
        context = StepContext("job", version, parent_id, scales, b"")
        parent, bounds = (bytes([version - 1]), 0), self.numerics.optimizer.split_slices(2)
        live_steps, route = (*self.owner.steps, step_id), SliceRoute(0, "leader", {0: ("relay",)})
        self.owner.handle_order(OwnerPlan(step_id, context, parent, bounds, live_steps, {}, ()))
        self.owner.handle_order(RouteOrder(step_id, 0, (route, route)))
        for index in slice_indexes:
            self.receive_total(version, index)

    def receive_total(self, version, index):
        step_id = bytes([version])
        length = self.numerics.layout.get_length(self.owner.steps[step_id].segments[index])
        total = pack_integers(np.full(length, version, np.int32))
        self.owner.handle_total("leader", Total(step_id, index, 0), total)
        self.run_tasks()

    def save_version(self, version):
        candidate = self.get_candidate(version)
        self.saved = Checkpoint(candidate.state, candidate.weights_id)
        self.owner.keep_saved_parents()
        self.run_tasks()

    def free_obsolete_steps(self):
        for _ in range(2):  # The second tick starts the steps that have waited.
            self.owner.handle_tick()
            self.run_tasks()


@pytest.fixture
def follower(monkeypatch):
    monkeypatch.setattr(optimizer, "MIN_SHARED_MOMENT_BYTES", 0)
    monkeypatch.setattr(optimizer, "MIN_SINGLE_MOMENT_BYTES", 0)
    follower = Follower()
    follower.receive_step(1)
    follower.receive_step(2)
    return follower


def test_third_unsaved_step_waits_for_the_vector_that_a_save_releases(follower):
    follower.receive_step(3)
    assert follower.pool.used_count == 3
    follower.save_version(1)  # The moments still refer to the weights of version 0.
    assert follower.pool.used_count == 3 and follower.get_candidate(3) is None
    follower.free_obsolete_steps()
    assert follower.pool.used_count == 3 and follower.get_candidate(3)


def test_child_of_the_saved_version_waits_until_the_obsolete_steps_are_applied(follower):
    follower.save_version(1)
    follower.owner.handle_tick()
    delayed_tasks, follower.tasks = follower.tasks, []
    follower.save_version(2)
    follower.receive_step(3)
    assert follower.pool.used_count == 3 and follower.get_candidate(3) is None
    follower.tasks = delayed_tasks
    follower.free_obsolete_steps()
    assert follower.pool.used_count == 2 and follower.get_candidate(3)


def test_total_that_ends_a_wait_before_the_next_tick_also_starts_the_earlier_slices(follower):
    follower.receive_step(3, slice_indexes=[0])
    follower.save_version(1)
    follower.saved.state.moments.apply_obsolete_steps()
    follower.receive_total(3, 1)
    assert follower.get_candidate(3)


def test_vector_that_a_validation_holds_delays_no_step_and_is_freed_afterwards(follower):
    validated_weights = follower.saved.state.weights
    for version in 3, 4:
        follower.receive_step(version)
        follower.save_version(version - 2)
        follower.free_obsolete_steps()
        assert follower.pool.used_count == 4 and follower.get_candidate(version)
    del validated_weights
    assert follower.pool.used_count == 3 and not follower.pool._idle


def test_version_that_is_built_from_its_payload_releases_its_vector(follower):
    follower.owner.drop_version(2)
    assert follower.pool.used_count == 2 and follower.get_candidate(1)


def test_smaller_model_builds_every_unsaved_step():
    follower = Follower()
    for version in range(1, 6):
        follower.receive_step(version)
        assert follower.get_candidate(version)
