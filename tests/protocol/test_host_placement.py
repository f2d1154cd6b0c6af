"""The workers that compute a shard first are on distinct hosts."""

from dataclasses import replace
from itertools import pairwise

import msgspec
import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    WORKER_AUDITS,
    count_recoveries,
    finish_simulation,
    list_probation_names,
    list_refusals,
    run_until_planned,
)
from simulation.cluster import Simulation
from simulation.schedule import Fault

from gradcode.schema.config import CodingConfig, CompressionConfig

LARGE_HOST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="host a has more workers than there are teams"
)


def create_simulation(hosts, group_count=1, **options):
    host_by_name = {f"worker-{index}": host for index, host in enumerate(hosts)}

    class SharedHostSimulation(Simulation):
        def _create_identity(self, name, role):
            identity = super()._create_identity(name, role)
            return msgspec.structs.replace(identity, host=host_by_name.get(name, identity.host))

    sizes = {"group_count": group_count, "group_size": len(hosts) // group_count}
    return SharedHostSimulation(replace(ONE_GROUP, **sizes, **options))


@pytest.mark.parametrize(
    ("hosts", "group_count"),
    [
        ("aabbccddeeffgghh", 1),
        ("aabcdefghijklmnopqr", 1),
        pytest.param("aaaaaaaaabcdefgh", 1, marks=LARGE_HOST),
        ("abcd" * 8, 2),
    ],
)
def test_the_members_of_a_team_are_on_distinct_hosts(hosts, group_count):
    for seed in range(10):
        simulation = create_simulation(hosts, group_count, seed=seed)
        for bundle in run_until_planned(simulation, 2).attempt.placement.list_bundles():
            team_hosts = [member.identity.host for member in bundle.team]
            assert len(set(team_hosts)) == len(team_hosts) >= 4, team_hosts


@pytest.mark.parametrize(
    "coding",
    [WORKER_AUDITS, pytest.param(CodingConfig(), marks=LARGE_HOST)],
    ids=["audits", "trusted"],
)
def test_the_loss_of_a_large_host_needs_no_further_copy_of_a_bundle(coding):
    simulation = create_simulation("aaaaaaaaabcdefgh", coding=coding, step_count=6)
    run_until_planned(simulation, 4)
    names = tuple(f"worker-{index}" for index in range(9))
    simulation.inject_fault(Fault("leave", 0, "plan", names))
    assert count_recoveries(finish_simulation(simulation), "recruited_workers") == 0
    assert list_refusals(simulation) == list_probation_names(simulation) == []


@pytest.mark.parametrize("coding", [WORKER_AUDITS, CodingConfig()], ids=["audits", "trusted"])
def test_unequal_hosts_do_not_reduce_the_team_count(coding):
    simulation = create_simulation("aaaaaaaabbbbbbbc", coding=coding)
    bundles = run_until_planned(simulation, 2).attempt.placement.list_bundles()
    assert [len(bundle.team) for bundle in bundles] == [4, 4, 4, 4]


def test_two_stragglers_do_not_stall_a_diana_group_on_three_hosts():
    options = {"coding": CodingConfig(), "compression": CompressionConfig(reference="diana")}
    simulation = create_simulation("aaaaaabbbbbccccc", step_count=8, **options)
    team = run_until_planned(simulation, 4).attempt.placement.list_bundles()[0].team
    for member in team[:2]:
        simulation.clients[member.name].filters.append(lambda frame: True)
    stall_seconds = simulation.leader.core.fleet.timings.stall_seconds
    times = [c.record.metrics.saved_at for c in finish_simulation(simulation).history.commits[2:]]
    assert max(end - start for start, end in pairwise(times)) < stall_seconds
