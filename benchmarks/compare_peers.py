"""Compares gradcode with PyTorch DDP and torchft on one machine.

Every system trains the same model on the same batches, with one single-threaded worker per core.
The defaults take about a quarter of an hour. The last line is JSON: speedup_over_best_peer is
gradcode's steps per hour over those of the fastest stock peer with compute stragglers, at the batch
size where that ratio is lowest. Needs `pip install -e '.[peers]'`.
"""

import argparse
import itertools
import json
import shutil
import statistics
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from peers.launch import Run, run_gradcode, run_peer
from peers.roofline import compute_roofline_seconds, measure_gradient_seconds
from peers.variant import has_bfloat16_kernels, parse_variant
from peers.workload import DEFAULT_PARAMETER_COUNT, prepare_job

from gradcode.common.parallel import get_core_count
from gradcode.job_file import load_job_config

GRADCODE_SETTINGS = {
    "gradcode": [],
    "gradcode-untrusted": ["coding.trusted_audits=false"],
    "gradcode-unprotected": ["coding.max_liars=0", "coding.audits=0"],
}
DEFAULT_PEERS = ["ddp", "ddp-fp16", "torchft", "ddp-kernel"]
# Also run by default if the CPU has bfloat16 kernels.
AUTOCAST_PEERS = ["ddp-autocast", "ddp-autocast-fp16", "ddp-autocast-bf16"]
STRAGGLER_KIND_BY_CASE = {
    "clean": None,
    "slow_compute": "slow_compute",
    "slow_reply": "slow_reply",
    "preemption": "slow_compute",
}
# Added to the roofline to choose the number of steps of a gradcode run.
EXPECTED_OVERHEAD_SECONDS = 0.15
HEADING = "samples case         system               steps/h  p50 s p99/p50  max s x roofline"

Result = dict[str, Any]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--systems",
        nargs="+",
        type=lambda name: name if name in GRADCODE_SETTINGS else parse_variant(name).name,
        default=["gradcode", *DEFAULT_PEERS, *(AUTOCAST_PEERS if has_bfloat16_kernels() else [])],
        help=f"{', '.join(GRADCODE_SETTINGS)}, or peers as named in peers/variant.py",
    )
    parser.add_argument(
        "--cases",
        nargs="+",
        choices=STRAGGLER_KIND_BY_CASE,
        default=["clean", "slow_compute"],
        help="preemption also runs slow_compute, whose step time schedules its faults",
    )
    parser.add_argument("--samples-per-worker", nargs="+", type=int, default=[64, 1024])
    parser.add_argument("--workers", type=int, default=get_core_count())
    parser.add_argument("--parameters", type=int, default=DEFAULT_PARAMETER_COUNT)
    parser.add_argument("--duration", type=float, default=15, help="measured seconds per run")
    parser.add_argument(
        "--preemption-interval",
        type=float,
        default=60,
        help="seconds; a preemption run lasts a whole number of intervals",
    )
    parser.add_argument("--repeats", type=int, default=1, help="alternating runs of each system")
    parser.add_argument("--bucket-mb", type=float, help="replaces each peer's tuned bucket size")
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE for gradcode")
    parser.add_argument("--output", type=Path, help="JSON file for the figures of every run")
    options = parser.parse_args()
    cases = {*options.cases, *(["slow_compute"] if "preemption" in options.cases else [])}
    options.cases = [case for case in STRAGGLER_KIND_BY_CASE if case in cases]
    for name in sorted(set(options.systems) - GRADCODE_SETTINGS.keys()):
        if "autocast" in parse_variant(name).options and not has_bfloat16_kernels():
            print(f"skipping {name}: this CPU has no bfloat16 kernels")
            options.systems.remove(name)
    return options


def measure_batch_size(
    options: argparse.Namespace, sample_count: int, directory: Path
) -> Iterator[Result]:
    """Yield the result of each run with sample_count samples per worker."""
    worker_count = options.workers
    spec_path = prepare_job(options.parameters, sample_count, worker_count, directory)
    gradient_seconds = measure_gradient_seconds(spec_path, worker_count)
    print(f"{sample_count:7} gradient with all workers busy: {gradient_seconds * 1000:.1f} ms")
    settings = [f"model.parameters={options.parameters}", *options.set]
    settings.append(f"training.batch_size={sample_count * worker_count}")
    straggler_step_seconds: dict[str, float] = {}
    for case, _, system in itertools.product(
        options.cases, range(options.repeats), options.systems
    ):
        straggler_kind = STRAGGLER_KIND_BY_CASE[case]
        system_settings, copy_count = settings + GRADCODE_SETTINGS.get(system, []), 1
        if system in GRADCODE_SETTINGS:
            coding = load_job_config(None, system_settings).coding
            copy_count = coding.signer_count
            if coding.trusted_audits:  # One recomputation replaces the audits.
                copy_count = min(copy_count, coding.max_liars + 2)
        roofline_seconds = compute_roofline_seconds(
            gradient_seconds, copy_count, worker_count, straggler_kind == "slow_compute"
        )
        run = Run(
            directory / f"{system}-{case}-{sample_count}",
            worker_count,
            straggler_kind,
            options.duration,
            preemption_interval=None,
            expected_step_seconds=roofline_seconds + EXPECTED_OVERHEAD_SECONDS,
        )
        if case == "preemption":
            interval = options.preemption_interval
            run = run._replace(
                duration=interval * max(round(options.duration / interval), 1),
                preemption_interval=interval,
                expected_step_seconds=straggler_step_seconds[system],
            )
        run.directory.mkdir()
        if system in GRADCODE_SETTINGS:
            summary = run_gradcode(run, system_settings)
        else:
            summary = run_peer(run, system, spec_path, options.bucket_mb)
        shutil.rmtree(run.directory)
        if case == "slow_compute":
            straggler_step_seconds[system] = 3600 / summary["steps_per_hour"]
        yield summary | {
            "system": system,
            "case": case,
            "samples_per_worker": sample_count,
            "roofline_seconds": roofline_seconds,
        }


def format_result(result: Result) -> str:
    rate, median = result["steps_per_hour"], result["step_seconds_p50"]
    return (
        f"{result['samples_per_worker']:7} {result['case']:12} {result['system']:20} {rate:7.0f} "
        f"{median:6.3f} {result['step_seconds_p99'] / median:7.2f} "
        f"{result['step_seconds_max']:6.2f} {3600 / rate / result['roofline_seconds']:10.2f}"
    )


def compute_speedups(results: list[Result], system: str, peers: list[str]) -> dict[int, float]:
    """Return, per batch size, system's median rate over the best peer's, with slow_compute."""
    rates: dict[int, dict[str, list[float]]] = {}
    for result in results:
        if result["case"] == "slow_compute":
            by_system = rates.setdefault(result["samples_per_worker"], {})
            by_system.setdefault(result["system"], []).append(result["steps_per_hour"])
    speedups = {}
    for sample_count, by_system in rates.items():
        peer_rates = [statistics.median(by_system[peer]) for peer in peers if peer in by_system]
        if peer_rates and system in by_system:
            rate = statistics.median(by_system[system])
            speedups[sample_count] = round(rate / max(peer_rates), 3)
    return speedups


def summarize_results(results: list[Result]) -> dict[str, Any]:
    """Return the speedups; each is None if its systems or the slow_compute case did not run."""
    peers = {result["system"] for result in results} - GRADCODE_SETTINGS.keys()
    stock_peers = [peer for peer in peers if parse_variant(peer).is_stock]
    same_kernel_peers = list(peers.difference(stock_peers))
    stock = compute_speedups(results, "gradcode", stock_peers)
    same_kernel = compute_speedups(results, "gradcode", same_kernel_peers)
    unprotected = compute_speedups(results, "gradcode-unprotected", same_kernel_peers)
    return {
        "by_samples_per_worker": {
            "best_peer": stock,
            "same_kernel_ddp": same_kernel,
            "unprotected_over_same_kernel_ddp": unprotected,
        },
        "speedup_over_same_kernel_ddp": min(same_kernel.values(), default=None),
        "speedup_over_best_peer": min(stock.values(), default=None),
    }


def main() -> None:
    options, results = parse_options(), []
    print(HEADING)
    with tempfile.TemporaryDirectory(prefix="compare-peers-") as directory:
        for sample_count in options.samples_per_worker:
            for result in measure_batch_size(options, sample_count, Path(directory)):
                results.append(result)
                print(format_result(result), flush=True)
                if options.output:
                    options.output.write_text(json.dumps(results, indent=1))
    print(json.dumps(summarize_results(results)))


if __name__ == "__main__":
    main()
