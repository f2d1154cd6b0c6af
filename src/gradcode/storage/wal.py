"""Checks an SQLite WAL file (sqlite.org/fileformat2.html#walformat).

SQLite ends a WAL at its first invalid frame without an error, which leaves an older database.
"""

import struct
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

HEADER_SIZE, FRAME_HEADER_SIZE = 32, 24


class InvalidFrame(NamedTuple):
    offset: int
    # Only the last transaction can be torn by a crash, because each commit is fsynced.
    is_corruption: bool

    def may_hide_commits(self, write_count: int, commit_count: int | None) -> bool:
        """write_count is that of the database without this frame; see read_commit_count."""
        return self.is_corruption or commit_count is None or write_count < commit_count


def _compute_checksums(start: NDArray[np.uint32], words: NDArray[np.uint32]) -> NDArray[np.uint32]:
    """Return the checksum of each row of words, continued from the same row of start."""
    first, second = start.T
    for column in words.T:
        first, second = second, first + second + column
    return np.stack([first, second], axis=1)


def _scan_frames(data: bytes) -> InvalidFrame | None:
    if len(data) < HEADER_SIZE or not data.strip(b"\0"):
        return None
    word_type = ">u4" if data[3] & 1 else "<u4"  # Of the input of a checksum.
    header = np.frombuffer(data, ">u4", HEADER_SIZE // 4)[None]
    checksum = _compute_checksums(np.zeros((1, 2), np.uint32), header.view(word_type)[:, :6])
    if (checksum != header[:, 6:]).any():
        return InvalidFrame(0, is_corruption=True)
    frame_size = FRAME_HEADER_SIZE + struct.unpack_from(">I", data, 8)[0]
    word_count = (len(data) - HEADER_SIZE) // frame_size * frame_size // 4
    frames = np.frombuffer(data, ">u4", word_count, HEADER_SIZE).reshape(-1, frame_size // 4)
    words = np.delete(frames.view(word_type), np.s_[2:6], axis=1)
    checksums = _compute_checksums(np.concatenate([header[:, 6:], frames[:, 4:6]])[:-1], words)
    has_salt = (frames[:, 2:4] == header[:, 4:6]).all(axis=1)
    has_checksum = (checksums == frames[:, 4:6]).all(axis=1)
    if (is_valid := has_salt & has_checksum).all():
        return None
    index = int(is_valid.argmin())
    # Frames from before the WAL's last reset have another salt, and continue another checksum.
    if not (has_salt[index:].any() or has_checksum[index]):
        return None
    # A commit whose fsync failed leaves its frames too, but no frame continues their checksum.
    is_continued_commit = ((frames[:, 1] != 0) & has_salt)[index:-1] & is_valid[index + 1 :]
    return InvalidFrame(HEADER_SIZE + index * frame_size, bool(is_continued_commit.any()))


def find_invalid_frame(path: Path) -> InvalidFrame | None:
    """Return the frame at which SQLite discards the remainder of the WAL at path, if any."""
    try:
        frame = _scan_frames(path.read_bytes())
        # A concurrent write can tear one read, but not two at the same frame.
        return frame if frame and frame == _scan_frames(path.read_bytes()) else None
    except FileNotFoundError:
        return None
