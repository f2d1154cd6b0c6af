import math
import random

import pytest

from gradcode.errors import InputError
from gradcode.planning import compute_collusion_risk


def simulate_attack(sites, colluder_count, max_liars, audit_count, generator):
    """Play one run with individual workers. Return whether a forgery is saved."""
    workers = {
        (site, group, member)
        for site, sizes in enumerate(sites)
        for group, size in enumerate(sizes)
        for member in range(size)
    }
    colluders = set(generator.sample(sorted(workers), colluder_count))
    for group in sorted({worker[:2] for worker in colluders}):
        while len(members := sorted(w for w in colluders if w[:2] == group)) > max_liars:
            vouchers = set(members[: max_liars + 1])
            pool = (
                {worker for worker in workers if worker[0] != group[0]}
                or {worker for worker in workers if worker[:2] != group}
                or workers - vouchers
            )
            if set(generator.sample(sorted(pool), audit_count)) <= colluders:
                return True
            colluders -= vouchers
            workers -= vouchers
    return False


@pytest.mark.parametrize("sites", [[[16]], [[10, 10, 10]], [[8, 8], [8, 8], [8, 8]]])
@pytest.mark.parametrize(("max_liars", "audit_count"), [(2, 0), (2, 1), (1, 1), (2, 2)])
def test_risk_matches_simulated_attacks(sites, max_liars, audit_count):
    generator, trial_count = random.Random(0), 4000
    successes = sum(
        simulate_attack(sites, 7, max_liars, audit_count, generator) for _ in range(trial_count)
    )
    risk = compute_collusion_risk(sites, 7, max_liars, audit_count)
    probability = min(risk.random_placement, 1)
    standard_error = math.sqrt(probability * (1 - probability) / trial_count)
    assert successes / trial_count == pytest.approx(probability, abs=4 * standard_error + 1e-9)
    assert risk.worst_placement >= risk.random_placement - 1e-9


def test_one_group_has_a_closed_form():
    risk = compute_collusion_risk([[16]], 7, max_liars=2, audit_count=1)
    assert risk.audit_pool == "non-vouchers"
    assert risk.worst_placement == pytest.approx(1 - (1 - 4 / 13) * (1 - 1 / 10))


@pytest.mark.parametrize(
    ("max_liars", "audit_count", "expected_random", "expected_worst"),
    [(2, 0, 0.09, 1), (3, 0, 0.005, 1), (2, 1, 0.0014, 0.026), (2, 2, 2e-5, 3e-4), (10, 0, 0, 0)],
)
def test_ten_colluders_among_480(max_liars, audit_count, expected_random, expected_worst):
    risk = compute_collusion_risk([[16] * 30], 10, max_liars, audit_count)
    assert risk.random_placement == pytest.approx(expected_random, rel=0.2)
    assert risk.worst_placement == pytest.approx(expected_worst, rel=0.2)


def test_audits_from_other_sites_stop_a_compromised_site():
    sites = [[16] * 10] * 3
    assert compute_collusion_risk(sites, 10, 2, audit_count=1).single_site == 0
    assert compute_collusion_risk(sites, 10, 2, audit_count=0).single_site == 1


@pytest.mark.parametrize("colluder_count", [0, 2])
def test_up_to_max_liars_colluders_have_no_chance(colluder_count):
    assert compute_collusion_risk([[16, 16]], colluder_count, 2, 0).worst_placement == 0


@pytest.mark.parametrize("colluder_count", [-1, 17])
def test_impossible_colluder_count_is_rejected(colluder_count):
    with pytest.raises(InputError, match=str(colluder_count)):
        compute_collusion_risk([[16]], colluder_count, 2, 1)
