"""Owners use the reported divisor and usage flags, and only verified ones are saved."""

import struct
from dataclasses import replace

import pytest
from protocol.protocol_fixtures import (
    THREE_SITES,
    count_recoveries,
    finish_simulation,
    get_excluded_names,
    list_refusals,
)
from protocol.test_adversary import run_attack
from simulation.adversary.attack import draw_attack
from simulation.cluster import Simulation
from simulation.promises import find_forged_version
from simulation.schedule import FIRST_METADATA_SEED

from gradcode.protocol.leader.step import Step
from gradcode.verification.summary import CHECKSUM_SIZE, compute_checksum

SCHEDULE = replace(THREE_SITES, seed=FIRST_METADATA_SEED)
FALSE_METADATA = struct.pack("<ddB", 3, 0, 1)


def start_with_false_reports(metadata):
    """Every worker reports metadata in its unsigned Progress, and signs the true summary."""
    simulation = Simulation(SCHEDULE)
    for name in SCHEDULE.worker_names:
        core = simulation.clients[name].core
        core.compute_checksum = lambda shard: compute_checksum(shard)[:CHECKSUM_SIZE] + metadata
    return simulation


def test_true_metadata_reopens_no_slice():
    simulation = finish_simulation(Simulation(SCHEDULE))
    assert count_recoveries(simulation, "metadata_changes") == 0
    assert list_refusals(simulation) == []


@pytest.mark.parametrize(
    "metadata",
    [FALSE_METADATA, b"", b"\xff" * 100, struct.pack("<d", 1.7e308), struct.pack("<d", 1e-300)],
    ids=["plausible", "empty", "nan", "huge", "tiny"],
)
def test_unanimous_false_reports_are_corrected_by_the_verified_summaries(metadata):
    simulation = finish_simulation(start_with_false_reports(metadata))
    assert count_recoveries(simulation, "metadata_changes") >= SCHEDULE.step_count
    assert list_refusals(simulation) == []


def test_the_checker_catches_unverified_metadata(monkeypatch):
    monkeypatch.setattr(Step, "match", property(lambda step: step.verifier.comparison))
    simulation = start_with_false_reports(FALSE_METADATA)
    simulation.run_until()
    assert find_forged_version(simulation) == 1


def test_a_worker_that_signs_only_false_metadata_is_excluded():
    simulation = Simulation(SCHEDULE)
    core = simulation.clients["worker-0"].core
    compute_true_shard = core.compute_shard

    def compute_forged_shard(*arguments):
        result = compute_true_shard(*arguments)
        return replace(result, quantized=replace(result.quantized, metadata=FALSE_METADATA))

    core.compute_shard = compute_forged_shard
    simulation.liar_names.add("worker-0")
    assert get_excluded_names(finish_simulation(simulation)) == {"worker-0"}


@pytest.mark.parametrize("seed", range(FIRST_METADATA_SEED, FIRST_METADATA_SEED + 10))
def test_no_random_attack_forges_metadata(seed):
    assert run_attack(draw_attack(seed))[1] == []
