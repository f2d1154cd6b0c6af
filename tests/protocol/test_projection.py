"""The projected finish of a job."""

from collections import deque
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from gradcode.protocol.leader.intervals import IntervalTotals
from gradcode.protocol.leader.pipeline import Pipeline
from gradcode.protocol.leader.status import project_finish


def project_step_seconds(intervals):
    """Save one version after each of intervals, and return the projected time of one more."""
    pipeline = MagicMock(recent_records=deque(maxlen=50), save_intervals=IntervalTotals())
    saved_at = 0
    for version, seconds in enumerate(intervals, 1):
        saved_at += seconds
        record = MagicMock(metrics=SimpleNamespace(saved_at=saved_at, event_counts={}))
        Pipeline._finish_save(pipeline, record, MagicMock(state=SimpleNamespace(version=version)))
    pipeline.record.target_version = len(intervals) + 1
    return project_finish(pipeline, 0)


@pytest.mark.parametrize(
    ("intervals", "expected_seconds"),
    [
        ([0.1] * 20 + [11] + [0.1] * 5, 0.1),
        (([0.1] * 500 + [11]) * 2, 0.11),
        (([0.1] * 49 + [11]) * 20, 0.31),
        ([1] * 100 + [0.1] * 50, 0.1),
        ([0.1] * 100 + [1] * 50, 1),
    ],
    ids=["one_stall", "two_stalls", "recurring_stall", "recovery", "lasting_slowdown"],
)
def test_projection_extrapolates_only_a_delay_that_recurs(intervals, expected_seconds):
    assert project_step_seconds(intervals) == pytest.approx(expected_seconds, rel=0.02)
