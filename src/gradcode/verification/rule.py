"""The rule by which signatures verify a shard. The only other way is a recomputation."""

from collections import Counter
from collections.abc import Mapping, Set

from gradcode.schema.config import CodingConfig


def has_vote(coding: CodingConfig, address_rank: int) -> bool:
    """The workers of one address must be too few to verify a shard, unless one signer suffices."""
    return address_rank < coding.signer_count or coding.signer_count == 1


def is_count_sufficient(coding: CodingConfig, group_count: int) -> bool:
    """Return whether coding.signer_count alone exceeds coding.max_liars in each of the groups."""
    return coding.signer_count > coding.max_liars * group_count


def is_shard_verified(
    coding: CodingConfig,
    signers: Set[str],
    group_members: Set[str],
    home_groups: Mapping[str, int],
) -> bool:
    """signers are the workers that signed one and the same summary of the shard.

    They outnumber the largest coalition, the liars of the shard's group, and those of one home
    group. So one of them is honest if any of these three limits holds. The result depends on no
    timeout, retry or choice of auditor.
    """
    return (
        len(signers) >= coding.signer_count
        and len(signers & group_members) > coding.max_liars
        and max(Counter(home_groups[name] for name in signers).values()) > coding.max_liars
    )
