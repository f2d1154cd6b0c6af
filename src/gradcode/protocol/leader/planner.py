"""Chooses the members, holders and relays of each group for the next attempt."""

from collections import defaultdict
from collections.abc import Callable, Set
from dataclasses import dataclass
from functools import cached_property

from gradcode.coding import place_shards
from gradcode.common.hashing import derive_seed
from gradcode.protocol.leader.control import ControlWriter
from gradcode.protocol.leader.fleet import Fleet, Member, find_majority_site
from gradcode.protocol.leader.grouping import assign_groups
from gradcode.schema.job import JobSpec

MAX_SLICE_LENGTH = 2**21
MIN_SLICE_LENGTH = 2**20
# Without relays, a few slices let the leader decode in parallel and while parts still arrive.
DIRECT_SLICE_COUNT = 4
# A larger model uses more workers of a site as relays. Each costs every worker a connection.
MIN_HOSTED_RELAY_COUNT, MAX_HOSTED_RELAY_COUNT = 16, 64


@dataclass(frozen=True, eq=False)
class GroupPlacement:
    site: str
    members: tuple[Member, ...]
    holders: tuple[tuple[str, ...], ...]  # For each shard of the group, in order.
    relays: tuple[Member, ...]  # Slice i goes to relay i modulo their count.

    @cached_property
    def by_name(self) -> dict[str, Member]:
        return {member.name: member for member in self.members}


@dataclass(frozen=True, eq=False)
class Placement:
    groups: list[GroupPlacement]
    standby: list[Member]  # Workers that only follow the weights.


def count_hosted_relays(parameter_count: int) -> int:
    """Return the largest number of workers' relays that share the slices of a site."""
    count = parameter_count // MAX_SLICE_LENGTH
    return min(max(count, MIN_HOSTED_RELAY_COUNT), MAX_HOSTED_RELAY_COUNT)


class Planner:
    def __init__(
        self, spec: JobSpec, fleet: Fleet, control: ControlWriter, advance: Callable[[], None]
    ) -> None:
        self._spec = spec
        self._fleet = fleet
        self._control = control
        self._advance = advance
        self._holders: dict[int, tuple[list[Member], tuple[tuple[str, ...], ...]]] = {}
        self._inputs: object = None
        self._placement: Placement | str = ""

    def place_groups(self, now: float) -> Placement | str:
        """Return the placement, or the reason why the step must wait."""
        unreliable = self._fleet.find_unreliable_names(now)
        inputs = (self._fleet.revision, unreliable, self._control.saved.groups)
        if inputs != self._inputs:
            self._inputs, self._placement = inputs, self._create_placement(unreliable, now)
        return self._placement

    def choose_slice_count(self, placement: Placement, padded_length: int) -> int:
        least_count = -(-padded_length // MAX_SLICE_LENGTH)
        relay_count = max(len(group.relays) for group in placement.groups)
        if relay_count:
            return relay_count * -(-least_count // relay_count)
        return max(least_count, min(DIRECT_SLICE_COUNT, padded_length // MIN_SLICE_LENGTH))

    def _create_placement(self, unreliable: Set[str], now: float) -> Placement | str:
        spec, workers = self._spec, self._fleet.list_compatible_workers()
        self._update_groups(workers, unreliable)
        by_group: defaultdict[int | None, list[Member]] = defaultdict(list)
        for member in sorted(workers, key=lambda member: member.name):
            by_group[self._control.saved.groups.get(member.group_key)].append(member)
        groups = []
        relays_by_site: dict[str, tuple[Member, ...]] = {}
        for group in range(spec.group_count):
            members = self._select_members(by_group[group], unreliable)
            if len(members) < spec.min_group_size:
                return (
                    f"group {group} has {len(members)} workers and needs at least "
                    f"{spec.min_group_size}"
                )
            site = find_majority_site(members)
            if site not in relays_by_site:
                relays_by_site[site] = self.select_relays(site, now)
            holders = self._place_shards(group, members)
            groups.append(GroupPlacement(site, tuple(members), holders, relays_by_site[site]))
        placed = {member for group in groups for member in group.members}
        return Placement(groups, [member for member in workers if member not in placed])

    def _update_groups(self, workers: list[Member], unreliable: Set[str]) -> None:
        spec, state = self._spec, self._control.latest
        # A worker on probation keeps its group, but does not count towards the group's size.
        present = [
            member
            for member in workers
            if member.group_key not in state.groups or member.name not in unreliable
        ]
        if len(present) < spec.group_count * spec.min_group_size:
            present = workers
        if len(present) < spec.group_count * spec.min_group_size and not state.groups:
            return
        groups = assign_groups(
            state.groups, present, spec.group_count, spec.code.holder_count, spec.config.seed
        )
        if groups != state.groups:
            self._control.update(self._advance, groups=groups)

    def _select_members(self, members: list[Member], unreliable: Set[str]) -> list[Member]:
        """Leave out unreliable workers, and those still downloading, while enough others remain."""
        spec = self._spec
        reliable = [member for member in members if member.name not in unreliable]
        synced = [member for member in reliable if member.has_synced]
        if len(synced) >= min(spec.code.holder_count, max(len(reliable), spec.min_group_size)):
            members = synced
        elif len(reliable) >= spec.min_group_size:
            members = reliable
        # Each member and each stripe needs its own point of the field.
        return members[: spec.code.repair_prime - spec.code.terminal_stripe_count]

    def select_relays(self, site: str, now: float) -> tuple[Member, ...]:
        config = self._spec.config
        # The DIANA reference is kept by the leader, which must therefore see each group's sum.
        if config.compression.reference != "none":
            return ()
        count = count_hosted_relays(self._spec.inputs.parameter_count)
        is_per_site = self._spec.routing != "fleet"
        return tuple(self._fleet.select_relays(site if is_per_site else None, count, now))

    def _place_shards(self, group: int, members: list[Member]) -> tuple[tuple[str, ...], ...]:
        spec = self._spec
        if group not in self._holders or self._holders[group][0] != members:
            indexes = place_shards(
                spec.config.coding.placement,
                [member.identity.host for member in members],
                spec.shards_per_group,
                spec.code.holder_count,
                derive_seed(spec.config.seed, group),
            )
            holders = tuple(tuple(members[index].name for index in shard) for shard in indexes)
            self._holders[group] = (members, holders)
        return self._holders[group][1]
