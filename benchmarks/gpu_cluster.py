"""Train on a local cluster of GPU and CPU workers, and count the shards that each kind computes.

The exit status is 1 if a digest differs from that of one CPU process, or if the excluded workers
are not the liar.
"""

import argparse
import os
import sys
import tempfile
import time
from collections import Counter
from itertools import islice
from pathlib import Path

import numpy as np

from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.job_file import load_job_config
from gradcode.nodes.factory import list_fleet_names
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.protocol.worker.core import WorkerCore
from gradcode.schema.job import create_job_spec
from gradcode.storage.run_directory import RunDirectory
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.testing.faults import parse_faults
from gradcode.testing.local_job import iterate_clean_digests, start_job

SHARD_LOG = "shards.txt"  # In the nodes' working directory.
POLL_SECONDS = 0.2


def log_shards():
    """Make each worker of this fork server log the shards that it completes."""
    compute_shard = WorkerCore.compute_shard

    def compute_and_log(core, step, weights, shard):
        start = time.perf_counter()
        result = compute_shard(core, step, weights, shard)
        with open(SHARD_LOG, "a") as file:
            file.write(f"{core.name} {step.version} {time.perf_counter() - start}\n")
        return result

    WorkerCore.compute_shard = compute_and_log


def report_shards(path, devices, versions):
    rows = [line.split() for line in path.read_text().splitlines()]
    for device, worker_count in Counter(devices.values()).items():
        times = [float(t) for name, v, t in rows if devices[name] == device and int(v) in versions]
        print(
            f"{worker_count} {device} workers: {len(times) / worker_count / len(versions):.2f} "
            f"shards a step each, in a median of {1000 * np.median(times):.1f} ms"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--gpu-workers", type=int, default=8)
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--checked-steps", type=int, default=100, help="to recompute on the CPU")
    parser.add_argument("--liar", action="store_true", help="one GPU worker lies from step 3")
    parser.add_argument("--set", dest="settings", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    names = list_fleet_names("worker", arguments.workers)
    devices = {name: "cuda" if i < arguments.gpu_workers else "cpu" for i, name in enumerate(names)}
    liars = names[: arguments.liar]
    lie = {"kind": "lie", "step": 3, "workers": liars, "behavior": "off_by_one"}
    faults = parse_faults({"seed": 1, "faults": [lie] if liars else []})
    settings = [f"training.steps={arguments.steps}", "coding.trusted_audits=false"]
    config = load_job_config(None, settings + arguments.settings)
    os.environ["PYTHONPATH"] = os.pathsep.join([str(Path(__file__).parent), *sys.path])
    with tempfile.TemporaryDirectory() as directory:
        with (run := RunDirectory(Path(directory) / "run")).hold_lock():
            spec = create_job_spec("job", config, prepare_inputs(config, run.inputs), len(names))
        options = {"devices": devices, "preload_modules": [Path(__file__).stem]}
        cluster = LocalCluster(run, len(names), 2, faults=faults if liars else None, **options)
        with start_job(cluster, spec, faults):
            while (ledger := cluster.client.get_ledger()).job.state == "running":
                time.sleep(POLL_SECONDS)
            records = cluster.client.list_versions()
        excluded, timed = [item.name for item in ledger.exclusions], records[len(records) // 2 :]
        seconds = np.median(np.diff([record.metrics.saved_at for record in timed]))
        print(
            f"{ledger.job.state} at version {len(records)}, {spec.shard_count} shards, "
            f"{config.coding.signer_count} signers, {seconds:.3f} s a step, excluded {excluded}"
        )
        report_shards(run.path / SHARD_LOG, devices, [record.version for record in timed])
        set_thread_count(get_core_count())
        digests = iterate_clean_digests(spec, create_task(spec, open_input_reader(spec.inputs)))
        expected = list(islice(digests, min(arguments.checked_steps, arguments.steps)))
    has_equal_digests = [record.model_digest for record in records[: len(expected)]] == expected
    print(f"The first {len(expected)} digests equal the CPU's: {has_equal_digests}")
    return 0 if has_equal_digests and excluded == liars else 1


if __name__ == "__main__":
    sys.exit(main())
else:
    log_shards()
