"""Awaits the relays' sums of one attempt, replaces late relays and traces wrong sums."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from functools import partial
from statistics import median_low

from gradcode.common.hashing import Buffer
from gradcode.protocol.dispatch_messages import Reroute
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.disputes import FaultProof, RelayClaim
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.merges import Merges
from gradcode.protocol.leader.partial_sums import PartialSums
from gradcode.protocol.leader.relay_sums import (
    MIN_REPLY_TIMEOUT_SECONDS,
    UNEXPLAINED_SUM_PENALTY,
    OpenTrace,
    PartialSum,
    RelayTask,
    TraceResult,
    read_trace,
)
from gradcode.protocol.messages import (
    LEADER,
    MergedSum,
    MergeFailure,
    MergeOrder,
    RelayPlan,
    RelayReply,
    SliceSum,
    Trace,
    TracedSum,
    TraceReply,
    Withdraw,
)
from gradcode.protocol.signed_sums import is_sum_valid
from gradcode.protocol.statements import encode_trace_statement
from gradcode.protocol.timing import compute_timeout, is_queue_draining
from gradcode.verification.summary import Claims

# A relay that finishes this long after the median of its peers gets a penalty.
LAG_STEP_FRACTION, MIN_LAG_SECONDS = 0.25, 0.05
SUMMED_STATES = ("announced", "merged", "requested", "reading", "delivered")


class RelayTasks:
    def __init__(self, attempt: Attempt, sums: PartialSums, advance: Callable[[], None]) -> None:
        self._attempt, self._sums, self._advance = attempt, sums, advance
        self.proofs: list[FaultProof] = []
        self.merges = Merges(attempt, sums, self.proofs, advance)
        self.accusers: dict[int, str] = {}  # By group, the relay that reported a parity error.
        self.decodable_at: dict[int, float] = {}  # By group.
        self._tasks: dict[tuple[str, int], RelayTask] = {}
        self._open_tasks: dict[RelayTask, None] = {}
        self._failed_relays: set[Member] = set()
        self._delivery_times: list[float] = []
        self._is_timed = False

    @property
    def is_tracing(self) -> bool:
        return self.merges.has_disputes or any(task.trace for task in self._open_tasks)

    def start(self, idle_relays: Iterable[Member]) -> None:
        """idle_relays have no task in this attempt, but can forget earlier ones."""
        groups_by_relays: defaultdict[tuple[Member, ...], list[int]] = defaultdict(list)
        for group, placement in enumerate(self._attempt.groups):
            groups_by_relays[placement.relays].append(group)
        for relays, groups in groups_by_relays.items():
            for index in range(len(self._attempt.slices) if relays else 0):
                relay = relays[index % len(relays)]
                task = self._tasks.setdefault((relay.name, index), RelayTask(relay, index))
                task.groups += groups
        self._open_tasks = dict.fromkeys(self._tasks.values())
        if self._attempt.spec.routing == "merged":
            self.merges.start(self._open_tasks)
        self._send_plans(self._open_tasks, idle_relays)

    def hedge(self, now: float) -> None:
        timings = self._attempt.fleet.timings
        sum_timeout = timings.relay.get_timeout(3) + timings.latencies.part
        trace_timeout = max(compute_timeout(timings.latencies.part, 4), MIN_REPLY_TIMEOUT_SECONDS)
        oldest_at = min(self.decodable_at.values(), default=now)

        is_congested = is_queue_draining(self._delivery_times, len(self._tasks), sum_timeout, now)

        def is_late(task: RelayTask) -> bool:
            if task.trace:
                return task.state == "tracing" and now - task.trace.sent_at > trace_timeout
            if task.state != "collecting" or now - oldest_at <= sum_timeout or is_congested:
                return False
            return now - self._get_decodable_time(task, now) > sum_timeout

        unanswered = self.merges.hedge(now)
        late = [
            task
            for task in self._open_tasks
            if is_late(task)
            or task in unanswered
            or (task.state not in ("reading", "merged") and not task.relay.is_connected)
        ]
        self._abandon_tasks(late, now, "its sum was late")

    def handle_suspects(self, group: int, names: Collection[str], now: float) -> None:
        """A group's parts seem not to get through these relays."""
        tasks = [t for t in self._tasks.values() if t.relay.name in names and group in t.groups]
        self._abandon_tasks(
            [task for task in tasks if task.state == "collecting"],
            now,
            "parts did not reach it in time",
        )
        if slices := tuple(t.slice_index for t in tasks if t.state in SUMMED_STATES):
            self._attempt.send_to_group(group, Withdraw(self._attempt.plan.step_id, group, slices))

    def withdraw_group(self, group: int, slices: Collection[int]) -> None:
        """Tell the relays and the dispatcher that the leader has these sums."""
        attempt, step_id = self._attempt, self._attempt.plan.step_id
        attempt.send_to_group(group, Withdraw(step_id, group, tuple(slices)))
        for index in slices:
            self.merges.fall_back(index)
        for task in list(self._open_tasks):
            if task.state == "collecting" and task.slice_index in slices and group in task.groups:
                withdrawal = Withdraw(step_id, group, (task.slice_index,))
                attempt.environment.send(task.relay.name, withdrawal)
                if not self._list_missing_groups(task):
                    task.state = "abandoned"
                    del self._open_tasks[task]

    def handle_reply(self, relay: Member, message: RelayReply, payload: Buffer, now: float) -> None:
        if isinstance(message, SliceSum):
            self._handle_sum(relay, message, payload, now)
        elif isinstance(message, MergedSum | MergeFailure):
            self.merges.handle_message(relay, message, payload, now)
        else:
            self._handle_trace_message(relay, message, payload, now)

    def _handle_sum(self, relay: Member, header: SliceSum, payload: Buffer, now: float) -> None:
        attempt, task = self._attempt, self._tasks.get((relay.name, header.slice_index))
        if task is None:
            return
        if task.state == "collecting":
            groups = set(header.groups)
            if not groups or len(groups) < len(header.groups) or not groups <= set(task.groups):
                return
            if not len(payload) and not self.merges.has_task(task):
                return
            task.header, task.delivered_at = header, now
            self._delivery_times.append(now)
            if not len(payload):
                self.merges.handle_header(task, header, now)
                return
        elif task.state != "requested" or header != task.header or not len(payload):
            return
        task.state = "reading"
        self.merges.fall_back(task.slice_index)
        segments = attempt.slices[task.slice_index]
        read = partial(is_sum_valid, relay.identity, header, payload, attempt.layout, segments)
        attempt.environment.submit("coding", read, partial(self._accept_sum, task, header, payload))

    def start_trace(self, rejected: PartialSum, claims: Claims, now: float) -> None:
        attempt, task = self._attempt, rejected.source
        assert isinstance(task, RelayTask)
        segments = attempt.slices[task.slice_index]
        expected = {g: claims.compute_expected([g], segments).tobytes() for g in rejected.groups}
        request = Trace(attempt.plan.step_id, task.slice_index, claims.key, expected)
        task.state, task.trace = "tracing", OpenTrace(request, claims, rejected, now)
        self._open_tasks[task] = None
        attempt.event_counts["traces"] += 1
        attempt.environment.send(task.relay.name, request)

    def _handle_trace_message(
        self, relay: Member, message: TraceReply | TracedSum, payload: Buffer, now: float
    ) -> None:
        attempt, task = self._attempt, self._tasks.get((relay.name, message.slice_index))
        if task is None or task.state != "tracing" or (trace := task.trace) is None:
            return
        if isinstance(message, TraceReply):
            groups = [traced.group for traced in message.groups]
            if trace.reply or len(set(groups) & set(trace.rejected.groups)) < len(groups):
                return
            trace.reply = message
        elif trace.reply and any(traced.group == message.group for traced in trace.reply.groups):
            trace.payloads.setdefault(message.group, payload)
        if trace.reply and len(trace.payloads) == len(trace.reply.groups):
            task.state, segments = "reading", attempt.slices[task.slice_index]
            length = attempt.layout.get_length(segments)
            read = partial(read_trace, task, trace, segments, length, attempt.spec.code.prime)
            attempt.environment.submit("coding", read, partial(self._accept_trace, task, trace))

    def record_timings(self, now: float) -> None:
        """Once every sum has arrived, compare each relay with those that had the same inputs."""
        if self._is_timed:
            return
        self._is_timed, fleet = True, self._attempt.fleet
        finished: defaultdict[int, dict[Member, tuple[float, RelayTask]]] = defaultdict(dict)
        for task in self._tasks.values():
            if task.delivered_at is not None and not task.is_replacement:
                peers = finished[task.groups[0]]
                if task.relay not in peers or task.delivered_at > peers[task.relay][0]:
                    peers[task.relay] = (task.delivered_at, task)
        max_lag = max(LAG_STEP_FRACTION * fleet.timings.latencies.step, MIN_LAG_SECONDS)
        self.merges.record_timings(max_lag)
        for peers in finished.values():
            typical_at = median_low(time for time, _ in peers.values())
            for relay, (time, task) in peers.items():
                fleet.timings.relay.add_sample(max(0.0, time - self._get_decodable_time(task, now)))
                if time - typical_at > max_lag and relay not in self._failed_relays:
                    fleet.add_penalty(relay.name, now, 1, "its sums were later than its peers'")

    def _get_decodable_time(self, task: RelayTask, default: float) -> float:
        return max(self.decodable_at.get(group, default) for group in task.groups)

    def _list_missing_groups(self, task: RelayTask) -> list[int]:
        """Return the groups whose sums the leader expects from the relay."""
        missing = self._sums.missing[task.slice_index] - self._sums.withdrawn_groups
        return [group for group in task.groups if group in missing]

    def _send_plans(self, tasks: Iterable[RelayTask], idle_relays: Iterable[Member] = ()) -> None:
        plan = self._attempt.plan
        live_steps = (*self._attempt.traced_steps, *plan.live_steps)
        orders: dict[str, dict[int, tuple[int, ...]]] = {relay.name: {} for relay in idle_relays}
        merges: defaultdict[str, dict[int, MergeOrder]] = defaultdict(dict)
        for task in tasks:
            orders.setdefault(task.relay.name, {})[task.slice_index] = tuple(task.groups)
            if self.merges.has_task(task):
                merges[task.relay.name][task.slice_index] = self.merges.create_order(task)
        for name, slices in orders.items():
            order = RelayPlan(
                plan.step_id, plan.slice_count, slices, live_steps, plan.version, merges[name]
            )
            self._attempt.environment.send(name, order)

    def _accept_sum(
        self, task: RelayTask, header: SliceSum, payload: Buffer, is_valid: bool
    ) -> None:
        missing = self._list_missing_groups(task)
        if not is_valid or not set(missing) <= set(header.groups):
            self._abandon_tasks(
                [task], self._attempt.environment.get_time(), "its reply was invalid"
            )
        else:
            task.state = "delivered"
            del self._open_tasks[task]
            self.merges.handle_direct_sum(task, payload)
            if not self._sums.missing[task.slice_index].isdisjoint(header.groups):
                self._sums.add_sum(PartialSum(task.slice_index, header.groups, payload, task))
                self._record_suspect_parts(task, header)
        self._advance()

    def _record_suspect_parts(self, task: RelayTask, header: SliceSum) -> None:
        for group in header.groups if header.suspect_parts else ():
            evidence = self._sums.evidence[group]
            parts = [part for part in header.suspect_parts if part.worker in evidence.members]
            if parts:
                self._attempt.event_counts["parity_errors"] += 1
                evidence.parts += parts[: 2 * len(evidence.members)]
                self._sums.disputed_groups.add(group)
                self.accusers[group] = task.relay.name

    def _accept_trace(self, task: RelayTask, trace: OpenTrace, result: TraceResult | None) -> None:
        assert trace.reply is not None
        index, missing = task.slice_index, self._sums.missing[task.slice_index]
        if result is None or result.proof or not self._are_rounds_known(trace.reply):
            self.proofs += [result.proof] if result and result.proof else []
            self._abandon_tasks(
                [task], self._attempt.environment.get_time(), "its reply was invalid"
            )
        else:
            task.state, task.trace = "delivered", None
            del self._open_tasks[task]
            signed = (
                task.relay.identity,
                encode_trace_statement(trace.request, trace.reply.groups),
            )
            for traced in trace.reply.groups:
                evidence = self._sums.evidence[traced.group]
                parts = traced.parts[: 4 * len(evidence.members)]
                claim = RelayClaim(*signed, trace.reply.signature, index, traced.digest, parts)
                evidence.relay_claims.append(claim)
                self._sums.suspect_groups[traced.group] = True
                if traced.group in missing - self._sums.withdrawn_groups:
                    payload = trace.payloads[traced.group]
                    self._sums.add_sum(PartialSum(index, (traced.group,), payload, "decoded"))
            groups = tuple(g for g in trace.rejected.groups if g not in trace.payloads)
            if not missing.isdisjoint(groups):
                self._sums.add_sum(PartialSum(index, groups, result.remainder, task))
        self._advance()

    def _are_rounds_known(self, reply: TraceReply) -> bool:
        """A recomputation cannot judge a claim that cites a part of any other round."""
        return all(
            part.round_id in self._sums.evidence[traced.group].rounds
            for traced in reply.groups
            for part in traced.parts
        )

    def _abandon_tasks(self, tasks: list[RelayTask], now: float, reason: str) -> None:
        """Stop relying on the relays for these slices; workers resend what is still missing."""
        attempt = self._attempt
        for relay in dict.fromkeys(task.relay for task in tasks if task.trace):
            reason = "its sum was wrong, and it sent no usable trace"
            attempt.fleet.add_penalty(relay.name, now, UNEXPLAINED_SUM_PENALTY, reason)
        for relay in dict.fromkeys(task.relay for task in tasks if self._list_missing_groups(task)):
            if relay not in self._failed_relays:
                self._failed_relays.add(relay)
                attempt.event_counts["abandoned_relays"] += 1
                attempt.fleet.add_penalty(relay.name, now, 1, f"a step had to bypass it: {reason}")
        destinations: defaultdict[int, dict[int, str]] = defaultdict(dict)
        replacements = []
        for task in tasks:
            task.state, task.trace = "abandoned", None
            del self._open_tasks[task]
            self.merges.handle_abandoned_task(task, now)
            groups = self._list_missing_groups(task)
            if groups and (relay_ := self._select_replacement(task)):
                replacement = RelayTask(relay_, task.slice_index, groups, is_replacement=True)
                self._tasks[relay_.name, task.slice_index] = replacement
                self._open_tasks[replacement] = None
                replacements.append(replacement)
            for group in groups:
                destinations[group][task.slice_index] = relay_.name if relay_ else LEADER
        self._send_plans(replacements)
        for group, routes in destinations.items():
            self.decodable_at.pop(group, None)
            attempt.send_to_group(group, Reroute(attempt.plan.step_id, group, routes))

    def _select_replacement(self, task: RelayTask) -> Member | None:
        """Return a relay that has worked in this attempt, or any if this one is simply gone."""
        if task.is_replacement:
            return None
        delivered = {
            other.relay
            for other in self._tasks.values()
            if other.state in ("announced", "merged", "delivered")
        }
        candidates = [
            relay
            for relay in self._attempt.groups[task.groups[0]].relays
            if relay.is_connected
            and relay not in self._failed_relays
            and (relay.name, task.slice_index) not in self._tasks
            and (relay in delivered or not task.relay.is_connected)
        ]
        return candidates[task.slice_index % len(candidates)] if candidates else None
