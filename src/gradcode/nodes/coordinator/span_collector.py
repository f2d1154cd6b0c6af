"""Pulls spans from the processes that are connected to this coordinator."""

import asyncio
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import count
from math import inf
from weakref import WeakKeyDictionary, WeakSet

from gradcode.common.hashing import Buffer
from gradcode.common.spans import MAX_SPAN_COUNT, list_spans
from gradcode.monitoring.trace import (
    MAX_SUMMARY_SPAN_COUNT,
    ClockOffset,
    decode_spans,
    select_spans,
)
from gradcode.monitoring.usage import measure_usage
from gradcode.pki.credentials import Identity
from gradcode.protocol.messages import SpanReply, SpanRequest
from gradcode.schema.trace import ClusterTrace, ProcessTrace, ProcessUsage
from gradcode.transport.connection import Connection

REPLY_TIMEOUT_SECONDS = 3.0
CLOCK_PROBE_TIMEOUTS = (REPLY_TIMEOUT_SECONDS, 0.25, 0.25, 0.25)
DEFAULT_TRACE_SECONDS = 60.0  # Of a leader that has completed no step.
# Requests are sent in batches, so that the event loop serves the step between them.
BATCH_SIZE = 32
MAX_ENCODED_SPAN_SIZE = 192


@dataclass
class PendingRequest:
    is_summary: bool
    sent_at: dict[Connection, float] = field(default_factory=dict)  # Of the unanswered ones.
    payloads: dict[Connection, bytes] = field(default_factory=dict)
    usages: dict[Connection, ProcessUsage | None] = field(default_factory=dict)
    has_reply: asyncio.Event = field(default_factory=asyncio.Event)

    def get_max_span_count(self, connection: Connection) -> int:
        is_limited = self.is_summary and connection.peer.role != "coordinator"
        return MAX_SUMMARY_SPAN_COUNT if is_limited else MAX_SPAN_COUNT


class SpanCollector:
    """Accepts one reply for each request and connection, and keeps it only during the request."""

    def __init__(
        self, identity: Identity, list_connections: Callable[[], Iterable[Connection]]
    ) -> None:
        self._identity = identity
        self._list_connections = list_connections
        self._request_ids = count()
        self._pending: dict[int, PendingRequest] = {}
        self._offsets: WeakKeyDictionary[Connection, ClockOffset] = WeakKeyDictionary()
        self._awaited: WeakSet[Connection] = WeakSet()  # No reply since the last request.
        self._silent: WeakSet[Connection] = WeakSet()  # Nor since the one before.

    def handle_reply(self, connection: Connection, reply: SpanReply, payload: Buffer) -> None:
        self._awaited.discard(connection)  # Even a late reply shows that the process runs.
        self._silent.discard(connection)
        pending = self._pending.get(reply.request_id)
        if pending is None or (sent_at := pending.sent_at.pop(connection, None)) is None:
            return
        offset = self._offsets.setdefault(connection, ClockOffset())
        offset.add_round_trip(sent_at, reply.time, time.monotonic())
        if len(payload) <= pending.get_max_span_count(connection) * MAX_ENCODED_SPAN_SIZE:
            pending.payloads[connection] = bytes(payload)
            pending.usages[connection] = reply.usage
        pending.has_reply.set()

    def list_silent_names(self) -> list[str]:
        """Return the processes that have sent no reply during the last two requests."""
        return [item.peer.name for item in self._list_connections() if item in self._silent]

    async def collect_recent_steps(self, step_count: int) -> ClusterTrace:
        """Return every span since the start of the last step_count steps of this leader."""
        starts = [start for phase, _, start, *_ in list_spans() if phase == "step"][-step_count:]
        for timeout in CLOCK_PROBE_TIMEOUTS:
            await self._request_spans(inf, True, timeout)
        start = min(starts, default=time.monotonic() - DEFAULT_TRACE_SECONDS)
        return await self.collect_spans(start, is_summary=False)

    async def collect_spans(self, start: float, is_summary: bool) -> ClusterTrace:
        """Return the spans that ended after start, a time on this machine's monotonic clock."""
        own_spans = select_spans(list_spans(), start, is_summary)
        own_usage = None if is_summary else measure_usage(time.monotonic())
        connections, pending = await self._request_spans(start, is_summary, REPLY_TIMEOUT_SECONDS)
        own, now = self._identity, time.monotonic()
        processes = [ProcessTrace(own.name, own.role, own.site, own_spans, usage=own_usage)]
        missing_names = []
        for index, connection in enumerate(connections):
            peer, spans = connection.peer, None
            if (payload := pending.payloads.get(connection)) is not None:
                offset = self._offsets[connection]
                error, max_count = offset.error_seconds, pending.get_max_span_count(connection)
                spans = decode_spans(payload, max_count, offset.seconds, start, now + error)
            if spans is None:
                missing_names.append(peer.name)
            else:
                usage = pending.usages[connection]
                processes.append(ProcessTrace(peer.name, peer.role, peer.site, spans, error, usage))
            if index % BATCH_SIZE == 0:
                await asyncio.sleep(0)
        return ClusterTrace(start, time.time() - time.monotonic() + start, processes, missing_names)

    async def _request_spans(
        self, start: float, is_summary: bool, timeout: float
    ) -> tuple[list[Connection], PendingRequest]:
        """The first request on a connection only measures its clock."""
        connections, request_id = list(self._list_connections()), next(self._request_ids)
        pending = self._pending[request_id] = PendingRequest(is_summary)
        try:
            for index, connection in enumerate(connections, 1):
                (self._silent if connection in self._awaited else self._awaited).add(connection)
                pending.sent_at[connection] = time.monotonic()
                offset = self._offsets.get(connection)
                since = start + offset.seconds - offset.error_seconds if offset else inf
                connection.send(SpanRequest(request_id, since, is_summary))
                if index % BATCH_SIZE == 0:
                    await asyncio.sleep(0)
            async with asyncio.timeout(timeout):
                while pending.sent_at:
                    pending.has_reply.clear()
                    await pending.has_reply.wait()
        except TimeoutError:
            pass
        finally:
            del self._pending[request_id]
        return connections, pending
