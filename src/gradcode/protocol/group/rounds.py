"""Orders the coded messages of one group, and tracks their parts.

joint_rounds and shard_rounds add the first messages and their hedges. After those come the terminal
message and a new attempt.
"""

from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable, Mapping, Sequence
from statistics import median

from gradcode.coding import get_message_size
from gradcode.protocol.decoder import find_sufficient_rounds, get_part_size
from gradcode.protocol.group.attempt import GroupAttempt
from gradcode.protocol.group.scheduler import TaskScheduler
from gradcode.protocol.messages import LEADER, Encode, Round
from gradcode.protocol.rounds import CodedRound, create_round
from gradcode.protocol.timing import compute_timeout

PART_FRAMING_BYTES = 160
TLS_EXPANSION = 1.002
PART_FACTOR = 2.5
# When most of a group is late, the cause is probably shared and a hedge would only add load.
SHARED_DELAY_FACTOR = 4
# A part is not late before this multiple of the time that half of its round needed.
CONGESTION_FACTOR = 1.6
# A group without a hedge waits this long, or one step, for the next part of a late worker.
MIN_PART_GAP_SECONDS = 1.0
SHARED_PENALTY = 0.5  # For a late part that the worker or the relay may have caused.
LATE_MESSAGE_REASON = "its coded message was late"
DIRECT_KINDS = ("terminal", "repair")  # These rounds bypass the relays.


class GroupRounds(ABC):
    def __init__(self, attempt: GroupAttempt, scheduler: TaskScheduler) -> None:
        self._attempt = attempt
        self._scheduler = scheduler
        self._slices = attempt.layout.split_slices(attempt.plan.slice_count)
        relays = attempt.order.relays or (LEADER,)
        self.routes = {index: relays[index % len(relays)] for index in range(len(self._slices))}
        self.rounds: dict[bytes, CodedRound] = {}
        self.pending = set(self.routes)  # The slices that lack parts.
        self.repairs: dict[int, Round] = {}  # By slice; those that lack parts.
        self.is_blocked = False  # No hedge is left within this attempt.
        self.progress_at = attempt.started_at
        # By slice, then by round.
        self.senders: dict[int, dict[bytes, set[str]]] = {index: {} for index in self.routes}
        self._ordered_at: dict[tuple[bytes, int], dict[str, float]] = {}  # By worker.
        self._median_seconds: dict[tuple[bytes, int], float] = {}  # Until half had arrived.
        self._part_sizes: dict[tuple[bytes, int], int] = {}
        self._arrival_seconds: dict[str, list[float]] = {}  # Of each worker's first message.
        self._part_seconds: dict[int, list[float]] = {i: [] for i in self.routes}  # By slice.
        self._suspects: set[str] = set()
        self._first_ids: list[bytes] = []  # Of the rounds that are no hedge.
        self._terminal: CodedRound | None = None
        self._timeout = compute_timeout(attempt.latencies.part, PART_FACTOR)
        code = attempt.spec.code
        self._terminal_bytes = self._get_message_size(code.terminal_stripe_count)
        attempt.reserved_bytes = self._terminal_bytes + self._get_message_size(code.stripe_count)

    def list_headers(self) -> list[Round]:
        return [coded.header for coded in self.rounds.values() if coded.header.kind != "repair"]

    @abstractmethod
    def start(self, now: float) -> None:
        """Add the attempt to the scheduler."""

    @abstractmethod
    def order_messages(self, now: float, shard: int | None = None) -> None:
        """Order what the computed copies allow. shard, if given, alone has a new copy."""

    def close(self) -> None:  # noqa: B027
        """Call before the attempt leaves the scheduler."""

    @abstractmethod
    def _hedge_messages(self, now: float) -> None: ...

    def record_arrival(
        self, destination: str, round_id: bytes, slice_index: int, name: str, now: float
    ) -> bool:
        """Count a part against its sender's budget. Return False if it was not expected."""
        senders = self.senders.get(slice_index, {}).get(round_id)
        if senders is None or name in senders:
            return False
        attempt, coded = self._attempt, self.rounds[round_id]
        header = coded.header
        ordered_at = self._ordered_at[round_id, slice_index].get(name)
        if ordered_at is None or destination != self._get_route(header, slice_index):
            return False
        senders.add(name)
        self.progress_at = now
        attempt.received_bytes[name] += self._part_sizes[round_id, slice_index]
        if len(senders) == (len(header.workers) + 1) // 2 and header.kind != "patch":
            finished_at = median(attempt.finished_at.get(n, 0.0) for n in header.workers)
            self._median_seconds[round_id, slice_index] = now - max(ordered_at, finished_at)
        if header.kind in ("shard", "first"):
            started_at = max(ordered_at, attempt.finished_at.get(name, 0.0))
            self._arrival_seconds.setdefault(name, []).append(now - started_at)
            self._part_seconds[slice_index].append(now - started_at)
        if header.kind == "repair":
            if len(senders) >= header.dimension:
                self.repairs.pop(slice_index, None)
        elif (
            slice_index in self.pending
            and (header.kind != "shard" or len(senders) == header.dimension)
            and self._suffice(self.senders[slice_index])
        ):
            self.finish_slices([slice_index])
        return True

    def finish_slices(self, slices: Collection[int]) -> None:
        if self.pending and self.pending.issubset(slices):
            self._attempt.report.is_decodable = self._attempt.is_report_due = True
            self.is_blocked = False
        self.pending.difference_update(slices)

    def measure_message_seconds(self) -> float | None:
        """Return the median duration of a message. A minority of slow relays cannot double it."""
        count = len(self.routes)
        samples = [
            min(seconds[count - 1], 2 * seconds[(count - 1) // 2])
            for seconds in self._arrival_seconds.values()
            if len(seconds) >= count
        ]
        return median(samples) if samples else None

    def may_recover(self, now: float) -> bool:
        """Return whether late workers, unlike lost ones, may soon unblock the group."""
        timeout = max(MIN_PART_GAP_SECONDS, self._attempt.latencies.step)
        return now - self.progress_at < timeout and any(
            map(self._attempt.is_available, self.list_late_workers(now))
        )

    def list_late_workers(self, now: float) -> list[str]:
        late = {
            name
            for index in self.pending
            for round_id in self.senders[index]
            for name in self._find_late_senders(round_id, index, now)
        }
        return sorted(late)

    def hedge(self, now: float) -> None:
        for index, header in list(self.repairs.items()):
            late = self._find_late_senders(header.round_id, index, now)
            if len(header.workers) - len(late) < header.dimension:
                del self.repairs[index]
                self._fail_repair(index)
        self.is_blocked = False
        self._hedge_messages(now)

    def reroute(self, destinations: Mapping[int, str], now: float) -> bool:
        """Have slices sent to other destinations. Return False if that exceeds the budget."""
        self._suspects.difference_update(self.routes[index] for index in destinations)
        self.routes.update(destinations)
        self.pending.update(destinations)
        self._part_seconds.update((index, []) for index in destinations)
        lost: set[int] = set()
        for coded in [c for c in self.rounds.values() if c.header.kind not in DIRECT_KINDS]:
            round_id = coded.header.round_id
            slices = [index for index in destinations if round_id in self.senders[index]]
            if slices and (lost or not self._resend_round(coded, slices, now)):
                lost.update(slices)
                for index in slices:  # Only the former relay has these parts.
                    del self.senders[index][round_id]
        self.finish_slices([i for i in destinations if self._suffice(self.senders[i])])
        terminal_id = self._terminal and self._terminal.header.round_id
        uncovered = sorted(index for index in lost if terminal_id not in self.senders[index])
        return not uncovered or self._order_terminal_round(uncovered, now)

    def order_repair(self, slice_index: int, segments: tuple[int, ...], now: float) -> None:
        """Order segments modulo the repair prime."""
        attempt, code = self._attempt, self._attempt.spec.code
        contributors = {
            shard: [n for n in holders if n in attempt.finished[shard] and attempt.is_available(n)]
            for shard, holders in attempt.holders.items()
        }
        least_copies = min(map(len, contributors.values()))
        for stripe_count in range(max(1, min(code.stripe_count, least_copies)), least_copies + 1):
            coded = create_round(
                attempt.plan,
                attempt.group,
                "repair",
                {shard: names[: stripe_count + 1] for shard, names in contributors.items()},
                code.repair_prime,
                stripe_count,
                segments=segments,
            )
            if self._order_round(coded, [slice_index], now):
                self.repairs[slice_index] = coded.header
                return
        self._fail_repair(slice_index)

    def _penalize_relays(self, late: set[str], blocked: Sequence[int]) -> set[str]:
        """Return the late workers that have reached other relays. Either end may be the cause."""
        heard = {name for name in late if self._has_reached_other_route(name, blocked[0])}
        relays = {self.routes[index] for index in blocked} - {LEADER}
        if heard and 2 * len(relays) <= len(set(self.routes.values())):
            for name in sorted(relays):
                self._attempt.add_penalty(name, SHARED_PENALTY, "it lacked parts that others had")
        return heard

    def _fail_repair(self, slice_index: int) -> None:
        self._attempt.report.failed_repairs.append(slice_index)
        self._attempt.is_report_due = True

    def _get_route(self, header: Round, slice_index: int) -> str:
        return LEADER if header.kind in DIRECT_KINDS else self.routes[slice_index]

    def _suffice(self, senders: Mapping[bytes, Collection[str]]) -> bool:
        return find_sufficient_rounds(self.list_headers(), senders, {}) is not None

    def _record_cut(self) -> None:
        attempt = self._attempt
        attempt.is_cut = attempt.report.is_cut = attempt.is_report_due = True

    def _report_suspects(self, late_by_slice: Mapping[int, set[str]]) -> bool:
        """Return whether a relay seems to be the cause. The leader answers with another route."""
        attempt = self._attempt
        suspects = {
            self.routes[index]: None
            for index, names in late_by_slice.items()
            if self._is_relay_suspect(index, names)
        }
        new_suspects = [name for name in suspects if name not in self._suspects]
        attempt.report.suspect_relays += new_suspects
        attempt.is_report_due |= bool(new_suspects)
        self._suspects.update(suspects)
        return bool(suspects)

    def _is_relay_suspect(self, slice_index: int, late: set[str]) -> bool:
        if self.routes[slice_index] == LEADER or not late:
            return False
        # Connected workers that another destination has heard from are not the cause.
        connected = list(filter(self._attempt.is_available, late))
        heard_count = sum(self._has_reached_other_route(name, slice_index) for name in connected)
        round_ids = [key for key in self._first_ids if key in self.senders[slice_index]]
        ordered_count = sum(len(self._ordered_at[key, slice_index]) for key in round_ids)
        return (
            heard_count > max(self._attempt.spec.config.coding.max_stragglers, 1)
            or len(connected) > ordered_count / 2
            or (bool(connected) and not any(self.senders[slice_index][key] for key in round_ids))
        )

    def _has_reached_other_route(self, name: str, slice_index: int) -> bool:
        return any(
            name in rounds.get(round_id, ()) and self.routes[index] != self.routes[slice_index]
            for index, rounds in self.senders.items()
            for round_id in self._first_ids
        )

    def _find_late_senders(self, round_id: bytes, slice_index: int, now: float) -> set[str]:
        if (senders := self.senders[slice_index].get(round_id)) is None:
            return set()
        attempt, coded = self._attempt, self.rounds[round_id]
        timeout, late = self._get_timeout(coded.header, slice_index), set()
        for name, ordered_at in self._ordered_at[round_id, slice_index].items():
            combination = coded.combinations[name]
            if name in senders:
                continue
            if not attempt.is_available(name):
                late.add(name)
            elif not all(name in attempt.finished[shard] for shard in combination.shards):
                queue = self._scheduler.queues[name]
                if now - ordered_at > timeout and (queue.is_stalled or not queue.tasks):
                    late.add(name)
            elif now - max(ordered_at, attempt.finished_at.get(name, 0.0)) > timeout:
                late.add(name)
        return late

    def _get_timeout(self, header: Round, slice_index: int) -> float:
        if (median_seconds := self._measure_median_seconds(header, slice_index)) is not None:
            return max(self._timeout, CONGESTION_FACTOR * median_seconds)
        if header.kind != "patch" and not self._have_most_slices_arrived(header):
            return self._timeout * SHARED_DELAY_FACTOR
        return self._timeout

    def _measure_median_seconds(self, header: Round, slice_index: int) -> float | None:
        return self._median_seconds.get((header.round_id, slice_index))

    def _have_most_slices_arrived(self, header: Round) -> bool:
        """A delay of the other slices is then not shared, unless a worker still sends them."""
        is_last_arrival_old = (
            self._attempt.environment.get_time() - self.progress_at > self._timeout / PART_FACTOR
        )
        is_majority = 2 * len(self.pending) <= len(self.routes)
        return header.round_id in self._first_ids and is_majority and is_last_arrival_old

    def _order_terminal_round(self, slices: Sequence[int], now: float) -> bool:
        """Order the static code over all holders, straight to the leader."""
        attempt, code = self._attempt, self._attempt.spec.code
        if self._terminal is None:
            stripe_count = min(code.terminal_stripe_count, len(attempt.order.holders[0]))
            self._terminal = create_round(
                attempt.plan, attempt.group, "terminal", attempt.holders, code.prime, stripe_count
            )
        header = self._terminal.header
        slices = [index for index in slices if header.round_id not in self.senders[index]]
        available_count = sum(map(attempt.is_available, header.workers))
        is_useful = bool(slices) and available_count >= header.dimension
        return is_useful and self._order_round(self._terminal, slices, now)

    def _resend_round(self, coded: CodedRound, slices: Collection[int], now: float) -> bool:
        return self._order_round(coded, slices, now)

    def _order_round(self, coded: CodedRound, slices: Collection[int], now: float) -> bool:
        """Order a round if every contributor can afford it and the terminal message."""
        attempt = self._attempt
        size = self._get_round_size(coded, slices)
        reserved_size = size if coded is self._terminal else 0
        if min(map(attempt.get_spare_bytes, coded.combinations)) < size - reserved_size:
            return False
        attempt.reserved_bytes -= reserved_size
        is_resend = coded.header.round_id in self.rounds
        attempt.count_event("resend" if is_resend else coded.header.kind)
        self._send_orders(coded, slices, now)
        return True

    def _send_orders(self, coded: CodedRound, slices: Collection[int], now: float) -> None:
        self._open_round(coded, slices)
        for name in coded.combinations:
            self._order_message(coded, name, slices, now)

    def _open_round(self, coded: CodedRound, slices: Collection[int]) -> None:
        attempt, header = self._attempt, coded.header
        if header.round_id not in self.rounds:
            attempt.report.rounds.append(coded)
            attempt.is_report_due = True
        self.rounds[header.round_id] = coded
        for index in slices:
            self.senders[index][header.round_id] = set()
            self._ordered_at[header.round_id, index] = {}
            self._median_seconds.pop((header.round_id, index), None)
            self._part_sizes[header.round_id, index] = self._get_round_size(coded, [index])
        for relay in sorted({self._get_route(header, index) for index in slices} - {LEADER}):
            attempt.environment.send(relay, header)

    def _order_message(
        self, coded: CodedRound, name: str, slices: Collection[int], now: float
    ) -> None:
        attempt, header, combination = self._attempt, coded.header, coded.combinations[name]
        self.progress_at = now
        for index in slices:
            self._ordered_at[header.round_id, index][name] = now
            attempt.ordered_bytes[name] += self._part_sizes[header.round_id, index]
        if attempt.is_available(name):
            self._scheduler.order_shards(attempt, name, combination.shards, now)
            attempt.report.ordered_copies += [(name, shard) for shard in combination.shards]
            order = Encode(
                header.step_id,
                header.round_id,
                header.prime,
                combination.shards,
                combination.coefficients,
                {index: self._get_route(header, index) for index in slices},
                header.segments,
            )
            attempt.environment.send(name, order)

    def _get_round_size(self, coded: CodedRound, slices: Iterable[int]) -> int:
        attempt = self._attempt
        return _add_framing(
            get_part_size(attempt.spec, attempt.layout, coded.header, self._slices[index])
            for index in slices
        )

    def _get_message_size(self, stripe_count: int) -> int:
        layout, prime = self._attempt.layout, self._attempt.spec.code.prime
        lengths = map(layout.get_length, self._slices)
        return _add_framing(get_message_size(length, stripe_count, prime) for length in lengths)


def _add_framing(part_sizes: Iterable[int]) -> int:
    return sum(int(size * TLS_EXPANSION) + PART_FRAMING_BYTES for size in part_sizes)
