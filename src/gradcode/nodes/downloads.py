"""Digest-checked downloads that move to another source when one stalls."""

import asyncio
import time
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Sequence

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.nodes.links import Link
from gradcode.protocol.messages import BlobRequest
from gradcode.transport.frames import get_wire_size

ATTEMPT_COUNT = 5
MAX_REQUEST_DIGESTS = 256
MAX_AVOIDANCE_SECONDS = 60.0
Waiter = Callable[[str, Buffer | None], None]


class BlobNotFound(Exception):
    """A coordinator has answered that it does not hold a requested blob."""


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


class Downloader:
    def __init__(
        self, list_sources: Callable[[int], Sequence[Link]], charge: Callable[[int], None]
    ) -> None:
        """list_sources(blob_index) ranks the links; charge receives each request's size."""
        self._list_sources = list_sources
        self._stall_counts: Counter[str] = Counter()  # Consecutive, by source.
        self._avoided_until: dict[str, float] = {}
        self.requested_at = 0.0  # Of the latest attempt.
        self._charge = charge
        self._waiters: defaultdict[str, list[Waiter]] = defaultdict(list)

    def handle_blob(self, digest: str, data: Buffer | None) -> None:
        """data is None if a coordinator does not hold the blob."""
        if digest in self._waiters and (data is None or compute_digest(data) == digest):
            for deliver in self._waiters.pop(digest):
                deliver(digest, data)

    async def download(
        self, digests: Sequence[str], timeout: float, first_index: int = 0, is_pushed: bool = False
    ) -> list[Buffer]:
        """Return the blobs, or raise TimeoutError or BlobNotFound.

        timeout bounds the gap between two arrivals.
        """
        missing = {digest: index for index, digest in enumerate(digests, first_index)}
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
            for attempt in range(ATTEMPT_COUNT):
                self.requested_at = time.monotonic()
                sources = self._send_requests(missing, attempt, is_pushed)
                missing_count = len(missing) + 1
                while missing and len(missing) < missing_count:
                    missing_count = len(missing)
                    try:
                        async with asyncio.timeout(timeout * 2**attempt):
                            await is_complete.wait()
                    except TimeoutError:
                        await asyncio.sleep(0.001)  # Read what arrived during a local stall.
                if absent_digests:
                    raise BlobNotFound(absent_digests[0])
                stalled = {sources[digest] for digest in missing if digest in sources}
                for name in set(sources.values()):
                    self._record_outcome(name, name in stalled, timeout)
                if not missing:
                    return [blobs[digest] for digest in digests]
            raise TimeoutError(f"no source sent blob {next(iter(missing))}")
        finally:
            for digest in missing:
                self._waiters[digest].remove(deliver)
                if not self._waiters[digest]:
                    del self._waiters[digest]

    def _record_outcome(self, name: str, has_stalled: bool, timeout: float) -> None:
        """Avoid a source from its second stall in a row, twice as long after each further one."""
        count = self._stall_counts[name] = (self._stall_counts[name] + 1) * has_stalled
        if count > 1:
            seconds = min(timeout * 2 ** min(count + 3, 30), MAX_AVOIDANCE_SECONDS)
            self._avoided_until[name] = time.monotonic() + seconds

    def _send_requests(
        self, missing: dict[str, int], attempt: int, is_pushed: bool
    ) -> dict[str, str]:
        """Return the name of the source of each requested blob."""
        now = time.monotonic()
        by_source: defaultdict[tuple[Link, bool], list[str]] = defaultdict(list)
        for digest, index in missing.items():
            if links := self._list_sources(index):
                usable = (
                    link
                    for link in links[attempt:]
                    if not link.is_down and self._avoided_until.get(link.name, 0.0) < now
                )
                source = next(usable, links[-1])
                # The leader pushes a blob only to its first source.
                by_source[source, is_pushed and source is links[0]].append(digest)
        for (source, is_at_source), digests in by_source.items():
            for start in range(0, len(digests), MAX_REQUEST_DIGESTS):
                request = BlobRequest(
                    tuple(digests[start : start + MAX_REQUEST_DIGESTS]), is_at_source
                )
                self._charge(get_wire_size(request, 0))
                source.send(request)
        return {d: source.name for (source, _), digests in by_source.items() for d in digests}
