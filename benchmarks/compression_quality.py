"""Train the forecaster in one process and report its validation WAPE and wraparound rate.

`--prime 0` is the float32 baseline: the same batches and optimizer, with an exact gradient and an
exact update. Each run prints one JSON line.
"""

import argparse
import json
import tempfile
from pathlib import Path

import msgspec
import numpy as np

from gradcode.common.parallel import set_thread_count
from gradcode.schema.config import JobConfig
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.tasks.validation import WINDOW_PREFIX
from gradcode.training import chain
from gradcode.training.numerics import Numerics
from gradcode.training.step_settings import compute_region_step


class ObservedNumerics(Numerics):
    """Keeps the group sums of the last attempt at a step."""

    def quantize(self, gradient, version, shard, scales):
        if shard == 0:
            self.sums = np.zeros((self.spec.group_count, self.layout.padded_length), np.int32)
        quantized = super().quantize(gradient, version, shard, scales)
        self.sums[shard // self.spec.shards_per_group] += quantized.values
        return quantized

    def measure_peaks(self, state, scales):
        """Return each segment's largest lifted magnitude, as a fraction of a residue's range."""
        peaks = 0
        for group, values in enumerate(self.sums):
            reference = self.get_reference(state, group, scales)
            magnitudes = np.abs(values if reference is None else values - reference)
            peaks = np.maximum(peaks, np.maximum.reduceat(magnitudes, self.layout.offsets[:-1]))
        return peaks / (self.spec.code.prime // 2)


def train_float32(spec, task):
    config, weights = spec.config.training, task.create_weights().copy()
    shard_gradient, first, second = (np.zeros_like(weights) for _ in range(3))
    for version in range(1, config.steps + 1):
        gradient = np.zeros_like(weights)
        for shard in range(spec.shard_count):
            task.compute_gradient(weights, task.load_batch(version, shard), shard_gradient)
            gradient += shard_gradient
        step = compute_region_step(spec, spec.inputs.regions[0], version)
        if step.is_adam:
            first += (1 - step.first_decay) * (gradient - first)
            second += (1 - step.second_decay) * (gradient * gradient - second)
            gradient = first / (np.sqrt(second) + step.epsilon)
        weights -= step.learning_rate * gradient
    return weights, {}


def train_compressed(spec, task):
    numerics = ObservedNumerics(spec)
    checkpoint = chain.create_checkpoint(numerics, task)
    wraps, rescaled_steps, peaks, relative_errors, bound_fractions = {}, [], [], [], []
    for version in range(1, spec.config.training.steps + 1):
        payload, _, true_gradient = chain.compute_step(numerics, task, checkpoint)
        scales = payload.scales
        if (scales != numerics.get_scales(checkpoint.state, checkpoint.previous_ratios)).any():
            rescaled_steps.append(version)
        peaks.append(numerics.measure_peaks(checkpoint.state, scales))
        if peaks[-1].max() > 1:
            wraps[version] = np.flatnonzero(peaks[-1] > 1).tolist()
        errors = numerics.measure_errors(payload.total, version, scales, true_gradient)
        relative_errors.append(np.sqrt(np.sum(errors**2) / np.sum(true_gradient**2)))
        bound_fractions.append((errors / numerics.compute_error_bounds(scales)).max())
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    return checkpoint.state.weights, {
        "wrapped_segments_by_step": wraps,
        "rescaled_steps": rescaled_steps,
        "peak_p50_p99_max": np.percentile(np.max(peaks, axis=1), [50, 99, 100]).round(2).tolist(),
        "relative_error_p50": round(np.median(relative_errors), 5),
        "relative_error_last": round(np.median(relative_errors[-10:]), 5),
        "bound_fraction_max": round(max(bound_fractions), 3),
    }


def create_job(arguments, directory):
    settings = {
        "seed": arguments.seed,
        "data": {"path": arguments.data},
        "model": {"parameters": arguments.parameters},
        "training": arguments.training,
        "coding": {
            "shards": arguments.groups * arguments.shards_per_group,
            "shards_per_group": arguments.shards_per_group,
        },
        "compression": {
            "prime": arguments.prime or None,
            "reference": arguments.reference,
            "bit_budget": 16,
            "update_bits": arguments.update_bits,
        },
    }
    config = msgspec.convert(settings, JobConfig)
    inputs = prepare_inputs(config, directory)
    spec = create_job_spec("quality", config, inputs, 16 * arguments.groups)
    return spec, create_task(spec, open_input_reader(inputs))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", help="a table or a prepared dataset (default: synthetic)")
    parser.add_argument("--prime", type=int, default=251)
    parser.add_argument("--update-bits", type=int, choices=[2, 4])
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--shards-per-group", type=int, default=4)
    parser.add_argument("--parameters", type=int, default=2_000_000)
    parser.add_argument("--reference", choices=["none", "diana"], default="none")
    parser.add_argument("--training", type=json.loads, default={}, help="[training] keys as JSON")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=1)
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    set_thread_count(arguments.threads)
    with tempfile.TemporaryDirectory() as directory:
        spec, task = create_job(arguments, Path(directory))
        weights, report = (train_compressed if arguments.prime else train_float32)(spec, task)
        values = task.evaluate(weights)
    metrics = {key: round(values[key], 5) for key in values if not key.startswith(WINDOW_PREFIX)}
    print(json.dumps(vars(arguments) | {"shard_count": spec.shard_count} | report | metrics))


if __name__ == "__main__":
    main()
