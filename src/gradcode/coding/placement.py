"""Assignment of shards to the members of a group."""

from collections import Counter
from collections.abc import Sequence
from math import lcm
from random import Random
from typing import Literal


def _place_cyclically(
    members: list[int], shard_count: int, holder_count: int, random: Random | None
) -> list[list[int]]:
    """Return holder lists whose every prefix loads the members equally, to within one shard."""
    size = len(members)
    round_count, remainder = divmod(shard_count, size)
    placement = []
    for _ in range(round_count):
        offsets = random.sample(range(size), holder_count) if random else range(holder_count)
        placement += [[members[(i + offset) % size] for offset in offsets] for i in range(size)]
    # The remaining shards are dealt rank by rank, skipping a member whenever the deal would repeat.
    period = lcm(remainder, size)
    for first in range(remainder):
        turns = range(first, holder_count * remainder, remainder)
        placement.append([members[(turn + turn // period) % size] for turn in turns])
    return placement


def _separate_hosts(placement: list[list[int]], hosts: Sequence[str], holder_count: int) -> None:
    """Give each shard distinct hosts, rank by rank. A swap is preferred, since it keeps loads."""
    loads = [0] * len(hosts)
    used_hosts: list[set[str]] = [set() for _ in placement]
    for rank in range(holder_count):
        for holders in placement:
            loads[holders[rank]] += 1
        for holders, used in zip(placement, used_hosts, strict=True):
            member = holders[rank]
            if hosts[member] not in used:
                continue
            for other, other_used in zip(placement, used_hosts, strict=True):
                if hosts[other[rank]] not in used and hosts[member] not in other_used:
                    holders[rank], other[rank] = other[rank], member
                    break
            else:
                candidates = (index for index, host in enumerate(hosts) if host not in used)
                holders[rank] = min(candidates, key=loads.__getitem__)
                loads[member] -= 1
                loads[holders[rank]] += 1
        for holders, used in zip(placement, used_hosts, strict=True):
            used.add(hosts[holders[rank]])


def place_shards(
    kind: Literal["declustered", "repetition"],
    hosts: Sequence[str],
    shard_count: int,
    holder_count: int,
    seed: int,
) -> list[list[int]]:
    """Return the holders of each shard as indices into hosts, primaries first.

    Declustered holder sets overlap little, which spreads a straggler's shards over the group.
    Repetition splits the members into blocks of at least holder_count that share their shards.
    If there are holder_count distinct hosts, each shard's holders are on distinct hosts.
    """
    member_count = len(hosts)
    if member_count == 0:
        return [[] for _ in range(shard_count)]
    holder_count = min(holder_count, member_count)
    random = Random(seed)
    members = random.sample(range(member_count), member_count)
    if kind == "declustered":
        placement = _place_cyclically(members, shard_count, holder_count, random)
    else:
        # Dealing members in order of host gives each block as many hosts as possible.
        members.sort(key=hosts.__getitem__)
        block_count = member_count // holder_count
        shares = Counter(shard % member_count % block_count for shard in range(shard_count))
        placement = []
        for block in range(block_count):
            placement += _place_cyclically(
                members[block::block_count], shares[block], holder_count, None
            )
    if holder_count <= len(set(hosts)) < member_count:
        _separate_hosts(placement, hosts, holder_count)
    return placement
