"""An offline read tells a torn WAL transaction from a corrupt one by log.sqlite-commits."""

import shutil

import pytest
from cli.test_offline_reads import move_records_to_wal, truncate_log
from cli.test_replay import STEP_COUNT
from storage.replica_cluster import flip_byte

from gradcode import Client
from gradcode.errors import GradcodeError


def test_damaged_last_transaction_is_an_error_only_if_it_was_counted(stored_run, tmp_path):
    replicas = sorted(shutil.copytree(stored_run / "replicas", tmp_path / "replicas").iterdir())
    wal_path, count_path = move_records_to_wal(replicas[1]), replicas[1] / "log.sqlite-commits"
    flip_byte(wal_path, wal_path.stat().st_size - 1)
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT
    truncate_log(replicas[2], 1)
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT
    with pytest.raises(GradcodeError, match=r"log\.sqlite-wal is corrupt"):
        Client(replicas[1], single_replica=True).get_ledger()

    count = count_path.read_bytes()  # A torn write leaves the count of the previous commit.
    count_path.write_bytes((int.from_bytes(count) - 1).to_bytes(len(count)))
    assert Client(replicas[1], single_replica=True).get_ledger().saved_version == STEP_COUNT - 1
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT
