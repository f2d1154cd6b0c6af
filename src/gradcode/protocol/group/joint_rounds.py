"""One codeword for all shards of a group, so that a worker sends several shards in one message."""

from collections.abc import Mapping, Sequence

from gradcode.protocol.group.rounds import LATE_MESSAGE_REASON, SHARED_PENALTY, GroupRounds
from gradcode.protocol.rounds import CodedRound, create_round

MAX_PATCH_STRIPES = 4


class JointRounds(GroupRounds):
    _cut_at = 0.0

    def start(self, now: float) -> None:
        attempt, coding = self._attempt, self._attempt.spec.config.coding
        self._scheduler.add_attempt(attempt)
        if coding.schedule == "static":
            spare_count = len(attempt.order.holders[0]) - attempt.spec.code.stripe_count
            parity_count = max(0, min(coding.max_liars, spare_count - coding.max_stragglers))
            self._order_first_round(attempt.holders, parity_count, now)

    def order_messages(self, now: float, shard: int | None = None) -> None:
        attempt = self._attempt
        if not attempt.is_cut and (contributors := self._scheduler.select_cut(attempt, now)):
            self._scheduler.end_critical_phase(attempt, now, ends_orders=False)
            self._order_first_round(contributors, 0, now)

    def _order_first_round(
        self, contributors: Mapping[int, Sequence[str]], parity_count: int, now: float
    ) -> None:
        attempt, code = self._attempt, self._attempt.spec.code
        coded = create_round(
            attempt.plan,
            attempt.group,
            "first",
            contributors,
            code.prime,
            code.stripe_count,
            parity_count=parity_count,
        )
        attempt.reserved_bytes, self._cut_at = self._terminal_bytes, now
        self._first_ids = [coded.header.round_id]
        self._record_cut()
        self._send_orders(coded, list(self.routes), now)

    def _hedge_messages(self, now: float) -> None:
        attempt = self._attempt
        if not self._first_ids or (now - self._cut_at < self._timeout and not attempt.dropped):
            return
        pending = sorted(self.pending)
        blocked = [index for index in pending if not self._can_finish(index, now)]
        if not blocked:
            return
        first = next(iter(self.rounds.values()))
        first_id = first.header.round_id
        late_by_slice = {index: self._find_late_senders(first_id, index, now) for index in blocked}
        if self._report_suspects(late_by_slice):
            return
        late = set.intersection(*late_by_slice.values()) or late_by_slice[blocked[0]]
        is_first_hedge = len(self.rounds) == 1
        if not self._order_patch(first, late, pending, now):
            self.is_blocked = not self._order_terminal_round(pending, now)
        if is_first_hedge or not self.is_blocked:
            heard = self._penalize_relays(late, blocked)
            for name in sorted(late) if is_first_hedge else ():
                weight = SHARED_PENALTY if name in heard else 1
                attempt.add_penalty(name, weight, LATE_MESSAGE_REASON)

    def _can_finish(self, slice_index: int, now: float) -> bool:
        """Return whether the slice becomes decodable if every part that is not late arrives."""
        return self._suffice(
            {
                round_id: self.rounds[round_id].combinations.keys()
                - self._find_late_senders(round_id, slice_index, now)
                for round_id in self.senders[slice_index]
            }
        )

    def _order_patch(
        self, first: CodedRound, late: set[str], slices: Sequence[int], now: float
    ) -> bool:
        """Have the other holders of one late worker's shards send that worker's message."""
        attempt, queues = self._attempt, self._scheduler.queues
        targets = sorted(late - {header.patched_worker for header in self.list_headers()})
        if attempt.spec.config.coding.schedule == "static" or self._terminal or not targets:
            return False
        target = min(targets, key=lambda name: len(first.combinations[name].shards))
        combination = first.combinations[target]
        ranked = {
            shard: sorted(
                (
                    name
                    for name in attempt.holders[shard]
                    if name not in late and attempt.is_available(name) and name in attempt.ready_at
                ),
                key=lambda n: (
                    n not in attempt.finished[shard],
                    queues[n].is_slow,
                    attempt.ordered_bytes[n],
                ),
            )
            for shard in combination.shards
        }
        # Holders without a message of their own can afford a patch under the tightest budget.
        unspent = {
            shard: [name for name in names if not attempt.ordered_bytes[name]]
            for shard, names in ranked.items()
        }
        for holders, least_count in ((ranked, 2), (unspent, 1)):
            max_count = min(MAX_PATCH_STRIPES, *map(len, holders.values()))
            for stripe_count in range(least_count, max_count + 1):
                coded = create_round(
                    attempt.plan,
                    attempt.group,
                    "patch",
                    {shard: names[:stripe_count] for shard, names in holders.items()},
                    first.header.prime,
                    stripe_count,
                    patched=(target, combination),
                )
                if self._order_round(coded, slices, now):
                    return True
        return False
