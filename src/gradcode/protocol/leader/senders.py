"""Chooses the workers that send each bundle.

The first members of a team get a standing order with the plan, so no upload waits for the leader.
Once the bundle has its senders, the rest of those orders are cancelled. Any other sender is ordered
after it has reported the bundle.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from gradcode.coding import POINT_COUNT, get_message_size
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.placement import Bundle
from gradcode.protocol.leader.routes import Routes
from gradcode.protocol.leader.tasks import StepTasks
from gradcode.protocol.manifests import assign_round_robin
from gradcode.protocol.messages import LEADER, Backlog, CancelEncode, Encode, Progress, RelayAddress
from gradcode.protocol.parts import estimate_message_size, has_packed_parts
from gradcode.schema.task import FloatArray
from gradcode.transport.frames import add_record_overhead

PART_HEADER_SIZE = 160
MESSAGE_ESTIMATE_MARGIN = 1.1  # For the error of its sample, and the reports before the message.


@dataclass(eq=False)
class Sender:
    name: str
    point: int
    ordered_at: float
    relays: dict[int, str] = field(default_factory=dict)  # By slice: where it has sent its part.


@dataclass(eq=False)
class Upload:
    bundle: Bundle
    candidates: list[str]  # The team, then recruits.
    holders: list[str] = field(default_factory=list)  # They have reported all of its shards.
    senders: dict[str, Sender] = field(default_factory=dict)  # Those that are still relied on.
    former_senders: set[str] = field(default_factory=set)
    standing: dict[str, Sender] = field(default_factory=dict)  # Ordered, and still computing.
    is_cancelled: bool = False  # The standing orders that had not started.
    dissenters: set[str] = field(default_factory=set)  # Senders that never were in the majority.
    point_count: int = 0
    exhausted_count: int = 0  # Of the senders that have reported a spent budget.
    is_late: bool = False  # A relay has waited for its senders.

    def list_ordered_names(self) -> set[str]:
        """Return the workers whose parts the relays may have."""
        return {*self.senders, *self.former_senders, *self.standing}


@dataclass(eq=False)
class Destinations:
    """Where the parts of some slices go. The senders of a lane share it."""

    relays: dict[int, str]  # By slice.
    slices: dict[str, tuple[int, ...]]  # By relay.
    size: int
    directory: tuple[RelayAddress, ...] | None = None  # That of the last sender.
    addresses: tuple[RelayAddress, ...] = ()  # Of the relays that directory lacks.
    is_round_robin: bool = False  # Over directory, so that an order can omit slices.


class Senders:
    def __init__(self, attempt: Attempt, routes: Routes) -> None:
        self._attempt, self._routes = attempt, routes
        bundles = attempt.placement.list_bundles()
        self.uploads = {b: Upload(b, [member.name for member in b.team]) for b in bundles}
        self.by_shard = {shard: self.uploads[b] for b in bundles for shard in b.shards}
        self.ordered_bytes: Counter[str] = Counter()
        self._byte_budget = attempt.spec.part_byte_budget
        self._earlier_bytes = attempt.earlier_bytes if attempt.shares_budget else Counter()
        self._exhausted_names: set[str] = set()
        self._unheard_names: dict[int, set[str]] = {}  # By lane.
        self._unchecked_claims: dict[str, Bundle] = {}  # That a first message does not fit.
        self._destinations: dict[tuple[int, tuple[int, ...]], Destinations] = {}
        self._change_count = routes.change_count
        code, coding, layout = attempt.spec.code, attempt.spec.config.coding, attempt.job.layout
        self._stripe_count = code.stripe_count
        self._sender_count = code.stripe_count + coding.spare_senders
        self._part_sizes = [
            add_record_overhead(get_message_size(length, code.stripe_count, code.prime))
            + PART_HEADER_SIZE
            for length in map(layout.get_length, attempt.slices)
        ]
        self.message_size = sum(self._part_sizes)  # Without packing, which orders do not count.

    def is_cut(self, lane: int) -> bool:
        """Return whether every bundle of the lane has enough senders."""
        bundles = self._routes.lanes[lane].bundles
        return all(len(self.uploads[b].senders) >= self._stripe_count for b in bundles)

    def get_cut_time(self, bundle: Bundle) -> float:
        """Return when the last message that bundle needs was ordered."""
        times = sorted(sender.ordered_at for sender in self.uploads[bundle].senders.values())
        return max(times[: self._stripe_count], default=self._attempt.started_at)

    def list_short_uploads(self) -> list[Upload]:
        lanes, missing = self._routes.lanes, self._routes.missing
        return [
            upload
            for bundle, upload in self.uploads.items()
            if len(upload.senders) < self._stripe_count
            if missing[bundle.lane] and not lanes[bundle.lane].is_supplied
        ]

    def ban_outvoted_workers(self, steps: Iterable[StepTasks]) -> None:
        """Ban those whose checksum in an earlier step more than max_liars others contradict.

        Call before any order, when a ban reopens no slice. Each team keeps enough senders.
        """
        max_liars = self._attempt.spec.config.coding.max_liars
        names = {
            name
            for step in steps
            for shard, outvoted in step.outvoted.items()
            if list(step.checksums[shard].values()).count(step.majority[shard] or b"") > max_liars
            for name in outvoted
        }
        for upload in self.uploads.values() if names else ():
            others = [name for name in upload.candidates if name not in names]
            if len(others) >= self._stripe_count:
                upload.candidates = others
            else:
                names.difference_update(upload.candidates)
        for lane in self._routes.lanes:
            lane.banned_senders |= names

    def send_standing_orders(self) -> None:
        """Order enough members of each team that its stragglers delay nothing.

        That may exceed the spare senders, so it is done only if there are any. Each worker must
        have room for a second message, and in a repeated attempt only its reports show that.
        """
        attempt, coding = self._attempt, self._attempt.spec.config.coding
        has_room = not attempt.shares_budget and 2 * self.message_size <= self._byte_budget
        if not (has_room and coding.spare_senders):
            return
        count = min(
            self._stripe_count + max(coding.spare_senders, coding.max_stragglers), POINT_COUNT
        )
        indexes = tuple(range(len(attempt.slices)))
        for bundle, upload in self.uploads.items():
            parts = self._get_destinations(bundle.lane, indexes)
            assigned = attempt.tasks.assigned[bundle.shards.start]
            for name in [name for name in upload.candidates if name in assigned][:count]:
                sender = Sender(name, upload.point_count, attempt.started_at, parts.relays)
                upload.standing[name] = sender
                upload.point_count += 1
                self._send_order(upload, sender, parts, is_standing=True)

    def handle_progress(self, name: str, report: Progress) -> bool:
        """Return whether a sender has been banned, so that every slice must be added again."""
        shard, tasks = report.shard, self._attempt.tasks
        upload = self.by_shard[shard]
        shards = upload.bundle.shards
        if len(shards) == 1 or all(name in tasks.checksums[other] for other in shards):
            upload.holders.append(name)
            if (sender := upload.standing.pop(name, None)) and report.is_sending:
                self._accept_standing_sender(upload, sender)
        outvoted = self._list_outvoted_senders(upload, shard) if shard in tasks.outvoted else ()
        has_banned = bool(outvoted) and self.ban_senders(upload.bundle, outvoted)
        self._add_senders(upload)
        if len(upload.senders) >= self._sender_count and not upload.is_cancelled:
            upload.is_cancelled = True
            for other in upload.standing:
                order = CancelEncode(self._attempt.step_id, upload.bundle.bounds)
                self._attempt.environment.send(other, order)
        return has_banned

    def ban_senders(self, bundle: Bundle, names: Iterable[str]) -> bool:
        """Return whether a name is new. Relays ignore its parts in the slices that are reopened."""
        lane, upload = self._routes.lanes[bundle.lane], self.uploads[bundle]
        new_names = set(names) - lane.banned_senders
        if lane.is_supplied or not new_names:
            return False
        lane.banned_senders |= new_names
        for name in new_names:
            self.drop_sender(name)
        senders = (*upload.senders.values(), *upload.standing.values())
        for sender in senders if self._attempt.tasks.is_sum_fixed else ():
            sender.relays = {}  # It has cancelled the parts that were still queued.
        return True

    def drop_sender(self, name: str) -> None:
        for upload in self.uploads.values():
            if upload.senders.pop(name, None):
                upload.former_senders.add(name)

    def remove_holder(self, name: str, shard: int) -> None:
        """The worker has released its gradient of shard, and so cannot send that bundle."""
        upload = self.by_shard[shard]
        if name in upload.holders:
            upload.holders.remove(name)
        if upload.senders.pop(name, None):
            upload.former_senders.add(name)

    def exhaust_budget(self, name: str) -> None:
        """Replace a sender that reports a spent budget.

        Orders do not count wide segments, which can double a message. For the first message of a
        version, the report would excuse any withheld one, so check_budget_claims verifies it.
        """
        if not self._attempt.shares_budget and self.ordered_bytes[name] <= self.message_size:
            bundle = next((b for b, upload in self.uploads.items() if name in upload.senders), None)
            has_room = 2 * self.message_size <= self._byte_budget
            if bundle is None or has_room or not has_packed_parts(self._attempt.spec):
                return
            self._unchecked_claims[name] = bundle
        for upload in self.uploads.values():
            upload.exhausted_count += name in upload.senders
        self._exhausted_names.add(name)
        self.drop_sender(name)

    def check_budget_claims(self, weights: FloatArray) -> None:
        """Recompute the bundles of such reports, and penalize a sender whose message fits."""
        attempt = self._attempt
        for name, bundle in list(self._unchecked_claims.items()):
            recomputer, context = attempt.services.recomputer, attempt.plan.context
            if recomputer.get_results(context, bundle.shards, weights) is None:
                continue
            del self._unchecked_claims[name]
            if shards := recomputer.find_shards(context, bundle.shards):
                size = estimate_message_size(attempt.spec, attempt.job.layout, shards)
                size = add_record_overhead(size) + PART_HEADER_SIZE * len(attempt.slices)
                if MESSAGE_ESTIMATE_MARGIN * size < self._byte_budget:
                    attempt.penalize(name, Offense.UNCONFIRMED_ERROR)

    def remove_unusable_parts(self, backlog: Backlog) -> Backlog:
        """A part at a point that was not ordered may duplicate another, so it counts as missing.

        So do all parts of a bundle that has enough, since they must contradict each other.
        """
        by_bundle = {}
        for shard, points in backlog.senders_by_bundle.items():
            senders = self.by_shard[shard].senders.values() if shard in self.by_shard else ()
            heard = {s.name: s.point for s in senders if points.get(s.name) == s.point}
            by_bundle[shard] = heard if len(heard) < self._stripe_count else {}
        return Backlog(backlog.step_id, backlog.lane, by_bundle)

    def replace_late_senders(
        self, bundle: Bundle, heard: set[str], ordered_before: float, are_relays_isolated: bool
    ) -> None:
        """If no relay has any part, the penalty waits for penalize_unheard_senders."""
        upload = self.uploads[bundle]
        for sender in list(upload.senders.values()):
            if sender.name not in heard and sender.ordered_at <= ordered_before:
                if are_relays_isolated:
                    self._unheard_names.setdefault(bundle.lane, set()).add(sender.name)
                else:
                    self._attempt.penalize(sender.name, Offense.LATE_MESSAGE)
                self._attempt.record_hedge("replaced_senders")
                self.drop_sender(sender.name)
                upload.is_late = True
        self._add_senders(upload)

    def penalize_unheard_senders(self) -> None:
        """Call once the sum is complete. A slice that kept its relay shows that it is reachable."""
        for lane, names in self._unheard_names.items():
            sources = (route.sources[lane] for route in self._routes.routes)
            if any(len(relays) == 1 and relays != (LEADER,) for relays in sources):
                for name in sorted(names):
                    self._attempt.penalize(name, Offense.LATE_MESSAGE)

    def resend_slices(self, indexes: list[int]) -> None:
        """Order what the relays of these slices have not been sent."""
        for upload in self.uploads.values():
            missing = self._routes.missing[upload.bundle.lane]
            awaited = (
                tuple(index for index in indexes if index in missing) if upload.senders else ()
            )
            for sender in list(upload.senders.values()):
                if not self._order_parts(upload, sender, awaited):
                    self.drop_sender(sender.name)
            self._add_senders(upload)

    def handle_tick(self) -> list[Upload]:
        """Recruit a worker for each message that a bundle's team will not deliver.

        Return the bundles for which no worker is left.
        """
        attempt, scheduler, blocked = self._attempt, self._attempt.services.scheduler, []
        for upload in self.list_short_uploads():
            expected = upload.standing.keys() & attempt.tasks.counted[upload.bundle.shards[-1]]
            if len(upload.senders) + len(expected) >= self._stripe_count and len(
                upload.holders
            ) == len(upload.senders):
                continue
            self._add_senders(upload)
            shards, tasks, pending = upload.bundle.shards, attempt.tasks, self._list_pending(upload)
            if len(upload.senders) + len(pending) < self._stripe_count:
                names = self._list_possible_senders(upload, pending)
                if not names:
                    blocked.append(upload)
                elif name := scheduler.recruit_worker(tasks, shards, sorted(names)):
                    upload.candidates += [name] * (name not in upload.candidates)
                    attempt.record_hedge("recruited_workers")
        return blocked

    def _accept_standing_sender(self, upload: Upload, sender: Sender) -> None:
        """Rely on a worker that has executed its standing order. Order what has moved since."""
        attempt, name, lane = self._attempt, sender.name, upload.bundle.lane
        self.ordered_bytes[name] += self.message_size
        sender.ordered_at = attempt.environment.get_time()
        if not attempt.tasks.is_in_majority(name, upload.bundle.shards):
            upload.dissenters.add(name)
        is_usable = name in attempt.tasks.active and name not in self._exhausted_names
        is_usable = is_usable and name not in self._routes.lanes[lane].banned_senders
        has_changes = self._routes.change_count or self._routes.epoch
        moved = tuple(sorted(self._routes.missing[lane])) if has_changes else ()
        if is_usable and self._order_parts(upload, sender, moved):
            upload.senders[name] = sender
        else:
            upload.former_senders.add(name)

    def _list_outvoted_senders(self, upload: Upload, shard: int) -> list[str]:
        """A dissenter may be the first honest worker, so only more than max_liars outvote it."""
        tasks = self._attempt.tasks
        checksums, majority = tasks.checksums[shard], tasks.majority[shard]
        names = (*upload.senders, *upload.former_senders)
        outvoted = [name for name in names if checksums.get(name, majority) != majority]
        max_liars = self._attempt.spec.config.coding.max_liars
        if outvoted and list(checksums.values()).count(majority or b"") <= max_liars:
            return [name for name in outvoted if name not in upload.dissenters]
        return outvoted

    def _count_free_bytes(self, name: str) -> int:
        if name in self._exhausted_names:
            return 0
        return max(self._byte_budget - self._earlier_bytes[name] - self.ordered_bytes[name], 0)

    def _list_pending(self, upload: Upload) -> list[str]:
        """Return the candidates that are still computing the bundle and are not overdue."""
        scheduler, tasks = self._attempt.services.scheduler, self._attempt.tasks
        names = (name for name in upload.candidates if name not in upload.holders)
        return [name for name in names if scheduler.is_expected(tasks, name, upload.bundle.shards)]

    def _list_possible_senders(self, upload: Upload, pending: list[str]) -> set[str]:
        """Return who could still compute and send the bundle. Prefer those that send no other."""
        size = sum(self._part_sizes[i] for i in self._routes.missing[upload.bundle.lane])
        names = self._attempt.tasks.active - self._routes.lanes[upload.bundle.lane].banned_senders
        names -= self._attempt.services.scheduler.list_overdue_names(self._attempt.tasks)
        names -= {*upload.holders, *pending}
        names = {name for name in names if size <= self._count_free_bytes(name)}
        can_hold = self._attempt.services.scheduler.can_hold_bundle
        names = {name for name in names if can_hold(name, upload.bundle.shards)}
        unused_names = {name for name in names if not self.ordered_bytes[name]}
        # Then an honest sender had no room for this message, and the others have sent as much.
        if upload.exhausted_count > self._attempt.spec.config.coding.max_colluders:
            return unused_names
        return unused_names or names

    def _add_senders(self, upload: Upload) -> None:
        attempt, bundle = self._attempt, upload.bundle
        lane, missing = self._routes.lanes[bundle.lane], self._routes.missing[bundle.lane]
        if len(upload.senders) >= self._sender_count or lane.is_supplied or not missing:
            return
        used_names = {*upload.senders, *upload.former_senders, *lane.banned_senders}
        names = (name for name in upload.holders if name not in used_names)
        for name in sorted(names, key=self.ordered_bytes.__getitem__):
            count = self._sender_count
            # A second message only replaces a late one. Then the rest of the team is suspect too.
            if self.ordered_bytes[name] and not upload.is_late:
                count = self._stripe_count - len(self._list_pending(upload))
            if len(upload.senders) >= count:
                break
            if name in attempt.tasks.active and attempt.tasks.is_in_majority(name, bundle.shards):
                point, now = upload.point_count % POINT_COUNT, attempt.environment.get_time()
                sender = Sender(name, point, now)
                if self._order_parts(upload, sender, tuple(sorted(missing))):
                    upload.senders[name] = sender
                    upload.point_count += 1

    def _order_parts(self, upload: Upload, sender: Sender, indexes: tuple[int, ...]) -> bool:
        """Return False if the sender's budget does not allow them."""
        lane = upload.bundle.lane
        if self._routes.lanes[lane].is_supplied or not indexes:
            return True
        parts = self._get_destinations(lane, indexes)
        if sender.relays:
            unsent = tuple(i for i, name in parts.relays.items() if sender.relays.get(i) != name)
            parts = self._get_destinations(lane, unsent)
        if parts.size > self._count_free_bytes(sender.name):
            return False
        if parts.relays:
            self.ordered_bytes[sender.name] += parts.size
            sender.relays = sender.relays | parts.relays if sender.relays else parts.relays
            self._send_order(upload, sender, parts, is_standing=False)
        return True

    def _send_order(
        self, upload: Upload, sender: Sender, parts: Destinations, is_standing: bool
    ) -> None:
        attempt = self._attempt
        directory = attempt.members[sender.name].directory
        if directory is not parts.directory:  # The workers of a site share one.
            names = parts.slices.keys() - {address.name for address in directory}
            parts.addresses = tuple(filter(None, map(self._routes.get_address, sorted(names))))
            parts.directory = directory
            parts.is_round_robin = parts.slices == assign_round_robin(
                directory, len(attempt.slices)
            )
        routes = {} if parts.is_round_robin else parts.slices
        fields = (upload.bundle.bounds, sender.point, routes, parts.addresses, is_standing)
        attempt.environment.send(sender.name, Encode(attempt.step_id, *fields))

    def _get_destinations(self, lane: int, indexes: tuple[int, ...]) -> Destinations:
        if self._change_count != self._routes.change_count:
            self._change_count, self._destinations = self._routes.change_count, {}
        if (lane, indexes) not in self._destinations:
            relays = {index: self._routes.get_relay(lane, index) for index in indexes}
            slices: dict[str, tuple[int, ...]] = {}
            for index, name in relays.items():
                slices[name] = (*slices.get(name, ()), index)
            size = sum(map(self._part_sizes.__getitem__, indexes))
            self._destinations[lane, indexes] = Destinations(relays, slices, size)
        return self._destinations[lane, indexes]
