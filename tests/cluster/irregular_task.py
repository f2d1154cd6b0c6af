"""The forecaster with irregularities that model.arguments selects."""

import time
from pathlib import Path

from gradcode.tasks.forecaster.task import ForecastTask


class IrregularTask(ForecastTask):
    """At `version`: multiplies the gradient's last values, sleeps, or raises on one shard."""

    add_reference_gradient = compute_gradient_parts = None  # These lack the irregularities.

    def __init__(self, spec, read_blob):
        super().__init__(spec, read_blob)
        self.arguments = spec.config.model.arguments

    def create_weights(self):
        while "gate_file" in self.arguments and Path(self.arguments["gate_file"]).exists():
            time.sleep(0.01)
        return super().create_weights()

    def load_batch(self, version, shard):
        time.sleep(self.arguments.get("load_seconds", 0))
        return super().load_batch(version, shard), version, shard

    def compute_gradient(self, weights, batch, gradient):
        batch, version, shard = batch
        loss = super().compute_gradient(weights, batch, gradient)
        if version == self.arguments.get("version"):
            if shard == self.arguments.get("failing_shard"):
                raise ArithmeticError("the model's own failure")
            gradient[-self.arguments.get("value_count", 0) :] *= self.arguments.get("factor", 1)
            time.sleep(self.arguments.get("sleep_seconds", 0) * (shard == 0))
        return loss
