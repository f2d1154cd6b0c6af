"""Tells a file from a copy of it."""

import ctypes
import os
import struct
from pathlib import Path

from gradcode.common.atomic_files import AT_FDCWD

# Of statx(2). os.stat has no birth time on Linux.
STATX_INO, STATX_BTIME = 0x100, 0x800
STATX_LAYOUT = struct.Struct("=I28xQ40xqI164x")  # stx_mask, stx_ino and the two parts of stx_btime.


def read_file_identity(path: Path) -> str:
    """Return the birth time of path, or its inode number if the file system stores none.

    Writes, renames, chown and reboots preserve it, and so does a block-level snapshot.
    """
    result = ctypes.create_string_buffer(STATX_LAYOUT.size)
    statx = ctypes.CDLL(None, use_errno=True).statx
    if statx(AT_FDCWD, bytes(path), 0, STATX_INO | STATX_BTIME, result):
        raise OSError(code := ctypes.get_errno(), os.strerror(code), str(path))
    mask, inode, seconds, nanoseconds = STATX_LAYOUT.unpack(result.raw)
    return f"{seconds}.{nanoseconds:09}" if mask & STATX_BTIME else str(inode)
