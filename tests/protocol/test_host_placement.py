"""The workers that compute a shard first are on distinct hosts."""

from dataclasses import replace

import msgspec
import pytest
from protocol.protocol_fixtures import ONE_GROUP, run_until_planned
from simulation.cluster import Simulation

LARGE_HOST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="host a has more workers than there are teams"
)


@pytest.mark.parametrize(
    "hosts",
    ["aabbccddeeffgghh", "aabcdefghijklmnopqr", pytest.param("aaaaaaaaabcdefgh", marks=LARGE_HOST)],
)
def test_the_members_of_a_team_are_on_distinct_hosts(hosts):
    host_by_name = {f"worker-{index}": host for index, host in enumerate(hosts)}

    class SharedHostSimulation(Simulation):
        def _create_identity(self, name, role):
            identity = super()._create_identity(name, role)
            return msgspec.structs.replace(identity, host=host_by_name.get(name, identity.host))

    for seed in range(10):
        simulation = SharedHostSimulation(replace(ONE_GROUP, seed=seed, group_size=len(hosts)))
        for bundle in run_until_planned(simulation, 2).attempt.placement.list_bundles():
            team_hosts = [member.identity.host for member in bundle.team]
            assert len(set(team_hosts)) == len(team_hosts) >= 4, team_hosts
