"""Reads of data directories that are damaged, read-only or unequal, or whose dataset is gone."""

import asyncio
import json
import os
import shutil
import sqlite3
import subprocess
from contextlib import closing
from threading import Timer
from unittest.mock import Mock

import msgspec
import pytest
from cli.cli_fixtures import create_command, read_json, run_command
from cli.test_replay import SNAPSHOT_VERSION, STEP_COUNT, write_history
from data.data_fixtures import create_spec
from msgspec.structs import replace
from storage.replica_cluster import flip_byte
from storage.test_local_data import execute_sql

from gradcode import Client
from gradcode.client import results
from gradcode.client.stored import StoredLog
from gradcode.common.parallel import get_cancellation, raise_if_cancelled
from gradcode.errors import GradcodeError, StoreUnavailable
from gradcode.jobs.catalog import JobIndex, read_ledger
from gradcode.jobs.export_archive import add_export_archive
from gradcode.monitoring.outcome import assess_outcome
from gradcode.schema.position import LogPosition
from gradcode.schema.quality import QualityVerdict
from gradcode.schema.records import CONTROL_STREAM, ControlState
from gradcode.storage.database import Database
from gradcode.storage.entry import Entry, Note, get_digest
from gradcode.storage.offline import OfflineLog
from gradcode.storage.run_directory import RunDirectory
from gradcode.tasks.forecaster.task import ForecastTask


@pytest.fixture
def replicas(stored_run, tmp_path):
    return sorted(shutil.copytree(stored_run / "replicas", tmp_path / "replicas").iterdir())


def corrupt_record(replica, version):
    statement = "UPDATE entries SET data = x'00' WHERE stream = 'job' AND position = ?"
    execute_sql(replica, statement, version)


def truncate_log(replica, version):
    execute_sql(replica, "DELETE FROM entries WHERE stream = 'job' AND position > ?", version)
    execute_sql(replica, "UPDATE streams SET head = ? WHERE stream = 'job'", version)


def test_corrupt_earlier_record_does_not_shorten_the_history(replicas, tmp_path):
    corrupt_record(replicas[0], 1)
    assert Client(replicas[0], single_replica=True).export(tmp_path / "model").version == STEP_COUNT
    with pytest.raises(GradcodeError, match=r"entry 1 of 'job' is corrupt in .*log\.sqlite"):
        Client(replicas[0], single_replica=True).list_versions()
    assert len(Client(tmp_path).list_versions()) == STEP_COUNT


def test_corrupt_last_record_is_an_error(replicas):
    corrupt_record(replicas[0], STEP_COUNT)
    with pytest.raises(GradcodeError, match=f"entry {STEP_COUNT} of 'job' is corrupt"):
        Client(replicas[0], single_replica=True).get_latest_version()


@pytest.mark.parametrize("head", [0, 2**40])
def test_corrupt_head_index_changes_no_answer(replicas, tmp_path, head):
    execute_sql(replicas[0], "UPDATE streams SET head = ? WHERE stream = 'job'", head)
    client = Client(tmp_path if head else replicas[0], single_replica=True)
    assert client.get_ledger().saved_version == STEP_COUNT


@pytest.mark.parametrize("content", [b"", bytes(4096)], ids=["empty", "zeroed"])
def test_unreadable_database_is_an_error_unless_two_are_intact(replicas, tmp_path, content):
    (replicas[0] / "log.sqlite").write_bytes(content)
    with pytest.raises(GradcodeError, match=r"cannot read .*coordinator-0/log\.sqlite"):
        Client(replicas[0], single_replica=True).list_versions()
    assert [job.saved_version for job in Client(tmp_path).list_jobs()] == [STEP_COUNT]


@pytest.mark.parametrize("suffixes", [[], ["-wal"], ["-wal", "-shm"]])
def test_read_only_directory_is_read(replicas, tmp_path, suffixes):
    backup = shutil.copytree(replicas[0], tmp_path / "backup")
    truncate_log(replicas[1], 1)
    with closing(sqlite3.connect(replicas[1] / "log.sqlite")) as connection:
        with closing(sqlite3.connect(replicas[0] / "log.sqlite")) as source:
            source.backup(connection)  # The later versions are now only in the WAL.
        for suffix in ["", *suffixes] if suffixes else []:
            shutil.copy(replicas[1] / f"log.sqlite{suffix}", backup)
    prefix = ["setpriv", "--bounding-set=-dac_override"] if os.getuid() == 0 else []
    subprocess.run(["chmod", "-R", "a-w", backup], check=True)
    try:
        output = subprocess.check_output(
            prefix + create_command("jobs", backup, "--json", "--single-replica")
        )
    finally:
        subprocess.run(["chmod", "-R", "u+w", backup], check=True)
    assert [job["saved_version"] for job in json.loads(output)] == [STEP_COUNT]


def test_version_on_one_disk_is_shown_only_if_it_may_have_been_saved(replicas, tmp_path):
    truncate_log(replicas[1], STEP_COUNT - 1)
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT
    truncate_log(replicas[2], 1)
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT - 1
    with closing(Database(replicas[2])) as database:
        database.update_state(is_complete=False)  # A replacement that has not yet caught up.
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT
    shutil.rmtree(replicas[2])
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT


def test_position_reveals_that_two_replicas_have_lost_the_last_version(replicas):
    with closing(Database(replicas[0])) as database:
        position = LogPosition((database.state.history,), {"job": (STEP_COUNT, "")})
    assert not OfflineLog(replicas).describe_lost_entry(position)
    for replica in replicas[1:]:
        truncate_log(replica, STEP_COUNT - 1)
    assert f"logs end at {STEP_COUNT - 1}" in OfflineLog(replicas).describe_lost_entry(position)


def test_validation_that_raises_fails_the_gate_but_not_the_export(
    stored_run, tmp_path, monkeypatch
):
    monkeypatch.setattr(ForecastTask, "evaluate", lambda *_: {}["unknown category"])
    assert Client(stored_run).export(tmp_path).version == STEP_COUNT
    verdict = read_json(tmp_path / "provenance.json")["quality_gate"]
    assert verdict["result"] == "failed" and "unknown category" in verdict["reason"]


@pytest.mark.long
def test_every_version_is_exported_without_the_dataset(job_file, tmp_path, call_main):
    run, dataset = tmp_path / "run", tmp_path / "dataset"
    call_main("prepare", job_file.parent / "history.csv", dataset)
    options = [f"--output-dir={run}", f"--data={dataset}", "--steps=5", "--workers=4"]
    run_command("train", job_file, *options)

    def export_versions():
        for version in (1, 5):
            Client(run).export(tmp_path / "model", version)
            yield from (path.read_bytes() for path in sorted(tmp_path.glob("model/model.*")))

    expected = list(export_versions())
    shutil.rmtree(dataset)
    assert list(export_versions()) == expected and len(expected) == 4


def test_validation_that_blocks_ends_at_the_deadline(stored_run, tmp_path, monkeypatch):
    def block_until_cancelled(*_):
        assert get_cancellation().wait(20), "the validation has outlasted the deadline"
        raise_if_cancelled()

    monkeypatch.setattr(ForecastTask, "evaluate", block_until_cancelled)
    monkeypatch.setattr("gradcode.client.export.MIN_VALIDATION_SECONDS", 0.0)
    ledger = (client := Client(stored_run)).get_ledger()
    ledger = replace(ledger, job=replace(ledger.job, export_deadline=1.0))
    _, summary = results.collect_results(
        client, ledger, client.get_status(), RunDirectory(tmp_path), 1
    )
    assert "ComputationCancelled" in summary["quality_gate_reason"]
    assert read_json(tmp_path / "model" / "provenance.json")["version"] == STEP_COUNT


def test_train_resumes_a_job_whose_submission_is_on_one_disk(
    stored_run, job_file, tmp_path, call_main, monkeypatch
):
    run = shutil.copytree(stored_run, tmp_path / "run")
    (run / "lock").touch()
    for index, replica in enumerate((run / "replicas").iterdir()):
        truncate_log(replica, 0)
        for table in ("entries", "streams") if index else ():
            execute_sql(replica, f"DELETE FROM {table}")
    monkeypatch.setattr("signal.signal", lambda *_: None)
    monkeypatch.setattr("gradcode.cli.train._run_job", run_job := Mock(side_effect=GradcodeError()))
    call_main("train", job_file, "--output-dir", run, "--workers=4", expected_status=1)
    assert run_job.call_args.args[1].spec.job_id == "job"  # The recovered cluster runs that one.


def move_records_to_wal(replica):
    """Leave one transaction for each version in the WAL, as a killed coordinator does."""
    entries = OfflineLog([replica]).read_entries("job")
    truncate_log(replica, 0)
    with closing(Database(replica)) as database:
        for entry in entries:
            database.append_entries([entry])
        files = {name: (replica / name).read_bytes() for name in ("log.sqlite", "log.sqlite-wal")}
    for name, data in files.items():
        (replica / name).write_bytes(data)
    return replica / "log.sqlite-wal"


@pytest.mark.parametrize("offset", [10, 17, 41, 49, 100, 30_000])
def test_damaged_wal_is_an_error_unless_two_replicas_are_intact(replicas, tmp_path, offset):
    path = move_records_to_wal(replicas[0])
    assert Client(replicas[0], single_replica=True).get_ledger().saved_version == STEP_COUNT
    flip_byte(path, offset)
    with pytest.raises(GradcodeError, match=r"log\.sqlite-wal is corrupt"):
        Client(replicas[0], single_replica=True).get_ledger()
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT


def test_replica_that_has_recovered_from_a_damaged_wal_is_read(replicas):
    path = replicas[0] / "log.sqlite-wal"
    with closing(Database(replicas[0])) as database:
        for term in range(100, 110):  # More transactions than the recovery overwrites.
            database.update_state(term=term)
        data = path.read_bytes()
    path.write_bytes(data)
    flip_byte(path, 5000)  # In the second frame; without a valid one, SQLite starts a new WAL.
    with closing(Database(replicas[0])) as database:
        database.update_state(is_complete=True)
        assert Client(replicas[0], single_replica=True).get_ledger().saved_version == STEP_COUNT


def test_replica_that_has_rolled_back_hides_no_saved_version(replicas, tmp_path):
    truncate_log(replicas[2], 1)
    path = move_records_to_wal(replicas[1])
    flip_byte(path, path.stat().st_size - 1)  # A power loss can tear the last transaction too.
    (replicas[1] / "log.sqlite-commits").write_bytes(b"")  # Such a commit is never counted.
    assert Client(replicas[1], single_replica=True).get_ledger().saved_version == STEP_COUNT - 1
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT
    path.unlink()  # Like an older copy of the directory.
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT


def test_frames_of_failed_commits_are_not_a_corruption(replicas):
    """After a failed fsync, SQLite writes the next transaction over the frames of that one."""
    path = move_records_to_wal(replicas[0])
    files, data = {item: item.read_bytes() for item in replicas[0].glob("log.sqlite*")}, b""
    for note_size in (100_000, 50_000, 0):  # Only the last commit succeeds.
        with closing(Database(replicas[0])) as database:
            database.merge_notes([Note("key", (1, 1), bytes(note_size))])
            data = (written := path.read_bytes()) + data[len(written) :]
        for item, content in files.items():
            item.write_bytes(content)
    path.write_bytes(data)
    assert Client(replicas[0], single_replica=True).get_ledger().saved_version == STEP_COUNT


@pytest.mark.parametrize("has_commit_count", [True, False])
def test_flipped_bit_in_the_last_wal_transaction_is_an_error(replicas, has_commit_count):
    path = move_records_to_wal(replicas[0])
    if not has_commit_count:  # As in a directory of release 0.2.0.
        (replicas[0] / "log.sqlite-commits").unlink()
    flip_byte(path, path.stat().st_size - 1)
    with pytest.raises(GradcodeError, match=r"log\.sqlite-wal is corrupt"):
        Client(replicas[0], single_replica=True).get_ledger()


@pytest.mark.parametrize("kept_fraction", [0, 0.5, 0.999])
def test_truncated_wal_is_an_error_unless_two_replicas_are_intact(
    replicas, tmp_path, kept_fraction
):
    data = (path := move_records_to_wal(replicas[0])).read_bytes()
    path.write_bytes(data[: int(kept_fraction * len(data))])
    with pytest.raises(GradcodeError, match="WAL is truncated"):
        Client(replicas[0], single_replica=True).get_ledger()
    assert Client(tmp_path).get_ledger().saved_version == STEP_COUNT
    (replicas[0] / "log.sqlite-commits").unlink()
    assert Client(replicas[0], single_replica=True).get_ledger().saved_version < STEP_COUNT


def test_wal_that_is_truncated_before_the_first_state_row_is_an_error(replicas):
    truncate_log(replicas[0], 0)
    execute_sql(replicas[0], "DELETE FROM state")  # As after the transaction of the schema.
    with pytest.raises(GradcodeError, match="WAL is truncated"):
        Client(replicas[0], single_replica=True).get_ledger()


def test_validation_that_blocks_ends_within_a_day_without_a_deadline(
    stored_run, tmp_path, monkeypatch
):
    def block_until_cancelled(*_):
        assert get_cancellation().wait(60), "the validation has no timeout"
        raise_if_cancelled()

    monkeypatch.setattr(ForecastTask, "evaluate", block_until_cancelled)
    monkeypatch.setattr("threading.Timer", lambda seconds, action: Timer(seconds / 86400, action))
    client = Client(stored_run)
    _, summary = results.collect_results(
        client, client.get_ledger(), client.get_status(), RunDirectory(tmp_path), 1
    )
    assert "ComputationCancelled" in summary["quality_gate_reason"]
    client.export(tmp_path / "export")
    verdict = read_json(tmp_path / "export" / "provenance.json")["quality_gate"]
    assert "ComputationCancelled" in verdict["reason"]


@pytest.mark.parametrize(
    "has_archive",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=StoreUnavailable, reason="0.2.0 stored no copy of series ids"
            ),
        ),
    ],
)
def test_job_of_revision_3_is_exported_without_its_dataset(
    job_file, tmp_path, call_main, has_archive
):
    run, dataset = tmp_path / "run", tmp_path / "dataset"
    call_main("prepare", job_file.parent / "history.csv", dataset)
    spec = create_spec(run / "inputs", dataset, revision=3)
    write_history(run, add_export_archive(spec, run / "inputs") if has_archive else spec)
    shutil.rmtree(dataset)
    assert Client(run).export(tmp_path / "model").version == STEP_COUNT


@pytest.mark.parametrize(
    ("lost_version", "expected_first"),
    [(1, SNAPSHOT_VERSION), (SNAPSHOT_VERSION, SNAPSHOT_VERSION), (STEP_COUNT, STEP_COUNT + 1)],
)
def test_job_list_omits_a_version_whose_payload_every_replica_has_lost(
    replicas, tmp_path, lost_version, expected_first
):
    (digest,) = OfflineLog(replicas).read_entries("job")[lost_version - 1].blobs
    for replica in replicas:
        assert Client(tmp_path).list_jobs()[0].first_exportable_version == 1
        (replica / "blobs" / digest).unlink()
    assert Client(tmp_path).list_jobs()[0].first_exportable_version == expected_first
    for version in range(expected_first, STEP_COUNT + 1):
        assert Client(tmp_path).read_weights(version).size


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the listing reads no input")
def test_job_list_omits_the_versions_of_a_job_whose_inputs_are_lost(job_file, tmp_path, call_main):
    run, dataset = tmp_path / "run", tmp_path / "dataset"
    call_main("prepare", job_file.parent / "history.csv", dataset)
    write_history(run, create_spec(run / "inputs", dataset))
    shutil.rmtree(run / "inputs")
    with pytest.raises(GradcodeError, match="cannot read the job's inputs"):
        Client(run).export(tmp_path / "model")
    assert Client(run).list_jobs()[0].first_exportable_version > STEP_COUNT


def test_job_list_omits_a_version_whose_payload_is_corrupt_on_every_replica(replicas, tmp_path):
    (digest,) = OfflineLog(replicas).read_entries("job")[0].blobs
    for replica in replicas:
        flip_byte(replica / "blobs" / digest)
    with pytest.raises(GradcodeError, match="payload of version 1"):
        Client(tmp_path).read_weights(1)
    assert Client(tmp_path).list_jobs()[0].first_exportable_version == SNAPSHOT_VERSION


@pytest.mark.parametrize(
    ("revision", "result", "expected"),
    [(3, "passed", "unchecked"), (3, "failed", "failed"), (4, "passed", "passed")],
)
def test_pass_without_stored_metrics_is_listed_as_unchecked(
    replicas, tmp_path, revision, result, expected
):
    job = Client(tmp_path).get_ledger().job
    verdict = QualityVerdict(result, "an earlier gate")
    control = ControlState(
        replace(job, spec=replace(job.spec, revision=revision), quality_gate=verdict)
    )
    for replica in replicas:
        with closing(Database(replica)) as database:
            parent = get_digest(database.heads[CONTROL_STREAM])
            database.append_entries(
                [Entry(CONTROL_STREAM, 2, parent, msgspec.msgpack.encode(control), ())]
            )
    client = Client(tmp_path)
    assert client.get_ledger().job.quality_gate.result == expected
    assert [job.quality_gate for job in client.list_jobs()] == [expected]
    assert (assess_outcome(client.get_status()).decision == "ship") == (expected == "passed")


def test_job_whose_last_versions_are_missing_is_not_finished(replicas):
    """The replica was catching up. A recovery with accept_data_loss can make it the history."""
    truncate_log(replicas[0], 1)
    client = Client(replicas[0], single_replica=True)
    assert client.get_ledger().job.state == client.list_jobs()[0].state == "running"
    index = JobIndex(StoredLog(OfflineLog(replicas[:1])))
    (listing,), job = asyncio.run(index.list_jobs({})), asyncio.run(read_ledger(index)).job
    assert listing.state == job.state == "failed" and "versions after 1" in job.message
