"""The rules by which a better-placed coordinator takes the lease."""

from itertools import product
from types import SimpleNamespace

import pytest

from gradcode.storage import health
from gradcode.storage.decisions import decide_takeover
from gradcode.storage.handover import compute_cooldown, decide_handover, describe_disadvantage
from gradcode.storage.health import BusyTimer
from gradcode.storage.messages import Health

HEALTHY = Health(48, disk_fraction=0.05, starved_fraction=0.01, cpu_slowdown=1.2)
FAULTY = {
    "reaches 0 workers and relays, not 48": Health(0),
    "reaches 32 workers and relays, not 48": Health(32),
    "waits for its disk 90% of the time": Health(48, disk_fraction=0.9),
    "is paused 50% of the time": Health(48, paused_fraction=0.5),
    "runs 9.0 times slower": Health(48, starved_fraction=0.8, cpu_slowdown=9),
}


@pytest.mark.parametrize("reason", FAULTY)
def test_faulty_leader_hands_over_to_the_healthy_follower_and_does_not_get_the_lease_back(reason):
    faulty = FAULTY[reason]
    handover = decide_handover("a", faulty, {"b": faulty, "c": HEALTHY})
    assert handover.successor == "c" and handover.reason.startswith(f"a {reason}")
    assert decide_handover("c", HEALTHY, {"a": faulty, "b": HEALTHY}) is None


@pytest.mark.parametrize(
    ("leader", "follower"),
    [
        pytest.param(Health(3), Health(4), id="one worker fewer"),
        pytest.param(Health(0), Health(0), id="no workers"),
        pytest.param(Health(8, disk_fraction=0.9), Health(8, disk_fraction=0.4), id="busy disks"),
        pytest.param(Health(8, disk_fraction=0.2), Health(8), id="an idle slower disk"),
        pytest.param(
            Health(8, starved_fraction=0.9, cpu_slowdown=12),
            Health(8, starved_fraction=0.1, cpu_slowdown=6),
            id="an overloaded machine",
        ),
        pytest.param(Health(8, paused_fraction=0.5), Health(8, disk_fraction=0.9), id="both slow"),
        pytest.param(Health(8, paused_fraction=0.5), Health(2), id="an isolated follower"),
        pytest.param(Health(0), Health(8, is_eligible=False), id="a follower that is behind"),
        pytest.param(Health(8, disk_fraction=1), Health(8, is_in_cooldown=True), id="cooldown"),
    ],
)
def test_leader_keeps_the_lease(leader, follower):
    assert decide_handover("a", leader, {"b": follower, "c": follower}) is None


def test_isolated_leader_hands_over_even_to_a_slow_follower_in_cooldown():
    follower = Health(8, is_in_cooldown=True, disk_fraction=0.9)
    assert decide_handover("a", Health(1), {"b": follower}).successor == "b"


def test_best_of_two_better_followers_is_chosen():
    assert decide_handover("a", Health(0), {"b": Health(16), "c": Health(48)}).successor == "c"


def test_no_two_coordinators_are_each_worse_than_the_other():
    for first, second in product([HEALTHY, *FAULTY.values()], repeat=2):
        assert not (describe_disadvantage(first, second) and describe_disadvantage(second, first))


def test_cooldown_doubles_up_to_a_limit():
    assert [compute_cooldown(count) for count in (1, 2, 3, 10_000)] == [15, 30, 60, 900]


@pytest.mark.parametrize(
    ("silent_s", "observed_s", "unanswered_s", "expected"),
    [(2.1, 0.6, 2.1, True), (2.1, 0.6, 0.2, False), (2.5, 0.3, 2.5, False), (1.7, 1.7, 9, False)],
)
def test_lease_is_shorter_for_a_leader_that_answers_nothing(
    silent_s, observed_s, unanswered_s, expected
):
    assert decide_takeover(silent_s, observed_s, False, unanswered_s)[0] is expected


def test_busy_timer_counts_overlapping_and_unfinished_waits_once(monkeypatch):
    timer = BusyTimer()
    times = iter([10, 11, 12, 13, 14, 20])
    monkeypatch.setattr(health, "time", SimpleNamespace(monotonic=lambda: next(times)))
    with timer, timer:
        assert timer.get_busy_seconds() == 2
    assert timer.get_busy_seconds() == 4
