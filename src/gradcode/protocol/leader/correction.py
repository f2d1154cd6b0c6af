"""Finds the senders and the relays behind a sum that lacks its verified fingerprints.

Owners name the wrong terms, and each of their relays names a bundle that decodes wrongly, with the
signed digests of its parts. Those senders are replaced, and a dispute decides later whether they
or the relay lied. A relay that names none is replaced itself.
"""

from collections import Counter, deque

from gradcode.protocol.evidence.proofs import SentPart, is_statement_signed
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.placement import Bundle, Lane
from gradcode.protocol.leader.routes import Routes
from gradcode.protocol.leader.senders import Senders, Upload
from gradcode.protocol.messages import (
    KEY_PREFIX_SIZE,
    LEADER,
    Accusation,
    Bounds,
    SignedPart,
    TermCheck,
    Trace,
    WrongTerms,
)
from gradcode.protocol.parts import is_header_valid
from gradcode.verification.summary import Claims

REPLY_SLACKS = 2
MAX_TRACED_COUNT = 1  # A bundle that is named in more corrections is computed by the leader.


def get_trace_timeout(attempt: Attempt) -> float:
    return max(REPLY_SLACKS * attempt.timings.slack_seconds + attempt.timings.upload_seconds, 0.5)


class Accusations:
    """Opens a dispute for what a relay says, within a quota of one new bundle for each message.

    A lie in one coordinate reaches only one relay of a lane. So the replies to an attempt's traces
    share a further quota, with which one correction finds a whole coalition. Parts that contradict
    each other cause no trace. Their relay has one dispute, and the next after a conviction.
    """

    def __init__(self, attempt: Attempt, senders: Senders) -> None:
        self._attempt, self._senders = attempt, senders
        self._disputed: dict[Bundle, set[str]] = {}  # The senders whose parts are evidence.
        self._parity_entries: dict[str, deque[tuple[SignedPart, ...]]] = {}  # Unread, by relay.
        self._parity_counts: Counter[str] = Counter()  # Of all entries that were queued.
        self._parity_disputes: dict[str, Bounds] = {}  # By relay, until a conviction.
        self._parity_shards: set[int] = set()  # The first of each bundle with an accepted entry.
        self._shared_quota = attempt.spec.config.coding.max_colluders
        self.traced_counts: Counter[Bundle] = Counter()
        self.awaited_replies: Counter[tuple[str, int]] = Counter()  # To traces, by relay and lane.

    def send_trace(self, relay: str, lane: Lane, indexes: list[int], claims: Claims) -> None:
        attempt, shards = self._attempt, [bundle.shards for bundle in lane.bundles]
        expected = {i: claims.compute_rows(shards, attempt.slices[i]) for i in indexes}
        attempt.environment.send(relay, Trace(attempt.step_id, lane.index, claims.key, expected))
        self.awaited_replies[relay, lane.index] += 1

    def accept_reply(self, relay: str, message: Accusation) -> dict[Bundle, set[str]]:
        """Accept one reply for each trace, also after its correction or its attempt has ended."""
        if message.traced_lane is None or not self.awaited_replies[relay, message.traced_lane]:
            return {}
        self.awaited_replies[relay, message.traced_lane] -= 1
        return self.accept_entries(relay, message)

    def handle_parity_error(self, relay: str, message: Accusation) -> None:
        """A relay that was on probation at the plan has no parts, and nothing more to lose."""
        attempt = self._attempt
        probation = attempt.fleet.policy.find_probation(relay, attempt.environment.get_time())
        relays = (member.name for lane in attempt.placement.lanes for member in lane.relays)
        if probation and relay not in relays:
            return
        coding = attempt.spec.config.coding
        free_count = max(coding.max_liars, coding.max_colluders) + 1 - self._parity_counts[relay]
        entries = message.entries if relay == LEADER else message.entries[:free_count]
        self._parity_counts[relay] += len(entries)
        is_first = relay not in self._parity_entries
        self._parity_entries.setdefault(relay, deque()).extend(entries)
        attempt.event_counts["parity_errors"] += self._read_parity_entries(relay) and is_first

    def handle_conviction(self, shards: Bounds) -> None:
        for relay in [name for name, bounds in self._parity_disputes.items() if bounds == shards]:
            del self._parity_disputes[relay]
            self._read_parity_entries(relay)

    def list_contested_uploads(self) -> list[Upload]:
        """Return those with disputed parts for which further senders are unlikely to help.

        They are late although a relay tries every subset, or their group has several. A sender
        that its checksum has already banned explains an error, and has been replaced.
        """
        lanes = self._attempt.placement.lanes
        bundles = [
            upload.bundle
            for upload in map(self._senders.by_shard.__getitem__, sorted(self._parity_shards))
            if upload.is_late
            or self._disputed[upload.bundle].isdisjoint(lanes[upload.bundle.lane].banned_senders)
        ]
        counts = Counter(bundle.group for bundle in bundles)
        groups = [group for group, count in counts.most_common(1) if count > 1]
        others = [b for b in self._senders.uploads if b.group in groups and b not in bundles]
        # Liars that fill a team agree, so the group's other bundles may be wrong without a parity
        # error. They are included if that at most doubles the leader's work.
        if len(others) <= max(counts.values(), default=0):
            bundles += others
        uploads = map(self._senders.uploads.__getitem__, bundles)
        return [upload for upload in uploads if upload.is_late or counts[upload.bundle.group] > 1]

    def _read_parity_entries(self, relay: str) -> bool:
        """Return whether an entry was accepted."""
        entries, is_accepted = self._parity_entries[relay], False
        while entries and relay not in self._parity_disputes:
            parts, count = entries.popleft(), sum(map(len, self._disputed.values()))
            for bundle in self.accept_entries(relay, Accusation(b"", (parts,))):
                self._parity_shards.add(bundle.shards.start)
                is_accepted = True
            if relay != LEADER and sum(map(len, self._disputed.values())) > count:
                self._parity_disputes[relay] = parts[0].header.bundle
        return is_accepted

    def accept_entries(self, relay: str, message: Accusation) -> dict[Bundle, set[str]]:
        """Return the senders of each accepted entry."""
        attempt, accepted, has_quota = self._attempt, {}, True
        for parts in message.entries:
            upload = self._senders.by_shard.get(parts[0].header.bundle[0]) if parts else None
            if upload is None or len(parts) > attempt.spec.code.stripe_count + 1:
                break
            bundle, names = upload.bundle, {part.sender for part in parts}
            if not names <= self._disputed.get(bundle, set()):
                may_add = has_quota or (message.traced_lane is not None and self._shared_quota > 0)
                if not may_add or (statements := self._check_parts(bundle, parts)) is None:
                    continue
                self._shared_quota -= not has_quota
                has_quota = relay == LEADER
                self._disputed.setdefault(bundle, set()).update(names)
                attempt.services.disputes.add_statements(attempt.plan.context, statements, relay)
            accepted[bundle] = names
        return accepted

    def _check_parts(self, bundle: Bundle, parts: tuple[SignedPart, ...]) -> list[SentPart] | None:
        attempt, statements = self._attempt, []
        for part in parts:
            header, signers = part.header, attempt.signers.get(part.sender, {}).values()
            if header.bundle != bundle.bounds or not is_header_valid(attempt.job.layout, header):
                return None
            candidates = (SentPart(signer, part) for signer in signers)
            signed = next((s for s in candidates if is_statement_signed(attempt.step_id, s)), None)
            if signed is None:
                return None
            statements.append(signed)
        return statements


class UncheckedTerms:
    """The terms of a replanned attempt. Their relays keep the parts.

    An attempt with the same parent and scales has the same true sums, so its claims trace them.
    """

    def __init__(self, attempt: Attempt, routes: Routes, accusations: Accusations) -> None:
        self.step_id, self.context = attempt.step_id, attempt.plan.context
        self._accusations = accusations
        self._slices: dict[tuple[str, Lane], list[int]] = {}  # By relay and lane.
        # Once a lane has lost a bundle, a former relay may hold its sum of the earlier bundles.
        first_index = -1 if any(lane.is_supplied for lane in routes.lanes) else 0
        for lane in filter(lambda lane: not lane.is_supplied, routes.lanes):
            for index, route in enumerate(routes.routes):
                for relay in route.sources[lane.index][first_index:]:
                    self._slices.setdefault((relay, lane), []).append(index)

    def send_traces(self, claims: Claims) -> None:
        for (relay, lane), indexes in self._slices.items():
            self._accusations.send_trace(relay, lane, indexes, claims)


class Correction:
    """Once is_finished, the caller reopens `slices`."""

    def __init__(
        self,
        attempt: Attempt,
        routes: Routes,
        senders: Senders,
        accusations: Accusations,
        claims: Claims,
        wrong_segments: tuple[int, ...],
        liars: set[str],
    ) -> None:
        self._attempt, self._routes, self._senders = attempt, routes, senders
        self._accusations, self._claims = accusations, claims
        wrong = set(wrong_segments)
        self.slices = [
            i for i, segments in enumerate(attempt.slices) if wrong.intersection(segments)
        ]
        self._awaited_owners: set[str] = set()
        self._wrong_terms: dict[tuple[str, int], list[int]] = {}  # Slices, by relay and lane.
        self._traced: set[tuple[str, int]] = set()
        self._replies: dict[tuple[str, int], dict[Bundle, set[str]]] = {}
        self._deadline = 0.0
        self._initial_routes = {index: routes.routes[index] for index in self.slices}
        self._initial_bundles = [list(lane.bundles) for lane in routes.lanes]
        bans = [
            senders.ban_senders(bundle, liars & upload.list_ordered_names())
            for bundle, upload in senders.uploads.items()
        ]
        self.is_finished = any(bans)
        if not self.is_finished:
            self._check_terms()

    def handle_wrong_terms(self, owner: str, message: WrongTerms) -> None:
        if (
            owner not in self._awaited_owners
            or self._claims.key[:KEY_PREFIX_SIZE] != message.key_prefix
        ):
            return
        self._awaited_owners.remove(owner)
        for term, source in message.terms:
            if self._routes.lanes[term.lanes[0]].is_supplied:  # Then a summary is false.
                continue
            if len(term.lanes) == 1:
                self._wrong_terms.setdefault((source, term.lanes[0]), []).append(term.slice_index)
            else:  # It is collected again without its root, which shows whether an input is wrong.
                now = self._attempt.environment.get_time()
                is_repeated = self._attempt.fleet.merge_policy.has_points(source, now)
                offense = Offense.REPEATED_WRONG_MERGE if is_repeated else Offense.WRONG_MERGE
                self._attempt.penalize(source, offense)
                self._routes.suspect_merge(term.slice_index, Offense.IN_WRONG_MERGE)
        if not self._awaited_owners:
            self._trace_terms()

    def handle_accusation(self, relay: str, message: Accusation) -> None:
        key = (relay, message.traced_lane or 0)
        entries = self._accusations.accept_reply(relay, message)
        if key in self._wrong_terms and key not in self._replies and not self._awaited_owners:
            lane = self._routes.lanes[key[1]]
            bundles = () if lane.is_supplied else lane.bundles  # No other can explain its term.
            self._replies[key] = {b: names for b, names in entries.items() if b in bundles}
            if len(self._replies) == len(self._wrong_terms):
                self._finish()

    def handle_tick(self, now: float) -> None:
        if self.is_finished or now < self._deadline:
            return
        if self._awaited_owners:
            self._awaited_owners = set()
            self._trace_terms()
        elif all(key in self._replies for key in self._wrong_terms if key[0] == LEADER):
            self._finish()

    def trace_all_relays(self) -> None:
        """Trace every relay of the wrong slices. Call when the attempt is discarded."""
        slices: dict[tuple[str, int], list[int]] = {}
        for index, route in self._initial_routes.items():
            for lane, relays in route.sources.items():
                for relay in relays:
                    slices.setdefault((relay, lane), []).append(index)
        for (relay, lane), indexes in slices.items():
            current = self._routes.lanes[lane]
            # A relay may not have the order for other bundles yet, and would accuse right parts.
            is_unchanged = current.bundles == self._initial_bundles[lane]
            if is_unchanged and not current.is_supplied and (relay, lane) not in self._traced:
                self._send_trace(relay, lane, indexes)

    def _compute_expected(self, bundles: list[Bundle], index: int) -> bytes:
        shards = [shard for bundle in bundles for shard in bundle.shards]
        return self._claims.compute_expected(shards, self._attempt.slices[index]).tobytes()

    def _set_deadline(self, seconds: float) -> None:
        self._deadline = self._attempt.environment.get_time() + seconds

    def _check_terms(self) -> None:
        attempt, routes = self._attempt, self._routes
        by_owner: dict[str, dict[int, dict[int, bytes]]] = {}
        for index in self.slices:
            rows = {
                lane.index: self._compute_expected(lane.bundles, index) for lane in routes.lanes
            }
            by_owner.setdefault(routes.routes[index].owner, {})[index] = rows
        for owner, expected in by_owner.items():
            attempt.environment.send(owner, TermCheck(attempt.step_id, self._claims.key, expected))
        self._awaited_owners = set(by_owner)
        self._set_deadline(attempt.timings.stall_seconds)

    def _send_trace(self, relay: str, lane: int, indexes: list[int]) -> None:
        self._accusations.send_trace(relay, self._routes.lanes[lane], indexes, self._claims)
        self._traced.add((relay, lane))

    def _trace_terms(self) -> None:
        for (relay, lane), indexes in self._wrong_terms.items():
            self._send_trace(relay, lane, indexes)
        self._set_deadline(get_trace_timeout(self._attempt))
        if not self._wrong_terms:
            self._finish()

    def _classify_wrong_term(self, relay: str, lane: int) -> Offense:
        """Return the offense of a relay that has named no wrong bundle."""
        if (relay, lane) in self._replies:
            return Offense.WRONG_SUM
        has_suspects = any(reply for key, reply in self._replies.items() if key[1] == lane)
        has_suspects |= self._attempt.fleet.excluded_at >= self._attempt.started_at
        return Offense.LATE_TRACE if has_suspects else Offense.UNTRACED_SUM

    def _finish(self) -> None:
        attempt, routes, self.is_finished = self._attempt, self._routes, True
        counts = Counter(bundle for reply in self._replies.values() for bundle in reply)
        now = attempt.environment.get_time()
        for relay, lane in self._wrong_terms:  # First, so that no slice moves to one of these.
            if not self._replies.get((relay, lane)) and relay != LEADER:
                attempt.penalize(relay, self._classify_wrong_term(relay, lane))
        for (relay, lane), indexes in self._wrong_terms.items():
            reply = self._replies.get((relay, lane))
            is_supported = any(counts[bundle] > 1 for bundle in reply or ())  # By another relay.
            if relay != LEADER and not (is_supported and attempt.fleet.is_dependable(relay, now)):
                for index in indexes:
                    routes.reroute_slice(routes.lanes[lane], index, keeps_source=False)
            for bundle, names in (reply or {}).items():
                self._senders.ban_senders(bundle, names)
        self._accusations.traced_counts.update(counts.keys())
        # With a DIANA reference, honest parts decode wrongly if the sum is too far from it.
        is_diana = attempt.spec.config.compression.reference == "diana"
        # In a group with several wrong bundles, the next senders are likely to lie too.
        groups = [g for g, n in Counter(b.group for b in counts).most_common(1) if n > 1]
        for bundle in counts:
            is_repeated = self._accusations.traced_counts[bundle] > MAX_TRACED_COUNT
            if is_diana or is_repeated or bundle.group in groups:
                routes.supply_bundle(bundle)
                self.slices = list(range(len(attempt.slices)))
