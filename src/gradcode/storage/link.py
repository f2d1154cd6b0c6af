"""Measures the replication of blobs, and probes the link between the two followers."""

import asyncio
import math
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from gradcode.common.hashing import Buffer, compute_joint_digest
from gradcode.storage.copier import run_all
from gradcode.storage.entry import Unavailable
from gradcode.storage.handover import (
    PROBE_LIFETIME_S,
    PROBE_TIMEOUT_S,
    ProbePlan,
    ProbeResult,
    is_probe_due,
)
from gradcode.storage.health import BusyTimer, RateWindow
from gradcode.storage.messages import LinkHealth
from gradcode.storage.peers import Peer
from gradcode.storage.upload import CHUNK_SIZE

LINK_SAMPLE_INTERVAL_S = 0.1
# This much of each upload is attributed to round trips and scheduling, not to bandwidth.
UPLOAD_LATENCY_S = 0.1


def read_interface_sent_bytes() -> int:
    """Return the bytes that this host has sent on all interfaces except loopback."""
    counters = psutil.net_io_counters(pernic=True)
    return sum(counter.bytes_sent for name, counter in counters.items() if name != "lo")


def write_probe_blob(directory: Path, chunks: Iterable[Buffer]) -> None:
    """Do the work of storing a blob, except for the fsync, and leave no file."""
    with tempfile.TemporaryFile(dir=directory) as file:
        file.writelines(chunks)


async def measure_upload_rate(peer: Peer, plan: ProbePlan) -> float:
    """Return the bytes per second of the faster of two transfers, or 0 if none completes."""
    chunk, rate = memoryview(bytes(CHUNK_SIZE)), 0.0
    buffers = [chunk[: plan.blob_size - offset] for offset in range(0, plan.blob_size, CHUNK_SIZE)]
    digest = await asyncio.to_thread(compute_joint_digest, buffers)
    with suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            for _ in range(2):  # The first transfer includes TCP's slow start.
                started_at = time.monotonic()
                await run_all(
                    peer.upload_blob(digest, buffers, is_probe=True) for _ in range(plan.blob_count)
                )
                rate = max(rate, plan.blob_count * plan.blob_size / (time.monotonic() - started_at))
    return rate


class LinkMonitor:
    def __init__(self, disk_timer: BusyTimer) -> None:
        self._disk_timer = disk_timer
        self._window = RateWindow()
        self._uploads: list[tuple[float, int]] = []  # Start time and size, the oldest first.
        self._sampled_at = time.monotonic()
        # Integrals over the waiting time: of 1, of the number of uploads, and of their bytes.
        self._waiting_s = self._blob_seconds = self._byte_seconds = 0.0
        self._received_bytes = 0
        self._received_lock = threading.Lock()
        self._probe, self._probed_at = ProbeResult(), -math.inf

    @contextmanager
    def track_upload(self, size: int) -> Iterator[None]:
        """Enclose the wait for the first acknowledgment of a blob of size bytes."""
        self._uploads.append(upload := (time.monotonic(), size))
        try:
            yield
        finally:
            self._uploads.remove(upload)

    def count_received_bytes(self, chunks: Iterable[Buffer]) -> Iterator[Buffer]:
        for chunk in chunks:
            with self._received_lock:
                self._received_bytes += len(chunk)
            yield chunk

    async def add_sample(self) -> None:
        """Call this every LINK_SAMPLE_INTERVAL_S."""
        now = time.monotonic()
        elapsed_s, self._sampled_at = now - self._sampled_at, now
        if self._uploads and (age_s := now - self._uploads[0][0]) > UPLOAD_LATENCY_S:
            waiting_s = min(elapsed_s, age_s)
            self._waiting_s += waiting_s
            self._blob_seconds += waiting_s * len(self._uploads)
            self._byte_seconds += waiting_s * sum(size for _, size in self._uploads)
        self._window.add_sample(
            now,
            self._waiting_s,
            self._disk_timer.get_busy_seconds(),
            read_interface_sent_bytes(),
            self._received_bytes,
            self._blob_seconds,
            self._byte_seconds,
        )

    async def probe_if_due(self, peer: Peer, plan: ProbePlan) -> None:
        if is_probe_due(plan, self._probe, time.monotonic() - self._probed_at):
            rate = await measure_upload_rate(peer, plan)
            failure_count = 0 if rate >= plan.required_rate else self._probe.failure_count + 1
            self._probe = ProbeResult(rate, plan.required_rate, failure_count)
            self._probed_at = time.monotonic()

    def get_health(self) -> LinkHealth | None:
        if (rates := self._window.compute_rates()) is None:
            return None
        waiting_fraction, disk_fraction, sent_rate, received_rate, mean_count, mean_bytes = rates
        is_probe_valid = time.monotonic() - self._probed_at < PROBE_LIFETIME_S
        return LinkHealth(
            waiting_fraction,
            disk_fraction,
            sent_rate,
            received_rate,
            blob_count=round(mean_count / waiting_fraction) if waiting_fraction else 0,
            blob_size=round(mean_bytes / mean_count) if mean_count else 0,
            probe_rate=self._probe.rate if is_probe_valid else 0.0,
        )
