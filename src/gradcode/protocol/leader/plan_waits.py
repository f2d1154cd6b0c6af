"""Records what the next plan waits for, as `wait` spans."""

from gradcode.common.spans import record_span
from gradcode.schema.trace import PlanCondition


class PlanWaits:
    """The last span before a plan names the condition that released it."""

    def __init__(self) -> None:
        self.condition: PlanCondition | None = None
        self._version, self._started_at = 0, 0.0

    def set_condition(self, version: int, condition: PlanCondition | None, now: float) -> None:
        """The plan of version waits for condition from now on, or for nothing if that is None."""
        if (version, condition) != (self._version, self.condition):
            if self.condition:
                record_span("wait", self._version, self._started_at, now, self.condition)
            self._version, self.condition, self._started_at = version, condition, now
