"""Answers a coordinator's request for the spans of this process."""

import time

import msgspec

from gradcode.common.spans import list_spans
from gradcode.monitoring.trace import select_spans
from gradcode.monitoring.usage import measure_usage
from gradcode.protocol.messages import SpanReply, SpanRequest
from gradcode.transport.connection import Connection


def answer_span_request(connection: Connection, request: SpanRequest) -> None:
    now = time.monotonic()
    spans = select_spans(list_spans(), request.since, request.is_summary)
    usage = None if request.is_summary else measure_usage(now)
    connection.send(SpanReply(request.request_id, now, usage), msgspec.msgpack.encode(spans))
