"""What a follower keeps while its own log is behind the leader's."""

from unittest.mock import Mock

import pytest
from numerics_fixtures import create_spec

from gradcode.protocol.messages import OwnerPlan, StepContext, Verified
from gradcode.protocol.owner.core import OwnerCore
from gradcode.training.numerics import Numerics


@pytest.mark.parametrize(
    ("newest_version", "expected_versions"), [(4, [1, 2, 3, 4]), (9, [1, 2, 7, 8, 9])]
)
def test_follower_keeps_every_verified_step_that_the_leader_may_not_have_saved(
    newest_version, expected_versions
):
    """Otherwise it writes no payload, and each save waits for a holder until its timeout."""
    saved = Mock(**{"state.version": 0})
    owner = OwnerCore(Mock(), Numerics(create_spec()), "follower", lambda: saved)
    for version in range(1, newest_version + 1):
        step_id, context = bytes([version]), StepContext("job", version, "", b"", b"")
        owner.handle_order(OwnerPlan(step_id, context, None, (0, 1), (step_id,), {}, ()))
        owner.handle_order(Verified(step_id, 0, b""))
    assert [step.plan.context.version for step in owner.steps.values()] == expected_versions


def test_follower_ignores_a_step_whose_rate_reduction_it_has_not_read():
    saved = Mock(**{"state.version": 0})
    owner = OwnerCore(Mock(), Numerics(create_spec()), "follower", lambda: saved)
    context = StepContext("job", 1, "", b"", b"")
    owner.handle_order(
        OwnerPlan(b"1", context, None, (0, 1), (b"1",), {}, (), rate_reduction_count=1)
    )
    assert not owner.steps
