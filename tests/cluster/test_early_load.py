"""Workers load a job while the leader does."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from cluster.cluster_fixtures import SMALL_CODE
from msgspec.structs import replace
from protocol.protocol_fixtures import create_identity
from simulation.schedule import Schedule

from gradcode.errors import GradcodeError
from gradcode.nodes.coordinator.leader import Leader
from gradcode.schema.config import ModelConfig
from gradcode.schema.records import ControlState, JobRecord

SPEC = Schedule().create_spec()


def test_workers_take_the_join_test_before_the_leader_has_loaded(start_job, tmp_path, monkeypatch):
    monkeypatch.setenv("LOG_DIRECTORY", str(tmp_path / "run" / "logs"))
    job = start_job(workers=4, settings=SMALL_CODE, preload_modules=["cluster.preload_late_probe"])
    job.wait_for_version(2)
    job.finish()


def list_offers_of_failed_load(spec):
    session = Mock(connection=Mock(peer=create_identity("worker-0")), unchecked_positions=())

    async def load_job(_, on_progress):
        on_progress(b"")
        raise GradcodeError("the load has failed")

    async def submit_job():
        replica = Mock(get_local_head=lambda stream: None, data_loss_id=None)
        sessions, standby = Mock(by_name={"worker-0": session}), Mock(get_job=load_job)
        leader = Leader(Mock(), replica, AsyncMock(), ControlState(), sessions, standby, Mock())
        with pytest.raises(GradcodeError, match="the load has failed"):
            await leader.submit_job(JobRecord(spec, 10, 8), "operator")

    asyncio.run(submit_job())
    return [call.args[0].spec for call in session.connection.send.call_args_list]


def test_failed_submission_withdraws_its_offer():
    assert list_offers_of_failed_load(SPEC) == [SPEC, None]


@pytest.mark.parametrize(
    "changes",
    [
        {"config": replace(SPEC.config, model=ModelConfig(factory="model.py:create"))},
        {"config": replace(SPEC.config, model=ModelConfig(warm_start="model"))},
        {"inputs": replace(SPEC.inputs, dataset_location="http://user:secret@127.0.0.1/data")},
    ],
)
def test_code_weights_and_secrets_wait_for_the_accepted_job(changes):
    assert list_offers_of_failed_load(replace(SPEC, **changes)) == []
