"""The adaptive schedule: which holder computes which shard, until each has enough copies."""

from math import inf

from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.messages import Assign

# A copy moves only if it then finishes earlier by this fraction of a shard's duration.
MIN_GAIN = 0.25
# In shard durations. A worker that becomes idle or overdue causes a rebalance at once.
REBALANCE_INTERVAL = 0.7


class ShardScheduler:
    """Deals copies by measured speed, then moves those that are projected to finish last."""

    def __init__(self, attempt: Attempt, group: int) -> None:
        placement = attempt.placements[group]
        self._attempt = attempt
        self._holders = dict(
            zip(attempt.spec.get_group_shards(group), placement.holders, strict=True)
        )
        self.copy_count = min(attempt.spec.code.copy_count, len(placement.holders[0]))
        self.copies: dict[int, list[Member]] = {shard: [] for shard in self._holders}
        self._unfinished = set(self._holders)
        self._queues: dict[Member, list[int]] = {member: [] for member in placement.members}
        self._assigned_at = dict.fromkeys(placement.members, attempt.started_at)
        self._overdue: set[Member] = set()
        self._stragglers: set[Member] = set()  # Overdue at any time in this attempt.
        self._is_stale = False
        self._next_rebalance_at = 0.0
        self.is_feasible = True

    @property
    def is_complete(self) -> bool:
        return not self._unfinished

    def start(self) -> None:
        # A worker that has not acknowledged the previous plan gets work once it acknowledges.
        seconds = {
            member: member.shard_seconds
            * (1 if member.unacknowledged_since in (None, self._attempt.started_at) else 1000)
            for member in self._queues
        }
        finish_times = dict(seconds)
        chosen: dict[int, list[Member]] = {shard: [] for shard in self._holders}
        for _ in range(self.copy_count):
            for shard, holders in self._holders.items():
                candidates = [holder for holder in holders if holder not in chosen[shard]]
                member = min(candidates, key=finish_times.__getitem__)
                chosen[shard].append(member)
                self._queues[member].append(shard)
                finish_times[member] += seconds[member]
        for member, queue in self._queues.items():
            if queue:
                self._send_queue(member)

    def handle_progress(self, member: Member, shard: int) -> None:
        if member not in self._holders[shard] or member in self.copies[shard]:
            return
        self.copies[shard].append(member)
        self._is_stale = True
        if shard in self._queues[member]:
            self._queues[member].remove(shard)
        if not self._queues[member]:
            self._next_rebalance_at = 0.0
        if len(self.copies[shard]) == self.copy_count:
            self._unfinished.discard(shard)
            for holder in self._holders[shard]:
                if shard in self._queues[holder]:
                    self._queues[holder].remove(shard)
                    self._send_queue(holder)
                    self._record_abandoned_copy(holder)

    def list_overdue_workers(self, now: float) -> list[Member]:
        return [
            member
            for member, queue in self._queues.items()
            if queue and self._attempt.is_overdue(member, now, self._assigned_at[member])
        ]

    def discard_lost_copies(self) -> None:
        """Forget the copies of workers that can no longer send a message."""
        lost = [member for member in self._queues if not self._attempt.is_available(member)]
        for member in lost:
            self._next_rebalance_at = 0.0
            del self._queues[member]
            self._is_stale = True
            for shard, holders in self._holders.items():
                self._holders[shard] = tuple(h for h in holders if h is not member)
                self.is_feasible &= len(self._holders[shard]) >= self.copy_count
                if member in self.copies[shard]:
                    self.copies[shard].remove(member)
                    if len(self.copies[shard]) < self.copy_count:
                        self._unfinished.add(shard)

    def rebalance(self, now: float) -> None:
        overdue = set(self.list_overdue_workers(now))
        is_due = self._is_stale and now >= self._next_rebalance_at
        if not (is_due or overdue != self._overdue) or not self.is_feasible:
            return
        self._next_rebalance_at = now + REBALANCE_INTERVAL * self._attempt.timings.shard.median
        self._is_stale, self._overdue = False, overdue
        self._stragglers |= overdue
        for member in overdue:
            self._attempt.fleet.mark_slow(member, now)
        changed: dict[Member, None] = {}
        unmovable: set[int] = set()
        while self._move_critical_copy(now, changed, unmovable):
            pass
        for member in changed:
            self._send_queue(member)

    def _get_shard_seconds(self, member: Member) -> float:
        """A straggler that has finished one shard is expected to stay slow for this step."""
        latest_seconds = member.latest_shard_seconds if member in self._stragglers else 0.0
        return max(member.shard_seconds, latest_seconds)

    def _project(self, now: float) -> tuple[dict[int, list[float]], dict[Member, float]]:
        """Return the finish times of each shard's queued copies, and of one more per worker."""
        copy_times: dict[int, list[float]] = {shard: [] for shard in self._unfinished}
        next_times = {}
        for member, queue in self._queues.items():
            seconds = self._get_shard_seconds(member)
            if member in self._overdue:
                time = inf
            elif queue:
                busy_since = self._attempt.get_busy_since(member, self._assigned_at[member])
                time = max(busy_since, member.last_progress_at, now - 0.9 * seconds)
            else:
                time = now if member in self._attempt.ready_at else inf
            for shard in queue:
                time += seconds
                copy_times[shard].append(time)
            next_times[member] = time + seconds
        return copy_times, next_times

    def _move_critical_copy(
        self, now: float, changed: dict[Member, None], unmovable: set[int]
    ) -> bool:
        """Improve the shard that finishes last. Return whether another move may help."""
        copy_times, next_times = self._project(now)
        deadline, shard = -inf, -1
        for candidate, times in copy_times.items():
            missing_count = self.copy_count - len(self.copies[candidate])
            time = sorted(times)[missing_count - 1] if len(times) >= missing_count else inf
            if time > deadline and candidate not in unmovable:
                deadline, shard = time, candidate
        if shard < 0:
            return False
        queued = [holder for holder in self._holders[shard] if shard in self._queues[holder]]
        idle = [h for h in self._holders[shard] if h not in queued and h not in self.copies[shard]]
        target = min(idle, key=next_times.__getitem__, default=None)
        if target is None or not next_times[target] + MIN_GAIN * target.shard_seconds < deadline:
            unmovable.add(shard)
            self._is_stale |= deadline == inf  # A holder that becomes ready later can take it.
            return deadline == inf
        if len(queued) + len(self.copies[shard]) >= self.copy_count:
            # The slowest copy is cancelled unless it is already running.
            source = max(
                queued,
                key=lambda h: (
                    next_times[h]
                    - (len(self._queues[h]) - self._queues[h].index(shard))
                    * self._get_shard_seconds(h)
                ),
            )
            if self._queues[source][0] != shard:
                self._queues[source].remove(shard)
                changed[source] = None
        if not self._queues[target]:
            self._assigned_at[target] = now
        self._queues[target].append(shard)
        changed[target] = None
        self._attempt.event_counts["moved_copies"] += 1
        return True

    def _record_abandoned_copy(self, member: Member) -> None:
        """Learn the speed of a worker that is so slow that it never finishes a shard."""
        if member in self._overdue and member in self._attempt.ready_at:
            now = self._attempt.environment.get_time()
            started_at = max(self._attempt.ready_at[member], member.last_progress_at)
            member.add_shard_sample(now - started_at)

    def _send_queue(self, member: Member) -> None:
        message = Assign(self._attempt.plan.step_id, tuple(self._queues[member]))
        self._attempt.environment.send(member.name, message)
