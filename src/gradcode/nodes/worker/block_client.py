"""Requests a remote dataset's blobs from the site's hosted relays (journal/block-sharing.md)."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.nodes.downloads import MAX_AVOIDANCE_SECONDS, wait_for_event
from gradcode.nodes.links import Link
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX, BlockRequest
from gradcode.transport.frames import get_wire_size

TIMEOUT_SECONDS = 0.3
MIN_AVOIDANCE_SECONDS = 1.0
# A step allows one request for this much of JobSpec.byte_budget. The requests then take at most an
# eighth of what CONTROL_BITS reserves.
BUDGET_BYTES_PER_REQUEST = 32 << 10


@dataclass
class PendingRequest:
    is_answered: asyncio.Event = field(default_factory=asyncio.Event)
    data: Buffer | None = None


@dataclass
class Backoff:
    seconds: float = MIN_AVOIDANCE_SECONDS  # For the next failure.
    avoided_until: float = 0.0


class BlockClient:
    def __init__(
        self, site: str, list_relays: Callable[[], Sequence[Link]], charge: Callable[[int], None]
    ) -> None:
        """charge receives the wire size of each request."""
        self._site, self._list_relays, self._charge = site, list_relays, charge
        self._requests: dict[tuple[str, str], PendingRequest] = {}  # By relay name and digest.
        self._backoffs: defaultdict[str, Backoff] = defaultdict(Backoff)
        self._remaining_request_count = 0

    def reset_quota(self, byte_budget: int) -> None:
        self._remaining_request_count = byte_budget // BUDGET_BYTES_PER_REQUEST

    def is_pending(self, relay_name: str, digest: str) -> bool:
        return (relay_name, digest) in self._requests

    def handle_reply(self, relay_name: str, digest: str, payload: Buffer) -> None:
        """Complete a pending request. It fails unless payload matches digest."""
        request = self._requests[relay_name, digest]
        if not request.is_answered.is_set() and compute_digest(payload) == digest:
            request.data = payload
        request.is_answered.set()

    async def fetch_blob(self, digest: str) -> Buffer | None:
        """Return the blob within TIMEOUT_SECONDS, or None if the caller must read the store."""
        if (link := self._select_relay(digest)) is None:
            return None
        if request := self._requests.get((link.name, digest)):
            await wait_for_event(request.is_answered, TIMEOUT_SECONDS)
            return request.data
        request = self._requests[link.name, digest] = PendingRequest()
        self._remaining_request_count -= 1
        self._charge(get_wire_size(message := BlockRequest(digest), 0))
        link.send(message)
        try:
            await wait_for_event(request.is_answered, TIMEOUT_SECONDS)
        finally:
            del self._requests[link.name, digest]
        self._record_outcome(link.name, has_failed=request.data is None)
        return request.data

    def _select_relay(self, digest: str) -> Link | None:
        """Return the relay that every worker of the site selects for digest, if it is usable."""
        if self._remaining_request_count <= 0 or not (relays := self._list_relays()):
            return None
        link = relays[int(digest[:8], 16) % len(relays)]
        is_eligible = link.name.endswith(HOSTED_RELAY_SUFFIX) and link.peer_site == self._site
        is_avoided = time.monotonic() < self._backoffs[link.name].avoided_until
        return link if is_eligible and not is_avoided else None

    def _record_outcome(self, relay_name: str, has_failed: bool) -> None:
        backoff, now = self._backoffs[relay_name], time.monotonic()
        if not has_failed:
            backoff.seconds = max(backoff.seconds / 2, MIN_AVOIDANCE_SECONDS)
        elif now >= backoff.avoided_until:  # Concurrent failures count once.
            backoff.avoided_until = now + backoff.seconds
            backoff.seconds = min(2 * backoff.seconds, MAX_AVOIDANCE_SECONDS)
