import os

import pytest
from data.data_fixtures import build_rows, prepare_table, write_csv

from gradcode.common.atomic_files import open_atomically


def test_failed_write_keeps_the_previous_content(tmp_path):
    path = tmp_path / "forecast.csv"
    path.write_bytes(b"old")
    with pytest.raises(KeyboardInterrupt), open_atomically(path) as file:
        file.write(b"new")
        raise KeyboardInterrupt
    assert [item.read_bytes() for item in tmp_path.iterdir()] == [b"old"]


def test_prepare_syncs_every_blob_before_the_pointer(tmp_path, monkeypatch):
    table, dataset = write_csv(tmp_path / "table.csv", build_rows()), tmp_path / "new" / "dataset"
    synced_inodes = []
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.append(os.fstat(file).st_ino))
    prepare_table(table, dataset)
    *earlier_inodes, pointer_inode, directory_inode = synced_inodes
    assert pointer_inode == (dataset / "dataset.json").stat().st_ino
    assert directory_inode == dataset.stat().st_ino
    paths = [tmp_path, dataset.parent, dataset, dataset / "blobs", *dataset.glob("blobs/*")]
    assert {path.stat().st_ino for path in paths} <= set(earlier_inodes)
