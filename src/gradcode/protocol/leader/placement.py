"""Who computes, adds and owns what in one step.

A group's shards are cut into bundles, and its workers into one team for each bundle. Every member
of a team computes the whole bundle, so any stripe_count of their messages decode its sum: this is a
fractional repetition code. The bundles of a site form a lane, whose relays share the slices.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain
from math import ceil

from gradcode.common.formatting import format_bytes
from gradcode.common.hashing import derive_seed
from gradcode.protocol.leader.fleet import Fleet, Member, find_majority_site
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX, LEADER
from gradcode.protocol.relay.budget import get_payload_budget
from gradcode.protocol.worker.memory import estimate_required_bytes
from gradcode.schema.job import JobSpec
from gradcode.verification.rule import GroupHistories

MAX_SLICE_LENGTH = 1 << 21
# From this size, a step has several waves of slices, and the coordinators share them.
MIN_STREAMED_PARAMETER_COUNT = 16_000_000
WAVE_COUNT, MIN_WAVE_SLICE_LENGTH = 3, 1 << 20
# Lanes with at least this share of the most relays have equal waves.
EQUAL_LANE_FRACTION = 0.8
EXCHANGE_FRACTION = 0.9  # Of a team's time. A worker joins it only if it takes at most this.
SPARE_RELAY_COUNT = 8  # Of a lane with more relays than slices.


@dataclass(eq=False)
class Bundle:
    shards: range
    group: int
    team: list[Member]
    lane: int = 0

    @property
    def bounds(self) -> tuple[int, int]:
        return self.shards.start, self.shards.stop


@dataclass(eq=False)
class Lane:
    index: int
    bundles: list[Bundle]
    relays: list[Member]  # Without any, the leader adds the lane.
    sites: list[str] = field(default_factory=list)  # Their workers get the update from its relays.
    banned_senders: set[str] = field(default_factory=set)
    is_supplied: bool = False  # The leader computes its bundles.

    def list_shards(self) -> list[int]:
        return [shard for bundle in self.bundles for shard in bundle.shards]


@dataclass(frozen=True)
class Placement:
    groups: list[list[Member]]
    lanes: list[Lane]
    slice_count: int
    owners: list[str]
    group_histories: GroupHistories  # Of each member of groups.

    def list_bundles(self) -> list[Bundle]:
        return [bundle for lane in self.lanes for bundle in lane.bundles]


def select_group_members(
    spec: JobSpec, fleet: Fleet, groups: Mapping[str, int], group_count: int, now: float
) -> list[list[Member]] | str:
    """Return the workers of each group that take part in a step, or why a group must wait."""
    ranked: list[list[tuple[int, Member]]] = [[] for _ in range(group_count)]
    for member in fleet.list_compatible_workers():
        is_responsive = fleet.is_reachable(member.name) and not fleet.is_silent(member, now)
        if is_responsive and member.group_key in groups:
            rank = (not fleet.is_dependable(member.name, now)) + 2 * (not member.has_synced)
            ranked[groups[member.group_key]].append((rank, member))
    least_count = spec.code.stripe_count + spec.config.coding.max_stragglers
    least_count, preferred, everyone = max(least_count, spec.min_group_size), [], []
    for group, entries in enumerate(ranked):
        if len(entries) < spec.min_group_size:
            count = spec.min_group_size
            return f"group {group} has {len(entries)} workers and needs at least {count}"
        entries.sort(key=lambda entry: _draw_order(spec.config.seed, entry[1]))
        worst_rank = sorted(rank for rank, _ in entries)[:least_count][-1]
        preferred.append([member for rank, member in entries if rank <= worst_rank])
        everyone.append([member for _, member in entries])
    # A step uses workers on probation, or still without weights, only if it lacks others.
    if _find_memory_shortage(spec, preferred) is None:
        return preferred
    return _find_memory_shortage(spec, everyone) or everyone


def _find_memory_shortage(spec: JobSpec, groups: Sequence[Sequence[Member]]) -> str | None:
    """Return why a step must wait. So few workers suffice that no false report can cause that."""
    lengths = [get_bundle_length(spec, group, groups) for group in range(len(groups))]
    count = sum(
        member.gradient_capacity > length
        for members, length in zip(groups, lengths, strict=True)
        for member in members
    )
    if count >= spec.min_group_size:
        return None
    size = format_bytes(estimate_required_bytes(spec, min(lengths) + 1))
    advice = "restart them with more memory"
    if spec.config.compression.reference != "diana":  # Its bundles are equal on every fleet.
        advice = f"add workers, or {advice}"
    return (
        f"{count} of {sum(map(len, groups))} workers have the memory for a bundle of "
        f"{min(lengths)} shards, which needs {size} free after the join test; {advice}"
    )


def _draw_order(seed: int, member: Member) -> tuple[int, str]:
    """The workers of one host are adjacent, so they join different teams."""
    if member.host_draw is None:
        member.host_draw = derive_seed(seed, member.identity.host)
    return member.host_draw, member.name


def count_bundles(spec: JobSpec, shard_count: int, member_count: int) -> int:
    """Return how many bundles a group has: the smallest with enough members in each team."""
    if spec.config.compression.reference == "diana":  # A reference belongs to a whole group.
        return 1
    size = ceil(shard_count / max(member_count // spec.contributor_count, 1))
    return ceil(shard_count / size)


def get_bundle_length(spec: JobSpec, group: int, groups: Sequence[Sequence[Member]]) -> int:
    """Return how many shards the largest bundle of group has."""
    shard_count = len(spec.get_served_shards(group, len(groups)))
    return ceil(shard_count / count_bundles(spec, shard_count, len(groups[group])))


def form_bundles(
    spec: JobSpec, group: int, group_count: int, members: Sequence[Member]
) -> list[Bundle]:
    shards = spec.get_served_shards(group, group_count)
    count = count_bundles(spec, len(shards), len(members))
    bounds = [len(shards) * index // count for index in range(count + 1)]
    teams = [list(members[index::count]) for index in range(count)]
    balance_teams(teams, spec.code.stripe_count)
    return [Bundle(shards[bounds[i] : bounds[i + 1]], group, team) for i, team in enumerate(teams)]


def balance_teams(teams: list[list[Member]], stripe_count: int) -> None:
    """Exchange members until each team has stripe_count of the fastest, who set its time.

    Few members move, since each has cached the data of its bundle.
    """

    def get_seconds(member: Member) -> float:
        return member.speed.seconds

    if min(map(len, teams)) <= stripe_count or not all(map(get_seconds, chain(*teams))):
        return
    for _ in range(len(teams) * stripe_count):
        ranked = [sorted(team, key=get_seconds) for team in teams]
        slow = max(range(len(teams)), key=lambda i: get_seconds(ranked[i][stripe_count - 1]))
        fast = min(range(len(teams)), key=lambda i: get_seconds(ranked[i][stripe_count]))
        outgoing, incoming = ranked[slow][-1], ranked[fast][stripe_count]
        if get_seconds(incoming) > EXCHANGE_FRACTION * get_seconds(ranked[slow][stripe_count - 1]):
            return
        for team, member in ((teams[slow], incoming), (teams[fast], outgoing)):
            if any(other.identity.host == member.identity.host for other in team):
                return
        teams[slow][teams[slow].index(outgoing)] = incoming
        teams[fast][teams[fast].index(incoming)] = outgoing


def place_step(
    spec: JobSpec,
    fleet: Fleet,
    groups: list[list[Member]],
    group_histories: GroupHistories,
    max_slice_count: int,
    owners: list[str],
    now: float,
) -> Placement:
    """owners are the leader and the followers that hold a recent state."""
    is_diana = spec.config.compression.reference == "diana"
    lanes: dict[object, Lane] = {}
    for group, members in enumerate(groups):
        site = find_majority_site(members)
        if (key := group if is_diana else site) not in lanes:
            relays = [] if is_diana else fleet.select_relays(site, now)
            lanes[key] = Lane(len(lanes), [], relays[: max_slice_count + SPARE_RELAY_COUNT])
        for bundle in form_bundles(spec, group, len(groups), members):
            bundle.lane = lanes[key].index
            lanes[key].bundles.append(bundle)
    first_lane = next(iter(lanes.values()))
    for site in sorted({member.identity.site for member in fleet.workers.values()}):
        lanes.get(site, first_lane).sites.append(site)
    slice_count = min(
        count_slices(spec, [len(lane.relays) or 1 for lane in lanes.values()]), max_slice_count
    )
    if not shares_slices(spec, len(lanes)):
        owners = owners[:1]
    return Placement(groups, list(lanes.values()), slice_count, owners, group_histories)


def shares_slices(spec: JobSpec, lane_count: int) -> bool:
    """Return whether the followers own slices too."""
    if spec.config.compression.reference == "diana" or spec.clips_globally:
        return False
    return lane_count > 1 or spec.inputs.parameter_count >= MIN_STREAMED_PARAMETER_COUNT


def count_slices(spec: JobSpec, counts: Sequence[int]) -> int:
    """counts holds the number of relays of each lane."""
    length = spec.inputs.parameter_count
    width = min(count for count in counts if count >= EQUAL_LANE_FRACTION * max(counts))
    wave_count = ceil(length / width / MAX_SLICE_LENGTH)
    if length >= MIN_STREAMED_PARAMETER_COUNT:
        wave_count = max(wave_count, min(WAVE_COUNT, length // width // MIN_WAVE_SLICE_LENGTH))
    return width * wave_count


def assign_relays(spec: JobSpec, lane: Lane, slice_bytes: Sequence[int]) -> list[str]:
    """Return the relay of each slice, given what a relay sends for it.

    The leader takes what compression.relay_bit_budget leaves no worker's relay able to send.
    """
    names, remaining = (
        [],
        dict.fromkeys(lane.relays, get_payload_budget(spec.relay_byte_budget or 0)),
    )
    for index, size in enumerate(slice_bytes):
        relay = lane.relays[index % len(lane.relays)] if lane.relays else None
        if relay and relay.name.endswith(HOSTED_RELAY_SUFFIX) and (budget := remaining[relay]):
            relay, remaining[relay] = (relay, budget - size) if size < budget else (None, budget)
        names.append(relay.name if relay else LEADER)
    return names
