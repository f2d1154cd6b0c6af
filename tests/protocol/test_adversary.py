"""The adaptive adversary. `make search-forgery` runs 20,000 of its schedules."""

from contextlib import nullcontext
from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest
from protocol.protocol_fixtures import count_recoveries, get_excluded_names, list_probation_names
from simulation.adversary.attack import Attack, draw_attack
from simulation.adversary.checker import list_violations
from simulation.adversary.collisions import find_collision
from simulation.adversary.forgery import ForgerySimulation
from simulation.adversary.tactics import ATTACKS, FORGERY, WRONG_PARTS, Tactic
from simulation.schedule import Schedule

from gradcode.compression.layout import Layout
from gradcode.protocol.leader.verifier import Verifier
from gradcode.schema.config import CodingConfig
from gradcode.schema.job import Region
from gradcode.verification.fingerprint import compute_fingerprints

SCHEDULE = Schedule(
    coding=CodingConfig(trusted_audits=False),
    group_size=16,
    shards_per_group=2,
    relay_count=2,
    segment_count=2,
    step_count=2,
    shard_seconds=0.5,
)


# No false signature of these reaches a check.
UNPROVABLE_ATTACKS = (
    *("collision_after_reroute", "collision_after_trace"),
    *("framed_root", "false_outage", "penalty_evasion", "hidden_overflow", "invalid_parts"),
)


def run_attack(attack):
    simulation = ForgerySimulation(attack)
    simulation.run_until()
    return simulation, list(list_violations(simulation, simulation.evidence))


@pytest.mark.parametrize("name", ATTACKS)
def test_ten_colluders_forge_nothing(name):
    schedule = replace(SCHEDULE, amplitudes={(2, 0): 3000} if name == "hidden_overflow" else {})
    schedule = replace(schedule, step_count=max(len(ATTACKS[name]), 2))  # Every tactic gets a turn.
    simulation, violations = run_attack(Attack(schedule, ATTACKS[name], seconds=10))
    assert violations == []
    assert get_excluded_names(simulation) or name in UNPROVABLE_ATTACKS
    has_lied = simulation.liar_names or count_recoveries(simulation, "corrections")
    assert has_lied or name in ("framed_root", "false_outage", "penalty_evasion")


def test_relays_that_frame_the_root_of_a_merged_sum_forge_nothing():
    """SCHEDULE has one site, so it has no root that framed_root could attack."""
    coding = CodingConfig(trusted_audits=False, routing="merged")
    schedule = replace(SCHEDULE, coding=coding, group_count=3, group_size=7, step_count=3)
    schedule = replace(schedule, site_count=3, relay_count=6)
    simulation, violations = run_attack(Attack(schedule, ATTACKS["framed_root"], seconds=10))
    assert violations == [] and count_recoveries(simulation, "corrections") > 0


def test_relays_that_blame_unsigned_parts_for_their_sums_forge_nothing():
    tactics = (Tactic("unit", "relay", trace="blame_unsigned"), *ATTACKS["framed_root"][1:])
    simulation, violations = run_attack(Attack(SCHEDULE, tactics, seconds=10))
    assert violations == [] and count_recoveries(simulation, "corrections") > 0


def test_the_last_liar_is_excluded_although_only_excluded_liars_contradict_it():
    """Each attests another summary of a shard that overflows, so no honest worker signs it."""
    simulation, violations = run_attack(draw_attack(6120))
    assert violations == []
    assert get_excluded_names(simulation) == simulation.liar_names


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


@pytest.mark.parametrize("copies", ["true", "forged", "withheld"])
def test_relays_that_send_the_coordinators_different_terms_forge_nothing(copies):
    coding = CodingConfig(trusted_audits=False)
    schedule = replace(
        SCHEDULE, coding=coding, shares_slices=True, relay_count=6, segment_count=3, step_count=3
    )
    tactic = Tactic("unit", "relay", copies=copies)
    simulation, violations = run_attack(Attack(schedule, (tactic,), first_version=2))
    assert violations == []
    assert bool(count_recoveries(simulation, "corrections")) == (copies != "forged")


def test_a_collision_is_undetectable_only_under_its_key():
    layout, values = Layout([Region("weights", 4096)]), np.zeros(4096, np.int32)
    collision = find_collision(bytes(32))
    values[: len(collision)] = collision
    assert not compute_fingerprints(bytes(32), values, layout).any()
    assert compute_fingerprints(bytes(range(32)), values, layout).all()


def test_relays_alone_forge_if_a_corrected_sum_is_checked_under_a_known_key(monkeypatch):
    draw_key = Verifier.draw_key

    def repeat_key(verifier):
        keys = [key_round.check.key for key_round in verifier._rounds.values()]
        random = verifier._attempt.environment.random
        with patch.object(random, "randbytes", lambda _: keys[0]) if keys else nullcontext():
            draw_key(verifier)

    monkeypatch.setattr(Verifier, "draw_key", repeat_key)
    schedule = replace(SCHEDULE, relay_count=3)
    _, violations = run_attack(Attack(schedule, ATTACKS["collision_after_reroute"]))
    assert violations == ["forgery: version 1 has a wrong gradient"]


@pytest.mark.parametrize(
    ("tactic", "kind"),
    [(FORGERY, "attestation"), (WRONG_PARTS, "part"), (Tactic(error_report="overflow"), "error")],
)
def test_the_checker_catches_a_contradicted_signer_that_is_not_excluded(monkeypatch, tactic, kind):
    monkeypatch.setattr("gradcode.protocol.evidence.disputes.check_proof", lambda *_: None)
    _, violations = run_attack(Attack(SCHEDULE, (tactic,), delay_seconds=1, seconds=5))
    assert violations[0].startswith(f"missed exclusion: the leader saw a false {kind}")


def test_a_wrong_message_is_judged_if_its_step_is_refused_during_the_correction():
    schedule = replace(SCHEDULE, relay_count=0, step_count=1)
    simulation = ForgerySimulation(Attack(schedule, (WRONG_PARTS, *[Tactic()] * 9)))
    simulation.run_until(lambda: simulation.evidence.contradictions)
    pipeline = simulation.leader.core.pipeline
    pipeline._refuse_step(pipeline.steps[0], "the test refuses it")
    simulation.run_until()
    assert list(list_violations(simulation, simulation.evidence)) == []
    assert get_excluded_names(simulation)


def test_a_relay_that_blames_right_parts_for_its_sum_loses_its_duty_and_excludes_nobody():
    simulation, violations = run_attack(
        Attack(SCHEDULE, (Tactic("prime", "relay", trace="blame"),))
    )
    assert (violations, get_excluded_names(simulation)) == ([], set())
    assert set(list_probation_names(simulation)) == set(SCHEDULE.relay_names)


@pytest.mark.parametrize(
    "name", ["empty_the_pool", "second_key", "false_outage", "penalty_evasion"]
)
def test_a_job_ends_although_the_adversary_withholds_and_replays_without_end(name):
    schedule = replace(SCHEDULE, relay_count=0, has_hosted_relays=True)
    attack = Attack(
        schedule, ATTACKS[name], seconds=5, withholds_forever=True, replayed_frame_count=4
    )
    assert run_attack(attack)[1] == []


def test_the_checker_catches_an_exclusion_without_a_false_statement(monkeypatch):
    monkeypatch.setattr("gradcode.protocol.evidence.disputes.check_proof", lambda *_: "anyone")
    _, violations = run_attack(Attack(SCHEDULE, (Tactic(relay_fault="false_parity"),)))
    assert violations[0].startswith("false exclusion")


@pytest.mark.parametrize("trace", ["withheld", "blame_unsigned"])
def test_a_relay_whose_wrong_sum_has_no_usable_trace_spoils_only_one_version(trace):
    schedule = replace(SCHEDULE, group_size=12, step_count=6)
    attack = Attack(schedule, (Tactic("unit", "relay", trace=trace),), seconds=100)
    simulation, violations = run_attack(attack)
    assert violations == []
    # The discarded child of the wrong candidate counts toward version 2.
    counts = [
        c.record.metrics.event_counts.get("corrections", 0) for c in simulation.history.commits
    ]
    assert counts[0] == 1 and counts[1] <= 1 and not any(counts[2:])
    assert count_recoveries(simulation, "rerouted_slices") == len(SCHEDULE.relay_names)
