"""The versions in which each shard is compared with its halves. This imports no PyTorch."""

CHECKED_VERSIONS = (4, 8, 16, 32, 64)  # Also each multiple of the last, and the job's last version.


def is_checked_version(version: int, step_count: int) -> bool:
    return version in (*CHECKED_VERSIONS, step_count) or version % CHECKED_VERSIONS[-1] == 0
