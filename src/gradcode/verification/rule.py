"""The rule that decides whether a shard is verified. No other way leads to a save."""

from collections.abc import Set

from gradcode.schema.config import CodingConfig


def is_shard_verified(
    coding: CodingConfig, signers: Set[str], group_members: Set[str], is_recomputed: bool
) -> bool:
    """signers are the workers that signed one and the same summary of the shard.

    They outnumber the largest coalition, so one of them is honest. The result depends on no
    timeout, retry or choice of auditor.
    """
    return is_recomputed or (
        len(signers) >= coding.signer_count and len(signers & group_members) > coding.max_liars
    )
