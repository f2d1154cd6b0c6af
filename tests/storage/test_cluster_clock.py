"""One coordinator's wrong clock is outvoted, and reported."""

import time
from unittest.mock import Mock

import pytest
from storage.replica_cluster import wait_until

from gradcode.common import cluster_clock
from gradcode.common.cluster_clock import describe_clock_error, get_cluster_time, record_peer_time
from gradcode.storage import membership

HOUR = 3600


@pytest.fixture(autouse=True)
def clear_peer_times(monkeypatch):
    monkeypatch.setattr(cluster_clock, "_peer_offsets", {})


def record_peers(*offsets, round_trip_seconds=0.0):
    for index, offset in enumerate(offsets):
        record_peer_time(str(index), time.time() + offset, time.monotonic() - round_trip_seconds)


@pytest.mark.parametrize(
    ("peer_offsets", "expected_offset", "expected_words"),
    [
        ((), 0, ""),
        ((3, 3), 0, ""),
        ((7 * HOUR, 0), 0, ""),
        ((-7 * HOUR, 0), 0, ""),
        ((-7 * HOUR, -7 * HOUR), -7 * HOUR, "ahead of"),
        ((7 * HOUR, 7 * HOUR), 7 * HOUR, "behind"),
        ((-7 * HOUR,), -7 * HOUR, "ahead of"),
        ((7 * HOUR,), 0, ""),
    ],
)
def test_the_cluster_time_is_the_median_clock(peer_offsets, expected_offset, expected_words):
    record_peers(*peer_offsets)
    assert get_cluster_time() - time.time() == pytest.approx(expected_offset, abs=2)
    assert expected_words in describe_clock_error()
    assert bool(expected_words) == bool(describe_clock_error())


def test_a_jump_of_the_own_clock_is_corrected_before_the_next_reply(monkeypatch):
    record_peers(0, 0)
    get_true_time = time.time
    monkeypatch.setattr(time, "time", lambda: get_true_time() + 7 * HOUR)
    assert get_cluster_time() == pytest.approx(get_true_time(), abs=2)


def test_a_reply_that_was_read_after_a_pause_is_ignored():
    record_peers(-60, -60, round_trip_seconds=60)
    assert describe_clock_error() == ""


async def test_a_replica_reports_that_its_clock_is_ahead_of_its_peers(cluster, monkeypatch):
    """The replicas share this process, so each finds that the two others are behind."""
    slow_clock = Mock(wraps=time, time=lambda: time.time() - 7 * HOUR)
    monkeypatch.setattr(membership, "time", slow_clock)
    await cluster.bootstrap(entry_count=0)
    await wait_until(lambda: all("ahead" in c.warning for c in cluster[0].list_coordinators()))
    assert get_cluster_time() == pytest.approx(slow_clock.time(), abs=2)
