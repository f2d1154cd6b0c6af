"""`make simulate` runs thousands more."""

import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    finish_simulation,
    list_memory_variants,
    run_schedule,
)
from simulation.cluster import Simulation
from simulation.promises import list_violations
from simulation.schedule import FIRST_METADATA_SEED, Schedule, draw_schedule

from gradcode.testing.faults import Lie

PRINT_DIGESTS = """
from simulation.cluster import Simulation
from simulation.schedule import draw_schedule
for seed in range(12):
    simulation = Simulation(draw_schedule(seed))
    simulation.run_until()
    print(simulation.history.trace_digest)
"""


@pytest.mark.parametrize(
    "seed", [*range(100), *range(FIRST_METADATA_SEED, FIRST_METADATA_SEED + 30)]
)
def test_a_random_schedule_keeps_every_promise(seed):
    for schedule in list_memory_variants(draw_schedule(seed)):
        run_schedule(schedule)


def test_a_seed_gives_the_same_trace_in_another_process():
    digests = [
        subprocess.check_output(
            [sys.executable, "-c", PRINT_DIGESTS],
            cwd=Path(__file__).parents[1],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
        ).split()
        for hash_seed in ("1", "2")
    ]
    assert digests[0] == digests[1]
    assert len(set(digests[0])) == 12


def test_the_checker_catches_a_skipped_fingerprint_check(monkeypatch):
    monkeypatch.setattr("gradcode.verification.summary.Claims.find_wrong_segments", lambda *_: ())
    lie = Lie(workers=("worker-0",), target="message")
    simulation = Simulation(Schedule(behaviors=(lie,), liar_compute_factor=0.5))
    simulation.run_until()
    assert list_violations(simulation)[0].startswith("P3, P7, P9")


def test_the_checker_catches_a_liar_that_is_not_excluded(monkeypatch):
    # The checker reads the attestations that precede a save. A trusted shard waits for none.
    schedule = replace(ONE_GROUP, behaviors=(Lie(workers=("worker-0",), target="fingerprint"),))
    finish_simulation(Simulation(schedule))
    monkeypatch.setattr("gradcode.protocol.evidence.disputes.check_proof", lambda *_: None)
    simulation = Simulation(schedule)
    simulation.run_until()
    assert list_violations(simulation)[0].startswith("P5: ['worker-0'] lied")


def test_the_checker_catches_a_shard_with_too_few_signers(monkeypatch):
    monkeypatch.setattr("gradcode.verification.check.is_shard_verified", lambda *_: True)
    simulation = Simulation(ONE_GROUP)
    simulation.run_until()
    assert list_violations(simulation)[0].startswith("P9: shard")
