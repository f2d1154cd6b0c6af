"""Passes the measured step time to later leaders (journal/design/inherited-timings.md)."""

from collections.abc import Mapping

import msgspec

from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.health.lateness import INITIAL_STEP_SECONDS
from gradcode.schema.records import JobRecord

NOTE_KEY = "timings"
MIN_RELATIVE_CHANGE = 0.25


class StoredTimings(msgspec.Struct, frozen=True):
    submission: tuple[str, float | None]  # JobRecord's job_id and submitted_at.
    step_seconds: float


class TimingNote:
    """A lost write only leaves the next leader with an older estimate."""

    def __init__(
        self, environment: LeaderEnvironment, job: JobRecord, notes: Mapping[str, bytes]
    ) -> None:
        self._environment, self._submission = environment, (job.spec.job_id, job.submitted_at)
        self.step_seconds = 0.0  # 0 until a leader of this submission has measured a step.
        self._is_writing = False
        if data := notes.get(NOTE_KEY):
            stored = msgspec.msgpack.decode(data, type=StoredTimings)
            if stored.submission == self._submission:
                self.step_seconds = stored.step_seconds

    def record_step_seconds(self, median_seconds: float) -> None:
        seconds = max(median_seconds, INITIAL_STEP_SECONDS)
        is_changed = abs(seconds - self.step_seconds) > MIN_RELATIVE_CHANGE * self.step_seconds
        if is_changed and not self._is_writing:
            self.step_seconds, self._is_writing = seconds, True
            note = msgspec.msgpack.encode(StoredTimings(self._submission, seconds))
            self._environment.save_note(NOTE_KEY, note, self._finish_write)

    def _finish_write(self) -> None:
        self._is_writing = False
