"""Faults that cost more than they should. None of them leads to a wrong saved step."""

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    fail_over,
    finish_simulation,
    get_excluded_names,
    hold_attestations,
)
from protocol.test_collusion import start_single_lie
from protocol.test_evidence import LIAR, LIE_VERSION, start_lie
from simulation.adversary.search import MAX_SLOWDOWN, score_strategy
from simulation.adversary.slowdown import Scenario, Strategy

from gradcode.protocol.evidence.disputes import NOTE_KEY


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("only the crashed leader had both statements")
def test_a_liar_is_excluded_if_the_leader_crashes_before_its_dispute_is_durable():
    simulation, keys = start_single_lie(), []
    save_note = simulation.leader.save_note

    def drop_dispute(key, *arguments):
        keys.append(key)
        if key != NOTE_KEY:
            save_note(key, *arguments)

    simulation.leader.save_note = drop_dispute
    simulation.run_until(lambda: NOTE_KEY in keys)
    fail_over(simulation)
    assert get_excluded_names(finish_simulation(simulation)) == {"worker-0"}


@pytest.mark.long
@expect_failure("these delays stay within the timeouts")
def test_delays_cannot_keep_the_steps_slow_at_four_and_a_half_bits():
    strategy = Strategy(progress_delay=3, part_delay=2, sum_delay=0.45)
    assert score_strategy(Scenario(bit_budget=4.5, step_count=80), strategy) <= MAX_SLOWDOWN


@expect_failure("no coordinator has the weights of the dispute's parent")
def test_a_late_false_attestation_is_judged_if_its_parent_was_pruned():
    simulation, _ = start_lie(ONE_GROUP, LIE_VERSION + 12, target="fingerprint")
    release_frames = hold_attestations(simulation.clients[LIAR])
    simulation.run_until_saved(LIE_VERSION + 10)
    simulation.leader.load_weights = lambda version, weights_id, callback: (
        simulation.leader.call_later(0.01, lambda: callback(None))
    )
    release_frames()
    simulation.run_until()
    assert get_excluded_names(simulation) == {LIAR}
