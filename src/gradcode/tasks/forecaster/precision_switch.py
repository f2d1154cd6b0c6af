"""The forecaster of a job that started with the arithmetic of revision 3 or earlier."""

import threading
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode.schema.job import JobSpec
from gradcode.schema.job_rules import JobRules
from gradcode.schema.task import BlobReader, FloatArray, GradientPart, WeightsCache
from gradcode.tasks.forecaster.features import ForecastBatch
from gradcode.tasks.forecaster.task import ForecastTask


class _StepBatch(NamedTuple):
    rules: JobRules  # Of the batch's version.
    values: ForecastBatch


class PrecisionSwitchTask(ForecastTask):
    """Delegates each gradient by its version; see JobSpec.first_float32_version."""

    def __init__(self, spec: JobSpec, read_blob: BlobReader) -> None:
        super().__init__(spec, read_blob)
        step_specs = map(spec.get_step_spec, (1, spec.first_float32_version or 1))
        self._tasks = {item.rules: ForecastTask(item, read_blob) for item in step_specs}
        self._thread_state = threading.local()

    def load_batch(self, version: int, shard: int) -> Any:
        rules = self._spec.get_step_spec(version).rules
        return _StepBatch(rules, super().load_batch(version, shard))

    def _select_task(self, batch: _StepBatch) -> ForecastTask:
        self._thread_state.task = task = self._tasks[batch.rules]
        return task

    def compute_gradient(self, weights: FloatArray, batch: Any, gradient: FloatArray) -> float:
        return self._select_task(batch).compute_gradient(weights, batch.values, gradient)

    def compute_gradient_parts(
        self, weights: FloatArray, batch: Any, cache: WeightsCache | None = None
    ) -> tuple[list[GradientPart], float]:
        return self._select_task(batch).compute_gradient_parts(weights, batch.values, cache)

    def get_cancelled_term_rms(self) -> float:
        task: ForecastTask = self._thread_state.task
        return task.get_cancelled_term_rms()

    def add_reference_gradient(
        self, weights: FloatArray, batch: Any, gradient: NDArray[np.float64]
    ) -> None:
        self._tasks[batch.rules].add_reference_gradient(weights, batch.values, gradient)
