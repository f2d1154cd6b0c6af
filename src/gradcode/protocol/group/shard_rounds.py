"""One codeword for each shard, for a group that has a worker for every message and some to spare.

Any stripe_count messages of a shard decode, whoever sends them. So the first workers that finish a
shard send at once, and a late one is replaced by ordering one more.
"""

from collections.abc import Collection, Iterable
from itertools import cycle, product
from statistics import median

from msgspec.structs import replace

from gradcode.protocol.group.attempt import GroupAttempt
from gradcode.protocol.group.rounds import CONGESTION_FACTOR, LATE_MESSAGE_REASON, GroupRounds
from gradcode.protocol.group.scheduler import TaskScheduler
from gradcode.protocol.messages import LEADER, Round
from gradcode.protocol.rounds import CodedRound, create_shard_rounds
from gradcode.protocol.timing import compute_timeout
from gradcode.schema.job import JobSpec

MIN_SPARE_COUNT = 2
# In median shard durations. Instead of such a worker, another one should compute two shards.
MAX_SENDER_SHARD_FACTOR = 2
# In median message durations. Past it, another worker sends the shard too.
OVERDUE_MESSAGE_FACTOR = 1.25
# The coordinator audits mainly where workers share a machine, so that a hedge delays other work.
TRUSTED_OVERDUE_MESSAGE_FACTOR = 2
# For this many versions, no shard counts on a worker whose message had to be replaced.
LATE_VERSION_COUNT = 64
WITHHELD_MESSAGE_PENALTY = 0.5  # Most of it is still missing when the step is verified.


def can_code_per_shard(spec: JobSpec, member_count: int, slow_count: int = 0) -> bool:
    """Slow workers may only be spare ones."""
    coding = spec.config.coding
    spare_count = member_count - spec.shards_per_group * spec.code.stripe_count
    return coding.schedule == "adaptive" and spare_count >= max(
        coding.max_stragglers, MIN_SPARE_COUNT, slow_count
    )


def has_spare_senders(attempt: GroupAttempt, scheduler: TaskScheduler) -> bool:
    slow_count = len(_list_slow_names(attempt, scheduler))
    return can_code_per_shard(attempt.spec, len(attempt.members), slow_count)


def _list_slow_names(attempt: GroupAttempt, scheduler: TaskScheduler) -> list[str]:
    max_seconds = MAX_SENDER_SHARD_FACTOR * scheduler.shard_seconds
    return [
        name
        for name, queue in scheduler.queues.items()
        if name in attempt.members and queue.samples and median(queue.samples) > max_seconds
    ]


class ShardRounds(GroupRounds):
    def __init__(self, attempt: GroupAttempt, scheduler: TaskScheduler) -> None:
        super().__init__(attempt, scheduler)
        code, names = attempt.spec.code, tuple(attempt.members)
        self._by_shard = create_shard_rounds(
            attempt.plan, attempt.group, attempt.own_shards, names, code.prime, code.stripe_count
        )
        self._first_ids = [coded.header.round_id for coded in self._by_shard.values()]
        self._stripe_count = code.stripe_count
        self._shards: dict[str, int] = {}  # By worker: the one that it computes in order to send.
        self._uncut_shards = set(self._by_shard)  # Fewer than stripe_count messages are ordered.
        self._exhausted_shards: set[int] = set()  # No worker is left to replace an overdue one.
        self._hedges_early = all(attempt.signer_counts[shard] for shard in attempt.own_shards)
        factor = OVERDUE_MESSAGE_FACTOR if self._hedges_early else TRUSTED_OVERDUE_MESSAGE_FACTOR
        self._overdue_seconds = compute_timeout(attempt.latencies.part, factor)
        self._distrusted = list(filter(self._was_late, names))
        self._first_ordered_at: dict[int, float] = {}  # By shard.
        self._is_rerouted = False
        self._replaced_names: set[str] = set()
        attempt.reserved_bytes = self._terminal_bytes

    def start(self, now: float) -> None:
        self._assign_shards()
        self._scheduler.add_attempt(self._attempt, self._shards)
        for coded in self._by_shard.values():
            self._open_round(coded, self.routes)

    def order_messages(self, now: float, shard: int | None = None) -> None:
        if not self.pending:
            return
        for index in self._list_due_shards(now) if shard is None else [shard]:
            self._order_senders(index, now)
        if not self._uncut_shards and not self._attempt.is_cut:
            self._record_cut()

    def finish_slices(self, slices: Collection[int]) -> None:
        if self.pending and self.pending.issubset(slices):
            self._record_late_senders(min(self.pending), self._attempt.environment.get_time())
        super().finish_slices(slices)

    def close(self) -> None:
        attempt = self._attempt
        for name in sorted(self._replaced_names - attempt.dropped) if not self.pending else ():
            if 2 * attempt.received_bytes[name] < attempt.ordered_bytes[name]:
                attempt.add_penalty(name, WITHHELD_MESSAGE_PENALTY, LATE_MESSAGE_REASON)
                self._scheduler.queues[name].late_version = attempt.plan.version

    def list_late_workers(self, now: float) -> list[str]:
        attempt, queues = self._attempt, self._scheduler.queues
        stalled = (
            n for n in attempt.members if queues[n].is_stalled and not attempt.ordered_bytes[n]
        )
        return sorted({*super().list_late_workers(now), *stalled})

    def _list_due_shards(self, now: float) -> list[int]:
        """Return the shards for which a timeout may have expired. Most ticks have none."""
        attempt, queues = self._attempt, self._scheduler.queues.values()
        if attempt.dropped or attempt.dissenters or self._is_rerouted:
            return list(self._by_shard)
        has_spare_workers = len(self._uncut_shards) < len(self._by_shard)
        may_race = has_spare_workers or any(queue.is_slow for queue in queues)
        return [
            shard
            for shard in self._by_shard
            if (may_race and shard in self._uncut_shards)
            or now - self._first_ordered_at.get(shard, now) > self._overdue_seconds
        ]

    def _assign_shards(self) -> None:
        """Keep workers on their shards, whose batches they prefetch, but separate the late ones."""
        attempt, shards = self._attempt, self._shards
        for shard, _ in zip(cycle(attempt.own_shards), attempt.members):
            names = (*attempt.holders[shard], *attempt.members)
            shards[next(name for name in names if name not in shards)] = shard
        settled: set[str] = set()
        slow_names = _list_slow_names(attempt, self._scheduler)
        separated = dict.fromkeys(
            [*slow_names, *self._distrusted, *self._scheduler.separated_names]
        )
        for name, shard in zip(filter(shards.__contains__, separated), cycle(attempt.own_shards)):
            others = [n for n in shards if shards[n] == shard and n not in settled]
            other = name if name in others else others[0]
            shards[other], shards[name] = shards[name], shard
            settled.add(name)

    def _was_late(self, name: str) -> bool:
        queue = self._scheduler.queues.get(name)
        version = queue.late_version if queue else None
        return version is not None and self._attempt.plan.version - version <= LATE_VERSION_COUNT

    def _record_late_senders(self, slice_index: int, now: float) -> None:
        """Call with the last slice that becomes decodable."""
        late: set[str] = set()
        for round_id in self._first_ids:
            if names := self._find_late_senders(round_id, slice_index, now):
                overdue = self._list_overdue_senders(round_id, slice_index, now)
                # A spare copy replaces one sender at little cost.
                late.update([*names, *overdue] if len(overdue) > 1 else ())
        late -= self._attempt.dropped
        if late and not self._is_relay_suspect(slice_index, late):
            for name in sorted(late - self._penalize_relays(late, [slice_index])):
                self._attempt.add_penalty(name, 1, LATE_MESSAGE_REASON)
            self._replaced_names -= late
            for name in late:
                self._scheduler.queues[name].late_version = self._attempt.plan.version

    def _order_senders(self, shard: int, now: float) -> None:
        if shard in self._attempt.dissenters and shard in self._uncut_shards:
            self._reject_dissenters(shard)
        attempt, coded = self._attempt, self._by_shard[shard]
        round_id = coded.header.round_id
        missing_counts: dict[int, int] = {}  # By slice: the messages to order.
        overdue_names: set[str] = set()
        for index in self._list_lacking_slices(round_id):
            if not self._ordered_at[round_id, index]:
                missing_counts[index] = self._stripe_count
                continue
            overdue = self._list_overdue_senders(round_id, index, now)
            overdue_names.update(overdue)
            count = self._stripe_count + len(overdue) - len(self._ordered_at[round_id, index])
            if count + self._count_distrusted(round_id, index) > 0:
                missing_counts[index] = count
        self._exhausted_shards.discard(shard)
        self._replaced_names |= overdue_names
        if not missing_counts:
            return
        # After one timeout, a further message makes a second one unlikely.
        surplus_count = int(self._hedges_early and any(map(attempt.is_available, overdue_names)))
        for name in self._list_candidates(shard):
            slices = [
                index
                for index, count in missing_counts.items()
                if count + max(surplus_count, self._count_distrusted(round_id, index)) > 0
                and name not in self._ordered_at[round_id, index]
            ]
            if slices and self._may_send(name, shard, slices):
                self._order_message(coded, name, slices, now)
                self._first_ordered_at.setdefault(shard, now)
                attempt.count_event("spare_messages", bool(overdue_names))
                for index in slices:
                    missing_counts[index] -= 1
        missing_count = max(missing_counts.values())
        if missing_count <= 0 and shard in self._uncut_shards:
            self._uncut_shards.remove(shard)
            self._record_slow_workers(shard)
        if (copy_count := max(missing_count, len(overdue_names) * self._hedges_early)) > 0:
            copy_count = self._prepare_copies(shard, list(missing_counts), copy_count, now)
            if copy_count < missing_count:
                self._exhausted_shards.add(shard)

    def _record_slow_workers(self, shard: int) -> None:
        tasks = self._scheduler.steps[self._attempt].by_shard[shard]
        if len(names := [name for name, task in tasks.items() if task.queue.is_slow]) > 2:
            self._scheduler.separated_names = names

    def _list_candidates(self, shard: int) -> list[str]:
        """The message that completes a codeword waits for two copies with equal checksums."""
        attempt, names = self._attempt, list(self._attempt.finished[shard])
        if (
            shard in self._uncut_shards
            and len(attempt.select_agreeing(shard, names)) < min(2, self._stripe_count)
            and self._scheduler.steps[attempt].has_running_copy(shard)
        ):
            # A first sender counts even if it has left, since the relays may have its parts.
            first_names = list(attempt.checksums[shard])[: self._stripe_count - 1]
            return [name for name in first_names if name in names]
        return sorted(names, key=self._distrusted.__contains__)

    def _reject_dissenters(self, shard: int) -> None:
        """Have the relays drop the parts of a first sender whose checksum two others contradict."""
        attempt, coded = self._attempt, self._by_shard[shard]
        round_id = coded.header.round_id
        slices = [index for index in self.routes if round_id in self.senders[index]]
        ordered = {name for index in slices for name in self._ordered_at[round_id, index]}
        if not (names := sorted(ordered & attempt.dissenters[shard])):
            return
        header = replace(coded.header, rejected_workers=(*coded.header.rejected_workers, *names))
        self.rounds[round_id] = self._by_shard[shard] = replace(coded, header=header)
        for index, name in product(slices, names):
            self._ordered_at[round_id, index].pop(name, None)
            self.senders[index][round_id].discard(name)
        attempt.report.rounds.append(self._by_shard[shard])
        attempt.is_report_due = True
        for relay in sorted(set(self.routes.values()) - {LEADER}):
            attempt.environment.send(relay, header)

    def _count_distrusted(self, round_id: bytes, slice_index: int) -> int:
        if not self._distrusted:
            return 0
        ordered, senders = self._ordered_at[round_id, slice_index], self.senders[slice_index]
        return sum(name in ordered and name not in senders[round_id] for name in self._distrusted)

    def _prepare_copies(self, shard: int, slices: list[int], count: int, now: float) -> int:
        """Have count more workers able to send shard soon. Return how many will be."""
        attempt, queues = self._attempt, self._scheduler.queues
        tasks = self._scheduler.steps[attempt].by_shard[shard]
        prepared = {*attempt.finished[shard]}
        prepared.update(
            name
            for name, own_shard in self._shards.items()
            if own_shard == shard
            and (name in tasks or not attempt.ordered_bytes)  # The deal may be held back.
            and self._is_on_time(name, now)
        )
        prepared_count = len(self._list_spare_workers(prepared, shard, slices))
        if prepared_count >= count:
            return prepared_count
        idle_names = (
            name
            for name in attempt.ready_at
            if name not in prepared
            and name not in tasks
            and not (queues[name].is_overdue or any(t.is_ordered for t in queues[name].tasks))
        )
        others = self._list_spare_workers(idle_names, shard, slices)

        def get_cost(name: str) -> tuple[bool, bool, bool, int]:
            queue = queues[name]
            is_busy = any(task.is_critical for task in queue.tasks)
            return name in self._distrusted, queue.is_slow, is_busy, attempt.ordered_bytes[name]

        recruits = sorted(others, key=get_cost)[: max(0, count - prepared_count)]
        for name in recruits:
            self._shards[name] = shard
            self._scheduler.order_shards(attempt, name, [shard], now)
            attempt.count_event("raced_copies")
        return prepared_count + len(recruits)

    def _is_on_time(self, name: str, now: float) -> bool:
        """Workers with idle time race for a copy before it is overdue."""
        attempt, scheduler = self._attempt, self._scheduler
        if not (self._hedges_early and scheduler.steps[attempt].has_idle_time):
            return not scheduler.queues[name].is_overdue
        return scheduler.get_age(name, now) <= scheduler.shard_seconds * (name in attempt.ready_at)

    def _list_spare_workers(self, names: Iterable[str], shard: int, slices: list[int]) -> list[str]:
        round_id = self._by_shard[shard].header.round_id
        ordered = {name for index in slices for name in self._ordered_at[round_id, index]}
        return [n for n in names if n not in ordered and self._may_send(n, shard, slices)]

    def _may_send(self, name: str, shard: int, slices: Iterable[int]) -> bool:
        attempt, round_id = self._attempt, self._by_shard[shard].header.round_id
        own_shard = self._shards[name]
        if not attempt.is_available(name) or (own_shard != shard and self._is_needed(name)):
            return False
        rejected_names = self._by_shard[shard].header.rejected_workers
        if name in attempt.dissenters.get(shard, ()) or name in rejected_names:
            return False
        return attempt.get_spare_bytes(name) >= sum(self._part_sizes[round_id, i] for i in slices)

    def _is_needed(self, name: str) -> bool:
        """Return whether the worker's own shard still waits for its first senders."""
        return self._shards[name] in self._uncut_shards and not self._attempt.ordered_bytes[name]

    def _list_lacking_slices(self, round_id: bytes) -> list[int]:
        return [
            index
            for index in sorted(self.pending)
            if round_id in self.senders[index]
            and len(self.senders[index][round_id]) < self._stripe_count
        ]

    def _list_overdue_senders(self, round_id: bytes, slice_index: int, now: float) -> list[str]:
        senders, overdue = self.senders[slice_index][round_id], []
        for name, ordered_at in self._ordered_at[round_id, slice_index].items():
            if name in senders:
                continue
            age = now - ordered_at
            if not self._attempt.is_available(name) or (
                age > self._overdue_seconds and age > self._get_shared_delay(round_id, slice_index)
            ):
                overdue.append(name)
        return overdue

    def _get_shared_delay(self, round_id: bytes, slice_index: int) -> float:
        """Return the age up to which a part is no later than the others of its slice."""
        header = self.rounds[round_id].header
        if (seconds := self._measure_median_seconds(header, slice_index)) is None:
            return self._get_timeout(header, slice_index) / CONGESTION_FACTOR
        return OVERDUE_MESSAGE_FACTOR * seconds

    def _measure_median_seconds(self, header: Round, slice_index: int) -> float | None:
        if header.kind != "shard":
            return super()._measure_median_seconds(header, slice_index)
        durations = self._part_seconds[slice_index]
        half_count = len(self._by_shard) * self._stripe_count // 2
        return sorted(durations)[half_count - 1] if len(durations) >= half_count else None

    def _hedge_messages(self, now: float) -> None:
        late_by_slice: dict[int, set[str]] = {}
        may_be_late = now - min(self._first_ordered_at.values(), default=now) > self._timeout
        for round_id in self._first_ids if may_be_late else ():
            for index in self._list_lacking_slices(round_id):
                if (
                    now - min(self._ordered_at[round_id, index].values(), default=now)
                    > self._timeout
                ):
                    late = self._find_late_senders(round_id, index, now)
                    late_by_slice.setdefault(index, set()).update(late)
        if self._report_suspects(late_by_slice):
            return
        blocked = {i for shard in self._exhausted_shards for i in self._list_blocked(shard, now)}
        if terminal := self._terminal and self._terminal.header:
            blocked = {
                index for index in blocked if not self._can_finish_terminal(terminal, index, now)
            }
        if blocked:
            self.is_blocked = not self._order_terminal_round(sorted(self.pending), now)
            if not (self.is_blocked or self._attempt.is_cut):
                self._record_cut()

    def _list_blocked(self, shard: int, now: float) -> list[int]:
        """Return the slices for which shard has too few workers that are not late or stalled."""
        round_id, queues = self._by_shard[shard].header.round_id, self._scheduler.queues
        slices = self._list_lacking_slices(round_id)
        spare_count = sum(
            not queues[n].is_stalled for n in self._list_spare_workers(self._shards, shard, slices)
        )
        # These become spare once their own shards are cut.
        spare_count += sum(
            own_shard != shard
            and self._is_needed(name)
            and self._attempt.is_available(name)
            and not queues[name].is_stalled
            for name, own_shard in self._shards.items()
        )
        return [
            index
            for index in slices
            if len(self._ordered_at[round_id, index]) + spare_count
            < self._stripe_count + len(self._find_late_senders(round_id, index, now))
        ]

    def _can_finish_terminal(self, header: Round, slice_index: int, now: float) -> bool:
        late_count = len(self._find_late_senders(header.round_id, slice_index, now))
        is_ordered = header.round_id in self.senders[slice_index]
        return is_ordered and len(header.workers) - late_count >= header.dimension

    def _resend_round(self, coded: CodedRound, slices: Collection[int], now: float) -> bool:
        """The senders are chosen anew, among those that can still afford the slices."""
        self._attempt.count_event("resend", coded.header.round_id == self._first_ids[0])
        self._open_round(coded, slices)
        self._is_rerouted = True
        (shard,) = next(iter(coded.combinations.values())).shards
        self._order_senders(shard, now)
        return True
