"""Measure what the DIANA reference gains on non-IID least squares.

Each shard pulls the weights toward its own target, so group sums stay large at the optimum while
the full gradient vanishes. The figure is the RMS distance from the optimum after the last step.
"""

import argparse
import itertools

import msgspec
import numpy as np

from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.training import chain
from gradcode.training.numerics import Numerics

PARAMETER_COUNT = 16384


class LeastSquaresTask:
    def __init__(self, spec, sampling_noise):
        rng = np.random.default_rng(0)
        group_targets = rng.standard_normal((spec.group_count, PARAMETER_COUNT))
        shard_offsets = rng.standard_normal((spec.shard_count, PARAMETER_COUNT))
        self.targets = np.repeat(group_targets, spec.shards_per_group, axis=0) + shard_offsets
        self.curvatures = rng.uniform(0.2, 1, PARAMETER_COUNT) / spec.shard_count
        self.sampling_noise = sampling_noise

    def create_weights(self):
        return np.zeros(PARAMETER_COUNT, np.float32)

    def load_batch(self, version, shard):
        noise = np.random.default_rng([version, shard]).standard_normal(PARAMETER_COUNT)
        return self.targets[shard] + self.sampling_noise * noise

    def compute_gradient(self, weights, batch, gradient):
        gradient[:] = self.curvatures * (weights - batch)
        return float(np.sum(gradient * (weights - batch))) / 2


def measure_distance(optimizer, sampling_noise, prime, reference, step_count):
    """Return the final RMS distance from the optimum, and the final scale."""
    learning_rate = {"sgd": 1.0, "adam": 0.1}[optimizer]
    settings = {
        "model": {"precision": "float32"},
        "training": {"optimizer": optimizer, "learning_rate": learning_rate},
        "coding": {"shards": 16},
        "compression": {"prime": prime, "reference": reference, "bit_budget": 16},
    }
    inputs = JobInputs("", (Region("dense", PARAMETER_COUNT),), "")
    numerics = Numerics(create_job_spec("", msgspec.convert(settings, JobConfig), inputs, 64))
    task = LeastSquaresTask(numerics.spec, sampling_noise)
    checkpoint = chain.create_checkpoint(numerics, task)
    for _ in range(step_count):
        payload = chain.compute_step(numerics, task, checkpoint).payload
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    errors = checkpoint.state.weights - task.targets.mean(axis=0)
    return np.sqrt(np.mean(errors**2)), payload.scales[0]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=200)
    step_count = parser.parse_args().steps
    print("optimizer  noise  prime  reference   distance      scale")
    for case in itertools.product(["sgd", "adam"], [0, 1], [61, 251], ["none", "diana"]):
        print("{:9}{:7}{:7}  {:9}".format(*case), end="")
        print("{:11.2e}{:11.2e}".format(*measure_distance(*case, step_count)))


if __name__ == "__main__":
    main()
