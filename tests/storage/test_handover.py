"""The rules by which a better-placed coordinator takes the lease."""

import asyncio
from contextlib import suppress
from itertools import product
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gradcode.storage import election, health
from gradcode.storage.decisions import decide_takeover
from gradcode.storage.handover import (
    Handover,
    ProbePlan,
    ProbeResult,
    compute_cooldown,
    decide_handover,
    describe_disadvantage,
    is_probe_due,
    plan_probe,
)
from gradcode.storage.health import BusyTimer, HealthMonitor
from gradcode.storage.messages import Health, LinkHealth

HEALTHY = Health(48, disk_fraction=0.05, starved_fraction=0.01, cpu_slowdown=1.2)
FAULTY = {
    "reaches 0 workers and relays, not 48": Health(0),
    "reaches 32 workers and relays, not 48": Health(32),
    "waits for its disk 90% of the time": Health(48, disk_fraction=0.9),
    "is paused 50% of the time": Health(48, paused_fraction=0.5),
    "runs 9.0 times slower": Health(48, starved_fraction=0.8, cpu_slowdown=9),
    "loses 50% of its CPU time": Health(48, steal_fraction=0.22, steal_share=0.5),
}
SLOW_LINK = LinkHealth(0.8, sent_rate=70e6, blob_count=8, blob_size=30_000_000)
FAST_LINK = LinkHealth(disk_fraction=0.1, received_rate=25e6, probe_rate=600e6)


def create_steal_health(steal_percent, busy_percent):
    share = steal_percent / (steal_percent + busy_percent)
    return Health(8, steal_fraction=steal_percent / 100, steal_share=share)


def create_link_healths(leader, first=FAST_LINK, second=FAST_LINK):
    return Health(8, link=leader), {"b": Health(8, link=first), "c": Health(8, link=second)}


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


@pytest.mark.parametrize(
    ("leader", "follower", "expected"),
    [
        ((22, 22), (1, 12), True),
        ((31, 22), (5, 35), True),
        ((11, 12), (1, 35), False),
        ((20, 70), (1, 35), False),
        ((31, 22), (10, 12), False),
    ],
)
def test_steal_time_causes_a_handover_only_from_an_overloaded_host(leader, follower, expected):
    followers = {"b": create_steal_health(*follower)}
    assert bool(decide_handover("a", create_steal_health(*leader), followers)) is expected


def test_monitor_reports_the_steal_time_of_the_last_window(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    times = SimpleNamespace(user=0.0, nice=0.0, system=0.0, irq=0.0, softirq=0.0, steal=900.0)
    monkeypatch.setattr(health, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(health, "psutil", SimpleNamespace(cpu_times=lambda: times))
    monkeypatch.setattr(health, "os", SimpleNamespace(cpu_count=lambda: 64))
    monitor = HealthMonitor(BusyTimer(), application_thread_id=0)
    for stolen_cpus in [0] * 10 + [2] * 60:
        clock.now += 1
        times.user += 1.5
        times.softirq += 0.5
        times.steal += stolen_cpus
        asyncio.run(monitor.add_sample())
        asyncio.run(monitor.add_steal_sample())
    result = monitor.get_health(health.Workload(8, True), True, False, None)
    assert (result.steal_fraction, result.steal_share) == (0.25, 0.5)


def test_leader_with_a_slow_link_hands_over_to_the_follower_with_a_fast_probe():
    healths = create_link_healths(SLOW_LINK, first=replace(FAST_LINK, probe_rate=70e6))
    assert decide_handover("a", *healths) == Handover("c", "a sends 100 MB/s, not 600 MB/s")


@pytest.mark.parametrize(
    ("leader_fields", "follower_fields", "expects_probe"),
    [
        pytest.param({}, {"probe_rate": 70e6}, True, id="equal links"),
        pytest.param({}, {"probe_rate": 0}, True, id="no recent probe"),
        pytest.param({"sent_rate": 500e6}, {}, True, id="saturated by its job"),
        pytest.param({"sent_rate": 0}, {"received_rate": 200e6}, True, id="loopback"),
        pytest.param({"waiting_fraction": 0.3}, {}, False, id="short waits"),
        pytest.param({}, {"disk_fraction": 0.7}, False, id="slow disks"),
    ],
)
def test_link_causes_no_handover(leader_fields, follower_fields, expects_probe):
    follower = replace(FAST_LINK, **follower_fields)
    healths = create_link_healths(replace(SLOW_LINK, **leader_fields), follower, follower)
    assert decide_handover("a", *healths) is None
    assert bool(plan_probe("b", *healths)) is expects_probe


def test_only_the_first_possible_successor_probes():
    leader, followers = create_link_healths(SLOW_LINK)
    assert [name for name in followers if plan_probe(name, leader, followers)] == ["b"]
    followers["b"] = replace(followers["b"], is_in_cooldown=True)
    assert [name for name in followers if plan_probe(name, leader, followers)] == ["c"]


def test_probe_has_the_leaders_blobs_up_to_one_second_at_the_required_rate():
    assert plan_probe("b", *create_link_healths(SLOW_LINK)) == pytest.approx((8, 30e6, 300e6))
    leader = replace(SLOW_LINK, sent_rate=8e6, blob_count=16)
    healths = create_link_healths(leader, LinkHealth(), LinkHealth())
    assert plan_probe("b", *healths) == (8, 3.75e6, 30e6)


@pytest.mark.parametrize(
    ("last", "interval_s"),
    [
        (ProbeResult(400e6, 500e6, 5), 3),
        (ProbeResult(0, 900e6, 5), 3),
        (ProbeResult(70e6, 400e6, 1), 6),
        (ProbeResult(0, 400e6, 10_000), 120),
    ],
)
def test_probe_backs_off_until_the_leaders_rate_falls(last, interval_s):
    plan = ProbePlan(8, 30_000_000, 400e6)
    assert is_probe_due(plan, last, interval_s)
    assert not is_probe_due(plan, last, interval_s - 0.1)


@pytest.mark.parametrize(("evidence_s", "expected_claim_s"), [(2.5, None), (9, 14.5)])
def test_stall_of_etcd_does_not_count_toward_the_handover_delay(
    monkeypatch, evidence_s, expected_claim_s
):
    """Nothing is observed from 10 s to 11.5 s, and then the leader's health shows the stall."""
    clock, times = SimpleNamespace(now=0.0), iter([9.5, 10, *(n / 2 for n in range(23, 40))])
    monkeypatch.setattr(election, "time", SimpleNamespace(monotonic=lambda: clock.now))
    ledger = SimpleNamespace(name="b", has_quorum=True, leader=SimpleNamespace(term=1))

    class ScriptedElection(election.Election):
        async def _wait_for_refresh(self):
            if (now := next(times, None)) is None:
                raise TimeoutError
            clock.now = now
            return ledger

        def _observe_lease(self, ledger):
            return False, ""

        def _find_handover(self, ledger):
            return Handover("b", "paused") if 11.5 <= clock.now <= 11.5 + evidence_s else None

    claim_s = None
    with suppress(TimeoutError):
        asyncio.run(ScriptedElection(None, [], *[None] * 5)._wait_for_claim())
        claim_s = clock.now
    assert claim_s == expected_claim_s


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


@pytest.mark.parametrize(
    ("leader_count", "follower_count", "expected"),
    [(6, 16, False), (22, 32, False), (21, 32, True), (3, 13, False), (2, 12, True), (0, 4, True)],
)
def test_ten_workers_cause_no_handover_while_the_job_can_run(
    leader_count, follower_count, expected
):
    leader, follower = (
        Health(count, colluder_count=10, required_count=3)
        for count in (leader_count, follower_count)
    )
    assert bool(decide_handover("a", leader, {"b": follower, "c": follower})) is expected
