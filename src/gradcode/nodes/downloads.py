"""Digest-checked downloads that move to another source when one stalls."""

import asyncio
import time
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.nodes.chunk_feed import SUBSCRIPTION_WINDOW_BYTES
from gradcode.nodes.links import Link
from gradcode.protocol.messages import BlobRequest, Message, Subscription
from gradcode.transport.frames import get_wire_size

ATTEMPT_COUNT = 5
SNAPSHOT_CHUNK_SIZE = 1 << 20
MAX_REQUEST_DIGESTS = 256
MAX_AVOIDANCE_SECONDS = 60.0
MAX_SIZE_PROCESSED_ON_LOOP = 256 << 10
Waiter = Callable[[str, Buffer | None], None]


class BlobNotFound(Exception):
    """A coordinator has answered that it does not hold a requested blob."""


async def wait_for_event(event: asyncio.Event, timeout: float) -> bool:
    """Return whether event was set within timeout seconds."""
    try:
        async with asyncio.timeout(timeout):
            await event.wait()
    except TimeoutError:
        await asyncio.sleep(0.001)  # Read what arrived during a local stall.
    return event.is_set()


class BlobCache:
    """Keeps the most recently used blobs within capacity bytes."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._blobs: OrderedDict[str, Buffer] = OrderedDict()
        self._size = 0

    def get_blob(self, digest: str) -> Buffer | None:
        if digest in self._blobs:
            self._blobs.move_to_end(digest)
        return self._blobs.get(digest)

    def add_blob(self, digest: str, data: Buffer) -> None:
        if self.get_blob(digest) is None:
            self._blobs[digest] = data
            self._size += len(data)
        while self._size > self._capacity:
            self._size -= len(self._blobs.popitem(last=False)[1])


@dataclass
class SubscriptionWindow:
    """A worker's account of a subscription, which mirrors chunk_feed.Subscriber."""

    link: Link
    request: Subscription  # With the newest parent that it covers.
    used_bytes: int

    def extend(self, request: Subscription, size: int) -> bool:
        """Return whether the source pushes the size bytes of request without being asked."""
        if request == self.request:
            return True
        has_same_indexes = request.indexes == self.request.indexes
        self.request, self.used_bytes = request, self.used_bytes + size
        # The margin is for a corrected update, which the source counts too.
        return has_same_indexes and self.used_bytes + size <= SUBSCRIPTION_WINDOW_BYTES


class Downloader:
    def __init__(
        self, list_sources: Callable[[int], Sequence[Link]], charge: Callable[[int], None]
    ) -> None:
        """list_sources(blob_index) ranks the links; charge receives each request's size."""
        self._list_sources = list_sources
        self._stall_counts: Counter[str] = Counter()  # Consecutive, by source.
        self._avoided_until: dict[str, float] = {}
        self._windows: dict[str, SubscriptionWindow] = {}  # By source.
        self._charge = charge
        self._waiters: defaultdict[str, list[Waiter]] = defaultdict(list)

    def handle_blob(self, digest: str, data: Buffer | None) -> None:
        """data is None if a coordinator does not hold the blob."""

        def deliver_blob(actual_digest: str) -> None:
            if actual_digest == digest:
                for deliver in self._waiters.pop(digest, ()):
                    deliver(digest, data)

        if digest not in self._waiters:
            return
        if data is None or len(data) <= MAX_SIZE_PROCESSED_ON_LOOP:
            deliver_blob(digest if data is None else compute_digest(data))
        else:
            hashing = asyncio.get_running_loop().run_in_executor(None, compute_digest, data)
            hashing.add_done_callback(lambda _: deliver_blob(hashing.result()))

    def subscribe(self, parent_id: str, chunk_sizes: Sequence[int]) -> list[str | None]:
        """Return the name of the source that pushes each chunk, or None if it is unusable."""
        names: list[str | None] = [None] * len(chunk_sizes)
        by_source: defaultdict[Link, list[int]] = defaultdict(list)
        for index in range(len(chunk_sizes)):
            for link in filter(self._is_usable, self._list_sources(index)[:1]):
                names[index] = link.name
                by_source[link].append(index)
        windows, self._windows = self._windows, {}
        for link, indexes in by_source.items():
            request, window = Subscription(parent_id, tuple(indexes)), windows.get(link.name)
            size = sum(chunk_sizes[index] for index in indexes)
            if not (window and window.link is link and window.extend(request, size)):
                window = SubscriptionWindow(link, request, size)
                self._send_request(link, request)
            self._windows[link.name] = window
        return names

    def expire_subscriptions(self, name: str | None = None) -> None:
        """Have subscribe send a new request to one source, or to all, whose pushes were lost."""
        self._windows = {n: window for n, window in self._windows.items() if name not in (n, None)}

    async def download(
        self, digests: Sequence[str], timeout: float, first_index: int = 0
    ) -> list[Buffer]:
        """Return the blobs with consecutive indexes, as download_blobs does."""
        indexes = {digest: index for index, digest in enumerate(digests, first_index)}
        blobs = await self.download_blobs(indexes, timeout)
        return [blobs[digest] for digest in digests]

    async def download_blobs(
        self, indexes: Mapping[str, int], timeout: float, first_attempt: int = 0
    ) -> dict[str, Buffer]:
        """Return the blobs by digest, or raise TimeoutError or BlobNotFound.

        A blob's index selects its sources, of which attempt n skips the first n.
        timeout bounds the gap between two arrivals.
        """
        missing = dict(indexes)
        blobs: dict[str, Buffer] = {}
        absent_digests: list[str] = []
        is_complete = asyncio.Event()

        def deliver(digest: str, data: Buffer | None) -> None:
            if data is None:
                absent_digests.append(digest)
            else:
                blobs[digest] = data
            del missing[digest]
            if absent_digests or not missing:
                is_complete.set()

        for digest in missing:
            self._waiters[digest].append(deliver)
        try:
            for attempt in range(first_attempt, ATTEMPT_COUNT):
                sources = self._send_requests(missing, attempt)
                missing_count = len(missing) + 1
                while missing and len(missing) < missing_count:
                    missing_count = len(missing)
                    await wait_for_event(is_complete, timeout * 2**attempt)
                if absent_digests:
                    raise BlobNotFound(absent_digests[0])
                stalled = {sources[digest] for digest in missing if digest in sources}
                for name in set(sources.values()):
                    self.record_outcome(name, name in stalled, timeout)
                if not missing:
                    return blobs
            raise TimeoutError(f"no source sent blob {next(iter(missing))}")
        finally:
            for digest in missing:
                self._waiters[digest].remove(deliver)
                if not self._waiters[digest]:
                    del self._waiters[digest]

    def record_outcome(self, name: str, has_stalled: bool, timeout: float) -> None:
        """Avoid a source from its second stall in a row, twice as long after each further one."""
        count = self._stall_counts[name] = (self._stall_counts[name] + 1) * has_stalled
        if has_stalled:
            self.expire_subscriptions(name)
        if count > 1:
            seconds = min(timeout * 2 ** min(count + 3, 30), MAX_AVOIDANCE_SECONDS)
            self._avoided_until[name] = time.monotonic() + seconds

    def _is_usable(self, link: Link) -> bool:
        return not link.is_down and self._avoided_until.get(link.name, 0.0) < time.monotonic()

    def _send_request(self, source: Link, request: Message) -> None:
        self._charge(get_wire_size(request, 0))
        source.send(request)

    def _send_requests(self, missing: dict[str, int], attempt: int) -> dict[str, str]:
        """Return the name of the source of each requested blob."""
        by_source: defaultdict[Link, list[str]] = defaultdict(list)
        for digest, index in missing.items():
            if links := self._list_sources(index):
                by_source[next(filter(self._is_usable, links[attempt:]), links[-1])].append(digest)
        for source, digests in by_source.items():
            for start in range(0, len(digests), MAX_REQUEST_DIGESTS):
                request = BlobRequest(tuple(digests[start : start + MAX_REQUEST_DIGESTS]))
                self._send_request(source, request)
        return {digest: source.name for source, digests in by_source.items() for digest in digests}
