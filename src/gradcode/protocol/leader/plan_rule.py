"""The one rule for when to plan: at the start of a term, after a loss and after an arrival.

It compares the time that an attempt still needs with that of a new plan on the present fleet.
Nothing here affects safety. journal/design/replanning.md explains the constants.
"""

from math import ceil, inf
from typing import Literal, NamedTuple

# Each replan of a version must save twice as much as the one before it.
MAX_REPLAN_COUNT = 6
MIN_SAVING_FRACTION = 0.25  # Of the new plan's time, for the error of the estimates.
# A plan waits until the fleet has kept its size for this fraction of the plan's own time.
STEADY_FRACTION, MAX_STEADY_SECONDS = 0.125, 10.0
SIZE_CHANGE_FRACTION = 1 / 32  # A smaller change does not restart that wait.


class Workload(NamedTuple):
    """What remains until every shard of a version is verified."""

    tasks_per_worker: float  # Of the workers that have the most.
    leader_shard_count: int
    needs_upload: bool


class Durations(NamedTuple):
    """Medians in seconds."""

    task: float
    leader_shard: float  # Divided by the leader's threads.
    upload: float
    step: float


class Proposal(NamedTuple):
    """A new plan on the present fleet."""

    workload: Workload
    worker_count: int
    steady_seconds: float  # For which the fleet has kept its size, or inf if it is complete.
    min_steady_seconds: float
    delay_seconds: float = 0.0  # Until the parent is verified.


class Decision(NamedTuple):
    action: Literal["keep", "wait", "plan"]  # With "wait", it would plan on a steady fleet.
    reason: str


class SizeRange:
    """The fleet's sizes since the last reset. Churn stays within it, and so postpones nothing."""

    def __init__(self, now: float) -> None:
        self.changed_at = now
        self._min_size = self._max_size = self._size = 0

    def record_size(self, size: int, now: float) -> None:
        self._size = size
        if size > (1 + SIZE_CHANGE_FRACTION) * self._max_size:
            self._max_size, self.changed_at = size, now
        elif size < (1 - SIZE_CHANGE_FRACTION) * self._min_size:
            self._min_size, self.changed_at = size, now

    def reset_range(self) -> None:
        self._min_size = self._max_size = self._size


def estimate_seconds(workload: Workload, durations: Durations) -> float:
    worker_seconds = ceil(workload.tasks_per_worker) * durations.task
    leader_seconds = workload.leader_shard_count * durations.leader_shard
    return max(worker_seconds, leader_seconds) + workload.needs_upload * durations.upload


def decide_plan(
    remaining: Workload | None, proposal: Proposal, durations: Durations, replan_count: int
) -> Decision:
    """remaining is None without an attempt, and replan_count is that of the attempt's version."""
    if replan_count >= MAX_REPLAN_COUNT:
        return Decision("keep", f"the version has been replanned {replan_count} times")
    plan_seconds = estimate_seconds(proposal.workload, durations)
    reason = f"a plan on {proposal.worker_count} workers needs {plan_seconds:.2f} s"
    attempt_seconds = inf
    if remaining is not None:
        attempt_seconds = estimate_seconds(remaining, durations)
        reason += f", and the attempt {attempt_seconds:.2f} s"
    step_seconds = min(max(durations.step, MIN_SAVING_FRACTION * plan_seconds), plan_seconds)
    min_saving = 2**replan_count * step_seconds
    if attempt_seconds - plan_seconds - proposal.delay_seconds <= min_saving:
        return Decision("keep", f"{reason}, which saves less than {min_saving:.2f} s")
    wait_seconds = max(STEADY_FRACTION * plan_seconds, proposal.min_steady_seconds)
    if proposal.steady_seconds < min(wait_seconds, MAX_STEADY_SECONDS):
        return Decision("wait", f"{reason}, but the fleet is still changing")
    return Decision("plan", reason)
