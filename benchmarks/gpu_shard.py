"""Compare a forecaster's shards on a GPU with the CPU's, and time them against PyTorch.

The defaults are a shard of the 200M-parameter job on 480 workers. It needs the extra `cuda`, and a
PyTorch with CUDA, whose Adam also trains the weights. The exit status is 1 if a bit differs.
"""

import argparse
import sys
import tempfile
import time
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np
import torch
from msgspec.structs import replace
from shard_cpu_time import choose_scales, measure_densities

from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.gpu.selection import create_worker_backend, open_device
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.forecaster.network import EMBEDDING_MULTIPLIER
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.training.backend import ShardRequest
from gradcode.training.shard import JobResources
from gradcode.verification.summary import summarize_shard

KEY = bytes(range(32))
BATCH_COUNT, REPEAT_COUNT = 8, 24
SLICE_SEGMENT_COUNT = 8


def report_time(name, function):
    """Time function(index), after one call for each batch."""
    times = []
    for index in range(BATCH_COUNT + REPEAT_COUNT):
        start = time.perf_counter()
        function(index % BATCH_COUNT)
        torch.cuda.synchronize()
        times.append(1000 * (time.perf_counter() - start))
    times = times[BATCH_COUNT:]
    print(f"  {name}: {np.median(times):.2f} ms ({min(times):.2f}-{max(times):.2f})")


class TorchForecaster:
    """The same network and loss, without ties or quantization."""

    def __init__(self, job, weights):
        self.network, self.batch_size = job.task.network, job.spec.batch_size
        self.matrices = {
            name: torch.tensor(matrix, device="cuda", requires_grad=True)
            for name, matrix in self.network.split_weights(weights).items()
        }
        self.quantiles = torch.tensor(self.network.architecture.quantiles, device="cuda")

    def compute_gradient(self, batch, uses_autocast=False):
        network, matrices = self.network, self.matrices
        features, series, targets, has_target = (
            torch.from_numpy(array).cuda()
            for array in (batch.features, batch.series, batch.targets, batch.has_target)
        )
        with torch.autocast("cuda", torch.bfloat16, uses_autocast):
            embeddings = matrices["embedding"][series] * EMBEDDING_MULTIPLIER
            inputs = torch.cat([features, embeddings], 1) * network.input_multiplier
            state = inputs @ matrices["input"]
            for block in range(network.architecture.block_count):
                hidden = (state @ matrices[f"block{block}.up"] * network.block_multiplier).relu()
                state = hidden @ matrices[f"block{block}.down"] + state
            outputs = state @ matrices["output"] * network.output_multiplier
        errors = outputs.float().view(*targets.shape, -1) - targets[..., None]
        losses = ((errors > 0).float() - self.quantiles) * errors * has_target[..., None]
        for matrix in matrices.values():
            matrix.grad = None
        (losses.sum() / (self.batch_size * outputs.shape[1])).backward()

    def train_weights(self, job, step_count):
        optimizer = torch.optim.Adam(self.matrices.values(), job.spec.config.training.learning_rate)
        for version in range(1, step_count + 1):
            self.compute_gradient(job.task.load_batch(version, 0))
            optimizer.step()
        return torch.cat([item.detach().flatten() for item in self.matrices.values()]).cpu().numpy()


def count_differences(cpu_job, gpu_job, weights, scales, shard_count):
    counts, jobs = Counter(), (cpu_job, gpu_job)
    for shard in range(shard_count):
        expected, actual = (job.compute_gradient(weights, 1, shard)[0] for job in jobs)
        counts["gradient"] += np.count_nonzero(actual.view(np.uint32) != expected.view(np.uint32))
        expected, actual = (job.compute_shard(weights, 1, shard, scales) for job in jobs)
        counts["integers"] += np.count_nonzero(actual.quantized.values != expected.quantized.values)
        summaries = {summarize_shard(cpu_job.layout, KEY, item) for item in (actual, expected)}
        counts["summaries"] += len(summaries) - 1
    print(f"  differences in {shard_count} shards:", {key: int(counts[key]) for key in counts})
    return counts.total()


def report_kernels(compute_shard):
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profile:
        for index in range(BATCH_COUNT):
            compute_shard(index)
    for event in sorted(profile.key_averages(), key=lambda event: -event.device_time_total):
        if milliseconds := event.device_time_total / 1000 / BATCH_COUNT:
            name = event.key.partition("(")[0]
            print(f"    {milliseconds:.3f} ms in {event.count / BATCH_COUNT:g} calls: {name}")


def report_times(job, model, weights, scales):
    batches = [job.task.load_batch(version, 0) for version in range(1, BATCH_COUNT + 1)]
    layout, weights_cache = job.layout, {}

    def compute_shard(index, cache=weights_cache):
        request = ShardRequest(weights, cache, batches[index], index + 1, 0, scales, None)
        return job.backend.compute_shard(request)

    def download_slices(index):
        for segments in layout.split_slices(-(-layout.segment_count // SLICE_SEGMENT_COUNT)):
            result.quantized.gather_segments(layout, segments)

    result = compute_shard(0)
    report_time("shard", compute_shard)
    report_time("shard with an upload of the weights", lambda index: compute_shard(index, {}))
    report_time("fingerprints", lambda index: summarize_shard(layout, KEY, result))
    report_time("download of the integers", download_slices)
    for name, uses_autocast in ("float32", False), ("bfloat16 autocast", True):
        compute_gradient = partial(model.compute_gradient, uses_autocast=uses_autocast)
        report_time(f"PyTorch, {name}", lambda index, call=compute_gradient: call(batches[index]))
    compute_shard(0)
    report_kernels(compute_shard)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=200_000_000)
    parser.add_argument("--samples", type=int, default=273, help="of one shard")
    parser.add_argument("--steps", type=int, default=300, help="that train the weights")
    parser.add_argument("--shards", type=int, default=2, help="to compare with the CPU's")
    arguments = parser.parse_args()
    set_thread_count(get_core_count())
    config = load_job_config(None, [f"model.parameters={arguments.parameters}"])
    with tempfile.TemporaryDirectory() as directory:
        spec = create_job_spec("shard", config, prepare_inputs(config, Path(directory)), 16)
        training = replace(spec.config.training, batch_size=spec.shard_count * arguments.samples)
        spec = replace(spec, config=replace(spec.config, training=training))
        task = create_task(spec, open_input_reader(spec.inputs))
        cpu_job, gpu_job = (
            JobResources(spec, task, partial(create_worker_backend, device))
            for device in ("cpu", "cuda")
        )
        weights, difference_count = task.create_weights(), 0
        model = TorchForecaster(gpu_job, weights)
        print(f"{open_device().name}, {len(weights):,} parameters, {arguments.samples} samples")
        for step_count in 0, arguments.steps:
            weights = model.train_weights(gpu_job, step_count)
            print(f"After {step_count} steps, active units {measure_densities(task, weights)}")
            scales = choose_scales(cpu_job.layout, gpu_job.compute_gradient(weights, 1, 0)[0])
            difference_count += count_differences(
                cpu_job, gpu_job, weights, scales, arguments.shards
            )
        report_times(gpu_job, model, weights, scales)
    return 1 if difference_count else 0


if __name__ == "__main__":
    sys.exit(main())
