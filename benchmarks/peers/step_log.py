"""The time and loss of each step, in a file that survives restarts."""

import json
import time
from pathlib import Path

import numpy as np

# DDP rebuilds its buckets in the second step, and the first steps fill the caches.
WARMUP_STEPS = 3


class StepLog:
    def __init__(self, path: Path) -> None:
        self._path = path
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        self.steps = [json.loads(line) for line in lines]

    def append_step(self, version: int, loss: float) -> None:
        """Record version, unless it was reached before: a repeated step is no progress."""
        if not self.steps or version > self.steps[-1]["version"]:
            self.steps.append({"version": version, "time": time.time(), "loss": loss})
            with self._path.open("a") as file:
                file.write(json.dumps(self.steps[-1]) + "\n")

    def get_measured_seconds(self) -> float:
        """Return the time since the end of the warm-up, or 0 before it."""
        measured = self.steps[WARMUP_STEPS - 1 :]
        return time.time() - measured[0]["time"] if measured else 0.0

    def compute_statistics(self) -> dict[str, float]:
        """Return the figures after the warm-up, named as in gradcode's summary.json."""
        intervals = np.diff([step["time"] for step in self.steps[WARMUP_STEPS - 1 :]])
        return {
            "seconds_per_step": intervals.mean(),
            "saved_version": self.steps[-1]["version"],
            "steps_per_hour": 3600 / intervals.mean(),
            "step_seconds_p50": np.quantile(intervals, 0.5),
            "step_seconds_p99": np.quantile(intervals, 0.99),
            "step_seconds_max": intervals.max(),
            "first_loss": self.steps[0]["loss"],
            "last_loss": self.steps[-1]["loss"],
        }
