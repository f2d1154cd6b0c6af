"""A read of fewer than two complete replicas needs a flag, which the export records."""

import shutil
from contextlib import closing

import pytest
from cli.cli_fixtures import read_json
from cli.test_offline_reads import truncate_log
from cli.test_replay import STEP_COUNT

from gradcode import Client
from gradcode.errors import InputError
from gradcode.storage.database import Database


@pytest.fixture
def replicas(stored_run, tmp_path):
    return sorted(shutil.copytree(stored_run / "replicas", tmp_path / "replicas").iterdir())


@pytest.mark.parametrize("command", ["status", "jobs", "versions", "export", "tensorboard"])
def test_command_reads_one_data_directory_only_with_the_flag(
    replicas, tmp_path, call_main, command
):
    output_directory = tmp_path / "output"
    options = [f"--output-dir={output_directory}"] * (command in ("export", "tensorboard"))
    assert "--single-replica" in call_main(command, replicas[0], *options, expected_status=2).err
    assert not output_directory.exists()
    call_main(command, replicas[0], *options, "--single-replica")


@pytest.mark.parametrize("is_deleted", [True, False])
def test_run_with_one_complete_replica_needs_the_flag(replicas, tmp_path, is_deleted):
    for replica in replicas[1:]:
        with closing(Database(replica)) as database:
            database.update_state(is_complete=False)
        if is_deleted:
            shutil.rmtree(replica)
    with pytest.raises(InputError, match="single_replica=True"):
        Client(tmp_path).get_ledger()
    assert Client(tmp_path, single_replica=True).get_ledger().saved_version == STEP_COUNT


def test_provenance_records_whether_one_replica_was_read(replicas, tmp_path):
    truncate_log(replicas[0], STEP_COUNT - 1)
    for source, expected in (replicas[0], (STEP_COUNT - 1, True)), (tmp_path, (STEP_COUNT, False)):
        Client(source, single_replica=True).export(tmp_path / "model")
        provenance = read_json(tmp_path / "model" / "provenance.json")
        assert (provenance["version"], provenance["single_replica"]) == expected


def test_train_refuses_a_run_with_one_replica(replicas, tmp_path, job_file, call_main, monkeypatch):
    monkeypatch.setattr("signal.signal", lambda *_: None)
    (tmp_path / "lock").touch()
    for replica in replicas[1:]:
        shutil.rmtree(replica)
    result = call_main("train", job_file, "--output-dir", tmp_path, expected_status=2)
    assert "export --single-replica" in result.err
