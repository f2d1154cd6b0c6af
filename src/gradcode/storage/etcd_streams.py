"""Detects a Raft stream whose writer is blocked, because its peer vanished without a reset.

A member that applies the removal of that peer waits for the writer, for up to 15 s, and answers
no transaction meanwhile (journal/bugs/storage/rejoin-ends-the-term.md).
"""

import asyncio
from pathlib import Path

TCP_ESTABLISHED = 1
MIN_SEND_BUFFER_SIZE = 16 << 10
SAMPLE_INTERVAL_S = 0.25  # A Raft leader writes to each of its streams more often than this.


def read_send_queues(local_port: int) -> set[tuple[str, int]]:
    """Return the remote address and queued bytes of each retransmitting socket that may be full."""
    queues = set()
    for path in Path("/proc/thread-self/net").glob("tcp*"):
        for line in path.read_text().splitlines()[1:]:
            _, local, remote, state, queue_sizes, _, retransmit_count, *_ = line.split()
            if local.endswith(f":{local_port:04X}") and int(state, 16) == TCP_ESTABLISHED:
                size = int(queue_sizes.partition(":")[0], 16)
                if int(retransmit_count, 16) and size >= MIN_SEND_BUFFER_SIZE:
                    queues.add((remote, size))
    return queues


async def has_blocked_stream(peer_port: int) -> bool:
    """Return whether the send queue of a connection to peer_port has stopped changing."""
    if not (queues := await asyncio.to_thread(read_send_queues, peer_port)):
        return False
    await asyncio.sleep(SAMPLE_INTERVAL_S)
    return not queues.isdisjoint(await asyncio.to_thread(read_send_queues, peer_port))
