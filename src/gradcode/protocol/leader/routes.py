"""Which relay adds and which coordinator owns each slice, and what has arrived."""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable
from math import inf

from msgspec.structs import replace

from gradcode.common.spans import record_span
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.fleet import Member
from gradcode.protocol.leader.late_relays import find_late_relays
from gradcode.protocol.leader.placement import Bundle, Lane, assign_relays
from gradcode.protocol.messages import (
    HOSTED_RELAY_SUFFIX,
    LEADER,
    OwnerPlan,
    OwnerReport,
    RelayAddress,
    RouteOrder,
    SliceReport,
    SliceRoute,
    SumOrder,
    SumTask,
)
from gradcode.protocol.relay.budget import get_payload_budget

TERM_BYTES_PER_VALUE = 1.5  # Above the packed size of a lane's sum.
# The automatic budget of a worker's relay, in multiples of its share: room for rerouted slices.
RELAY_BUDGET_FACTOR, MIN_RELAY_BUDGET_BYTES = 3, 64 << 10
# Then the leader adds the slice, since colluding relays would fail in turn. A slice takes a part of
# every message, so it adds only one for each lane.
MAX_TRIED_RELAY_COUNT = 2
UNPROVEN_RELAY_LOAD = 2  # A relay without a delivered term ranks as if it had these further slices.
SLOW_OWNER_FACTOR = 1.4  # Of the time from the plan to the last slice of the leader.


class Routes:
    """Callers change routes and then call send_orders."""

    def __init__(self, attempt: Attempt) -> None:
        self._attempt, placement = attempt, attempt.placement
        self.lanes = placement.lanes
        self.epoch = 0
        self.metadata = None if attempt.spec.inputs.has_gradient_metadata else b""
        self._sent_metadata = self.metadata
        self.change_count = 0  # Of any slice's relays.
        indexes, owners = range(len(attempt.slices)), placement.owners
        self._slice_bytes = [self._estimate_slice_bytes(lane) for lane in self.lanes]
        relays = [assign_relays(attempt.spec, x, self._slice_bytes[x.index]) for x in self.lanes]
        width = max(len(self.lanes[0].relays), 1)
        # Each wave is shifted by one, so that a relay's slices have different owners.
        turns = attempt.fleet.owner_shares.list_owners(owners, width + len(indexes) // width)
        self.routes = [
            SliceRoute(
                0,
                turns[index % width + index // width],
                {lane: (names[index],) for lane, names in enumerate(relays)},
            )
            for index in indexes
        ]
        is_merged = attempt.spec.routing == "merged" and len(self.lanes) > 1
        policy, now = attempt.fleet.merge_policy, attempt.started_at
        self.merged = {
            index
            for index in (indexes if is_merged else ())
            if len({names[index] for names in relays} - {LEADER}) == len(self.lanes)
            if not any(policy.find_probation(names[index], now) for names in relays)
        }
        self.unmerged_at: dict[int, float] = {}  # By slice, if a hedge has ended its merge.
        self.missing = {lane.index: set(indexes) for lane in self.lanes}  # Slices without a term.
        self.reports: dict[int, SliceReport] = {}
        self.arrivals: list[tuple[int, int]] = []  # Lanes and slices. The hedger removes them.
        self.reopened: set[int] = set(indexes)  # Likewise.
        self.heard_at = dict.fromkeys(owners, attempt.started_at)
        self.reported_at: dict[str, float] = {}  # By owner: when it last reported a slice.
        self._term_times: dict[tuple[int, str], float] = {}  # The last, by lane and first relay.
        self.delivering_relays: set[str] = set()  # A term that they have added has arrived.
        self._receiving_owners = {attempt.services.name}  # The others have reported no term yet.
        self.late_relays: set[str] = set()  # They have lost a slice, or ignored a request.
        self._withheld_terms: set[tuple[int, int, str]] = set()  # By lane, slice and relay.
        self._overtaken_counts: Counter[int] = Counter()  # Of those terms, by lane.
        self._has_copies = attempt.spec.relay_byte_budget is None
        self._changed = set(indexes)
        for name in attempt.earlier_relay_bytes:
            self._move_excess_slices(name)

    @property
    def is_reported(self) -> bool:
        return len(self.reports) == len(self.routes)

    def get_relay(self, lane: int, index: int) -> str:
        return self.routes[index].sources[lane][-1]

    def list_pushers(self) -> dict[str, list[str]]:
        """Return the relay that pushes each slice of the update, by site."""
        indexes = range(len(self.routes))
        return {
            site: [self.get_relay(lane.index, index) for index in indexes]
            for lane in self.lanes
            for site in lane.sites
        }

    def list_relays(self) -> set[str]:
        """Return the relays whose terms are accepted."""
        return {name for route in self.routes for names in route.sources.values() for name in names}

    def handle_usage(self, name: str, earlier_bytes: int) -> None:
        """In a version's first attempt, no relay can evade its slices by a spent budget."""
        attempt = self._attempt
        if attempt.shares_budget and name.endswith(HOSTED_RELAY_SUFFIX):
            attempt.earlier_relay_bytes[name] = max(earlier_bytes, 0)
            if count := self._move_excess_slices(name):
                attempt.record_hedge("rerouted_slices", count)

    def _move_excess_slices(self, name: str) -> int:
        """Give the leader the slices for which earlier attempts have left the relay no bytes."""
        size, count = self._attempt.earlier_relay_bytes[name], 0
        for lane in self.lanes:
            for index in [
                i for i in self.missing[lane.index] if self.get_relay(lane.index, i) == name
            ]:
                slice_size = self._slice_bytes[lane.index][index]
                if size + slice_size < get_payload_budget(self._get_byte_budget(name, lane)):
                    size += slice_size
                else:
                    self._set_sources(lane, index, (LEADER,))
                    count += 1
        return count

    def _set_sources(self, lane: Lane, index: int, names: tuple[str, ...]) -> None:
        route = self.routes[index]
        self.routes[index] = replace(route, sources=route.sources | {lane.index: names})
        self.change_count += 1
        if index in self.merged:
            self.unmerge_slice(index)
        self._changed.add(index)

    def get_address(self, name: str) -> RelayAddress | None:
        member = self._attempt.fleet.relays.get(name)
        return member.address if member else None

    def start_owners(self, parent: tuple[bytes, int] | None, followers: list[str]) -> None:
        """followers get every total, also those that own no slice."""
        attempt, plan = self._attempt, self._attempt.plan
        self._coordinators = [attempt.services.name, *followers]
        sites = {lane.index: tuple(lane.sites) for lane in self.lanes}
        reduction_count = len(attempt.spec.rate_reductions)
        for name in self._coordinators:
            peers = tuple(other for other in self._coordinators if other != name)
            fields = (plan.slice_bounds, plan.live_steps, sites, peers, self._has_copies)
            order = OwnerPlan(plan.step_id, plan.context, parent, *fields, reduction_count)
            attempt.environment.send(name, order)

    def list_coordinators(self) -> list[str]:
        return self._coordinators

    def handle_report(self, owner: str, report: OwnerReport, now: float) -> None:
        attempt, self.heard_at[owner] = self._attempt, now
        for term, source in report.terms:
            route = self.routes[term.slice_index]
            if term.epoch != route.epoch:
                continue
            attempt.record_progress()
            for lane in term.lanes:
                self.missing[lane].discard(term.slice_index)
                self.arrivals.append((lane, term.slice_index))
            sources = route.sources[term.lanes[0]]
            if len(term.lanes) == 1:  # Any of its relays can delay a merged term.
                self._term_times[term.lanes[0], sources[0]] = now
            self._receiving_owners.add(owner)
            self.delivering_relays.add(source)
            self.delivering_relays.update(route.sources[lane][-1] for lane in term.lanes[1:])
            if source in sources[:-1]:
                attempt.penalize(source, Offense.SLOW_SUM)
            for name in sources[: sources.index(source)] if source in sources else ():
                is_withheld = (term.lanes[0], term.slice_index, name) in self._withheld_terms
                if is_withheld:
                    self._overtaken_counts[term.lanes[0]] += 1
                # Its replacement has overtaken it.
                attempt.penalize(name, Offense.WITHHELD_SUM if is_withheld else Offense.LATE_SUM)
        for item in report.slices:
            if item.epoch == self.routes[item.slice_index].epoch:
                self.reports[item.slice_index] = item
                attempt.record_progress()
                self.reported_at[owner] = now
        if report.slices and self.is_reported and attempt.hedged_at == attempt.started_at:
            self._penalize_slow_owners()

    def record_last_relay(self) -> None:
        """Record a `term` span for each relay that came after the others of its lane."""
        for name, start, end in find_late_relays(self._term_times):
            record_span("term", self._attempt.version, start, end, name)

    def _penalize_slow_owners(self) -> None:
        """A follower that is slow in every step never misses a deadline, which follows the step."""
        attempt, started_at = self._attempt, self._attempt.started_at
        own_seconds = self.reported_at.get(attempt.services.name, inf) - started_at
        counts = Counter(route.owner for route in self.routes)
        for owner, reported_at in self.reported_at.items():
            # Its share has shrunk already, so it must at least keep up.
            factor = 1 if 3 * counts[owner] < counts[attempt.services.name] else SLOW_OWNER_FACTOR
            if reported_at > started_at + factor * own_seconds + attempt.timings.slack_seconds:
                attempt.penalize(owner, Offense.SLOW_OWNER)

    def reroute_slice(self, lane: Lane, index: int, keeps_source: bool = True) -> bool:
        """Move one lane's term to the relay with the fewest slices. Return whether one is left."""
        tried = self.routes[index].sources[lane.index]
        name = self._select_relay(lane, index, self._attempt.fleet.relays)
        if name == LEADER and LEADER in tried:
            return False
        is_failing = len(tried) >= MAX_TRIED_RELAY_COUNT and LEADER not in tried
        if is_failing and LEADER not in (route.sources[lane.index][-1] for route in self.routes):
            name = LEADER
        self._replace_relay(lane, index, (*tried, name) if keeps_source else (name,))
        return True

    def may_be_withheld(self, lane: int, index: int) -> bool:
        """Return False while a failure of the slice's owner explains a missing term as well."""
        return self.routes[index].owner in self._receiving_owners or lane in self._overtaken_counts

    def get_withheld_window(self, lane: int) -> int:
        """Return how many withheld terms of lane may be ordered again at a time.

        Congestion delays complete sums too, so the count grows only as replacements overtake.
        """
        return 1 + self._overtaken_counts[lane]

    def reroute_withheld_slice(self, lane: Lane, index: int) -> bool:
        """Move a term that its relay claims to have sent. Return whether it has moved.

        Relays that have delivered nothing may collude, so the leader is preferred to them.
        """
        tried = self.routes[index].sources[lane.index]
        name = self._select_relay(lane, index, self.delivering_relays)
        own_count = sum(self.get_relay(lane.index, i) == LEADER for i in self.missing[lane.index])
        if name == LEADER and own_count >= self.get_withheld_window(lane.index):
            return False
        self._withheld_terms.add((lane.index, index, tried[-1]))
        self._replace_relay(lane, index, (*tried, name))
        return True

    def _replace_relay(self, lane: Lane, index: int, sources: tuple[str, ...]) -> None:
        self.late_relays.add(self.get_relay(lane.index, index))
        self._set_sources(lane, index, sources)
        self._attempt.record_hedge("rerouted_slices")

    def _select_relay(self, lane: Lane, index: int, candidates: Container[str]) -> str:
        """Return one of candidates that has not had the slice, or else LEADER."""
        attempt, tried = self._attempt, self.routes[index].sources[lane.index]
        fleet, now = attempt.fleet, attempt.environment.get_time()
        loads = Counter(other.sources[lane.index][-1] for other in self.routes)
        has_budget = attempt.spec.relay_byte_budget is None

        def list_names(relays: list[Member]) -> list[str]:
            return [
                relay.name
                for relay in relays
                if relay.name not in tried and fleet.is_dependable(relay.name, now)
                if relay.name in candidates
                if has_budget or not relay.name.endswith(HOSTED_RELAY_SUFFIX)
            ]

        def rank_relay(name: str) -> tuple[bool, int]:
            extra_load = 0 if name in self.delivering_relays else UNPROVEN_RELAY_LOAD
            return name in self.late_relays, loads[name] + extra_load

        names = list_names(lane.relays) or list_names(
            fleet.select_relays(None, now) if lane.relays else []
        )
        return min(names, key=rank_relay, default=LEADER)

    def unmerge_slice(self, index: int) -> None:
        self.merged.remove(index)
        self.unmerged_at[index] = self._attempt.environment.get_time()
        self._changed.add(index)
        self._attempt.record_hedge("unmerged_slices")

    def end_overtaken_merges(self, index: int) -> None:
        """Unmerge every slice if all direct terms of index have preceded the first merged term."""
        missing = set().union(*self.missing.values())
        if index in self.unmerged_at and index not in missing and self.merged <= missing:
            for other in sorted(self.merged):
                self.unmerge_slice(other)

    def suspect_merge(self, index: int, offense: Offense) -> None:
        """A root and its children can blame each other, so all of them may stop merging."""
        attempt, now = self._attempt, self._attempt.environment.get_time()
        for names in self.routes[index].sources.values():
            seconds = attempt.timings.step_seconds
            attempt.fleet.merge_policy.record_offense(names[0], offense, seconds, now)

    def record_late_merges(self) -> None:
        """Suspect each merge that was late although its relays claimed to have their sums."""
        for index in self.unmerged_at:
            if max(map(len, self.routes[index].sources.values())) == 1:
                self.suspect_merge(index, Offense.IN_LATE_MERGE)

    def reopen_slices(self, indexes: Iterable[int], owner: str | None = None) -> None:
        """Discard the terms and the totals of slices. Relays add again what they have kept."""
        self.epoch += 1
        if self._attempt.job.numerics.needs_whole_total:  # Any total changes every update.
            indexes = range(len(self.routes))
        for index in indexes:
            route = self.routes[index]
            sources = {lane: names[-1:] for lane, names in route.sources.items()}
            self.routes[index] = SliceRoute(self.epoch, owner or route.owner, sources)
            self.reports.pop(index, None)
            self.merged.discard(index)
            self._changed.add(index)
            self.reopened.add(index)
            for missing in self.missing.values():
                missing.add(index)

    def supply_bundle(self, bundle: Bundle) -> None:
        """Have the leader compute a bundle. Reopen every slice after this.

        Such bundles share a lane, since each lane costs the owners a whole term.
        """
        lane = self.lanes[bundle.lane]
        if len(lane.bundles) > 1 and not lane.is_supplied:
            lane.bundles.remove(bundle)
            if not self.lanes[-1].is_supplied:
                self.missing[len(self.lanes)] = set()
                self.lanes.append(Lane(len(self.lanes), [], []))
            lane = self.lanes[-1]
            lane.bundles.append(bundle)
            bundle.lane = lane.index
        lane.is_supplied = True
        self.change_count += 1
        for index, route in enumerate(self.routes):
            self.routes[index] = replace(route, sources=route.sources | {lane.index: (LEADER,)})
        self._attempt.record_hedge("supplied_bundles")

    def send_orders(self, live_steps: tuple[bytes, ...]) -> list[int]:
        """Tell owners and relays what has changed. Return those slices."""
        attempt, indexes, self._changed = self._attempt, sorted(self._changed), set()
        if not indexes and self.metadata == self._sent_metadata:
            return indexes
        self._sent_metadata = self.metadata
        order = RouteOrder(attempt.step_id, self.epoch, tuple(self.routes), self.metadata)
        for name in self._coordinators:
            attempt.environment.send(name, order)
        for lane in filter(lambda lane: not lane.is_supplied, self.lanes):
            tasks: defaultdict[str, list[SumTask]] = defaultdict(list)
            for index in indexes:
                tasks[self.get_relay(lane.index, index)].append(self._create_task(lane, index))
            bundles = tuple(bundle.bounds for bundle in lane.bundles)
            fields = (lane.index, bundles, tuple(sorted(lane.banned_senders)))
            for name, relay_tasks in tasks.items():
                budget = self._get_byte_budget(name, lane)
                header = (attempt.step_id, attempt.version, live_steps, budget)
                attempt.environment.send(name, SumOrder(*header, *fields, tuple(relay_tasks)))
        return indexes

    def _create_task(self, lane: Lane, index: int) -> SumTask:
        route, segments = self.routes[index], self._attempt.slices[index]
        task = SumTask(index, (segments.start, segments.stop), route.epoch, route.owner)
        if index not in self.merged:
            return task
        root_lane = index // len(self._attempt.placement.owners) % len(route.sources)
        if lane.index != root_lane:
            return replace(task, root=self.get_address(self.get_relay(root_lane, index)))
        children = {key: names[-1] for key, names in route.sources.items() if key != root_lane}
        return replace(task, children=children)

    def _estimate_slice_bytes(self, lane: Lane) -> list[int]:
        """Return what a relay of lane sends for each slice: one term, and the update for all."""
        attempt, layout = self._attempt, self._attempt.job.layout
        count = sum(member.identity.site in lane.sites for member in attempt.fleet.workers.values())
        update_size = sum(attempt.job.numerics.chunk_sizes)
        bytes_per_value = TERM_BYTES_PER_VALUE + 1.01 * count * update_size / layout.padded_length
        bounds = layout.offsets[list(attempt.plan.slice_bounds)]
        return ((bounds[1:] - bounds[:-1]) * bytes_per_value + 64 * count).astype(int).tolist()

    def _get_byte_budget(self, name: str, lane: Lane) -> int:
        """Return 0, which means no limit, for a machine that is not a worker's."""
        if not name.endswith(HOSTED_RELAY_SUFFIX):
            return 0
        sizes = self._slice_bytes[lane.index]
        share = max(sizes) * -(-len(sizes) // max(len(lane.relays), 1))
        automatic = RELAY_BUDGET_FACTOR * share + MIN_RELAY_BUDGET_BYTES
        return self._attempt.spec.relay_byte_budget or automatic
