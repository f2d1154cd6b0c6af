import shutil

import msgspec
import pytest
from cli.cli_fixtures import SMALL_JOB
from cli.test_replay import write_history
from msgspec.structs import replace
from storage.replica_cluster import STREAM
from storage.test_retention_policy import create_job

from gradcode.cli.main import main
from gradcode.job_file import load_job_config
from gradcode.nodes.coordinator.retention import Retention
from gradcode.schema.job import create_job_spec
from gradcode.schema.records import CONTROL_STREAM, ControlState, JobRecord
from gradcode.storage.offline import OfflineLog
from gradcode.tasks.registry import prepare_inputs


@pytest.mark.long
@pytest.mark.parametrize(("is_resumed", "expected_pruned_before"), [(False, 4), (True, 0)])
async def test_job_is_not_compacted_by_a_plan_that_predates_its_resume(
    cluster, is_resumed, expected_pruned_before
):
    leadership, job = await cluster.bootstrap(), create_job(STREAM)
    await cluster[0].write_snapshot(STREAM, 3, [b"state"])
    retention = Retention(cluster[0], cluster.get_data_directory(0))

    async def write_job(record):
        await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(ControlState(record)))

    async def resume_after_plan(usages):
        if is_resumed:
            await write_job(replace(job, state="running", submitted_at=1.0))

    for record in (job, create_job("second"), create_job("third")):
        await write_job(record)
    retention._prune_best_weights = resume_after_plan
    await retention.apply_policy()
    assert cluster[0].get_pruned_before(STREAM) == expected_pruned_before


@pytest.mark.long
async def test_compaction_from_a_snapshot_needs_no_dataset(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("gradcode.nodes.coordinator.retention.RESTORE_WAIT_SECONDS", None)
    main(["generate", str(tmp_path / "table.csv"), "--series=8", "--days=200"])
    (tmp_path / "job.toml").write_text(SMALL_JOB + '[data]\npath = "table.csv"\n')
    config = load_job_config(tmp_path / "job.toml", [])
    spec = create_job_spec(STREAM, config, prepare_inputs(config, tmp_path / "inputs"), 4)
    directories, entries = write_history(tmp_path / "run", spec)
    shutil.rmtree(tmp_path / "inputs")
    leadership, log = await cluster.bootstrap(0), OfflineLog(directories)
    for entry in entries:
        await leadership.append(STREAM, entry.body, list(map(log.read_blob, entry.blobs)))
    index, snapshot = log.read_snapshot(STREAM)
    await cluster[0].write_snapshot(STREAM, index, [snapshot])
    for job in (JobRecord(spec, 4, 4, state="finished"), create_job("second"), create_job("third")):
        await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(ControlState(job)))
    await Retention(cluster[0], cluster.get_data_directory(0)).apply_policy()
    assert cluster[0].get_pruned_before(STREAM) == len(entries) + 1
