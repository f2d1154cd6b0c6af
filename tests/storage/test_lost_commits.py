"""A data directory whose WAL has lost commits is incomplete, also without a high-water mark."""

import asyncio
import errno
import os
import shutil
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest
from storage.replica_cluster import flip_byte

from gradcode.storage.entry import Note
from gradcode.storage.messages import Fence
from gradcode.storage.store import LocalStore

LAST_TERM = 10


@pytest.fixture
def wal_path(tmp_path):
    """The WAL of a complete data directory after a power loss, with one commit for each term."""
    with closing(LocalStore(tmp_path / "running", "owner", tmp_path)) as store:
        for term in range(1, LAST_TERM + 1):
            asyncio.run(store.update_state(is_complete=True, term=term))
        return shutil.copytree(store.directory, tmp_path / "data") / "log.sqlite-wal"


def read_state(wal_path):
    with closing(LocalStore(wal_path.parent, "owner", wal_path.parents[1])) as store:
        return store.state


def test_intact_wal_is_complete(wal_path):
    state = read_state(wal_path)
    assert state.is_complete and state.term == LAST_TERM


@pytest.mark.parametrize("has_commit_count", [True, False])
@pytest.mark.parametrize("offset_fraction", [0.7, 0.999])
def test_flipped_bit_makes_the_disk_incomplete(wal_path, offset_fraction, has_commit_count):
    if not has_commit_count:  # As in a directory of release 0.2.0.
        wal_path.with_name("log.sqlite-commits").unlink()
    flip_byte(wal_path, int(offset_fraction * wal_path.stat().st_size))
    for _ in range(2):
        state = read_state(wal_path)
        assert 0 < state.term < LAST_TERM and not state.is_complete


@pytest.mark.parametrize("kept_fraction", [0.7, 0.999])
def test_truncated_wal_makes_the_disk_incomplete(wal_path, kept_fraction):
    os.truncate(wal_path, int(kept_fraction * wal_path.stat().st_size))
    state = read_state(wal_path)
    assert 0 < state.term < LAST_TERM and not state.is_complete


def test_torn_commit_that_was_not_acknowledged_leaves_the_disk_complete(wal_path):
    flip_byte(wal_path, wal_path.stat().st_size - 1)
    count_path = wal_path.with_name("log.sqlite-commits")
    count_path.write_bytes((int.from_bytes(count_path.read_bytes()) - 1).to_bytes(8))
    state = read_state(wal_path)
    assert state.is_complete and state.term == LAST_TERM - 1


def test_commit_count_is_synced_before_the_write_is_visible(tmp_path, monkeypatch):
    syncs = []

    def record_sync(descriptor):
        content = Path(f"/proc/self/fd/{descriptor}").read_bytes()
        syncs.append((int.from_bytes(content), store.state.term))

    with closing(LocalStore(tmp_path / "data", "owner", tmp_path)) as store:
        monkeypatch.setattr(os, "fdatasync", record_sync)
        asyncio.run(store.update_state(term=1))
        assert syncs == [(store.state.write_count, 0)]


def test_write_whose_commit_count_is_not_synced_fails_and_can_be_repeated(tmp_path, monkeypatch):
    note = Note("key", (1, 0), b"")
    with closing(LocalStore(tmp_path / "data", "owner", tmp_path)) as store:
        initial_count = store.state.write_count
        with monkeypatch.context() as patch, pytest.raises(OSError, match="commits"):
            patch.setattr(os, "fdatasync", Mock(side_effect=OSError(errno.EIO, "I/O error")))
            asyncio.run(store.merge_notes(Fence(""), [note]))
        assert store.database.notes == {} and store.failed_write_at > 0
        asyncio.run(store.merge_notes(Fence(""), [note]))
        assert store.database.notes == {"key": note}
        assert store.state.write_count == initial_count + 2
