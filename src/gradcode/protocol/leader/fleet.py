"""The leader's view of the connected workers and relays."""

from collections import Counter
from collections.abc import Callable, Iterable

from gradcode.pki.credentials import Identity
from gradcode.protocol.dispatch_messages import GroupMeasurement
from gradcode.protocol.leader.timings import Timings
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX, RelayAddress
from gradcode.protocol.timing import MAX_SHARED_DELAY_SECONDS, compute_timeout
from gradcode.schema.status import NodeState

PROBATION_POINTS, MAX_POINTS = 2, 20
POINTS_FORGIVEN_PER_VERSION = 0.05
# A worker is shown as slow from the first share of overdue tasks, until it falls to the second.
SLOW_SHARE, RECOVERED_SHARE = 0.65, 0.3
MAX_PROBATION_SECONDS = 600.0
READY_FACTOR = 4
STORE_DELAY_SECONDS = (
    15.0  # For how long a reported delay of the dataset's store explains lateness.
)
STORE_DELAY_REASON = "the dataset's store has delayed its reads"


class Member:
    """One session of a node. A reconnection creates a new Member."""

    def __init__(self, identity: Identity, address: RelayAddress | None) -> None:
        self.identity = identity
        self.name = identity.name
        self.group_key = f"{identity.host}/{identity.name}"
        self.address = address
        self.is_connected = True
        self.is_compatible = address is not None  # Relays take no probe.
        self.outage = ""  # Why it cannot load the job now.
        self.store_delay_until = 0.0
        self.has_synced = False
        self.unacknowledged_since: float | None = None
        self.shard_seconds: float | None = None  # By its dispatcher's clock.
        self.is_slow = False
        self.directory: tuple[RelayAddress, ...] = ()


class Fleet:
    def __init__(self, timings: Timings, add_event: Callable[[str, str], None]) -> None:
        self.timings = timings
        self._add_event = add_event
        self.workers: dict[str, Member] = {}
        self.relays: dict[str, Member] = {}
        self.departed: dict[str, Identity] = {}
        self.revision = 0  # Changes with anything but time that a placement depends on.
        self.unreachable_since: dict[str, float] = {}  # Connected, but without heartbeats.
        # Kept by name, so that reconnecting does not end a probation.
        self._points: dict[str, float] = {}
        self._forgiven_at = float("inf")  # The time of the last version.
        self._probations: dict[str, tuple[float, str]] = {}  # The end and the reason.
        self._unacknowledged: dict[Member, None] = {}

    def add_member(self, identity: Identity, address: RelayAddress | None) -> Member:
        self.remove_member(identity.name)
        self.departed.pop(identity.name, None)
        member = Member(identity, address)
        (self.relays if address else self.workers)[identity.name] = member
        self.revision += 1
        return member

    def get_member(self, name: str) -> Member | None:
        return self.workers.get(name) or self.relays.get(name)

    def remove_member(self, name: str) -> Member | None:
        member = self.workers.pop(name, None) or self.relays.pop(name, None)
        if member:
            member.is_connected = False
            self.departed[name] = member.identity
            self._unacknowledged.pop(member, None)
            self.revision += 1
        return member

    def admit_worker(self, member: Member) -> None:
        member.is_compatible = True
        self.revision += 1

    def record_store_delay(self, member: Member, now: float) -> None:
        """The report is not verifiable, so it changes how lateness is shown, not the placement."""
        if now >= member.store_delay_until:
            self._add_event("store_delay", f"{member.name} waits for the dataset's store")
        member.store_delay_until = now + STORE_DELAY_SECONDS

    def set_unreachable_names(self, names: Iterable[str], now: float) -> None:
        self.unreachable_since = {name: self.unreachable_since.get(name, now) for name in names}

    def record_acknowledgement(self, member: Member) -> None:
        self.revision += not member.has_synced
        member.has_synced, member.unacknowledged_since = True, None
        self._unacknowledged.pop(member, None)

    def await_acknowledgement(self, member: Member, since: float) -> None:
        if member.is_connected and member.unacknowledged_since is None:
            member.unacknowledged_since = since
            self._unacknowledged[member] = None

    def add_measurement(
        self, measurement: GroupMeasurement, members: Iterable[Member], planned_at: float
    ) -> None:
        for kind, seconds in measurement.seconds.items():
            self.timings.add_sample(kind, seconds)
        # A delay that the worker shares with most of its group does not count against it.
        shared_seconds = (
            READY_FACTOR * measurement.seconds.get("ready", 0) or MAX_SHARED_DELAY_SECONDS
        )
        shared_seconds = max(0, shared_seconds - READY_FACTOR * self.timings.latencies.ready)
        for member, worker in zip(members, measurement.workers, strict=True):
            if worker.is_ready:
                self.record_acknowledgement(member)
            else:
                self.await_acknowledgement(member, planned_at + shared_seconds)
            was_slow, member.shard_seconds = member.is_slow, worker.shard_seconds
            if planned_at < member.store_delay_until:
                continue
            member.is_slow = worker.overdue_share > (RECOVERED_SHARE if was_slow else SLOW_SHARE)
            if member.is_slow and not was_slow:
                self._add_event("slow", f"{member.name} is slow: {self._describe_speed(member)}")

    def add_penalty(self, name: str, now: float, weight: float, reason: str) -> None:
        """Record that a step waited for the node. Each further point quadruples its probation."""
        if self.is_on_probation(name, now):
            return
        points = self._points[name] = min(self._points.get(name, 0) + weight, MAX_POINTS)
        if points >= PROBATION_POINTS:
            # A longer delay costs a longer probation.
            step_seconds = self.timings.latencies.step
            delay_seconds = min(max(now - self._forgiven_at, step_seconds), 4 * step_seconds)
            seconds = min(delay_seconds * 4 ** (points - 1), MAX_PROBATION_SECONDS)
            member = self.get_member(name)
            if member and now < member.store_delay_until:
                reason = STORE_DELAY_REASON
            elif member:  # A node that has left is shown as on probation only if it reconnects.
                self._add_event(
                    "probation", f"{name} is on probation for {seconds:.1f} s: {reason}"
                )
            self._probations[name] = (now + seconds, reason)

    def forgive_penalties(self, now: float) -> None:
        """Call once per version."""
        self._forgiven_at = now
        self._probations = {n: entry for n, entry in self._probations.items() if entry[0] > now}
        self._points = {
            name: points - POINTS_FORGIVEN_PER_VERSION * (name not in self._probations)
            for name, points in self._points.items()
            if points > 0
        }

    def is_on_probation(self, name: str, now: float) -> bool:
        return self._is_penalized(name, now) or name in self.unreachable_since

    def is_silent(self, member: Member, now: float) -> bool:
        """Return whether a worker has ignored plans for several steps."""
        since, latencies = member.unacknowledged_since, self.timings.latencies
        return since is not None and (
            now - since > 3 * latencies.step + compute_timeout(latencies.ready, READY_FACTOR)
        )

    def find_unreliable_names(self, now: float) -> frozenset[str]:
        return frozenset(self.unreachable_since).union(
            [name for name in self._probations if self.is_on_probation(name, now)]
            + [member.name for member in self._unacknowledged if self.is_silent(member, now)]
        )

    def list_compatible_workers(self) -> list[Member]:
        return [member for member in self.workers.values() if member.is_compatible]

    def select_relays(self, site: str | None, max_hosted_count: int, now: float) -> list[Member]:
        """Return the dependable relays of site, else those of any site. Prefer dedicated ones."""
        relays = [
            self.relays[name] for name in sorted(self.relays) if not self.is_on_probation(name, now)
        ]
        relays = [relay for relay in relays if relay.identity.site == site] or relays
        dedicated = [relay for relay in relays if not relay.name.endswith(HOSTED_RELAY_SUFFIX)]
        return dedicated or relays[:max_hosted_count]

    def get_state(self, member: Member, now: float) -> tuple[NodeState, str]:
        """Return the node's state, and the reason if it is not the normal one."""
        if not member.is_compatible:
            return "joining", member.outage
        if member.address is None and not member.has_synced:
            return "syncing", ""
        if self._is_penalized(member.name, now):
            reason = self._probations[member.name][1]
            return "syncing" if reason == STORE_DELAY_REASON else "probation", reason
        if self.is_silent(member, now):
            return "probation", "it has acknowledged no plan for several steps"
        if now < member.store_delay_until:
            return "syncing", STORE_DELAY_REASON
        return ("slow", self._describe_speed(member)) if member.is_slow else ("active", "")

    def _is_penalized(self, name: str, now: float) -> bool:
        return name in self._probations and self._probations[name][0] > now

    def _describe_speed(self, member: Member) -> str:
        typical_seconds = self.timings.latencies.shard
        return (
            f"{member.shard_seconds:.3f} s a shard or more; the median is {typical_seconds:.3f} s"
        )


def find_majority_site(members: Iterable[Member]) -> str:
    counts = Counter(member.identity.site for member in members)
    return max(sorted(counts), key=counts.__getitem__, default="")


def list_addresses(relays: Iterable[Member]) -> tuple[RelayAddress, ...]:
    return tuple(relay.address for relay in relays if relay.address)
