"""The leader's part in coding.routing = "merged": one root relay adds the sites' sums of a slice.

It is an overlay on the relay tasks, which are timed by their signed headers. Whenever a merge
cannot be used, the leader requests the sums behind those headers and continues without it.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from statistics import median_low

from gradcode.common.hashing import Buffer
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.disputes import FaultProof
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.partial_sums import PartialSums
from gradcode.protocol.leader.relay_sums import (
    MIN_REPLY_TIMEOUT_SECONDS,
    UNEXPLAINED_SUM_PENALTY,
    Merge,
    PartialSum,
    RelayTask,
    prove_false_merge,
)
from gradcode.protocol.messages import MergedSum, MergeFailure, MergeOrder, SliceSum, SumRequest
from gradcode.protocol.signed_sums import is_header_signed, is_sum_valid
from gradcode.protocol.timing import is_queue_draining

# The leader cannot tell which end of a link is at fault, so both get this penalty. A faulty relay
# is an end of more failing links than any of its peers.
LINK_PENALTY = 0.5
INVALID_MERGE_PENALTY = 2


@dataclass(frozen=True)
class Culprit:
    name: str
    reason: str


class Merges:
    def __init__(
        self,
        attempt: Attempt,
        sums: PartialSums,
        proofs: list[FaultProof],
        advance: Callable[[], None],
    ) -> None:
        self._attempt, self._sums, self._proofs, self._advance = attempt, sums, proofs, advance
        self._merges: dict[int, Merge] = {}  # By slice.
        self._disputed: set[Merge] = set()  # Rejected, and not yet compared with their inputs.
        self._request_count = 0
        self._reply_times: list[float] = []
        self._penalized_links: set[tuple[str, str]] = set()  # The root and the penalized relay.

    @property
    def has_disputes(self) -> bool:
        return bool(self._disputed)

    def start(self, tasks: Iterable[RelayTask]) -> None:
        tasks_by_slice: defaultdict[int, list[RelayTask]] = defaultdict(list)
        for task in tasks:
            tasks_by_slice[task.slice_index].append(task)
        relay_count = max(len(group.relays) for group in self._attempt.groups)
        for index, peers in tasks_by_slice.items():
            if len(peers) > 1:
                # The site rotates both over a site's relays and over the slices of one relay.
                root = peers[sum(divmod(index, relay_count)) % len(peers)].relay
                self._merges[index] = Merge(index, root, {t.relay.name: t for t in peers})

    def has_task(self, task: RelayTask) -> bool:
        return task.slice_index in self._merges and not task.is_replacement

    def create_order(self, task: RelayTask) -> MergeOrder:
        merge = self._merges[task.slice_index]
        assert merge.root.address is not None
        children = tuple(name for name in merge.tasks if name != merge.root.name)
        return MergeOrder(merge.root.address, children if task.relay is merge.root else ())

    def handle_header(self, task: RelayTask, header: SliceSum, now: float) -> None:
        """The relay of task has its sum, and keeps the payload."""
        merge = self._merges[task.slice_index]
        if merge.state == "direct":
            task.state, task.requested_at = "requested", now
            return
        task.state = "announced"
        if len(header.groups) < len(task.groups) or header.suspect_parts:
            self.fall_back(task.slice_index)
        elif all(peer.header for peer in merge.tasks.values()):
            merge.announced_at = now
            self._read_merged_sum(merge)

    def handle_message(
        self, relay: Member, message: MergedSum | MergeFailure, payload: Buffer, now: float
    ) -> None:
        merge = self._merges.get(message.slice_index)
        if merge is None or merge.root is not relay:
            return
        if isinstance(message, MergedSum):
            if merge.state == "waiting" and merge.frame is None:
                merge.frame, merge.finished_at = (message, payload), now
                self._read_merged_sum(merge)
        elif merge.is_late:
            names = [name for name in merge.tasks if name in message.missing_children]
            for name in names:
                reason = f"{relay.name} reported that its sum had not arrived"
                self._penalize_link(merge, name, LINK_PENALTY / len(names), reason)

    def hedge(self, now: float) -> list[RelayTask]:
        """Fall back from late merges. Return the tasks whose requested sums are late."""
        timings = self._attempt.fleet.timings
        timeout = timings.merge.get_timeout(3) + timings.latencies.part
        late_tasks = []
        for merge in self._merges.values():
            if merge.state == "direct":
                reply_timeout = max(len(merge.tasks) * timeout, MIN_REPLY_TIMEOUT_SECONDS)
                late_tasks += [
                    task
                    for task in merge.tasks.values()
                    if task.state == "requested"
                    and now - task.requested_at > reply_timeout
                    and not is_queue_draining(self._reply_times, self._request_count, timeout, now)
                ]
            elif (
                merge.state == "waiting"
                and merge.announced_at is not None
                and now - merge.announced_at > timeout
                and not self._are_other_roots_queued(merge.root, timeout, now)
            ):
                merge.is_late, merge.finished_at = True, now
                self._penalize_link(merge, merge.root.name, LINK_PENALTY, "its merged sum was late")
                self.fall_back(merge.slice_index)
        return late_tasks

    def fall_back(self, slice_index: int) -> None:
        """Request the direct sums of a slice, unless its merged sum has been accepted."""
        merge = self._merges.get(slice_index)
        if merge and merge.state in ("waiting", "reading"):
            merge.frame = None
            self._request_sums(merge)

    def reject_sum(self, merge: Merge) -> None:
        """The merged sum fails its fingerprints. Its inputs show whether the root is at fault."""
        self._disputed.add(merge)
        self._request_sums(merge)

    def handle_direct_sum(self, task: RelayTask, payload: Buffer) -> None:
        """Call with a valid payload of task.header."""
        attempt, merge = self._attempt, self._merges.get(task.slice_index)
        if merge and not task.is_replacement:
            self._reply_times.append(attempt.environment.get_time())
        if merge is None or merge not in self._disputed:
            return
        merge.input_payloads[task.relay.name] = payload
        if len(merge.input_payloads) < len(merge.tasks):
            return

        def accept_proof(proof: FaultProof | None) -> None:
            self._proofs.extend([proof] if proof else [])
            self._close_dispute(merge)
            self._advance()

        length = attempt.layout.get_length(attempt.slices[merge.slice_index])
        attempt.environment.submit(
            "coding", partial(prove_false_merge, merge, length), accept_proof
        )

    def handle_abandoned_task(self, task: RelayTask, now: float) -> None:
        merge = self._merges.get(task.slice_index)
        if merge in self._disputed and merge and task.relay.name not in merge.input_payloads:
            reason = "a merged sum was wrong, and it did not send its input"
            self._attempt.fleet.add_penalty(task.relay.name, now, UNEXPLAINED_SUM_PENALTY, reason)
            self._close_dispute(merge)
        self.fall_back(task.slice_index)

    def record_timings(self, max_lag: float) -> None:
        """Compare each root's slowest merge, from the last header to the sum, with the others'."""
        slowest: dict[Member, tuple[float, Merge]] = {}
        for merge in self._merges.values():
            if merge.announced_at is not None and merge.finished_at is not None:
                seconds = max(0.0, merge.finished_at - merge.announced_at)
                if merge.root not in slowest or seconds > slowest[merge.root][0]:
                    slowest[merge.root] = (seconds, merge)
        if len(slowest) < 2:  # A single root would set its own timeout.
            return
        typical_seconds = median_low(seconds for seconds, _ in slowest.values())
        self._attempt.fleet.timings.merge.add_sample(typical_seconds)
        for root, (seconds, merge) in slowest.items():
            if seconds - typical_seconds > max_lag and merge.state == "accepted" and merge.frame:
                for name in (root.name, next(reversed(merge.frame[0].inputs))):
                    reason = "a merged sum that waited for it was later than the others"
                    self._penalize_link(merge, name, LINK_PENALTY, reason)

    def _are_other_roots_queued(self, root: Member, timeout: float, now: float) -> bool:
        others = [m for m in self._merges.values() if m.root is not root and m.state != "direct"]
        times = sorted(merge.finished_at for merge in others if merge.finished_at is not None)
        return is_queue_draining(times, len(others), timeout, now)

    def _request_sums(self, merge: Merge) -> None:
        attempt = self._attempt
        merge.state = "direct"
        self._request_count += len(merge.tasks)
        attempt.event_counts["unmerged_slices"] += 1
        for name, task in merge.tasks.items():
            if task.state in ("announced", "merged"):
                task.state, task.requested_at = "requested", attempt.environment.get_time()
            attempt.environment.send(name, SumRequest(attempt.plan.step_id, merge.slice_index))

    def _close_dispute(self, merge: Merge) -> None:
        self._disputed.discard(merge)
        merge.frame, merge.input_payloads = None, {}

    def _penalize_link(self, merge: Merge, name: str, weight: float, reason: str) -> None:
        if (merge.root.name, name) not in self._penalized_links:
            self._penalized_links.add((merge.root.name, name))
            self._attempt.fleet.add_penalty(
                name, self._attempt.environment.get_time(), weight, reason
            )

    def _read_merged_sum(self, merge: Merge) -> None:
        if merge.frame and merge.announced_at is not None:
            merge.state = "reading"
            validate = partial(self._find_culprit, merge, *merge.frame)
            self._attempt.environment.submit("coding", validate, partial(self._accept_sum, merge))

    def _find_culprit(self, merge: Merge, header: MergedSum, payload: Buffer) -> Culprit | None:
        """Return None if the sum is valid and names the inputs that the relays have announced."""
        attempt, root = self._attempt, Culprit(merge.root.name, "its merged sum was invalid")
        segments = attempt.slices[merge.slice_index]
        if header.inputs.keys() != merge.tasks.keys() or not is_sum_valid(
            merge.root.identity, header, payload, attempt.layout, segments
        ):
            return root
        for name, named in header.inputs.items():
            if named != merge.tasks[name].header:
                is_current = (named.step_id, named.slice_index) == (
                    header.step_id,
                    header.slice_index,
                )
                if is_current and is_header_signed(merge.tasks[name].relay.identity, named):
                    return Culprit(name, "it sent different sums to a root and to the leader")
                return root
        return None

    def _accept_sum(self, merge: Merge, culprit: Culprit | None) -> None:
        attempt = self._attempt
        if merge.state != "reading" or merge.frame is None:
            return
        if culprit:
            now = attempt.environment.get_time()
            attempt.fleet.add_penalty(culprit.name, now, INVALID_MERGE_PENALTY, culprit.reason)
            self.fall_back(merge.slice_index)
            return
        merge.state = "accepted"
        for task in merge.tasks.values():
            task.state = "merged"
        groups = tuple(range(len(attempt.groups)))
        self._sums.add_sum(PartialSum(merge.slice_index, groups, merge.frame[1], merge))
        self._advance()
