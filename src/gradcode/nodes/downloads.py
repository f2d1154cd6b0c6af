"""Digest-checked downloads that move to another source when one stalls."""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Sequence

from gradcode.hashing import Buffer, compute_digest
from gradcode.nodes.links import Link
from gradcode.protocol.messages import BlobRequest
from gradcode.transport.frames import get_wire_size

ATTEMPT_COUNT = 5
MAX_REQUEST_DIGESTS = 256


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
        self, choose_source: Callable[[int, int], Link | None], charge: Callable[[int], None]
    ) -> None:
        """choose_source(blob_index, attempt) picks a link; charge receives each request's size."""
        self._choose_source = choose_source
        self._charge = charge
        self._waiters: defaultdict[str, list[Callable[[str, Buffer], None]]] = defaultdict(list)

    def handle_blob(self, digest: str, data: Buffer) -> None:
        if digest in self._waiters and compute_digest(data) == digest:
            for deliver in self._waiters.pop(digest):
                deliver(digest, data)

    async def download(
        self, digests: Sequence[str], timeout: float, first_index: int = 0, is_pushed: bool = False
    ) -> list[Buffer]:
        """Return the blobs, or raise TimeoutError. timeout bounds the gap between two arrivals."""
        missing = {digest: index for index, digest in enumerate(digests, first_index)}
        blobs: dict[str, Buffer] = {}
        is_complete = asyncio.Event()

        def deliver(digest: str, data: Buffer) -> None:
            blobs[digest] = data
            del missing[digest]
            if not missing:
                is_complete.set()

        for digest in missing:
            self._waiters[digest].append(deliver)
        try:
            for attempt in range(ATTEMPT_COUNT):
                self._send_requests(missing, attempt, is_pushed and attempt == 0)
                missing_count = len(missing) + 1
                while missing and len(missing) < missing_count:
                    missing_count = len(missing)
                    try:
                        async with asyncio.timeout(timeout * 2**attempt):
                            await is_complete.wait()
                    except TimeoutError:
                        await asyncio.sleep(0.001)  # Read what arrived during a local stall.
                if not missing:
                    return [blobs[digest] for digest in digests]
            raise TimeoutError(f"no source sent blob {next(iter(missing))}")
        finally:
            for digest in missing:
                self._waiters[digest].remove(deliver)
                if not self._waiters[digest]:
                    del self._waiters[digest]

    def _send_requests(self, missing: dict[str, int], attempt: int, is_pushed: bool) -> None:
        by_source: defaultdict[Link, list[str]] = defaultdict(list)
        for digest, index in missing.items():
            if source := self._choose_source(index, attempt):
                by_source[source].append(digest)
        for source, digests in by_source.items():
            for start in range(0, len(digests), MAX_REQUEST_DIGESTS):
                request = BlobRequest(
                    tuple(digests[start : start + MAX_REQUEST_DIGESTS]), is_pushed
                )
                self._charge(get_wire_size(request, 0))
                source.send(request)
