"""A version whose shards are compared with their halves is slow on every worker, and no fault."""

from dataclasses import replace

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    finish_simulation,
    list_events,
    record_offenses,
    run_until_planned,
)
from simulation.cluster import Simulation

from gradcode.schema.job import JobSpec

CHECKED_VERSION = 4


def run_checked_version(monkeypatch, factor, paused_count=0):
    monkeypatch.setattr(JobSpec, "is_checked_version", lambda _, item: item == CHECKED_VERSION)
    simulation = Simulation(replace(ONE_GROUP, step_count=8))
    workers = [simulation.clients[name] for name in ONE_GROUP.worker_names]
    run_until_planned(simulation, CHECKED_VERSION)
    offenses = record_offenses(simulation)
    for worker in workers:
        worker.compute_factor = factor
    for worker in workers[:paused_count]:
        worker.pause()
    run_until_planned(simulation, CHECKED_VERSION + 1)
    for worker in workers:
        worker.compute_factor = 1
    return finish_simulation(simulation), offenses


@pytest.mark.parametrize("factor", [4, 8])
def test_checked_version_makes_no_worker_slow(monkeypatch, factor):
    simulation, offenses = run_checked_version(monkeypatch, factor)
    assert not offenses and not list_events(simulation, "slow")


def test_worker_that_pauses_in_a_checked_version_is_the_only_one_penalized(monkeypatch):
    _, offenses = run_checked_version(monkeypatch, 8, paused_count=1)
    assert offenses.keys() <= {ONE_GROUP.worker_names[0]}
