"""Imported by the fork server. A shard takes SHARD_SECONDS, as on a machine with its own cores."""

import time

from gradcode.training.shard import JobResources

SHARD_SECONDS = 0.15
compute_shard = JobResources.compute_shard


def compute_shard_with_delay(*arguments, **options):
    deadline = time.monotonic() + SHARD_SECONDS
    result = compute_shard(*arguments, **options)
    time.sleep(max(deadline - time.monotonic(), 0))
    return result


JobResources.compute_shard = compute_shard_with_delay
