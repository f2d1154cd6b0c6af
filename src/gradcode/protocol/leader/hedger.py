"""Finds out why a term is late, and replaces its senders, its relay or its owner.

The terms of one lane and one owner are a cohort. Just before its deadline, the late relays are
asked what they lack. A bundle that most of them lack gets other senders; otherwise the slice moves.
A relay's answer starts at most one resend of its slices, and postpones its replacement by a round.
"""

from collections import Counter
from dataclasses import dataclass, field
from math import ceil, inf

from gradcode.protocol.health.lateness import Cohort
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.placement import Bundle, Lane
from gradcode.protocol.leader.routes import Routes
from gradcode.protocol.leader.senders import Senders
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX, LEADER, Backlog, BacklogRequest

UPLOAD_FACTOR = 2  # Of the usual median, while less than half of a cohort has arrived.
REPLY_SLACKS, SILENT_OWNER_SLACKS = 0.5, 4
OWNER_FACTOR = 3  # Of the time that the leader's own slices took.
# Of a cohort in one round, unless its relays are gone. This bounds the bytes of all resends.
MAX_REROUTED_FRACTION = 0.34
MIN_COHORT_SIZE = 4  # With fewer terms for each owner, all terms of a lane are one cohort.


@dataclass(eq=False)
class Watch:
    lane: Lane
    late: set[int]  # The slices that have not arrived.
    size: int
    cohort: Cohort
    round_count: int = 0
    not_before: float = 0.0
    asked_at: float | None = None
    ordered_before: float = 0.0  # Later orders were too recent for the backlogs to judge.
    witness: str | None = None  # A relay that is not late, whose reply shows the round trip.
    replied_at: float = inf  # When the first relay of the lane answered.
    backlogs: dict[str, Backlog | None] = field(default_factory=dict)  # By the relays asked.
    # By slice and relay: when the relay first reported that it lacks no bundle.
    complete_at: dict[tuple[int, str], float] = field(default_factory=dict)
    reordered: set[int] = field(default_factory=set)  # Withheld terms that were ordered again.


def _are_few(bundles: list[Bundle], lane: Lane) -> bool:
    """If relays lack most bundles, the cause is the network or the relays, not the senders."""
    return len(bundles) <= max(2, len(lane.bundles) // 2)


def _is_isolated(relay: str, backlog: dict[int, dict[str, int]], lane: Lane) -> bool:
    """Return whether relay lacks every bundle, and has no part from another machine."""
    heard = {name + HOSTED_RELAY_SUFFIX for names in backlog.values() for name in names}
    return relay != LEADER and len(backlog) == len(lane.bundles) and heard <= {relay}


class Hedger:
    def __init__(self, attempt: Attempt, routes: Routes, senders: Senders) -> None:
        self._attempt, self._routes, self._senders = attempt, routes, senders
        self._unwatched: dict[int, set[int]] = {}  # By lane, until it is cut.
        self._watches: dict[tuple[int, int], Watch] = {}  # By lane and slice.
        self.cut_at: float | None = None  # When the last lane was first cut.
        self._own_done_at = inf
        self._replying_relays: set[str] = set()
        self._unheld_counts: dict[str, int] = {}  # By owner, at the last tick.

    def handle_backlog(self, name: str, backlog: Backlog) -> None:
        self._replying_relays.add(name)
        for watch in dict.fromkeys(self._watches.values()):
            if watch.lane.index != backlog.lane:
                continue
            if name in watch.backlogs:
                watch.backlogs[name] = watch.backlogs[name] or self._senders.remove_unusable_parts(
                    backlog
                )
            if name in watch.backlogs or name == watch.witness:
                watch.replied_at = min(watch.replied_at, self._attempt.environment.get_time())

    def update_watches(self, now: float) -> None:
        routes = self._routes
        for lane in routes.lanes if routes.reopened else ():
            self._unwatched.setdefault(lane.index, set()).update(routes.reopened)
            for index in routes.reopened:
                if watch := self._watches.pop((lane.index, index), None):
                    watch.late.discard(index)
            self._own_done_at = inf
        routes.reopened = set()
        for key in routes.arrivals:
            if key[1] not in routes.missing[key[0]] and (watch := self._watches.pop(key, None)):
                had_median = watch.cohort.median_seconds is not None
                if had_median and now > self._get_deadline(watch):
                    self._penalize_overdue_term(watch, key[1])
                watch.late.discard(key[1])
                if key[1] in watch.reordered:
                    watch.not_before = now  # The next withheld term need not wait for a round.
                    routes.end_overtaken_merges(key[1])
                watch.cohort.record_finish(now)
                if not (had_median or routes.epoch) and watch.cohort.median_seconds is not None:
                    started_at = max(watch.cohort.started_at, self._attempt.hedged_at)
                    self._attempt.timings.upload.add_sample(now - started_at)
        routes.arrivals = []
        cut = [lane for lane in self._unwatched if self._senders.is_cut(lane)]
        if len(cut) == len(self._unwatched):
            self.cut_at = self.cut_at or now
        elif routes.merged:  # A merged term waits for every lane.
            return
        for index in cut:
            self._start_watches(routes.lanes[index], self._unwatched.pop(index), now)

    def handle_tick(self, held: set[int], now: float) -> tuple[list[int], str] | None:
        """Hedge the late terms. Return the slices that a late owner must give up, and its name.

        held are the slices whose totals the leader has.
        """
        self.update_watches(now)
        self._replace_lost_relays()
        timings = self._attempt.timings
        reply_seconds = REPLY_SLACKS * timings.slack_seconds
        for watch in dict.fromkeys(self._watches.values()):
            deadline = self._get_deadline(watch)
            if not self._senders.is_cut(watch.lane.index):  # Its relays cannot be late yet.
                seconds = UPLOAD_FACTOR * timings.upload_seconds
                watch.asked_at, watch.not_before = None, now + seconds
            elif now <= max(deadline - reply_seconds, watch.not_before):
                watch.asked_at = None  # A median may have postponed the deadline.
            elif watch.asked_at is None:
                self._request_backlogs(watch, now)
            elif now > deadline:
                replied_at = min(watch.replied_at, watch.asked_at + timings.upload_seconds)
                if now > replied_at + reply_seconds or all(watch.backlogs.values()):
                    self._hedge_watch(watch, now)
        return self._find_late_owner(held, now)

    def _start_watches(self, lane: Lane, indexes: set[int], now: float) -> None:
        by_owner: dict[str, set[int]] = {}
        is_split = len(self._routes.routes) >= MIN_COHORT_SIZE * len(self._attempt.placement.owners)
        for index in indexes & self._routes.missing[lane.index]:
            owner = self._routes.routes[index].owner if is_split else ""
            by_owner.setdefault(owner, set()).add(index)
        for late in by_owner.values() if not lane.is_supplied else ():
            watch = Watch(lane, late, len(late), Cohort(len(late), now))
            self._watches.update({(lane.index, index): watch for index in late})

    def _get_deadline(self, watch: Watch) -> float:
        timings = self._attempt.timings
        if watch.cohort.median_seconds is not None:
            return timings.get_deadline(watch.cohort)
        seconds = UPLOAD_FACTOR * timings.upload_seconds + timings.slack_seconds
        return watch.cohort.started_at + seconds

    def _replace_lost_relays(self) -> None:
        routes, fleet = self._routes, self._attempt.fleet
        for lane in routes.lanes:
            lost = {
                r.name for r in lane.relays if not (r.is_connected and fleet.is_reachable(r.name))
            }
            for index in sorted(routes.missing[lane.index]) if lost else ():
                if routes.get_relay(lane.index, index) in lost:
                    routes.reroute_slice(lane, index)

    def _request_backlogs(self, watch: Watch, now: float) -> None:
        lane, routes = watch.lane.index, self._routes
        names = [routes.get_relay(lane, index) for index in sorted(watch.late)]
        watch.asked_at, watch.replied_at, watch.backlogs = now, inf, dict.fromkeys(names)
        watch.ordered_before = now - self._attempt.timings.upload_seconds
        others = (relay.name for relay in watch.lane.relays if relay.name not in watch.backlogs)
        watch.witness = next(others, None)
        for name in (*watch.backlogs, *filter(None, [watch.witness])):
            self._attempt.environment.send(name, BacklogRequest(self._attempt.step_id, lane))

    def _hedge_watch(self, watch: Watch, now: float) -> None:
        routes, timings, lane = self._routes, self._attempt.timings, watch.lane
        backlogs = {
            name: reply.senders_by_bundle for name, reply in watch.backlogs.items() if reply
        }
        is_overdue = now > watch.cohort.started_at + timings.stall_seconds
        is_mostly_late = watch.cohort.median_seconds is None and not is_overdue
        if is_overdue:
            self._remove_isolated_relays(watch, backlogs)
        if watch.cohort.median_seconds is not None:  # The senders have reached most relays.
            backlogs = {n: b for n, b in backlogs.items() if not _is_isolated(n, b, lane)}
        lacking = self._replace_senders(watch, backlogs, is_overdue)
        remaining_count = ceil(MAX_REROUTED_FRACTION * watch.size)
        # In a cohort of one or two, the other cohorts show that a relay without a reply is silent.
        has_terms = any(len(indexes) < len(routes.routes) for indexes in routes.missing.values())
        is_network_working = bool(backlogs) or (watch.size <= 2 and has_terms)
        # The only relay of a fleet has no peer, so the workers' reports show the same.
        is_network_working |= len(self._attempt.fleet.relays) == 1
        interval = max(timings.upload_seconds / 2, timings.slack_seconds)
        direct_seconds = timings.upload_seconds + interval
        routes.late_relays.update(name for name, reply in watch.backlogs.items() if not reply)
        silent_relays = self._list_silent_relays(watch)
        for index in sorted(watch.late):
            relay = routes.get_relay(lane.index, index)
            if relay in silent_relays:
                routes.reroute_slice(lane, index)
                continue
            has_sum = backlogs.get(relay) == {}
            is_withheld = has_sum and now > self._get_sent_time(watch, index, now) + direct_seconds
            if is_withheld and is_mostly_late:
                self._reorder_withheld_term(watch, index)
                continue
            if is_withheld and index not in routes.merged:
                if remaining_count and routes.reroute_withheld_slice(lane, index):
                    remaining_count -= 1
                    watch.reordered.add(index)
                continue
            is_explained = bool(lacking & backlogs.get(relay, {}).keys())
            if is_explained and (watch.round_count % 2 == 0 or is_mostly_late):
                continue
            if is_mostly_late and (relay in backlogs or not is_network_working):
                continue
            if has_sum and index in routes.merged:  # Another lane's relay delays the term.
                routes.unmerge_slice(index)
            elif has_sum and now < routes.unmerged_at.get(index, -inf) + direct_seconds:
                continue  # The watch of another lane has just asked for the direct terms.
            elif has_sum and self._is_owner_silent(watch, index):
                continue  # Resends would spend the budgets, and _find_late_owner moves the slice.
            elif remaining_count and (relay != LEADER or is_overdue):
                self._penalize_missed_senders(watch, backlogs.get(relay, {}))
                remaining_count -= routes.reroute_slice(lane, index)
            elif index in routes.merged:
                routes.unmerge_slice(index)
        watch.round_count += 1
        claimed = (i for i in watch.late if backlogs.get(routes.get_relay(lane.index, i)) == {})
        due_times = [self._get_sent_time(watch, index, now) + direct_seconds for index in claimed]
        due_times.append(now + interval * 1.5 ** min(watch.round_count, 4))
        watch.asked_at, watch.not_before = None, min(time for time in due_times if time > now)

    def _is_owner_silent(self, watch: Watch, index: int) -> bool:
        """Return whether a follower lacks the slice in several lanes, and has reported nothing."""
        routes, owner = self._routes, self._routes.routes[index].owner
        return (
            owner != self._attempt.services.name
            and sum(index in indexes for indexes in routes.missing.values()) > 1
            and routes.heard_at[owner] <= watch.cohort.started_at
        )

    def _get_sent_time(self, watch: Watch, index: int, now: float) -> float:
        """Return since when a relay that reports a complete sum owes its term, or infinity."""
        routes, lane = self._routes, watch.lane.index
        if (relay := routes.get_relay(lane, index)) == LEADER:
            return inf
        complete_at = watch.complete_at.setdefault((index, relay), now)
        sent_at = max(complete_at, routes.unmerged_at.get(index, -inf))
        return sent_at if routes.may_be_withheld(lane, index) else inf

    def _list_silent_relays(self, watch: Watch) -> set[str]:
        """Return the asked relays without any frame in this attempt, unless the network may fail.

        It works if most relays of the lane have been heard, or if some relay has and the others
        may all belong to the stragglers that the lane's groups tolerate.
        """
        routes, lane = self._routes, watch.lane
        heard_names = routes.delivering_relays | self._replying_relays
        names = {route.sources[lane.index][0] for route in routes.routes} - {LEADER}
        unheard_names = names - heard_names
        group_count = len({bundle.group for bundle in lane.bundles})
        are_stragglers = (
            bool(heard_names)
            and len(unheard_names) <= group_count * self._attempt.spec.config.coding.max_stragglers
            and all(name.endswith(HOSTED_RELAY_SUFFIX) for name in unheard_names)
        )
        if are_stragglers or 2 * len(unheard_names) < len(names):
            return watch.backlogs.keys() - heard_names - {LEADER}
        return set()

    def _reorder_withheld_term(self, watch: Watch, index: int) -> None:
        """Hedge a term whose relay has had the time to send it, although most others are late."""
        routes, lane = self._routes, watch.lane
        if len(watch.late & watch.reordered - {index}) >= routes.get_withheld_window(lane.index):
            return
        if index in routes.merged:
            routes.unmerge_slice(index)
        elif not routes.reroute_withheld_slice(lane, index):
            return
        watch.reordered.add(index)

    def _penalize_overdue_term(self, watch: Watch, index: int) -> None:
        """A term that always comes between its deadline and its hedge would cost nothing else."""
        attempt, routes = self._attempt, self._routes
        if attempt.hedged_at == attempt.started_at and index not in routes.merged:
            relay = routes.get_relay(watch.lane.index, index)
            if backlog := watch.backlogs.get(relay):
                self._penalize_missed_senders(watch, backlog.senders_by_bundle)
            if relay != LEADER:
                attempt.penalize(relay, Offense.OVERDUE_SUM)

    def _remove_isolated_relays(
        self, watch: Watch, backlogs: dict[str, dict[int, dict[str, int]]]
    ) -> None:
        """Even a congested relay gets some message of another machine within a stall's time."""
        lane = watch.lane
        first_relays = {self._routes.routes[index].sources[lane.index][0] for index in watch.late}
        for relay in sorted(backlogs.keys() - {LEADER}):
            if len(lane.bundles) > 2 and _is_isolated(relay, backlogs[relay], lane):
                del backlogs[relay]
                if relay in first_relays:  # The others have had less time.
                    self._attempt.penalize(relay, Offense.ISOLATED_RELAY)

    def _penalize_missed_senders(self, watch: Watch, backlog: dict[int, dict[str, int]]) -> None:
        """Either the relay or these senders have withheld, so both lose points."""
        attempt, lane = self._attempt, watch.lane
        bundles = [bundle for bundle in lane.bundles if bundle.shards.start in backlog]
        if not _are_few(bundles, lane):
            return
        # A relay on a slow link lacks the last messages, and has none that was ordered after them.
        added = (bundle for bundle in lane.bundles if bundle not in bundles)
        overtaken_before = max(map(self._senders.get_cut_time, added), default=-inf)
        for bundle in bundles:
            for sender in self._senders.uploads[bundle].senders.values():
                is_due = sender.ordered_at <= watch.ordered_before
                if is_due and sender.name not in backlog[bundle.shards.start]:
                    is_overtaken = sender.ordered_at < overtaken_before
                    offense = Offense.MISSED_RELAY if is_overtaken else Offense.LAST_AT_RELAY
                    attempt.penalize(sender.name, offense)

    def _replace_senders(
        self, watch: Watch, backlogs: dict[str, dict[int, dict[str, int]]], force: bool
    ) -> set[int]:
        """Return the first shards of the bundles that the lane's relays commonly lack."""
        counts = Counter(shard for backlog in backlogs.values() for shard in backlog)
        relay_count = min(watch.size, max(len(watch.lane.relays), 1))
        least_count = max(len(backlogs) / 2, relay_count / 4, min(relay_count, 2))
        lacking = {shard for shard, count in counts.items() if count >= least_count}
        if force:  # The leader's own backlog is true, and it may be the only relay left.
            lacking.update(backlogs.get(LEADER, ()))
        bundles = [bundle for bundle in watch.lane.bundles if bundle.shards.start in lacking]
        if force or _are_few(bundles, watch.lane):  # More messages worsen a congestion.
            is_isolated = all(_is_isolated(*item, watch.lane) for item in backlogs.items())
            for bundle in bundles:
                heard = Counter(
                    n for b in backlogs.values() for n in set(b.get(bundle.shards.start, ()))
                )
                names = {n for n, count in heard.items() if 2 * count > counts[bundle.shards.start]}
                self._senders.replace_late_senders(bundle, names, watch.ordered_before, is_isolated)
        return {bundle.shards.start for bundle in bundles}

    def _find_late_owner(self, held: set[int], now: float) -> tuple[list[int], str] | None:
        attempt, routes, timings = self._attempt, self._routes, self._attempt.timings
        owners = attempt.placement.owners
        if len(owners) == 1:
            return None
        unheld: dict[str, list[int]] = {}
        for index, route in enumerate(routes.routes):
            if index not in held or index not in routes.reports:  # Either frame may be lost.
                unheld.setdefault(route.owner, []).append(index)
        if owners[0] not in unheld:
            self._own_done_at = min(self._own_done_at, now)
        done_at = self._own_done_at
        for owner in filter(unheld.__contains__, owners[1:]):
            if self._unheld_counts.get(owner) != len(unheld[owner]):
                self._unheld_counts[owner], routes.heard_at[owner] = len(unheld[owner]), now
            # Its terms may be late for the same reasons as the leader's were, and are hedged alike.
            timeout = SILENT_OWNER_SLACKS * timings.slack_seconds + timings.upload_seconds
            is_silent = now > max(done_at, routes.heard_at[owner]) + timeout
            own_seconds = max(done_at - (self.cut_at or now), 0)  # A supplied lane is never cut.
            is_slow = now > done_at + max(OWNER_FACTOR * own_seconds, timings.stall_seconds / 2)
            if is_silent or is_slow or not attempt.fleet.is_reachable(owner):
                attempt.penalize(owner, Offense.LATE_OWNER)
                return unheld[owner], owner
        return None
