"""The leader's view of the connected workers and relays."""

from collections import Counter, deque
from collections.abc import Iterable
from statistics import median

from gradcode.pki.credentials import Identity
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX, RelayAddress
from gradcode.protocol.timing import TIMER_SLACK_SECONDS, Timings
from gradcode.schema.status import NodeState

OVERDUE_FACTOR = 1.4
MAX_PROBATION_SECONDS = 600.0
MAX_HOSTED_RELAY_COUNT = 16  # For each site. An update has at least as many chunks.


class Member:
    """One session of a node. A reconnection creates a new Member."""

    def __init__(self, identity: Identity, timings: Timings, address: RelayAddress | None) -> None:
        self.identity = identity
        self.name = identity.name
        self.address = address
        self.is_connected = True
        self.is_compatible = address is not None  # Relays take no probe.
        self.has_synced = False
        self.last_progress_at = 0.0
        self.unacknowledged_since: float | None = None
        self.slow_until = 0.0
        self.missed_request_at = 0.0
        self.last_message_at = 0.0  # Of a step; heartbeats do not count.
        self.directory: tuple[RelayAddress, ...] = ()
        self._timings = timings
        self._samples: deque[float] = deque(maxlen=5)
        self._own_seconds: float | None = None

    @property
    def group_key(self) -> str:
        return f"{self.identity.host}/{self.name}"

    @property
    def is_responsive(self) -> bool:
        """Whether the worker has shown any activity since it last missed a deadline."""
        return self.last_message_at >= self.missed_request_at

    def add_shard_sample(self, seconds: float) -> None:
        self._samples.append(seconds)
        self._own_seconds = median(self._samples)

    @property
    def shard_seconds(self) -> float:
        """The expected duration of a shard, clamped because workers report it themselves."""
        typical = self._timings.shard.median
        return min(max(self._own_seconds or typical, typical / 3), typical * 4)

    @property
    def latest_shard_seconds(self) -> float:
        return self._samples[-1] if self._samples else 0.0

    @property
    def shard_timeout(self) -> float:
        expected = max(self.shard_seconds, self._timings.shard.upper_quartile)
        return OVERDUE_FACTOR * expected + TIMER_SLACK_SECONDS

    def is_overdue(self, now: float, busy_since: float) -> bool:
        """Return whether a worker that has had work since busy_since has stopped finishing any."""
        return now - max(self.last_progress_at, busy_since) > self.shard_timeout


class Fleet:
    def __init__(self, timings: Timings) -> None:
        self.timings = timings
        self.workers: dict[str, Member] = {}
        self.relays: dict[str, Member] = {}
        self.departed: dict[str, Identity] = {}
        # Kept by name, so that reconnecting does not end a probation.
        self._strikes: dict[str, float] = {}
        self._probation_until: dict[str, float] = {}

    def add_member(self, identity: Identity, address: RelayAddress | None) -> Member:
        self.remove_member(identity.name)
        self.departed.pop(identity.name, None)
        member = Member(identity, self.timings, address)
        (self.relays if address else self.workers)[identity.name] = member
        return member

    def get_member(self, name: str) -> Member | None:
        return self.workers.get(name) or self.relays.get(name)

    def remove_member(self, name: str) -> None:
        member = self.workers.pop(name, None) or self.relays.pop(name, None)
        if member:
            member.is_connected = False
            self.departed[name] = member.identity

    def mark_slow(self, member: Member, now: float) -> None:
        member.slow_until = now + 2 * self.timings.step.median
        member.missed_request_at = now

    def add_strike(self, name: str, now: float, weight: float = 1) -> None:
        """Record that a step waited for the node. Repeated strikes double its probation."""
        if self.is_on_probation(name, now):
            return
        strike_count = self._strikes[name] = min(self._strikes.get(name, 0) + weight, 20)
        if strike_count >= 2:
            duration = self.timings.step.median * 2**strike_count
            self._probation_until[name] = now + min(duration, MAX_PROBATION_SECONDS)

    def decay_strikes(self, now: float) -> None:
        """Call once per version: 20 versions of good service cancel one strike."""
        self._strikes = {
            name: count if self.is_on_probation(name, now) else count - 0.05
            for name, count in self._strikes.items()
            if count > 0
        }

    def is_on_probation(self, name: str, now: float) -> bool:
        return self._probation_until.get(name, 0.0) > now

    def is_silent(self, member: Member, now: float) -> bool:
        """Return whether a worker has ignored plans for several steps."""
        timeout = 2 * self.timings.step.median + self.timings.ready.get_timeout(4)
        since = member.unacknowledged_since
        return since is not None and now - since > timeout

    def is_reliable(self, member: Member, now: float) -> bool:
        return not self.is_on_probation(member.name, now) and not self.is_silent(member, now)

    def list_compatible_workers(self) -> list[Member]:
        return [member for member in self.workers.values() if member.is_compatible]

    def select_relays(self, site: str, now: float) -> list[Member]:
        """Return the dependable relays of site, else those of any site. Prefer dedicated ones."""
        relays = [
            self.relays[name] for name in sorted(self.relays) if not self.is_on_probation(name, now)
        ]
        relays = [relay for relay in relays if relay.identity.site == site] or relays
        dedicated = [relay for relay in relays if not relay.name.endswith(HOSTED_RELAY_SUFFIX)]
        return dedicated or relays[:MAX_HOSTED_RELAY_COUNT]

    def get_state(self, member: Member, now: float) -> NodeState:
        if not member.is_compatible:
            return "joining"
        if member.address is None and not member.has_synced:
            return "syncing"
        if not self.is_reliable(member, now):
            return "probation"
        return "slow" if member.slow_until > now else "active"


def find_majority_site(members: Iterable[Member]) -> str:
    counts = Counter(member.identity.site for member in members)
    return max(sorted(counts), key=counts.__getitem__, default="")


def list_addresses(relays: Iterable[Member]) -> tuple[RelayAddress, ...]:
    return tuple(relay.address for relay in relays if relay.address)
