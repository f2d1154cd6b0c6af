"""An error with a surrogate, as os.listdir returns for a Latin-1 name, ends no worker or term."""

import asyncio
import logging
import os
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from protocol.test_job_manager import create_job, create_manager

from gradcode.common.formatting import truncate_message
from gradcode.errors import StoreUnavailable
from gradcode.job_file import load_job_config
from gradcode.jobs.control_entry import encode_control_state
from gradcode.protocol.leader.events import EventLog
from gradcode.schema.job import create_job_spec
from gradcode.schema.records import ControlState
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.machine import describe_machine
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.chain import create_checkpoint
from gradcode.training.shard import JobResources

MESSAGE = os.fsdecode(b"cannot read m\xfcnchen.csv")
ESCAPED_MESSAGE = rb"cannot read m\udcfcnchen.csv"


@pytest.mark.parametrize("error_type", [ValueError, StoreUnavailable])
def test_shard_failure_can_be_encoded(tmp_path, monkeypatch, error_type):
    config = load_job_config(None, ["model.parameters=100000", "training.batch_size=64"])
    spec = create_job_spec("job", config, prepare_inputs(config, tmp_path), 7)
    job = JobResources(spec, create_task(spec, open_input_reader(spec.inputs)))
    state = create_checkpoint(job.numerics, job.task).state
    monkeypatch.setattr(job.task, "load_batch", Mock(side_effect=error_type(MESSAGE)))
    failure = job.compute_shard(state.weights, 1, 0, job.numerics.get_scales(state, None))
    assert ESCAPED_MESSAGE in msgspec.msgpack.encode(failure.detail)


def test_failure_of_a_queued_job_can_be_stored(caplog):
    caplog.set_level(logging.ERROR, "gradcode")  # pytest-xdist cannot send a logged surrogate.

    async def fail_load():
        job = msgspec.structs.replace(create_job("job", "queued"), failed_leaders=("b",))
        load_job = AsyncMock(side_effect=ValueError(MESSAGE))
        leader, manager = create_manager(ControlState(queue=(job,)), load_job)
        await manager._perform_due_work()
        return leader.control.saved

    assert ESCAPED_MESSAGE in encode_control_state(asyncio.run(fail_load()))[0]


def test_events_and_final_messages_can_be_encoded():
    (events := EventLog(lambda: 0.0)).add_event("stall", 1, MESSAGE)
    assert ESCAPED_MESSAGE in msgspec.msgpack.encode(events.recent[0])
    assert msgspec.msgpack.encode(truncate_message(MESSAGE)).endswith(ESCAPED_MESSAGE)
    assert len(truncate_message(MESSAGE * 1000, 100)) < 150


def test_machine_with_a_latin1_environment_variable_has_a_description(monkeypatch):
    description = describe_machine()
    monkeypatch.setenv("MKL_OUTPUT_FILE", MESSAGE)
    assert describe_machine()["kernel selection"] != description["kernel selection"]
