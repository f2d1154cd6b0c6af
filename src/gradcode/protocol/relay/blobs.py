"""A relay's read-through cache of updates, snapshots and job inputs."""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from gradcode.common.hashing import Buffer, compute_digest, compute_short_digest
from gradcode.protocol.buffers import BlobCache, ByteQuota
from gradcode.protocol.environment import Environment
from gradcode.protocol.messages import DIGEST_SIZE, LEADER, Blob, BlobRequest
from gradcode.protocol.worker.fetcher import WINDOW_SIZE

CACHE_BYTES, PUSHED_CACHE_BYTES = 128 << 20, 16 << 20
MAX_CACHED_COUNT = 1024  # Otherwise the updates of a small model fill CACHE_BYTES for hours.
# For each worker. One that has used it up is told to ask elsewhere.
QUOTA_BURST_BYTES, QUOTA_BYTES_PER_SECOND = 256 << 20, 8 << 20
RETRY_SECONDS, EXPIRY_SECONDS = 0.25, 30.0
MAX_AWAITED_COUNT = 4 * WINDOW_SIZE  # For each worker.
SHORT_LENGTH, FULL_LENGTH = 2 * DIGEST_SIZE, 64


@dataclass
class Download:
    created_at: float
    is_joining: bool  # It belongs to no step.
    requested_at: float = float("-inf")
    waiters: set[str] = field(default_factory=set)


class BlobServer:
    def __init__(
        self,
        environment: Environment,
        coordinators: Sequence[str],
        select_worker: Callable[[str], str | None],
        send_blob: Callable[[str, Blob, Buffer, bool], None],
    ) -> None:
        """select_worker returns a worker to ask for a snapshot, other than the given one.

        send_blob also receives whether the blob is traffic of joining.
        """
        self._environment, self._coordinators = environment, coordinators
        self._select_worker, self._send_blob = select_worker, send_blob
        self._cache = BlobCache(CACHE_BYTES, MAX_CACHED_COUNT)
        self._pushed = BlobCache(PUSHED_CACHE_BYTES, MAX_CACHED_COUNT)
        self._quota = ByteQuota(QUOTA_BURST_BYTES, QUOTA_BYTES_PER_SECOND)
        self._downloads: dict[str, Download] = {}
        self._awaited_counts: Counter[str] = Counter()
        self._expiring_digests: list[str] = []

    def add_update_slice(self, payload: Buffer) -> None:
        if (digest := compute_short_digest(payload).hex()) in self._downloads:
            self._finish_download(digest, payload)
        else:
            self._pushed.add_blob(digest, payload)

    def handle_request(self, worker: str, request: BlobRequest) -> None:
        now, missing = self._environment.get_time(), {}
        for position, digest in enumerate(request.digests[:WINDOW_SIZE]):
            is_joining = bool(request.snapshot_id) or len(digest) == FULL_LENGTH
            if len(digest) not in (SHORT_LENGTH, FULL_LENGTH):
                return
            if (data := self._cache.get_blob(digest) or self._pushed.get_blob(digest)) is not None:
                self._send_reply(worker, digest, data, is_joining)
            elif self._awaited_counts[worker] < MAX_AWAITED_COUNT and not self._quota.get_delay(
                worker, now
            ):
                download = self._downloads.setdefault(digest, Download(now, is_joining))
                self._awaited_counts[worker] += worker not in download.waiters
                download.waiters.add(worker)
                if now - download.requested_at > RETRY_SECONDS:
                    download.requested_at, missing[digest] = now, position
            else:
                self._send_reply(worker, digest, None, is_joining)
        if not missing:
            return
        if len(request.piece_indexes) == len(request.digests) and (
            source := self._select_worker(worker)
        ):
            indexes = tuple(request.piece_indexes[position] for position in missing.values())
            snapshot_request = BlobRequest(tuple(missing), request.snapshot_id[:64], indexes)
            self._environment.send(source, snapshot_request)
            return
        # Until the totals have been exchanged, only its owner holds a slice of the update.
        is_update = not request.snapshot_id and len(request.digests[0]) == SHORT_LENGTH
        for name in self._coordinators if is_update else [LEADER]:
            self._environment.send(name, BlobRequest(tuple(missing)))

    def handle_blob(self, header: Blob, payload: Buffer, is_from_worker: bool) -> None:
        if header.digest not in self._downloads:
            return
        if header.found and (
            not is_from_worker or compute_digest(payload).startswith(header.digest)
        ):
            self._finish_download(header.digest, payload)
        elif is_from_worker:
            self._environment.send(LEADER, BlobRequest((header.digest,)))
        elif self._downloads[header.digest].is_joining:
            self._finish_download(header.digest, None)

    def expire_downloads(self) -> None:
        """Call every EXPIRY_SECONDS. Old slices of updates and snapshots would fill the cache."""
        for digest in self._expiring_digests:
            self._cache.remove_blob(digest)
        self._expiring_digests = [d for d in self._cache.list_digests() if len(d) == SHORT_LENGTH]
        now = self._environment.get_time()
        for digest, download in list(self._downloads.items()):
            if now - download.created_at > EXPIRY_SECONDS:
                self._finish_download(digest, None)
        self._awaited_counts = +self._awaited_counts

    def _finish_download(self, digest: str, data: Buffer | None) -> None:
        if data is not None:
            self._cache.add_blob(digest, data)
        if download := self._downloads.pop(digest, None):
            for worker in sorted(download.waiters):
                self._awaited_counts[worker] -= 1
                self._send_reply(worker, digest, data, download.is_joining)

    def _send_reply(self, worker: str, digest: str, data: Buffer | None, is_joining: bool) -> None:
        now = self._environment.get_time()
        if data is None or self._quota.get_delay(worker, now):
            self._send_blob(worker, Blob(digest, found=False), b"", is_joining)
        else:
            self._quota.charge_bytes(worker, len(data), now)
            self._send_blob(worker, Blob(digest), data, is_joining)
