"""Measures which fraction of this replica's TCP segments each peer does not receive."""

import socket
import struct
import time
from collections import OrderedDict, defaultdict, deque
from typing import NamedTuple

LOSS_WINDOW_S = 10.0  # About 70 replies to a peer's polls and probes.
MIN_LOST_SEGMENT_COUNT = 3
MAX_CONNECTION_COUNT = 256
# tcpi_total_retrans, tcpi_data_segs_out and tcpi_dsack_dups of struct tcp_info in linux/tcp.h.
TCP_INFO = struct.Struct("=100xI52xI56xI")


class SegmentCounts(NamedTuple):
    sent_count: int = 0
    lost_count: int = 0


def read_segment_counts(connection: socket.socket) -> SegmentCounts:
    """A retransmission that the receiver reports as a duplicate shows a delay, not a loss."""
    data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
    repeated_count, sent_count, duplicate_count = TCP_INFO.unpack(data.ljust(TCP_INFO.size, b"\0"))
    return SegmentCounts(sent_count, repeated_count - duplicate_count)


class LossMonitor:
    def __init__(self) -> None:
        self._last_counts = OrderedDict[object, SegmentCounts]()  # By remote address.
        # By peer: the time and the increase of the counts.
        self._samples: dict[str, deque[tuple[float, int, int]]] = defaultdict(deque)

    def add_sample(self, peer_name: str, address: object, counts: SegmentCounts) -> None:
        """counts are cumulative for the connection from address."""
        last, now = self._last_counts.pop(address, SegmentCounts()), time.monotonic()
        if counts.sent_count < last.sent_count:  # A new connection has the same port.
            last = SegmentCounts()
        self._last_counts[address], samples = counts, self._samples[peer_name]
        if len(self._last_counts) > MAX_CONNECTION_COUNT:
            self._last_counts.popitem(last=False)
        sent_count = counts.sent_count - last.sent_count
        samples.append((now, sent_count, counts.lost_count - last.lost_count))
        while samples[0][0] < now - LOSS_WINDOW_S:
            samples.popleft()

    def compute_loss_fractions(self) -> dict[str, float]:
        fractions, start = {}, time.monotonic() - LOSS_WINDOW_S
        for name, samples in self._samples.items():
            sent_count = sum(count for at, count, _ in samples if at >= start)
            lost_count = sum(count for at, _, count in samples if at >= start)
            if lost_count >= MIN_LOST_SEGMENT_COUNT:
                fractions[name] = lost_count / max(sent_count, lost_count)
        return fractions
