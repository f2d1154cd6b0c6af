"""Workers and relays return the coordinators' signed positions, which reveal a restore."""

import asyncio
from unittest.mock import AsyncMock, Mock

from protocol.test_upgrade import create_leader
from transport.coordinator_sessions import create_sessions
from transport.endpoints import run_on_uvloop
from transport.test_admission import wait_until

from gradcode.nodes.coordinator.position import PositionSigner
from gradcode.protocol.messages import PROTOCOL_VERSION, Hello
from gradcode.schema.position import LogPosition
from gradcode.storage.positions import EntriesLost

POSITION = LogPosition(("history",), {"job": (7, "digest")})


@run_on_uvloop
async def test_leader_uses_no_worker_before_the_log_has_its_position(credentials):
    replica = Mock(wait_until_ready=AsyncMock(), check_position=AsyncMock())
    replica.check_position.side_effect = EntriesLost("the logs end at 3")
    sessions, leader = create_sessions(credentials["coordinator"], replica), create_leader(None)
    sessions.handler, leader._sessions, leader._core = leader, sessions, Mock()
    signed = PositionSigner(credentials["coordinator"]).sign_position(POSITION)
    sessions.handle_open(connection := Mock(peer=credentials["worker"].identity))
    sessions.handle_frame(connection, Hello(PROTOCOL_VERSION, positions=(signed,)), b"", 0)
    task = asyncio.create_task(sessions.check_positions())
    await wait_until(lambda: replica.check_position.call_count > 1)
    leader._offer_job()
    replica.check_position.assert_called_with(POSITION)
    assert not leader._core.handle_join.called

    replica.check_position.side_effect = None  # As after --accept-data-loss.
    await wait_until(lambda: leader._core.handle_join.called)
    task.cancel()
