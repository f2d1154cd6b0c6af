"""Orders the coded messages of one group, and hedges when too many are late.

The order of hedges is: a patch, the terminal message, a new attempt.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from statistics import median

from gradcode.coding import get_message_size
from gradcode.protocol.decoder import find_sufficient_rounds, get_part_size
from gradcode.protocol.group.scheduler import ShardScheduler
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.messages import LEADER, Encode, Round
from gradcode.protocol.rounds import CodedRound, create_round

PART_FRAMING_BYTES = 160
TLS_EXPANSION = 1.002
MAX_PATCH_STRIPES = 4
# When most of a group is late, the cause is probably shared and a hedge would only add load.
SHARED_DELAY_FACTOR = 4
# A part is not late before this multiple of the time that half of its round needed.
CONGESTION_FACTOR = 1.6
# A group without a hedge waits this long, or one step, for the next part of a late worker.
MIN_PART_GAP_SECONDS = 1.0


class GroupRounds:
    def __init__(self, attempt: Attempt, group: int) -> None:
        self._attempt = attempt
        self.group = group
        self._placement = attempt.placements[group]
        self._holders = dict(
            zip(attempt.spec.get_group_shards(group), self._placement.holders, strict=True)
        )
        relays = self._placement.relays
        self.routes = {
            index: relays[index % len(relays)].name if relays else LEADER
            for index in range(len(attempt.slices))
        }
        self.scheduler: ShardScheduler | None = None
        self.rounds: dict[bytes, CodedRound] = {}
        self.is_blocked = False  # No hedge is left within this attempt.
        self.cut_at = self.progress_at = attempt.started_at
        # By slice, then by round.
        self.senders: dict[int, dict[bytes, set[str]]] = {index: {} for index in self.routes}
        self._ordered_at: dict[tuple[bytes, int], float] = {}
        self._median_seconds: dict[tuple[bytes, int], float] = {}  # Until half had arrived.
        self._part_sizes: dict[tuple[bytes, int], int] = {}
        self._half_message_seconds: dict[str, float] = {}
        self._terminal: CodedRound | None = None
        self._terminal_bytes = self._get_order_size(
            get_message_size(
                attempt.layout.get_length(segments),
                attempt.spec.code.terminal_stripe_count,
                attempt.spec.code.prime,
            )
            for segments in attempt.slices
        )

    def list_headers(self, is_repair: bool = False) -> list[Round]:
        headers = (coded.header for coded in self.rounds.values())
        return [header for header in headers if (header.kind == "repair") == is_repair]

    def start(self, now: float) -> None:
        coding = self._attempt.spec.config.coding
        if coding.schedule == "adaptive":
            self.scheduler = ShardScheduler(self._attempt, self.group)
            self.scheduler.start()
            return
        spare_count = len(self._placement.holders[0]) - self._attempt.spec.code.stripe_count
        parity_count = max(0, min(coding.max_liars, spare_count - coding.max_stragglers))
        self._order_first_round(self._holders, parity_count, now)

    def handle_progress(self, member: Member, shard: int, now: float) -> None:
        if self.scheduler is None:
            return
        self.progress_at = now
        self.scheduler.handle_progress(member, shard)
        if self.scheduler.is_complete:
            self.scheduler.discard_lost_copies()
        if self.scheduler.is_complete:
            copy_count = self.scheduler.copy_count
            cut = {shard: copies[:copy_count] for shard, copies in self.scheduler.copies.items()}
            self.scheduler, self.cut_at = None, now
            self._order_first_round(cut, 0, now)

    def record_arrival(self, round_id: bytes, slice_index: int, name: str, now: float) -> bool:
        """Count a part against its sender's budget. Return False if it was not expected."""
        senders = self.senders.get(slice_index, {}).get(round_id)
        if senders is None or name in senders or name not in self.rounds[round_id].members:
            return False
        senders.add(name)
        self.progress_at = now
        coded = self.rounds[round_id]
        self._attempt.used_bytes[name] += self._part_sizes[round_id, slice_index]
        self._attempt.arrival_at[self._get_destination(coded.header, slice_index)] = now
        if len(senders) == (len(coded.members) + 1) // 2 and coded.header.kind != "patch":
            waited = now - max(
                self._ordered_at[round_id, slice_index], self._get_finish_time(coded)
            )
            self._median_seconds[round_id, slice_index] = waited
        is_timed = coded.header.kind == "first" and not self._is_static
        if is_timed:
            self._time_message(round_id, name, now - self._ordered_at[round_id, slice_index])
        elif self._is_static and slice_index == 0:
            started_at = max(coded.members[name].last_progress_at, self._ordered_at[round_id, 0])
            self._attempt.timings.part.add_sample(now - started_at)
        return True

    def _time_message(self, round_id: bytes, name: str, seconds: float) -> None:
        """Sample a complete message. A minority of slow relays can at most double the sample."""
        slice_count = sum(name in rounds.get(round_id, ()) for rounds in self.senders.values())
        if 2 * slice_count >= len(self.routes) and len(set(self.routes.values())) > 1:
            seconds = min(seconds, 2 * self._half_message_seconds.setdefault(name, seconds))
        if slice_count == len(self.routes):
            self._attempt.timings.part.add_sample(seconds)

    def is_sufficient(self, slice_index: int) -> bool:
        senders = self.senders[slice_index]
        return find_sufficient_rounds(self.list_headers(), senders, {}) is not None

    def may_recover(self, now: float) -> bool:
        """Return whether late workers, unlike lost ones, may soon unblock the group."""
        timeout = max(MIN_PART_GAP_SECONDS, self._attempt.timings.step.median)
        return (
            self.scheduler is None
            and now - self.progress_at < timeout
            and any(map(self._attempt.is_available, self.list_late_workers(now)))
        )

    def list_late_workers(self, now: float) -> list[Member]:
        if self.scheduler:
            return self.scheduler.list_overdue_workers(now)
        late = {
            coded.members[name]: None
            for slice_index, rounds in self.senders.items()
            for coded in map(self.rounds.__getitem__, rounds)
            for name in self._find_late_senders(coded, slice_index, now)
        }
        return list(late)

    def hedge(self, pending: Mapping[int, Mapping[bytes, int]], now: float) -> list[str]:
        """Advance the group. pending maps each undecoded slice to its failed message counts.

        Return the relays that seem to withhold parts.
        """
        if self.scheduler:
            self.scheduler.discard_lost_copies()
            self.scheduler.rebalance(now)
            self.is_blocked = not self.scheduler.is_feasible
            return []
        self.is_blocked = False
        is_early = now - self.cut_at < self._attempt.timings.part.get_timeout(2)
        if is_early and all(map(self._attempt.is_available, self._placement.members)):
            return []
        blocked = [i for i, failed in pending.items() if not self._can_finish(i, failed, now)]
        if not blocked:
            return []
        first = next(iter(self.rounds.values()))
        late_by_slice = {i: self._find_late_senders(first, i, now) for i in blocked}
        late = set.intersection(*late_by_slice.values()) or late_by_slice[blocked[0]]
        # Connected workers that another destination has heard from are not the cause.
        heard_elsewhere = {
            index: sum(
                first.members[name].is_connected and self._has_reached_other_route(name, index)
                for name in names
            )
            for index, names in late_by_slice.items()
        }
        coding = self._attempt.spec.config.coding
        suspects = [
            self.routes[index]
            for index, names in late_by_slice.items()
            if self.routes[index] != LEADER
            and (
                heard_elsewhere[index] > max(coding.max_stragglers, 1)
                or (names and not self.senders[index][first.header.round_id])
                or sum(first.members[name].is_connected for name in names) > len(first.members) / 2
            )
        ]
        if suspects:
            return suspects
        for name in sorted(late):
            if len(self.rounds) == 1 and not self._has_reached_other_route(name, blocked[0]):
                self._attempt.fleet.add_strike(name, now)
                self._attempt.fleet.mark_slow(first.members[name], now)
        if not self._order_patch(first, late, list(pending), now):
            self.is_blocked = not self._order_terminal_round(list(pending), now)
        return []

    def reroute(self, slice_index: int, now: float) -> bool:
        """Have a slice sent to the leader in place of its relay. Return False if over budget."""
        self.routes[slice_index] = LEADER
        relayed = [
            self.rounds[round_id]
            for round_id in self.senders[slice_index]
            if self.rounds[round_id].header.kind in ("first", "patch")
        ]
        while relayed and self._order_round(relayed[0], [slice_index], now):
            relayed.pop(0)
        for coded in relayed:  # Only the relay has these parts.
            del self.senders[slice_index][coded.header.round_id]
        terminal_id = self._terminal and self._terminal.header.round_id
        is_covered = not relayed or terminal_id in self.senders[slice_index]
        return is_covered or self._order_terminal_round([slice_index], now)

    def order_repair(self, slice_index: int, segments: tuple[int, ...], now: float) -> bool:
        """Order segments modulo the repair prime. Return False if that is impossible."""
        attempt, code = self._attempt, self._attempt.spec.code
        contributors = {
            shard: [m for m in holders if m in attempt.finished[shard] and attempt.is_available(m)]
            for shard, holders in self._holders.items()
        }
        least_copies = min(map(len, contributors.values()))
        for stripe_count in range(min(code.stripe_count, least_copies), least_copies + 1):
            if stripe_count and self._order_round(
                create_round(
                    attempt.plan.step_id,
                    self.group,
                    "repair",
                    contributors,
                    code.repair_prime,
                    stripe_count,
                    segments=segments,
                ),
                [slice_index],
                now,
            ):
                return True
        return False

    def can_finish_repair(self, slice_index: int, now: float) -> bool:
        return self._can_finish(slice_index, {}, now, is_repair=True)

    @property
    def _is_static(self) -> bool:
        return self._attempt.spec.config.coding.schedule == "static"

    def _get_destination(self, header: Round, slice_index: int) -> str:
        return LEADER if header.kind in ("terminal", "repair") else self.routes[slice_index]

    def _get_finish_time(self, coded: CodedRound) -> float:
        """Return when the median contributor of a round finished its latest shard."""
        return median(self._attempt.finished_at.get(m, 0.0) for m in coded.members.values())

    def _has_reached_other_route(self, name: str, slice_index: int) -> bool:
        first_id = next(iter(self.rounds))
        return any(
            name in rounds.get(first_id, ()) and self.routes[index] != self.routes[slice_index]
            for index, rounds in self.senders.items()
        )

    def _find_late_senders(self, coded: CodedRound, slice_index: int, now: float) -> set[str]:
        attempt, round_id = self._attempt, coded.header.round_id
        if (senders := self.senders[slice_index].get(round_id)) is None:
            return set()
        ordered_at = self._ordered_at[round_id, slice_index]
        timeout = attempt.timings.part.get_timeout(2)
        if (median_seconds := self._median_seconds.get((round_id, slice_index))) is not None:
            timeout = max(timeout, CONGESTION_FACTOR * median_seconds)
        elif coded.header.kind != "patch":
            # A destination that still receives the parts of other groups is only congested.
            destination = self._get_destination(coded.header, slice_index)
            busy_seconds = max(attempt.arrival_at.get(destination, 0.0) - ordered_at, 0.0)
            timeout *= SHARED_DELAY_FACTOR
            timeout += min(busy_seconds, SHARED_DELAY_FACTOR * timeout)
        late = set()
        for name, member in coded.members.items():
            if name in senders:
                continue
            shards = coded.combinations[name].shards
            if not attempt.is_available(member):
                late.add(name)
            elif not all(member in attempt.finished[shard] for shard in shards):
                if attempt.is_overdue(member, now, ordered_at + timeout):
                    late.add(name)
            elif now - max(ordered_at, attempt.finished_at.get(member, 0.0)) > timeout:
                late.add(name)
        return late

    def _can_finish(
        self,
        slice_index: int,
        failed_counts: Mapping[bytes, int],
        now: float,
        is_repair: bool = False,
    ) -> bool:
        """Return whether the slice becomes decodable if every part that is not late arrives."""
        expected = {
            round_id: self.rounds[round_id].members.keys()
            - self._find_late_senders(self.rounds[round_id], slice_index, now)
            for round_id in self.senders[slice_index]
        }
        headers = self.list_headers(is_repair)
        return find_sufficient_rounds(headers, expected, failed_counts) is not None

    def _order_first_round(
        self, contributors: Mapping[int, Sequence[Member]], parity_count: int, now: float
    ) -> None:
        code = self._attempt.spec.code
        coded = create_round(
            self._attempt.plan.step_id,
            self.group,
            "first",
            contributors,
            code.prime,
            code.stripe_count,
            parity_count=parity_count,
        )
        self._send_orders(coded, list(self.routes), now)

    def _order_patch(
        self, first: CodedRound, late: set[str], slices: Sequence[int], now: float
    ) -> bool:
        """Have the other holders of one late worker's shards send that worker's message."""
        attempt = self._attempt
        targets = sorted(late - {header.patched_worker for header in self.list_headers()})
        if self._is_static or self._terminal or not targets:
            return False
        target = min(targets, key=lambda name: len(first.combinations[name].shards))
        combination = first.combinations[target]
        ranked = {
            shard: sorted(
                (
                    holder
                    for holder in self._holders[shard]
                    if holder.name not in late
                    and attempt.is_available(holder)
                    and holder in attempt.ready_at
                ),
                key=lambda m: (m not in attempt.finished[shard], m.slow_until > now),
            )
            for shard in combination.shards
        }
        for stripe_count in range(2, min(MAX_PATCH_STRIPES, *map(len, ranked.values())) + 1):
            coded = create_round(
                attempt.plan.step_id,
                self.group,
                "patch",
                {shard: holders[:stripe_count] for shard, holders in ranked.items()},
                first.header.prime,
                stripe_count,
                patched=(target, combination),
            )
            if self._order_round(coded, slices, now):
                return True
        return False

    def _order_terminal_round(self, slices: Sequence[int], now: float) -> bool:
        """Order the static code over all holders, straight to the leader."""
        code = self._attempt.spec.code
        if self._terminal is None:
            stripe_count = min(code.terminal_stripe_count, len(self._placement.holders[0]))
            self._terminal = create_round(
                self._attempt.plan.step_id,
                self.group,
                "terminal",
                self._holders,
                code.prime,
                stripe_count,
            )
        header = self._terminal.header
        slices = [index for index in slices if header.round_id not in self.senders[index]]
        available_count = sum(map(self._attempt.is_available, self._terminal.members.values()))
        is_useful = bool(slices) and available_count >= header.dimension
        return is_useful and self._order_round(self._terminal, slices, now)

    def _order_round(self, coded: CodedRound, slices: Collection[int], now: float) -> bool:
        """Order a round if every contributor can afford it and the terminal message."""
        attempt = self._attempt
        size = self._get_round_size(coded, slices)
        reserve = self._terminal_bytes - (size if coded is self._terminal else 0)
        spent = max(attempt.ordered_bytes[name] for name in coded.members)
        if spent + size + reserve > attempt.message_budget:
            return False
        self._terminal_bytes = reserve  # Of the slices that have no terminal order yet.
        is_resend = coded.header.round_id in self.rounds
        attempt.event_counts["resend" if is_resend else coded.header.kind] += 1
        self._send_orders(coded, slices, now)
        return True

    def _send_orders(self, coded: CodedRound, slices: Collection[int], now: float) -> None:
        attempt, header = self._attempt, coded.header
        routes = {index: self._get_destination(header, index) for index in slices}
        self.rounds[header.round_id], self.progress_at = coded, now
        for index in slices:
            self.senders[index][header.round_id] = set()
            self._ordered_at[header.round_id, index] = now
            self._median_seconds.pop((header.round_id, index), None)
            self._part_sizes[header.round_id, index] = self._get_round_size(coded, [index])
        for relay in sorted(set(routes.values()) - {LEADER}):
            attempt.environment.send(relay, header)
        size = self._get_round_size(coded, slices)
        for name, combination in coded.combinations.items():
            attempt.ordered_bytes[name] += size
            if attempt.is_available(coded.members[name]):
                order = Encode(
                    header.step_id,
                    header.round_id,
                    header.prime,
                    combination.shards,
                    combination.coefficients.tobytes(),
                    routes,
                    header.segments,
                    attempt.checked_version,
                )
                attempt.environment.send(name, order)

    def _get_round_size(self, coded: CodedRound, slices: Iterable[int]) -> int:
        attempt = self._attempt
        return self._get_order_size(
            get_part_size(attempt.spec, attempt.layout, coded.header, attempt.slices[index])
            for index in slices
        )

    @staticmethod
    def _get_order_size(part_sizes: Iterable[int]) -> int:
        return sum(int(size * TLS_EXPANSION) + PART_FRAMING_BYTES for size in part_sizes)
