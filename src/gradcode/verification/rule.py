"""The rule by which signatures verify a shard. The only other way is a recomputation."""

from collections import Counter
from collections.abc import Mapping, Set

from gradcode.schema.config import CodingConfig

# By worker: its home group, then its ControlState.former_groups.
GroupHistories = Mapping[str, tuple[int, ...]]


def has_vote(coding: CodingConfig, address_rank: int) -> bool:
    """The workers of one address must be too few to verify a shard, unless one signer suffices."""
    return address_rank < coding.signer_count or coding.signer_count == 1


def is_count_sufficient(coding: CodingConfig, group_count: int) -> bool:
    """Return whether coding.signer_count alone exceeds coding.max_liars in each of the groups."""
    return coding.signer_count > coding.max_liars * group_count


def find_tolerated_index(
    coding: CodingConfig, signers: Set[str], group_histories: GroupHistories
) -> int | None:
    """Return an index of the histories at which no group had more signers than coding.max_liars.

    An index at which a signer had not yet joined is omitted.
    """
    columns = zip(*(group_histories[name] for name in signers), strict=False)
    for groups, index in {groups: index for index, groups in enumerate(columns)}.items():
        if max(Counter(groups).values()) <= coding.max_liars:
            return index
    return None


def is_shard_verified(
    coding: CodingConfig,
    signers: Set[str],
    group_members: Set[str],
    group_histories: GroupHistories,
) -> bool:
    """signers are the workers that signed one and the same summary of the shard.

    They outnumber the largest coalition, the liars of the shard's group, those of one home group,
    and those of one group before each move. So one of them is honest if any of these limits holds.
    The result depends on no timeout, retry or choice of auditor.
    """
    return (
        len(signers) >= coding.signer_count
        and len(signers & group_members) > coding.max_liars
        and find_tolerated_index(coding, signers, group_histories) is None
    )
