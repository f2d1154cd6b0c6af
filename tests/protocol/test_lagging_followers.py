"""A follower whose optimizer is behind stores every payload itself, and delays no step."""

from collections import defaultdict
from dataclasses import replace

import pytest
from protocol.protocol_fixtures import (
    count_recoveries,
    finish_simulation,
    record_frames,
    run_until_planned,
    select_frames,
)
from protocol.test_owners import MERGED, SHARED, list_owners
from simulation.cluster import Simulation

from gradcode.protocol.messages import CopyRequest
from gradcode.protocol.owner import blobs, core


def record_shared_blobs(simulation):
    contents = defaultdict(list)
    for process in simulation.leader, *simulation.list_followers():

        def stage_payload(buffers, is_shared, name=process.name):
            if is_shared:
                contents[name].append(b"".join(buffers))

        process.stage_payload = stage_payload
    return contents


def freeze_state(follower, monkeypatch):
    """Keep follower at its current version: it neither optimizes nor applies a stored payload."""
    monkeypatch.setattr(follower, "_adopt_version", lambda may_wait: None)
    monkeypatch.setattr(follower.owner, "_find_parent", lambda step: None)


@pytest.mark.parametrize("schedule", [SHARED, MERGED], ids=["site", "merged"])
def test_a_follower_without_the_parent_stages_the_same_blobs_as_the_leader(schedule, monkeypatch):
    simulation = Simulation(replace(schedule, step_count=10))
    layout = simulation.job.numerics.layout
    monkeypatch.setattr(blobs, "MIN_BLOB_VALUE_COUNT", layout.padded_length // 3)
    run_until_planned(simulation, 2)
    lagging, current = simulation.list_followers()
    freeze_state(lagging, monkeypatch)
    run_until_planned(simulation, 6)
    contents = record_shared_blobs(simulation)
    commits = finish_simulation(simulation).history.commits
    simulation.run_for_seconds(0.1)
    expected = contents[simulation.leader.name][-9:]  # Three for each version.
    assert lagging.owner._get_saved().state.version <= 1
    assert [contents[f.name].count(blob) for f in (lagging, current) for blob in expected] == [
        1
    ] * 18
    assert b"".join(expected[-3:]) in commits[-1].payload


def test_a_follower_owns_slices_only_while_it_holds_the_grandparent(monkeypatch):
    simulation = Simulation(replace(SHARED, step_count=12))
    run_until_planned(simulation, 3)
    follower = simulation.list_followers()[0]
    send_status, versions = follower.owner._send_status, simulation.leader.core.fleet.owner_versions
    simulation.run_until(lambda: versions[follower.name] == 2)
    follower.owner._send_status = lambda: None
    assert follower.name in list_owners(run_until_planned(simulation, 4))
    assert follower.name not in list_owners(run_until_planned(simulation, 5))
    follower.owner._send_status = send_status
    assert follower.name in list_owners(run_until_planned(simulation, 6))
    assert count_recoveries(finish_simulation(simulation), "moved_slices") == 0


@pytest.mark.parametrize("schedule", [SHARED, MERGED], ids=["site", "merged"])
def test_a_delayed_follower_owns_slices_again_once_it_has_caught_up(schedule, monkeypatch):
    simulation = Simulation(replace(schedule, step_count=20))
    run_until_planned(simulation, 2)
    follower = simulation.list_followers()[0]
    with monkeypatch.context() as patch:
        freeze_state(follower, patch)
        assert follower.name not in list_owners(run_until_planned(simulation, 9))
    owners = [list_owners(run_until_planned(simulation, version)) for version in range(17, 21)]
    assert all(follower.name in names for names in owners)
    finish_simulation(simulation)


def test_a_follower_that_is_far_behind_requests_no_copies(monkeypatch):
    monkeypatch.setattr(core, "MAX_FOLLOWED_LAG", 5)
    simulation = Simulation(replace(MERGED, step_count=16))
    run_until_planned(simulation, 1)
    follower, frames = simulation.list_followers()[0], record_frames(simulation)
    with monkeypatch.context() as patch:
        freeze_state(follower, patch)
        step_ids = [run_until_planned(simulation, version).step_id for version in range(2, 10)]
    finish_simulation(simulation)
    requests = [f.message for f in select_frames(frames, CopyRequest) if f.sender == follower.name]
    requested_ids = {request.step_id for request in requests}
    assert [step_id in requested_ids for step_id in step_ids] == [True] * 4 + [False] * 4
    assert simulation.history.commits[-1].plan.step_id in requested_ids
