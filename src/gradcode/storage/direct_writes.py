"""Writes large files past the page cache (journal/design/snapshot-writes.md).

A virtual machine needs longer to touch a new page than to write it to the disk, and a file in the
page cache delays every other fsync while it is flushed.
"""

import errno
import fcntl
import os
from collections.abc import Iterable, Iterator

import numpy as np

from gradcode._native.pool import ArrayPool
from gradcode.common.hashing import Buffer

BLOCK_SIZE = 4 << 20
_block_pool = ArrayPool(BLOCK_SIZE, np.uint8, max_idle_count=8)  # Its arrays are page-aligned.


def gather_blocks(buffers: Iterable[Buffer]) -> Iterator[memoryview]:
    """Yield the concatenation of buffers in blocks of BLOCK_SIZE bytes, and then the remainder.

    Each block overwrites the previous one.
    """
    block, size = _block_pool.allocate_array(), 0
    for buffer in buffers:
        data = np.frombuffer(buffer, np.uint8)
        while count := min(len(data), BLOCK_SIZE - size):
            block[size : size + count], data = data[:count], data[count:]
            size = (size + count) % BLOCK_SIZE
            if size == 0:
                yield block.data
    yield block.data[:size]


def write_block(descriptor: int, block: memoryview) -> None:
    """Append a result of gather_blocks. The remainder has no aligned size, and is cached."""
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT if len(block) == BLOCK_SIZE else 0)
    except OSError as error:
        if error.errno != errno.EINVAL:  # The file system has no O_DIRECT, like an older tmpfs.
            raise
    while block:
        block = block[os.write(descriptor, block) :]
