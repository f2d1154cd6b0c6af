"""Checks a file against the .NAME.crc file that Hadoop and Spark write beside it.

That file has a signature, the chunk size, and the CRC-32 of each chunk, as big-endian uint32.
"""

import io
import logging
import posixpath
import zlib
from functools import partial
from itertools import count, zip_longest
from typing import Any

import numpy as np

from gradcode.errors import MalformedTableError

logger = logging.getLogger("gradcode.data")
SIGNATURE = b"crc\0"
READ_SIZE = 4 << 20


def get_checksum_path(path: str) -> str:
    directory, name = posixpath.split(path)
    return posixpath.join(directory, f".{name}.crc")


def verify_checksums(stream: Any, checksum_stream: Any, name: str) -> None:
    """Raise an error unless stream has exactly the chunks that checksum_stream describes."""
    header = checksum_stream.read(8)
    chunk_size = int.from_bytes(header[4:], "big", signed=True)
    if not header.startswith(SIGNATURE) or chunk_size <= 0:  # Hadoop ignores such a file too.
        logger.warning("Ignored %s, which is not a Hadoop checksum file.", get_checksum_path(name))
        return
    chunks_per_read = max(READ_SIZE // chunk_size, 1)
    for first_chunk in count(0, chunks_per_read):
        data = stream.read(chunks_per_read * chunk_size)
        chunks = iter(partial(io.BytesIO(data).read, chunk_size), b"")
        actual = np.fromiter(map(zlib.crc32, chunks), ">u4").tobytes()
        if actual != (expected := checksum_stream.read(4 * chunks_per_read)):
            pairs = enumerate(zip_longest(actual, expected))
            index = first_chunk + next(index for index, (a, b) in pairs if a != b) // 4
            raise MalformedTableError(
                f"{name} does not match the checksum in {get_checksum_path(name)} of the chunk at "
                f"byte {index * chunk_size}; copy the file again, or delete the checksum file if "
                "the change is intended"
            )
        if not data:
            return
