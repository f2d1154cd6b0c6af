"""Chooses the members, holders and relays of each group for the next attempt."""

from collections import defaultdict
from collections.abc import Callable

from gradcode.coding import place_shards
from gradcode.common.hashing import derive_seed
from gradcode.protocol.environment import Environment
from gradcode.protocol.leader.attempt import GroupPlacement
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.fleet import Fleet, Member, find_majority_site, list_addresses
from gradcode.protocol.leader.grouping import assign_groups
from gradcode.protocol.messages import RelayDirectory
from gradcode.schema.job import JobSpec

MAX_SLICE_LENGTH = 2**22
MIN_SLICE_LENGTH = 2**20
# Without relays, a few slices let the leader decode in parallel and while parts still arrive.
DIRECT_SLICE_COUNT = 4


class Planner:
    def __init__(
        self, spec: JobSpec, fleet: Fleet, control: ControlWriter, advance: Callable[[], None]
    ) -> None:
        self._spec = spec
        self._fleet = fleet
        self._control = control
        self._advance = advance
        self._cache: dict[int, GroupPlacement] = {}

    def place_groups(self, now: float) -> list[GroupPlacement] | str:
        """Return the placement of each group, or the reason why the step must wait."""
        spec, workers = self._spec, self._fleet.list_compatible_workers()
        self._update_groups(workers, now)
        by_group: defaultdict[int | None, list[Member]] = defaultdict(list)
        for member in sorted(workers, key=lambda member: member.name):
            by_group[self._control.saved.groups.get(member.group_key)].append(member)
        placements = []
        for group in range(spec.group_count):
            members = self._select_members(by_group[group], now)
            if len(members) < spec.min_group_size:
                return (
                    f"group {group} has {len(members)} workers and needs at least "
                    f"{spec.min_group_size}"
                )
            placements.append(self._place_group(group, members, now))
        return placements

    def choose_slice_count(self, placements: list[GroupPlacement], padded_length: int) -> int:
        least_count = -(-padded_length // MAX_SLICE_LENGTH)
        relay_count = max(len(placement.relays) for placement in placements)
        if relay_count:
            return relay_count * -(-least_count // relay_count)
        return max(least_count, min(DIRECT_SLICE_COUNT, padded_length // MIN_SLICE_LENGTH))

    def send_directories(self, environment: Environment, placements: list[GroupPlacement]) -> None:
        """Tell each worker its group's relays, if they have changed."""
        directories = [list_addresses(placement.relays) for placement in placements]
        for member in self._fleet.list_compatible_workers():
            group = self._control.saved.groups.get(member.group_key)
            if group is not None and member.directory != directories[group]:
                member.directory = directories[group]
                environment.send(member.name, RelayDirectory(member.directory))

    def _update_groups(self, workers: list[Member], now: float) -> None:
        spec, state = self._spec, self._control.latest
        # A worker on probation keeps its group, but does not count towards the group's size.
        present = [
            member
            for member in workers
            if member.group_key not in state.groups or self._fleet.is_reliable(member, now)
        ]
        if len(present) < spec.group_count * spec.min_group_size:
            present = workers
        if len(present) < spec.group_count * spec.min_group_size and not state.groups:
            return
        groups = assign_groups(
            state.groups, present, spec.group_count, spec.code.holder_count, state.secret
        )
        if groups != state.groups:
            self._control.update(self._advance, groups=groups)

    def _select_members(self, members: list[Member], now: float) -> list[Member]:
        """Leave out unreliable workers, and those still downloading, while enough others remain."""
        spec = self._spec
        reliable = [member for member in members if self._fleet.is_reliable(member, now)]
        synced = [member for member in reliable if member.has_synced]
        if len(synced) >= min(spec.code.holder_count, max(len(reliable), spec.min_group_size)):
            members = synced
        elif len(reliable) >= spec.min_group_size:
            members = reliable
        # Each member and each stripe needs its own point of the field.
        return members[: spec.code.repair_prime - spec.code.terminal_stripe_count]

    def _place_group(self, group: int, members: list[Member], now: float) -> GroupPlacement:
        spec = self._spec
        # The DIANA reference is kept by the leader, which must therefore see each group's sum.
        has_reference = spec.config.compression.reference != "none"
        site = find_majority_site(members)
        relays = () if has_reference else tuple(self._fleet.select_relays(site, now))
        cached = self._cache.get(group)
        if cached and cached.members == tuple(members):
            holders = cached.holders
        else:
            indexes = place_shards(
                spec.config.coding.placement,
                [member.identity.host for member in members],
                spec.shards_per_group,
                spec.code.holder_count,
                derive_seed(self._control.saved.secret, spec.job_id, group),
            )
            holders = tuple(tuple(members[index] for index in shard) for shard in indexes)
        self._cache[group] = GroupPlacement(tuple(members), holders, relays)
        return self._cache[group]
