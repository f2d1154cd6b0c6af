"""Each test is named after a rule of the draw of auditors."""

from collections import Counter
from random import Random

import pytest

from gradcode.verification.auditors import AuditorDeck, Candidate


def create_candidates(sites):
    """sites[i] is the site of group i. Each group has four workers."""
    return {
        f"{group}-{index}": Candidate(site, group)
        for group, site in enumerate(sites)
        for index in range(4)
    }


def count_draws(candidates, voucher_sites, ineligible=(), draw_count=240):
    deck = AuditorDeck(candidates, Random(0))
    return Counter(deck.draw_auditor(0, voucher_sites, ineligible) for _ in range(draw_count))


def list_groups(names):
    return sorted({int(name.partition("-")[0]) for name in names})


def test_the_auditor_comes_from_another_site():
    assert list_groups(count_draws(create_candidates("aabc"), {"a"})) == [2, 3]


def test_with_one_site_the_auditor_comes_from_another_group():
    assert list_groups(count_draws(create_candidates("aaa"), {"a"})) == [1, 2]


def test_with_vouchers_of_several_sites_the_auditor_comes_from_another_group():
    assert list_groups(count_draws(create_candidates("aab"), {"a", "b"})) == [1, 2]


def test_with_one_group_the_auditor_is_a_non_voucher():
    assert set(count_draws(create_candidates("a"), {"a"}, {"0-0", "0-1"})) == {"0-2", "0-3"}


def test_a_small_site_does_not_audit_the_whole_fleet():
    assert list_groups(count_draws(create_candidates("aaaab"), {"a"})) == [1, 2, 3, 4]


def test_an_exhausted_pool_falls_back_to_any_eligible_worker():
    candidates = create_candidates("ab")
    assert set(count_draws(candidates, {"a"}, candidates.keys() - {"0-3"})) == {"0-3"}


def test_without_an_eligible_worker_there_is_no_auditor():
    candidates = create_candidates("ab")
    assert set(count_draws(candidates, {"a"}, candidates)) == {None}
    assert set(count_draws({}, {"a"})) == {None}


def test_each_worker_of_the_pool_audits_equally_often():
    assert set(count_draws(create_candidates("abc"), {"a"}).values()) == {30}


@pytest.mark.parametrize("position", [0, 5, 11])
def test_every_position_of_the_draw_is_uniform(position):
    candidates, counts = create_candidates("abc"), Counter()
    for seed in range(1600):
        deck = AuditorDeck(candidates, Random(seed))
        counts[[deck.draw_auditor(0, {"a"}, ()) for _ in range(position + 1)][-1]] += 1
    assert len(counts) == 8
    assert all(150 < count < 250 for count in counts.values())


def test_vouching_for_other_shards_does_not_raise_the_chance_to_audit_one():
    candidates = {str(index): Candidate("a", 0) for index in range(16)}
    vouchers, accomplices, accomplice_count = set("012"), set("345"), 0
    for seed in range(1000):
        deck = AuditorDeck(candidates, Random(seed))
        for _ in range(seed % 40):
            deck.draw_auditor(0, {"a"}, accomplices)
        accomplice_count += deck.draw_auditor(0, {"a"}, vouchers) in accomplices
    assert accomplice_count / 1000 == pytest.approx(3 / 13, abs=0.04)
