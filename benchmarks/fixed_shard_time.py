"""Imported by the fork server of fleet_changes.py: every node computes as on its own machine."""

import os
from typing import Any

from gradcode.common.parallel import get_cancellation, raise_if_cancelled
from gradcode.protocol.evidence import recomputer
from gradcode.training.shard import JobResources

SHARD_SECONDS = float(os.environ["FIXED_SHARD_SECONDS"])
compute_without_delay = JobResources.compute_shard


def compute_shard(*arguments: Any, **options: Any) -> Any:
    get_cancellation().wait(SHARD_SECONDS)
    raise_if_cancelled()
    return compute_without_delay(*arguments, **options)


setattr(JobResources, "compute_shard", compute_shard)  # noqa: B010
# The leader recomputes one shard at a time, as it does above 32M parameters.
recomputer.MAX_CONCURRENT_VECTOR_BYTES = 0
