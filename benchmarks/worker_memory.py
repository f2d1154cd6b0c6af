"""Measures the peak resident memory of coordinators, workers and hosted relays, on one machine.

The defaults give each worker the load of the real job: 2.75 shards of 272 samples in a step, 11
signers of a shard, and 2% stragglers. At 200M parameters the whole cluster needs about 100 GB.
"""

import argparse
import re
import tempfile
from pathlib import Path
from statistics import median

import psutil
from main_job import DEFAULT_FAULT_FILE

from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.schema.job import create_job_spec
from gradcode.tasks.registry import prepare_inputs
from gradcode.testing.faults import load_fault_file
from gradcode.testing.local_job import start_job

WORKERS_PER_SHARD, SAMPLES_PER_SHARD = 4, 272


def read_peak_gigabytes(process: psutil.Process) -> float:
    match = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{process.pid}/status").read_text())
    assert match
    return int(match[1]) * 1024 / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--parameters", type=int, default=50_000_000)
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--faults", type=Path, default=DEFAULT_FAULT_FILE)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    shard_count = max(options.workers // WORKERS_PER_SHARD, 2)
    settings = [
        f"model.parameters={options.parameters}",
        f"training.steps={options.steps + 10}",  # The nodes are measured while the job runs.
        f"training.batch_size={shard_count * SAMPLES_PER_SHARD}",
        f"coding.group_size={options.workers}",
        f"coding.shards={shard_count}",
        "coding.trusted_audits=false",
    ]
    config = load_job_config(None, [*settings, *options.set])
    faults, records = load_fault_file(options.faults), []
    with tempfile.TemporaryDirectory(prefix="worker-memory-") as directory:
        inputs = prepare_inputs(config, Path(directory))
        spec = create_job_spec("memory", config, inputs, options.workers)
        run_directory = Path(directory) / "run"
        cluster = LocalCluster(run_directory, options.workers, faults=faults, hosted_relays=True)
        with start_job(cluster, spec, faults):
            for record in cluster.client.watch_versions():
                records.append(record)
                if record.version == options.steps:
                    break
            names = filter(cluster.is_running, cluster.names("worker"))
            workers = [psutil.Process(cluster.get_pid(name)) for name in names]
            worker_peaks = [read_peak_gigabytes(worker) for worker in workers]
            relay_peaks = [
                read_peak_gigabytes(worker.children(recursive=True)[-1]) for worker in workers
            ]
            pids = map(cluster.get_pid, filter(cluster.is_running, cluster.names("coordinator")))
            coordinator_peaks = [read_peak_gigabytes(psutil.Process(pid)) for pid in pids]
            cpu_seconds = sum(sum(worker.cpu_times()[:2]) for worker in workers)
    print("coordinators, GB:", *(f"{peak:.2f}" for peak in coordinator_peaks))
    print("workers, GB:", *(f"{peak:.2f}" for peak in sorted(worker_peaks)))
    print("relays, GB:", *(f"{peak:.2f}" for peak in sorted(relay_peaks)))
    first, last = records[len(records) // 4], records[-1]
    seconds = (last.metrics.saved_at - first.metrics.saved_at) / (last.version - first.version)
    print(f"{seconds:.2f} s a step; the workers used {cpu_seconds:.0f} CPU seconds")
    print(f"model digest of version {last.version}: {last.model_digest[:16]}")
    totals = [sum(peaks) for peaks in zip(worker_peaks, relay_peaks, strict=True)]
    print(f"a worker with its relay: median {median(totals):.2f} GB, maximum {max(totals):.2f} GB")


if __name__ == "__main__":
    main()
