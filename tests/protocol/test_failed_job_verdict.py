"""The verdict of a job that has failed."""

import asyncio
from contextlib import suppress
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from protocol.test_job_manager import create_job, create_manager

from gradcode.client import export
from gradcode.errors import GradcodeError, StoreUnavailable
from gradcode.schema.ledger import Ledger
from gradcode.schema.records import ControlState


@pytest.mark.parametrize("is_queued", [False, True])
@pytest.mark.parametrize("invalid_version", [None, 1])
def test_failed_job_with_a_valid_model_is_validated_later(is_queued, invalid_version):
    async def start_next_job():
        failed = replace(create_job("blocked", "failed"), invalid_version=invalid_version)
        state = ControlState(failed, queue=(create_job("next", "queued"),) * is_queued)
        leader, manager = create_manager(state, AsyncMock(side_effect=ValueError()))
        with suppress(GradcodeError, ValueError):
            if is_queued:
                await manager._perform_due_work()
            else:
                await manager.submit_job(create_job("next", "running"))
        return leader.control.saved.job

    assert asyncio.run(start_next_job()).is_verdict_deferred == (invalid_version is None)


def test_failed_job_whose_inputs_are_deleted_is_unchecked(monkeypatch):
    error = StoreUnavailable("cannot read the job's inputs")
    monkeypatch.setattr(export, "compute_validation_metrics", Mock(side_effect=error))
    client, ledger = Mock(list_validations=lambda _: []), Ledger(create_job("job", "failed"))
    metrics, verdict = export.judge_version(client, ledger, 1000, Mock(), Mock())
    assert (metrics, verdict.result) == ({}, "unchecked")
