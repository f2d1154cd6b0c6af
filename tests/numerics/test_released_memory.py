"""What holds a job's vectors is freed by its last reference. Nodes rarely collect cycles."""

import gc
import weakref
from unittest.mock import Mock

import pytest
from numerics_fixtures import QuadraticTask, create_spec

from gradcode.protocol.relay.core import RelayCore
from gradcode.training.chain import advance_checkpoint, compute_step, create_checkpoint
from gradcode.training.numerics import Numerics


@pytest.fixture(autouse=True)
def disabled_collector():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.parametrize("reference", ["none", "diana"])
def test_restored_version_leaves_no_optimizer_state(reference):
    spec = create_spec(reference=reference)
    numerics, task = Numerics(spec), QuadraticTask(spec)
    checkpoint = create_checkpoint(numerics, task)
    payload = compute_step(numerics, task, checkpoint).payload
    checkpoint = advance_checkpoint(numerics, checkpoint, payload)
    references = [weakref.ref(item) for item in (numerics, numerics.optimizer, checkpoint.state)]
    del numerics, checkpoint
    assert [item() for item in references] == [None] * 3


def test_replaced_relay_core_is_freed():
    core = RelayCore(Mock(), create_spec(), lambda sites: ())
    reference = weakref.ref(core)
    del core
    assert reference() is None
