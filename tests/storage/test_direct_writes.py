"""Snapshots and local blobs bypass the page cache, and hold the same bytes as any other file."""

import errno
import fcntl
import os
import subprocess
import sys
from pathlib import Path
from random import Random

import numpy as np
import psutil
import pytest

from gradcode.common.hashing import compute_digest
from gradcode.nodes.runtime import configure_allocator
from gradcode.storage.direct_writes import BLOCK_SIZE
from gradcode.storage.files import FileStore

DATA = Random(0).randbytes(2 * BLOCK_SIZE + 4)


@pytest.fixture
def files(tmp_path):
    files = FileStore(tmp_path)
    files.prepare_directories()
    return files


@pytest.mark.parametrize("size", [0, 4, BLOCK_SIZE - 4, BLOCK_SIZE, len(DATA)])
@pytest.mark.parametrize("buffer_size", [100_004, BLOCK_SIZE, len(DATA)])
def test_buffers_of_any_size_and_type_are_stored_in_order(files, size, buffer_size):
    data = DATA[:size]
    parts = [data[start : start + buffer_size] for start in range(0, size, buffer_size)]
    buffers = [np.frombuffer(part, np.float32).data for part in (b"", *parts)]
    files.write_snapshot("job", 1, buffers)
    files.write_blob(digest := compute_digest(data), buffers, is_cached=False)
    assert files.read_snapshot("job", (1, digest)) == files.read_blob(digest) == data


def test_whole_blocks_request_direct_writes_and_the_file_is_synced_after_the_last(
    files, monkeypatch
):
    events, set_flags, write = [], fcntl.fcntl, os.write

    def record_flags(descriptor, command, flags):
        events.append(flags)
        set_flags(descriptor, command, flags)

    monkeypatch.setattr(fcntl, "fcntl", record_flags)
    monkeypatch.setattr(
        os, "write", lambda file, data: events.append(len(data)) or write(file, data)
    )
    monkeypatch.setattr(os, "fsync", lambda _: events.append("fsync"))
    files.write_blob(compute_digest(DATA), [DATA], is_cached=False)
    assert events == [os.O_DIRECT, BLOCK_SIZE, os.O_DIRECT, BLOCK_SIZE, 0, 4, "fsync", "fsync"]


def test_a_file_system_without_direct_writes_and_with_short_writes_stores_the_file(
    files, monkeypatch
):
    def reject_flags(*_):
        raise OSError(errno.EINVAL, "Invalid argument")

    write = os.write
    monkeypatch.setattr(fcntl, "fcntl", reject_flags)
    monkeypatch.setattr(os, "write", lambda file, data: write(file, data[:1_000_001]))
    files.write_snapshot("job", 1, [DATA])
    assert files.read_snapshot("job", (1, compute_digest(DATA))) == DATA


def test_a_failed_write_leaves_no_file_and_counts_as_time_on_the_disk(files, tmp_path, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "write", fail_write)
    with pytest.raises(OSError, match="No space"):
        files.write_blob(compute_digest(DATA), [DATA], is_cached=False)
    assert not list(tmp_path.glob("*/*")) and files.sync_timer.get_busy_seconds() > 0


def test_a_node_keeps_no_memory_of_a_snapshot_that_it_has_read(files, tmp_path):
    files.write_snapshot("job", 1, [DATA] * 8)
    retained_size = int(subprocess.check_output([sys.executable, __file__, tmp_path]))
    assert retained_size < len(DATA)


def measure_retained_size(files):
    configure_allocator()
    initial_size = psutil.Process().memory_info().rss
    assert len(files.read_snapshot("job", *files.list_snapshots("job"))) == 8 * len(DATA)
    return psutil.Process().memory_info().rss - initial_size


if __name__ == "__main__":
    print(measure_retained_size(FileStore(Path(sys.argv[1]))))
