"""Requests blobs by their digests, and moves to another source when one stalls."""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import LEADER, Blob, BlobRequest, Message

RELAY_ATTEMPT_COUNT, ATTEMPT_COUNT = 2, 6
# The leader answers each request once, so repeating an unanswered one only lengthens its queue.
MIN_LEADER_TIMEOUT_SECONDS = 30.0
WINDOW_SIZE = 16  # Outstanding requests for each source.


@dataclass(eq=False)
class Request:
    digest: str
    callback: Callable[[Buffer | None], None]
    timeout: float
    snapshot_id: str
    index: int  # Selects the relay, and in a snapshot the piece.
    attempt: int = 0
    source: str | None = None  # None while it waits for room in a window.
    sent_at: float = 0.0
    awaited_sources: set[str] = field(default_factory=set)  # Asked, and without a reply.
    is_early: bool = False  # At sent_at, it was for a slice that could still reach the leader.
    is_missed: bool = False  # The leader has answered that it lacks the blob.


def compute_relay_index(digest: str) -> int:
    return int(digest[:8], 16)


class Fetcher:
    """All workers of a site ask the same relay for a blob, so that relay downloads it once."""

    def __init__(self, environment: Environment, send: Callable[[str, Message], None]) -> None:
        self._environment, self._send = environment, send
        self.relays: list[str] = []
        self.is_update_saved = False  # A leader that lacks one of its slices will never get it.
        self._requests: dict[str, Request] = {}
        self._received_at: dict[str, float] = {}  # By source.
        self._is_stale = False

    @property
    def is_busy(self) -> bool:
        return bool(self._requests)

    def request_blob(
        self,
        digest: str,
        callback: Callable[[Buffer | None], None],
        timeout: float,
        snapshot_id: str = "",
        index: int | None = None,
    ) -> None:
        """Queue a request for the next tick. callback gets None if no source has sent the blob.

        digest may be a prefix of the full one. timeout bounds the first gap between two replies.
        """
        index = compute_relay_index(digest) if index is None else index
        self._requests[digest] = Request(digest, callback, timeout, snapshot_id, index)
        self._is_stale = True

    def cancel_request(self, digest: str) -> None:
        self._requests.pop(digest, None)

    def repeat_requests(self) -> None:
        """Call when a new session with a leader starts, which has none of the earlier requests."""
        for request in self._requests.values():
            if request.source == LEADER:
                request.source, self._is_stale = None, True

    def handle_blob(self, source: str, header: Blob, payload: Buffer) -> None:
        request = self._requests.get(header.digest)
        if request is None or source not in request.awaited_sources:
            return
        request.awaited_sources.remove(source)
        if header.found:  # A reply is used even after its timeout.
            accept = partial(self._accept, request, source, payload)
            self._environment.submit("coding", partial(compute_digest, payload), accept)
        elif source != request.source:
            return
        elif source == LEADER and request.is_early:
            request.is_missed = True
        else:
            self._retry_request(request, is_final=source == LEADER)

    def handle_tick(self) -> None:
        now = self._environment.get_time()
        for request in list(self._requests.values()):
            if request.is_missed and self.is_update_saved:
                request.source, request.is_missed, self._is_stale = None, False, True
            elif request.source is not None:
                active_at = max(request.sent_at, self._received_at.get(request.source, 0.0))
                timeout = request.timeout * 2**request.attempt
                if request.source == LEADER and LEADER in request.awaited_sources:
                    timeout = max(timeout, MIN_LEADER_TIMEOUT_SECONDS)
                if now > active_at + timeout:
                    self._retry_request(request)
        if self._is_stale:
            self._send_requests(now)

    def _accept(self, request: Request, source: str, payload: Buffer, digest: str) -> None:
        if self._requests.get(request.digest) is not request:
            return
        if not digest.startswith(request.digest):
            if source == request.source:
                self._retry_request(request)
            return
        self._received_at[source] = self._environment.get_time()
        del self._requests[request.digest]
        self._is_stale = True
        request.callback(payload)

    def _retry_request(self, request: Request, is_final: bool = False) -> None:
        request.attempt, request.source, self._is_stale = request.attempt + 1, None, True
        is_exhausted = is_final or request.attempt == ATTEMPT_COUNT
        if is_exhausted and request.digest in self._requests:
            del self._requests[request.digest]
            request.callback(None)

    def _select_source(self, request: Request) -> str:
        if request.attempt >= min(RELAY_ATTEMPT_COUNT, len(self.relays)):
            return LEADER
        return self.relays[(request.index + request.attempt) % len(self.relays)]

    def _send_requests(self, now: float) -> None:
        self._is_stale = False
        counts = Counter(request.source for request in self._requests.values())
        self._received_at = {name: at for name, at in self._received_at.items() if counts[name]}
        batches: defaultdict[tuple[str, str], list[Request]] = defaultdict(list)
        for request in self._requests.values():
            if request.source is None:
                source = self._select_source(request)
                if counts[source] < WINDOW_SIZE:
                    counts[source] += 1
                    request.source, request.sent_at = source, now
                    is_slice = not request.snapshot_id and len(request.digest) < 64
                    request.is_early = is_slice and not self.is_update_saved
                    request.is_missed = False
                    request.awaited_sources.add(source)
                    batches[source, request.snapshot_id].append(request)
        for (source, snapshot_id), batch in batches.items():
            indexes = tuple(request.index for request in batch) if snapshot_id else ()
            digests = tuple(request.digest for request in batch)
            self._send(source, BlobRequest(digests, snapshot_id, indexes))
