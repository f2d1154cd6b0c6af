"""What a new leader relies on to plan at once."""

from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import RecordingEnvironment, create_identity

from gradcode.nodes.coordinator.sessions import Session, Sessions
from gradcode.protocol.worker.core import WorkerCore


def test_nodes_that_were_lost_together_become_unreachable_together():
    sessions = Sessions(Mock(), Mock(), lambda: None, 10.0)
    for name, seconds in {"early": 0.5, "middle": 0.25, "late": 0.0, "alive": 0.0}.items():
        connection = Mock(peer=create_identity(name))
        sessions.by_name[name] = Session(connection, None, silent_seconds=seconds)
    results = []
    for _ in range(7):
        sessions.by_name["alive"].silent_seconds = 0
        sessions._check_silence()
        results.append(sessions.unreachable_names)
    assert results == [set()] * 6 + [{"early", "middle", "late"}]
    sessions.by_name["early"].silent_seconds = 0
    sessions._check_silence()
    assert sessions.unreachable_names == {"middle", "late"}


@pytest.mark.parametrize(
    ("parameter_count", "expected_ids"), [(4_000_000, "bcd"), (200_000_000, "cd")]
)
def test_a_worker_keeps_earlier_weights_until_an_update_needs_a_buffer(
    parameter_count, expected_ids
):
    job = Mock(layout=Mock(parameter_count=parameter_count))
    core = WorkerCore(RecordingEnvironment(), job, "w0")
    for weights_id in "abcd":
        core.handle_weights(weights_id, Mock())
    assert "".join(core.weights) == expected_ids
    core.release_weights()
    assert "".join(core.weights) == expected_ids[1:]
