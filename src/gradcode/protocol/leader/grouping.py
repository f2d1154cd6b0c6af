"""The persistent assignment of workers to groups."""

from collections import Counter, defaultdict
from collections.abc import Sequence, Set

from gradcode.common.hashing import derive_seed
from gradcode.protocol.leader.fleet import Member, find_majority_site
from gradcode.schema.job import JobSpec
from gradcode.verification.rule import is_count_sufficient

# A group is refilled only below this fraction of the mean size, so a reconnection moves no worker.
REFILL_FRACTION = 0.8
MIN_ABSENT_COUNT = 1024
MAX_FORMER_GROUP_COUNT = 64  # For each worker.
# All groups are drawn again if that returns more than this share of the workers to their own site.
REDRAW_FRACTION, MIN_REDRAW_COUNT = 0.05, 2


def _interleave_hosts(members: Sequence[Member]) -> list[Member]:
    """Sort members by site, with the workers of each host spread over the site's range."""
    sizes = Counter(member.identity.host for member in members)
    counts, keys = Counter[str](), {}
    for member in members:
        host = member.identity.host
        counts[host] += 1
        keys[member] = member.identity.site, counts[host] / (sizes[host] + 1)
    return sorted(members, key=keys.__getitem__)


def _count_remote_members(groups: dict[str, int], members: Set[Member]) -> int:
    """Return how many of members are outside the majority site of their group."""
    sites: defaultdict[int, Counter[str]] = defaultdict(Counter)
    for member in members:
        sites[groups[member.group_key]][member.identity.site] += 1
    return sum(counts.total() - max(counts.values()) for counts in sites.values())


def choose_group_count(
    spec: JobSpec, groups: dict[str, int], present: Set[Member], expected_count: int
) -> int:
    """Return the number of groups for the present workers, given the current groups.

    It rises once enough workers hold the weights, and falls only if the groups are half empty or
    have no room for max_stragglers, so a fleet that fluctuates keeps its groups.
    """
    if not spec.has_elastic_groups:
        return spec.group_count
    count = max(groups.values()) + 1 if groups else spec.count_worker_groups(expected_count)
    tolerant_size = spec.min_group_size + spec.config.coding.max_stragglers
    least_size = max(spec.worker_group_size / 2, tolerant_size)
    if spec.min_group_size <= len(present) < count * least_size:
        return spec.count_worker_groups(len(present))
    return max(count, spec.count_worker_groups(sum(member.has_synced for member in present)))


def assign_groups(
    groups: dict[str, int],
    present: Sequence[Member],
    usable: Set[Member],
    group_count: int,
    holder_count: int,
    seed: int,
) -> dict[str, int]:
    """Return the updated groups, or a new draw if far fewer of its messages cross between sites."""
    result = _update_groups(groups, present, usable, group_count, holder_count, seed)
    excess_count = _count_remote_members(result, usable)
    excess_count -= max(int(REDRAW_FRACTION * len(usable)), MIN_REDRAW_COUNT)
    if excess_count > 0:
        redrawn = _update_groups({}, present, usable, group_count, holder_count, seed)
        if _count_remote_members(redrawn, usable) < excess_count:
            return result | redrawn
    return result


def assign_home_groups(
    spec: JobSpec, home_groups: dict[str, int], groups: dict[str, int]
) -> dict[str, int]:
    """Return home_groups with the workers of groups that have none. No worker's changes.

    They start once the groups can have more liars than the signer count tolerates. Of the workers
    that groups has dropped, only the earliest are forgotten.
    """
    group_count = max(groups.values(), default=0) + 1
    if not home_groups and is_count_sufficient(spec.config.coding, group_count):
        return home_groups
    result = home_groups | {key: group for key, group in groups.items() if key not in home_groups}
    absent_keys = [key for key in result if key not in groups]
    for key in absent_keys[: -max(len(groups), MIN_ABSENT_COUNT)]:
        del result[key]
    return result


def add_former_groups(
    former_groups: dict[str, tuple[int, ...]], groups: dict[str, int], home_groups: dict[str, int]
) -> dict[str, tuple[int, ...]]:
    """Return former_groups with groups prepended, for the workers that have a home group.

    A worker that groups lacks gets group 0, which can only make verification.rule stricter.
    """
    return {
        key: (groups.get(key, 0), *former_groups.get(key, ()))[:MAX_FORMER_GROUP_COUNT]
        for key in home_groups
        if key in groups or key in former_groups
    }


def _update_groups(
    groups: dict[str, int],
    present: Sequence[Member],
    usable: Set[Member],
    group_count: int,
    holder_count: int,
    seed: int,
) -> dict[str, int]:
    """Return groups (by Member.group_key) with newcomers added and depleted groups refilled.

    Only the usable workers count toward a refill. Beyond one departed worker for each present one,
    the earliest are forgotten.
    """
    result, present_keys = dict(groups), {member.group_key for member in present}
    absent_keys = [key for key in groups if key not in present_keys]
    for absent_key in absent_keys[: -max(len(present), MIN_ABSENT_COUNT)]:
        del result[absent_key]
    members: list[list[Member]] = [[] for _ in range(group_count)]
    newcomers = [member for member in present if member.group_key not in groups]
    for member in present:
        if member.group_key in groups:
            members[groups[member.group_key]].append(member)

    def assign(member: Member, group: int) -> None:
        result[member.group_key] = group
        members[group].append(member)

    def draw(member: Member, *context: int) -> int:
        return derive_seed(seed, member.identity.host, *context)

    newcomers.sort(key=lambda member: (member.identity.site, draw(member), member.name))
    if not groups:  # Consecutive runs keep each group within one site where the sizes allow.
        for index, member in enumerate(_interleave_hosts(newcomers)):
            assign(member, index * group_count // len(newcomers))
    elif newcomers:
        vacancies = {key.rpartition("/")[0]: key for key in absent_keys}
        for member in newcomers:
            if (key := vacancies.pop(member.identity.host, None)) is not None:
                assign(member, groups[key])
                continue
            site = member.identity.site
            local = [g for g in range(group_count) if find_majority_site(members[g]) in (site, "")]
            assign(member, min(local or range(group_count), key=lambda g: len(members[g])))

    members = [[member for member in group if member in usable] for group in members]
    mean_size = len(usable) / group_count
    if min(map(len, members)) >= max(
        REFILL_FRACTION * mean_size, min(holder_count, int(mean_size))
    ):
        return result
    while True:
        smallest = min(range(group_count), key=lambda g: len(members[g]))
        largest = max(members, key=len)
        if len(largest) - len(members[smallest]) < 2:
            return result
        site = find_majority_site(members[smallest])
        # Prefer a donor of the same site among the groups that are above the mean.
        donors = [
            group
            for group in members
            if len(group) > max(mean_size, len(members[smallest]) + 1)
            and find_majority_site(group) == site
        ]
        donor = max(donors, key=len, default=largest)
        moved = min(donor, key=lambda m: (m.identity.site != site, draw(m, smallest)))
        donor.remove(moved)
        assign(moved, smallest)
