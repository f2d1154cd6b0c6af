"""Bounded stores for what untrusted peers send or request."""

import math
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Container
from typing import Generic, TypeVar

from gradcode.common.hashing import Buffer
from gradcode.protocol.messages import CopyOffer, Part, Term, Total
from gradcode.transport.frames import encode_header
from gradcode.transport.quotas import RateLimit

Header = TypeVar("Header", bound=Part | Term | Total | CopyOffer)
MAX_EARLY_STEP_COUNT = 8  # By which a frame may overtake its order.
MIN_CHARGED_SIZE = 4096  # Bounds the number of entries too.
DECODED_SIZE_FACTOR = 16  # A header's objects over its encoded bytes, if it is full of integers.


class BlobCache:
    """Keeps the most recently used blobs within capacity bytes, and at most max_count of them."""

    def __init__(self, capacity: int, max_count: float = math.inf) -> None:
        self.capacity, self._max_count = capacity, max_count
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
        while self._size > self.capacity or len(self._blobs) > self._max_count:
            self._size -= len(self._blobs.popitem(last=False)[1])

    def list_digests(self) -> list[str]:
        return list(self._blobs)

    def remove_blob(self, digest: str) -> None:
        self._size -= len(self._blobs.pop(digest, b""))


class EarlyFrames(Generic[Header]):
    """Frames that have overtaken the order that explains them. Each sender has its own quota."""

    def __init__(self, quota_bytes: int) -> None:
        self.quota_bytes = quota_bytes
        self._frames: dict[str, deque[tuple[Header, Buffer, int]]] = {}
        self._sizes: Counter[str] = Counter()
        self._ages: dict[bytes, int] = {}  # By step_id: the calls of expire_frames so far.

    def add_frame(self, sender: str, header: Header, payload: Buffer) -> None:
        """Keep a frame, and drop the sender's oldest ones beyond its quota."""
        frames = self._frames.setdefault(sender, deque())
        size = max(
            len(payload) + DECODED_SIZE_FACTOR * len(encode_header(header)), MIN_CHARGED_SIZE
        )
        frames.append((header, payload, size))
        self._sizes[sender] += size
        while self._sizes[sender] > self.quota_bytes:
            self._sizes[sender] -= frames.popleft()[2]

    def replay_frames(
        self, step_ids: Container[bytes], handle_frame: Callable[[str, Header, Buffer], object]
    ) -> None:
        """Pass the frames of step_ids to handle_frame, which may add them again."""
        for sender, entries in list(self._frames.items()):
            selected = [entry for entry in entries if entry[0].step_id in step_ids]
            if len(selected) == len(entries):
                self.remove_sender(sender)
            elif selected:
                self._frames[sender] = deque(e for e in entries if e[0].step_id not in step_ids)
                self._sizes[sender] -= sum(size for _, _, size in selected)
            for header, payload, _ in selected:
                handle_frame(sender, header, payload)

    def expire_frames(self) -> None:
        """Call once for each new step. No order will explain a frame of a step that has ended."""
        step_ids = {header.step_id for frames in self._frames.values() for header, _, _ in frames}
        self._ages = {step_id: self._ages.get(step_id, 0) + 1 for step_id in step_ids}
        if expired := {key for key, age in self._ages.items() if age > MAX_EARLY_STEP_COUNT}:
            self.replay_frames(expired, lambda *_: None)

    def remove_sender(self, sender: str) -> None:
        self._frames.pop(sender, None)
        self._sizes.pop(sender, None)


class ByteQuota:
    """A rate limit for each identity."""

    def __init__(self, burst_bytes: int, bytes_per_second: float) -> None:
        self._burst_seconds, self._bytes_per_second = (
            burst_bytes / bytes_per_second,
            bytes_per_second,
        )
        self._limits: dict[str, RateLimit] = {}

    def get_delay(self, name: str, now: float) -> float:
        return self._limits[name].get_delay(now) if name in self._limits else 0.0

    def charge_bytes(self, name: str, size: int, now: float) -> None:
        if name not in self._limits:
            self._limits = {
                key: item for key, item in self._limits.items() if not item.is_full(now)
            }
            self._limits[name] = RateLimit(self._burst_seconds)
        self._limits[name].charge(now, size / self._bytes_per_second)
