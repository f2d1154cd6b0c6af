"""Compare the models that gradcode and plain PyTorch train with the same optimizer and batches.

gradcode runs in one process, which gives the digests of a cluster, and its export is evaluated.
With --cluster it runs as `gradcode train`.
Every metric is an error. It passes if gradcode's mean over the seeds exceeds PyTorch's by at most
3%, or by at most the range of PyTorch's seeds. The exit status is 1 if a metric fails.

Each file in parity_models/ has a dictionary CASES. The case NAME has a factory create_NAME(seed)
and these keys:

    steps, learning_rate, batch_size (default 256)
    training      further settings of the job's training section
    heads         metric name -> function of the validation outputs and targets
    untouched     parameter name -> the rows that no sample touches; they must not change
    reports_loss  also compare the validation loss, which depends on the loss's own parameters
"""

import argparse
import json
import multiprocessing
import runpy
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import torch

import gradcode.tasks.pytorch.inputs  # noqa: F401  Selects PyTorch's kernels before the first operator.
from gradcode.common.hashing import derive_seed
from gradcode.common.parallel import set_thread_count
from gradcode.job_file import load_job_config
from gradcode.schema.job import create_job_spec
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_local_task, prepare_inputs
from gradcode.torch import read_state_dict
from gradcode.training import chain
from gradcode.training.numerics import Numerics

MODEL_DIRECTORY = Path(__file__).with_name("parity_models")
RELATIVE_TOLERANCE = 0.03


def load_cases():
    cases = {}
    for path in sorted(MODEL_DIRECTORY.glob("*.py")):
        namespace = runpy.run_path(str(path))
        for name, case in namespace["CASES"].items():
            factory = namespace[f"create_{name}"]
            cases[name] = {"batch_size": 256, "path": path, "factory": factory} | case
    return cases


def list_settings(name, case, seed, options):
    return [
        f"seed={seed}",
        f'model.factory="{case["path"]}:create_{name}"',
        f"model.arguments={{seed={seed}}}",
        *(f"training.{key}={case[key]}" for key in ("steps", "batch_size", "learning_rate")),
        *(f"training.{key}={value!r}" for key, value in case.get("training", {}).items()),
        *options.set,
    ]


def train_on_cluster(settings, worker_count, directory):
    """Write the export to directory / "model", and return the job's validation loss."""
    command = [sys.executable, "-m", "gradcode", "train", f"--output-dir={directory}"]
    command += [f"--workers={worker_count}", *(f"--set={setting}" for setting in settings)]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"gradcode train exited with {result.returncode}: {result.stderr}")
    return json.loads((directory / "summary.json").read_text())["validation_loss"]


def train_in_process(spec, directory):
    """Write the export to directory / "model", and return the job's validation loss."""
    task, numerics = create_local_task(spec, open_input_reader(spec.inputs)), Numerics(spec)
    checkpoint = chain.create_checkpoint(numerics, task)
    for _ in range(spec.config.training.steps):
        payload = chain.compute_step(numerics, task, checkpoint).payload
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    task.export(checkpoint.state.weights, directory / "model")
    return task.evaluate(checkpoint.state.weights)["validation_loss"]


def draw_indices(spec, version, row_count):
    """Return the rows of the job's batch, so that the two runs of a seed share their noise."""
    parts = []
    for shard in range(spec.shard_count):
        generator = np.random.PCG64(derive_seed("batch", spec.config.seed, version, shard))
        parts.append(generator.random_raw(spec.get_sample_count(shard)) % np.uint64(row_count))
    return torch.from_numpy(np.concatenate(parts).astype(np.int64))


def train_with_pytorch(spec, model, loss, dataset):
    config = spec.config.training
    parameters = [*model.parameters(), *(loss.parameters() if hasattr(loss, "parameters") else [])]
    if config.optimizer == "sgd":
        optimizer = torch.optim.SGD(parameters, momentum=config.momentum)
    else:
        optimizer = torch.optim.AdamW(parameters, betas=(0.9, 0.99), weight_decay=spec.weight_decay)
    corners = [0, config.warmup_steps, config.warmup_steps + config.decay_steps]
    for version in range(1, config.steps + 1):
        rate_fraction = float(np.interp(version, corners, [0, 1, 0.1]))
        optimizer.param_groups[0]["lr"] = config.learning_rate * rate_fraction
        *inputs, targets = dataset[draw_indices(spec, version, len(dataset))]
        optimizer.zero_grad()
        loss(model(*inputs), targets).backward()
        if config.max_gradient_norm:
            torch.nn.utils.clip_grad_norm_(parameters, config.max_gradient_norm)
        optimizer.step()


@torch.no_grad()
def measure_model(case, model, initial_state, validation):
    *inputs, targets = validation.tensors
    outputs, state = model.eval()(*inputs), model.state_dict()
    metrics = {name: float(measure(outputs, targets)) for name, measure in case["heads"].items()}
    if "untouched" in case:
        metrics["untouched weights that changed"] = sum(
            int((state[name][rows] != initial_state[name][rows]).sum())
            for name, rows in case["untouched"].items()
        )
    return metrics


def run_seed(name, seed, options):
    """Return the metrics of plain PyTorch and those of gradcode."""
    set_thread_count(1)
    torch.set_num_threads(1)
    case = load_cases()[name]
    exported_model = case["factory"](seed)[0]
    initial_state = {key: value.clone() for key, value in exported_model.state_dict().items()}
    settings = list_settings(name, case, seed, options)
    config = load_job_config(None, settings)
    with tempfile.TemporaryDirectory() as temporary_path:
        inputs, directory = Path(temporary_path, "inputs"), Path(temporary_path, "run")
        spec = create_job_spec("parity", config, prepare_inputs(config, inputs), options.workers)
        if options.cluster:
            validation_loss = train_on_cluster(settings, options.workers, directory)
        else:
            validation_loss = train_in_process(spec, directory)
        exported_model.load_state_dict(read_state_dict(directory / "model"))
    model, loss, dataset, validation = case["factory"](seed)
    train_with_pytorch(spec, model, loss, dataset)
    expected = measure_model(case, model, initial_state, validation)
    actual = measure_model(case, exported_model, initial_state, validation)
    if case.get("reports_loss"):
        *inputs, targets = validation.tensors
        expected["loss"], actual["loss"] = loss(model(*inputs), targets).item(), validation_loss
    return expected, actual


def is_within_tolerance(expected_values, actual_values):
    expected_mean = statistics.fmean(expected_values)
    spread = max(expected_values) - min(expected_values)
    tolerance = max(RELATIVE_TOLERANCE * abs(expected_mean), spread)
    return statistics.fmean(actual_values) <= expected_mean + tolerance


def format_values(values):
    return f"{statistics.fmean(values):.4g} ({min(values):.4g} to {max(values):.4g})"


def parse_arguments(case_names):
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", help=f"default: all of {', '.join(case_names)}")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--workers", type=int, default=16, help="determines the shards")
    parser.add_argument("--cluster", action="store_true", help="run `gradcode train`")
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    if unknown_names := set(options.cases) - set(case_names):
        parser.error(f"unknown cases: {', '.join(sorted(unknown_names))}")
    return options


def main():
    case_names = list(load_cases())
    options, failure_count = parse_arguments(case_names), 0
    print("| Model | Metric | PyTorch | gradcode | Parity |\n| --- | --- | --- | --- | --- |")
    with ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as executor:
        futures = {
            name: [executor.submit(run_seed, name, seed, options) for seed in options.seeds]
            for name in options.cases or case_names
        }
        for name, runs in futures.items():
            if error := next(filter(None, (run.exception() for run in runs)), None):
                print(f"| `{name}` | {type(error).__name__}: {error} | | | **no** |", flush=True)
                failure_count += 1
                continue
            for metric in runs[0].result()[0]:
                columns = [[run.result()[side][metric] for run in runs] for side in range(2)]
                has_parity = is_within_tolerance(*columns)
                failure_count += not has_parity
                cells = [f"`{name}`", metric, *map(format_values, columns)]
                print("|", " | ".join([*cells, "yes" if has_parity else "**no**"]), "|", flush=True)
    print(f"failed metrics: {failure_count}")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
