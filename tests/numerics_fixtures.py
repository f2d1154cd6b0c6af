"""A job specification and a least-squares task for tests of the step arithmetic."""

import msgspec
import numpy as np

from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, JobSpec, Region, choose_code
from gradcode.training.step_builder import StepBuilder

REGIONS = (Region("embedding", 24 * 300, 24), Region("dense", 65536 + 16384 + 777))


def create_spec(
    regions=REGIONS, group_count=2, shards_per_group=4, prime=251, reference="none", **training
):
    compression = {"prime": prime, "reference": reference, "bit_budget": 16}
    config = msgspec.convert({"training": training, "compression": compression}, JobConfig)
    inputs = JobInputs("", tuple(regions), "")
    return JobSpec("job", config, inputs, choose_code(config), group_count, shards_per_group)


def apply_total(numerics, state, total, scales):
    builder = StepBuilder(numerics, state, "parent", scales)
    builder.apply_total(total)
    return builder.finish()


class QuadraticTask:
    """Shard j pulls the weights toward its own target; the optimum is the mean target."""

    def __init__(self, spec):
        rng = np.random.default_rng(0)
        shape = (spec.shard_count, spec.inputs.parameter_count)
        self.targets = rng.standard_normal(shape, np.float32) + np.float32(1)

    def create_weights(self):
        return np.zeros_like(self.targets[0])

    def load_batch(self, version, shard):
        return self.targets[shard]

    def compute_gradient(self, weights, batch, gradient):
        gradient[:] = (weights - batch) / np.float32(len(self.targets))
        return float(np.mean((weights - batch) ** 2)) / len(self.targets)
