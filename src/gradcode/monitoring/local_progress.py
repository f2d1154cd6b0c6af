"""What a coordinator's own log shows about the running job, for a page without a leader."""

from typing import TYPE_CHECKING, NamedTuple

from gradcode.jobs.reader import decode_entry
from gradcode.jobs.timeline import READ_BATCH_SIZE, TimelineEntry
from gradcode.schema.records import CONTROL_STREAM, TIMELINE_SUFFIX, ControlState, JobRecord

if TYPE_CHECKING:
    from gradcode.storage.replica import Replica


class LocalProgress(NamedTuple):
    job: JobRecord
    version: int  # The last one in the local log, which may be behind the other replicas.
    is_deadline_at_risk: bool


class LocalProgressReader:
    """Reads each entry of the job's timeline once."""

    def __init__(self, replica: "Replica") -> None:
        self._replica = replica
        self._stream, self._index, self._is_deadline_at_risk = "", 0, False

    async def read_progress(self) -> LocalProgress | None:
        """Return None unless the local log has a running job."""
        head = self._replica.get_local_head(CONTROL_STREAM)
        job = decode_entry(head, ControlState).job if head else None
        if job is None or job.state != "running":
            return None
        if job.deadline is not None:
            await self._read_timeline(job.spec.job_id + TIMELINE_SUFFIX)
        is_at_risk = job.deadline is not None and self._is_deadline_at_risk
        return LocalProgress(job, self._get_last_index(job.spec.job_id), is_at_risk)

    def _get_last_index(self, stream: str) -> int:
        head = self._replica.get_local_head(stream)
        return head.index if head else 0

    async def _read_timeline(self, stream: str) -> None:
        last_index = self._get_last_index(stream)
        if stream != self._stream or last_index < self._index:
            self._stream, self._index, self._is_deadline_at_risk = stream, 0, False
        for first in range(self._index + 1, last_index + 1, READ_BATCH_SIZE):
            last = min(first + READ_BATCH_SIZE - 1, last_index)
            for entry in await self._replica.read_entries(stream, first, last):
                if (value := decode_entry(entry, TimelineEntry).is_deadline_at_risk) is not None:
                    self._is_deadline_at_risk = value
            self._index = last
