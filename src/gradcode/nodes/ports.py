"""Reservation of loopback ports for a local cluster."""

import random
import socket
from collections.abc import Iterator
from contextlib import contextmanager

from gradcode.errors import GradcodeError

LOOPBACK = "127.0.0.1"
BLOCK_SIZE = 20
# Below the ephemeral range, so that no outgoing connection takes a restarting node's port.
BLOCK_STARTS = range(10_000, 16_384 - BLOCK_SIZE, BLOCK_SIZE)


@contextmanager
def reserve_ports() -> Iterator[range]:
    """Yield BLOCK_SIZE - 1 free ports that no other caller gets until the context exits.

    A listening socket on the port before them is the lock, which ends with its process.
    """
    for start in random.SystemRandom().sample(BLOCK_STARTS, len(BLOCK_STARTS)):
        try:
            lock = socket.create_server((LOOPBACK, start))
        except OSError:
            continue
        with lock:
            ports = range(start + 1, start + BLOCK_SIZE)
            if all(map(_is_port_free, ports)):
                yield ports
                return
    raise GradcodeError(f"no {BLOCK_SIZE} consecutive ports from {BLOCK_STARTS.start} are free")


def _is_port_free(port: int) -> bool:
    try:
        socket.create_server((LOOPBACK, port)).close()
    except OSError:
        return False
    return True
