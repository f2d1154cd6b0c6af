"""The waits of `train` before it stops its cluster do not delay the export past the deadline."""

import json
import os
import time
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest
from cli.cli_fixtures import WORKER_COUNT, read_json
from cli.store_fixtures import serve_dataset
from msgspec.structs import replace

from gradcode import Client
from gradcode.cli import page_readers, train
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.schema.status import ClusterStatus, CoordinatorStatus


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("has_deadline", [False, True])
def test_waits_end_in_the_middle_of_the_time_reserved_for_the_export(
    stored_run, monkeypatch, is_remote, has_deadline
):
    """On a simulated clock, each wait lasts for its whole timeout."""
    job, sleeps = Client(stored_run).get_ledger().job, []
    config = job.spec.config
    config = replace(config, training=replace(config.training, validation_interval=5))
    job = replace(job, spec=replace(job.spec, config=config), quality_gate=None)
    job = replace(job, deadline=1.0, export_deadline=11.0) if has_deadline else job
    clock = Mock(time=lambda: sum(sleeps), monotonic=lambda: sum(sleeps), sleep=sleeps.append)
    status = ClusterStatus("a", 1, replace(job, state="finished"), 5, "")
    status.coordinators = [Mock(CoordinatorStatus, state="leader")]
    client = Mock(get_status=lambda: status)
    client.wait_for_verdict = lambda _, timeout: sleeps.append(timeout if is_remote else 0)
    for module in (train, page_readers):
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(train, "Client", lambda _: client)
    monkeypatch.setattr(train, "has_remote_dataset", lambda _: is_remote)
    monkeypatch.setattr(page_readers, "_has_readers", lambda _: True)
    monkeypatch.setattr(train, "MIN_SNAPSHOT_TIMEOUT_SECONDS", 43)  # As for 200M parameters.
    cluster = Mock(wait_for_snapshot=lambda job_id, version, timeout: sleeps.append(timeout))
    train._wait_before_shutdown(cluster, client, job, status)
    expected_seconds = 6 if has_deadline else 600 * is_remote + 43 + 13.5
    assert sum(sleeps) == pytest.approx(expected_seconds, abs=0.3)


@pytest.mark.long
def test_last_version_that_the_leader_cannot_validate_is_exported_and_can_be_the_best(
    tmp_path, monkeypatch, call_main
):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[1]), prepend=os.pathsep)
    monkeypatch.setenv("FAULT_DIRECTORY", str(tmp_path))
    (tmp_path / "validation-").touch()  # The leader's validation meets an outage of the store.
    create_cluster = partial(LocalCluster, preload_modules=["cli.preload_leader_faults"])
    monkeypatch.setattr(train, "LocalCluster", create_cluster)
    monkeypatch.setattr(train, "compute_store_deadline", lambda _: time.time() + 1, raising=False)
    run = tmp_path / "run"
    with serve_dataset(tmp_path, monkeypatch, 8, 200) as (_, config):
        settings = [f"data.path={config.data.path}", "training.validation_interval=9"]
        options = [f"--set={setting}" for setting in [*settings, "training.deadline=500s"]]
        options += [f"--workers={WORKER_COUNT}", "--steps=5", f"--output-dir={run}"]
        call_main("train", tmp_path / "job.toml", *options)
        assert Client(run).list_validations() == []
        summary = read_json(run / "summary.json")
        assert (summary["state"], summary["best_version"]) == ("finished", 5)
        output = call_main("export", run, "--best", "--json", f"--output-dir={tmp_path / 'best'}")
    assert json.loads(output.out)["version"] == 5
