"""Planted bugs that the adversary finds in its seeds with memory limits and with replans."""

import pytest
from protocol.test_adversary import run_attack
from simulation.adversary.attack import FIRST_ESCAPE_SEED, FIRST_LOW_MEMORY_SEED, draw_attack

from gradcode.protocol.leader.correction import UncheckedTerms
from gradcode.protocol.worker.core import WorkerCore


def find_violation(first_seed):
    """Return the first violation among seeds that `make search-forgery` runs."""
    seeds = range(first_seed, first_seed + 25)
    return next(violation for seed in seeds for violation in run_attack(draw_attack(seed))[1])


@pytest.mark.long
def test_the_search_finds_a_replanned_attempt_that_is_not_traced(monkeypatch):
    monkeypatch.setattr(UncheckedTerms, "send_traces", lambda *_: None)
    assert find_violation(FIRST_ESCAPE_SEED).startswith("missed trace")


@pytest.mark.long
def test_the_search_finds_a_plan_that_renews_the_bit_budget(monkeypatch):
    handle_plan = WorkerCore._handle_plan

    def renew_budget(worker, plan):
        worker.version_bytes.clear()
        handle_plan(worker, plan)

    monkeypatch.setattr(WorkerCore, "_handle_plan", renew_budget)
    assert find_violation(FIRST_LOW_MEMORY_SEED).startswith("P6")
