"""Train the forecaster in one process and compare its steps with the float64 gradient.

Prints one JSON line. A segment ratio is a segment's error over its bound. Besides the
evenly spaced versions, it compares each one whose scales are unusually fine for its gradient.
"""

import argparse
import json
import tempfile
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from gradcode.common.parallel import set_thread_count
from gradcode.compression.quantizer import measure_energies
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training import chain
from gradcode.training.numerics import Numerics

MAXIMUM_DECAY = 0.99  # Per step, of the running maximum of a segment's mean squared integer.


def measure_version(numerics, task, state, result):
    payload = result.payload
    reference = chain.compute_reference_gradient(numerics, task, state)
    errors = numerics.measure_errors(payload.total, state.version + 1, payload.scales, reference)
    kernel_error = np.linalg.norm(result.unquantized_gradient - reference)
    return {
        "segment_ratio": np.max(errors / numerics.compute_error_bounds(payload.scales)),
        "kernel_error": kernel_error / np.linalg.norm(reference),
    }


def measure_run(spec, task, sample_count):
    numerics, step_count = Numerics(spec), spec.config.training.steps
    checkpoint = chain.create_checkpoint(numerics, task)
    sampled_versions = set(np.linspace(1, step_count, sample_count).round().tolist())
    samples, bound_fractions, refined_versions = [], [], []
    max_mean_square = overflow_count = 0
    for version in range(1, step_count + 1):
        result = chain.compute_step(numerics, task, checkpoint)
        scales = result.payload.scales
        predicted_scales = numerics.get_scales(checkpoint.state, checkpoint.previous_ratios)
        overflow_count += bool((scales > predicted_scales).any())
        if (scales < predicted_scales).any():
            refined_versions.append(version)
        bound = np.linalg.norm(numerics.compute_error_bounds(scales))
        bound_fractions.append(bound / np.linalg.norm(result.unquantized_gradient))
        energies = measure_energies(numerics.layout, result.payload.total)
        mean_square = np.max(energies / numerics.layout.lengths)
        max_mean_square = max(MAXIMUM_DECAY * max_mean_square, mean_square)
        if version in sampled_versions or mean_square == max_mean_square:
            samples.append(measure_version(numerics, task, checkpoint.state, result))
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, result.payload)
    columns = {name: np.array([sample[name] for sample in samples]) for name in samples[0]}
    columns["bound_over_norm"] = np.array(bound_fractions)
    return {
        "refined_versions": refined_versions,
        "versions_over_bound": int(np.sum(columns["segment_ratio"] > 1)),
        "compared_version_count": len(samples),
        "overflow_count": overflow_count,
    } | {
        f"{name}_median_max": np.percentile(values, [50, 100]).round(5).tolist()
        for name, values in columns.items()
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="*", metavar="KEY=VALUE", help="job configuration")
    parser.add_argument("--samples", type=int, default=40, help="versions to compare")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--revision", type=int, default=JOB_REVISION, help="of the job")
    arguments = parser.parse_args()
    set_thread_count(arguments.threads)
    config = load_job_config(None, arguments.settings)
    with tempfile.TemporaryDirectory() as directory:
        inputs = prepare_inputs(config, Path(directory), arguments.revision)
        spec = create_job_spec("bound", config, inputs, arguments.workers)
        spec = replace(spec, revision=arguments.revision)
        report = measure_run(spec, create_task(spec, open_input_reader(inputs)), arguments.samples)
    print(json.dumps({"settings": arguments.settings} | report))


if __name__ == "__main__":
    main()
