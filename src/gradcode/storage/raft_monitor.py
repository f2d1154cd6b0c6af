"""Measures for how long the local etcd member has had a Raft leader but no new commit."""

import time
from contextlib import suppress

from gradcode.storage.entry import Unavailable
from gradcode.storage.ledger import Ledger
from gradcode.storage.progress import RaftStall

RAFT_SAMPLE_INTERVAL_S = 0.25
RECENT_RENEWAL_S = 0.5


class RaftMonitor:
    def __init__(self) -> None:
        self.stall = RaftStall()
        self._last_sample: tuple[str, str] | None = None

    async def add_sample(self, ledger: Ledger | None) -> None:
        """Call this every RAFT_SAMPLE_INTERVAL_S. It counts calls, so a pause is not a stall."""
        sample, stall = None, RaftStall()
        if ledger and time.monotonic() - ledger.renewed_at > RECENT_RENEWAL_S:
            with suppress(Unavailable):
                status = await ledger.client.call("maintenance/status", {})
                if leader_id := status.get("leader"):
                    sample = leader_id, status.get("raftIndex", "")
                if sample and sample == self._last_sample:
                    is_leader = leader_id == status["header"]["member_id"]
                    stall = RaftStall(self.stall.duration_s + RAFT_SAMPLE_INTERVAL_S, is_leader)
        self._last_sample, self.stall = sample, stall
