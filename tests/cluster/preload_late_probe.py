"""The leader ends its load only once a worker has taken the join test."""

import os
from pathlib import Path

from polling import wait_until

from gradcode.nodes.coordinator import standby

compute_probe = standby.compute_probe


def compute_probe_after_worker(*arguments):
    logs = Path(os.environ["LOG_DIRECTORY"])
    wait_until(lambda: any("joined job" in path.read_text() for path in logs.glob("worker*")))
    return compute_probe(*arguments)


standby.compute_probe = compute_probe_after_worker
