"""Detects a Raft stream whose writer may block, because its peer vanished without a reset.

A member that applies the removal of that peer waits for the writer, for up to 15 s, and answers
no transaction meanwhile (journal/bugs/storage/rejoin-ends-the-term.md).
"""

from pathlib import Path

WRITABLE_TCP_STATES = {1, 8}  # ESTABLISHED and CLOSE_WAIT. A peer's FIN does not wake the writer.
MIN_BACKLOG_BYTES = 16 << 10  # A default send buffer is full a few seconds later.


def has_stream_backlog(peer_port: int) -> bool:
    """Return whether a connection to the local peer_port has MIN_BACKLOG_BYTES unacknowledged."""
    for path in Path("/proc/thread-self/net").glob("tcp*"):
        for line in path.read_text().splitlines()[1:]:
            _, local, _, state, queue_sizes, *_ = line.split()
            is_stream = (
                local.endswith(f":{peer_port:04X}") and int(state, 16) in WRITABLE_TCP_STATES
            )
            if is_stream and int(queue_sizes.partition(":")[0], 16) >= MIN_BACKLOG_BYTES:
                return True
    return False
