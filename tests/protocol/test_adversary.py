"""The adaptive adversary. `make search-forgery` runs 20,000 of its schedules."""

from dataclasses import replace

import numpy as np
import pytest
from protocol.protocol_fixtures import count_recoveries, get_excluded_names
from simulation.adversary.attack import Attack, draw_attack
from simulation.adversary.checker import list_violations
from simulation.adversary.collisions import find_collision
from simulation.adversary.forgery import ForgerySimulation
from simulation.adversary.tactics import ATTACKS, FORGERY, WRONG_PARTS, Tactic
from simulation.schedule import Schedule

from gradcode.compression.layout import Layout
from gradcode.protocol.leader.adjudicator import Adjudicator
from gradcode.protocol.leader.verifier import Verifier
from gradcode.schema.config import CodingConfig, CompressionConfig
from gradcode.schema.job import Region
from gradcode.verification.fingerprint import compute_fingerprints

SCHEDULE = Schedule(
    coding=CodingConfig(trusted_audits=False),
    group_size=16,
    shards_per_group=2,
    relay_count=2,
    dispatcher_count=1,
    segment_count=2,
    step_count=2,
    shard_seconds=0.5,
)


def run_attack(attack):
    simulation = ForgerySimulation(attack)
    simulation.run_until()
    return simulation, list(list_violations(simulation, simulation.evidence))


@pytest.mark.parametrize("name", ATTACKS)
def test_ten_colluders_forge_nothing(name):
    schedule = replace(SCHEDULE, amplitudes={(2, 0): 3000} if name == "hidden_overflow" else {})
    simulation, violations = run_attack(Attack(schedule, ATTACKS[name], seconds=10))
    assert violations == []
    assert simulation.liar_names or name in ("empty_the_pool", "free_retry")


@pytest.mark.parametrize("seed", range(6))
def test_a_random_attack_breaks_no_promise(seed):
    assert run_attack(draw_attack(seed))[1] == []


@pytest.mark.parametrize(("colluder_count", "max_colluders"), [(11, 10), (10, 9)])
@pytest.mark.parametrize(
    ("forgery", "field"), [("negation", "gradient"), ("loss", "loss"), ("energies", "payload")]
)
def test_one_colluder_more_than_the_count_allows_forges(
    colluder_count, max_colluders, forgery, field
):
    coding = CodingConfig(trusted_audits=False, max_colluders=max_colluders)
    tactics = (replace(FORGERY, forgery=forgery),)
    attack = Attack(replace(SCHEDULE, coding=coding), tactics, colluder_count=colluder_count)
    assert run_attack(attack)[1] == [f"forgery: version 1 has a wrong {field}"]


def test_a_collision_is_undetectable_only_under_its_key():
    layout, values = Layout([Region("weights", 4096)]), np.zeros(4096, np.int32)
    collision = find_collision(bytes(32))
    values[: len(collision)] = collision
    assert not compute_fingerprints(bytes(32), values, layout).any()
    assert compute_fingerprints(bytes(range(32)), values, layout).all()


def test_relays_alone_forge_if_a_corrected_sum_is_checked_under_a_known_key(monkeypatch):
    draw_key = Verifier.draw_key
    monkeypatch.setattr(
        Verifier, "draw_key", lambda self: next(iter(self.checks.values()), None) or draw_key(self)
    )
    schedule = replace(SCHEDULE, group_count=2, group_size=8, relay_count=1)
    _, violations = run_attack(Attack(schedule, ATTACKS["collision_in_trace"]))
    assert violations == ["forgery: version 1 has a wrong gradient"]


@pytest.mark.parametrize(
    ("tactic", "kind"),
    [(FORGERY, "attestation"), (WRONG_PARTS, "part"), (Tactic(error_report="overflow"), "error")],
)
def test_the_checker_catches_a_contradicted_signer_that_is_not_excluded(monkeypatch, tactic, kind):
    monkeypatch.setattr(Adjudicator, "exclude", lambda *_: None)
    _, violations = run_attack(Attack(SCHEDULE, (tactic,), delay_seconds=1, seconds=5))
    assert violations[0].startswith(f"missed exclusion: the leader saw a false {kind}")


def test_a_wrong_message_is_judged_if_its_step_is_refused_during_the_repair():
    schedule = replace(SCHEDULE, relay_count=0, step_count=1)
    simulation = ForgerySimulation(Attack(schedule, (WRONG_PARTS, *[Tactic()] * 9)))
    simulation.run_until(lambda: simulation.evidence.contradictions)
    pipeline = simulation.leader.core.pipeline
    pipeline._refuse_step(pipeline.steps[0], "the test refuses it")
    simulation.run_until()
    assert list(list_violations(simulation, simulation.evidence)) == []
    assert get_excluded_names(simulation)


def test_a_relay_that_imitates_a_wraparound_is_excluded():
    tactics = (Tactic("prime", "relay", trace="blame"),)
    schedule = replace(SCHEDULE, compression=CompressionConfig(24))  # Every repair fits.
    simulation, violations = run_attack(Attack(schedule, tactics))
    assert violations == []
    assert get_excluded_names(simulation) == set(SCHEDULE.relay_names)


@pytest.mark.parametrize("trace", ["withheld", "blame_unknown_round"])
def test_a_relay_whose_wrong_sum_has_no_usable_trace_spoils_only_one_version(trace):
    schedule = replace(SCHEDULE, group_size=12, step_count=6)
    attack = Attack(schedule, (Tactic("unit", "relay", trace=trace),), seconds=100)
    simulation, violations = run_attack(attack)
    assert violations == []
    assert count_recoveries(simulation, "corrections") == 1
