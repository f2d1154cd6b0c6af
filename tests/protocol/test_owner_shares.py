"""The coordinators' shares of the slices follow their speed."""

from collections import Counter

import pytest

from gradcode.protocol.leader.shares import MIN_SLICE_COUNT, OwnerShares

OWNERS = ("leader", "east", "west")


def run_steps(shares, seconds_per_slice, step_count):
    for _ in range(step_count):
        counts = Counter(shares.list_owners(OWNERS, 159))
        seconds = {name: 0.3 + counts[name] * seconds_per_slice[name] for name in OWNERS}
        shares.record_step(seconds, tolerance_seconds=0.05)
    return seconds


@pytest.mark.parametrize("factor", [1, 1.5, 3])
def test_owners_of_unequal_speed_finish_together(factor):
    seconds = run_steps(OwnerShares(), {"leader": 0.01 * factor, "east": 0.01, "west": 0.01}, 12)
    assert max(seconds.values()) - min(seconds.values()) < 0.1


def test_the_shares_become_equal_again_once_an_owner_recovers():
    shares = OwnerShares()
    run_steps(shares, {"leader": 0.01, "east": 1, "west": 0.01}, 12)
    assert Counter(shares.list_owners(OWNERS, 90)) == {"leader": 40, "east": 10, "west": 40}
    assert shares.list_owners(OWNERS, MIN_SLICE_COUNT - 1)[:6] == [*OWNERS, *OWNERS]
    run_steps(shares, dict.fromkeys(OWNERS, 0.01), 20)
    assert Counter(shares.list_owners(OWNERS, 90)) == dict.fromkeys(OWNERS, 30)


def test_an_owner_that_has_missed_a_step_returns_with_its_share():
    shares = OwnerShares()
    run_steps(shares, {"leader": 0.01, "east": 1, "west": 0.01}, 12)
    shares.record_step({"leader": 1, "west": 1}, tolerance_seconds=0.05)
    assert Counter(shares.list_owners(OWNERS, 90)) == {"leader": 40, "east": 10, "west": 40}
