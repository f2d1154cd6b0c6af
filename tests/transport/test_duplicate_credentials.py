"""Two processes that present one worker's credentials."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest
from transport.coordinator_sessions import create_sessions
from transport.endpoints import HOST, LIMITS, Recorder, run_on_uvloop
from transport.test_admission import wait_until

from gradcode.nodes.coordinator.duplicates import DUPLICATE_SECONDS, MAX_WAITING_COUNT
from gradcode.nodes.coordinator.sessions import UNREACHABLE_SECONDS
from gradcode.protocol.channels import CoordinatorInput, CoordinatorOutput
from gradcode.protocol.messages import PROTOCOL_VERSION, Dismissal, Hello
from gradcode.transport.connection import connect, listen


@contextlib.asynccontextmanager
async def open_first_session(credentials):
    """Yield the sessions, the first process's connection, and a function that opens another."""
    sessions = create_sessions(credentials["coordinator"])
    sessions.handler, sessions.leader_term = Mock(), 1
    handle_hello = sessions._handle_hello = Mock(wraps=sessions._handle_hello)
    arguments = (HOST, 0, CoordinatorInput, sessions, LIMITS)
    async with await listen(credentials["coordinator"], *arguments) as listener:
        with contextlib.ExitStack() as stack:

            async def connect_process(process_id):
                recorder, count = Recorder(), handle_hello.call_count
                server = (HOST, listener.port, "coordinator", CoordinatorOutput)
                client = await connect(credentials["worker"], *server, recorder, LIMITS, 30)
                stack.callback(client.close)
                client.send(Hello(PROTOCOL_VERSION, process_id=process_id))
                await wait_until(lambda: handle_hello.call_count > count)
                stack.callback(handle_hello.call_args.args[0].close)
                return client, recorder

            yield sessions, (await connect_process(b"first"))[0], connect_process


@pytest.mark.parametrize("copy_count", [1, MAX_WAITING_COUNT + 2])
@run_on_uvloop
async def test_a_second_process_is_dismissed_and_the_first_keeps_its_session(
    credentials, copy_count
):
    async with open_first_session(credentials) as (sessions, first, connect_process):
        for index in range(copy_count):
            _, recorder = await connect_process(bytes([index]))
            sessions._check_contest("worker", DUPLICATE_SECONDS / copy_count)
        sessions._check_contest("worker", 0.25)
        message = (await recorder.frames.get())[0]
        assert isinstance(message, Dismissal) and message.term == 1
        assert f"a process at {HOST} already uses the credentials of worker" in message.reason
        assert not first.is_closed
        assert (sessions.handler.handle_join.call_count, sessions.handler.handle_leave.called) == (
            1,
            False,
        )


@pytest.mark.parametrize("ending", ["closed", "silent"])
@run_on_uvloop
async def test_a_restarted_process_joins_once_the_earlier_one_is_gone(credentials, ending):
    async with open_first_session(credentials) as (sessions, first, connect_process):
        _, recorder = await connect_process(b"second")
        assert sessions.handler.handle_join.call_count == 1
        if ending == "closed":
            first.close()
        else:
            sessions.by_name["worker"].silent_seconds = UNREACHABLE_SECONDS
            sessions._check_contest("worker", 2 * DUPLICATE_SECONDS)
        assert not isinstance((await recorder.frames.get())[0], Dismissal)
        await first.wait_closed()
        assert (sessions.handler.handle_join.call_count, sessions._contests) == (2, {})


@run_on_uvloop
async def test_a_process_replaces_its_own_connection_at_once(credentials):
    async with open_first_session(credentials) as (sessions, first, connect_process):
        await connect_process(b"first")
        assert sessions.handler.handle_join.call_count == 2
        await asyncio.wait_for(first.wait_closed(), 10)
