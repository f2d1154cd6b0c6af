"""Runs a tiny model for many versions while workers are replaced, and prints what grows.

Each replacement has a new name, and its predecessor gets SIGTERM or SIGKILL. One JSON line per
sample has each role's anonymous resident memory and one replica's sizes on disk. The last lines
have the refusals, the leader terms, the probations and a comparison with one process's digests.
"""

import argparse
import json
import signal
import sqlite3
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from random import Random

import psutil

from gradcode.ingest.synthetic import generate_history, write_history
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX
from gradcode.schema.job import JobSpec, create_job_spec
from gradcode.schema.records import JobRecord
from gradcode.storage.database import DATABASE_FILE
from gradcode.storage.etcd_process import ETCD_DIRECTORY
from gradcode.storage.run_directory import COORDINATOR_NAMES
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.testing.local_job import iterate_clean_digests

PERMANENT_WORKER_COUNT = 2  # These are never replaced, so that their memory can be compared.
SETTINGS = ["model.parameters=10000", "training.batch_size=32", "storage.keep_versions=200"]


def create_spec(directory: Path, options: argparse.Namespace) -> JobSpec:
    write_history(directory / "table.parquet", generate_history(40, 200, 0))
    settings = [f"data.path={directory}/table.parquet", f"training.steps={options.versions}"]
    config = load_job_config(None, [*SETTINGS, *settings, *options.set])
    inputs = prepare_inputs(config, directory / "inputs")
    return create_job_spec("soak", config, inputs, options.workers)


def replace_workers(cluster: LocalCluster, interval_seconds: float, stop: threading.Event) -> None:
    random, names = Random(0), cluster.names("worker")[PERMANENT_WORKER_COUNT:]
    while not stop.wait(interval_seconds):
        victim = names.pop(random.randrange(len(names)))
        cluster.kill(victim, random.choice([signal.SIGTERM, signal.SIGKILL]))
        names.append(cluster.add_worker())


def measure_memory(cluster: LocalCluster, name: str) -> dict[str, float]:
    """Return the anonymous resident MiB of the node, of its etcd and of its other children."""
    process, sizes = psutil.Process(cluster.get_pid(name)), Counter[str]()
    for member in process, *process.children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            kind = (
                "self" if member == process else "etcd" if member.name() == "etcd" else "children"
            )
            memory = member.memory_info()
            sizes[kind] += memory.rss - memory.shared
    return {kind: round(size / 2**20, 2) for kind, size in sizes.items()}


def measure_directory(directory: Path) -> int:
    byte_count = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size if path.is_file() else 0
    return byte_count


def measure_disk(cluster: LocalCluster) -> dict[str, int]:
    """Return the bytes of each stream and each directory of one replica, and of the whole run."""
    directory = cluster.get_data_directory(COORDINATOR_NAMES[0])
    query = "SELECT stream, SUM(LENGTH(data)) FROM entries GROUP BY stream"
    with closing(
        sqlite3.connect(f"file:{directory / DATABASE_FILE}?mode=ro", uri=True)
    ) as database:
        sizes = {f"stream {stream}": size for stream, size in database.execute(query)}
    return sizes | {
        "database": sum(path.stat().st_size for path in directory.glob(f"{DATABASE_FILE}*")),
        "blobs": measure_directory(directory / "blobs"),
        "etcd": measure_directory(directory / ETCD_DIRECTORY),
        "coordinator logs": sum(
            cluster.run.get_log_file(name).stat().st_size for name in COORDINATOR_NAMES
        ),
        "run": measure_directory(cluster.directory),
    }


def print_samples(cluster: LocalCluster, options: argparse.Namespace) -> None:
    names = [*COORDINATOR_NAMES, *cluster.names("worker")[:PERMANENT_WORKER_COUNT]]
    started_at = time.monotonic()
    for record in cluster.client.watch_versions():
        if record.version % options.sample_interval == 0:
            sample = {
                "version": record.version,
                "seconds": round(time.monotonic() - started_at),
                "names": len(cluster.names("worker")),
                "leader": cluster.client.get_status().leader,
                "memory": {name: measure_memory(cluster, name) for name in names},
                "disk": measure_disk(cluster),
            }
            print(json.dumps(sample), flush=True)


def run_soak(directory: Path, options: argparse.Namespace) -> None:
    spec, stop = create_spec(directory, options), threading.Event()
    cluster = LocalCluster(directory / "run", options.workers, hosted_relays=True)
    with cluster, ThreadPoolExecutor(1) as executor:
        cluster.client.submit(JobRecord(spec, options.versions, options.workers))
        churn = executor.submit(replace_workers, cluster, options.replacement_interval, stop)
        try:
            print_samples(cluster, options)
        finally:
            stop.set()
        churn.result()
        status, records = cluster.client.get_status(), cluster.client.list_versions()
    probations = Counter[str]()  # By each node's last reason.
    for incident in filter(lambda item: item.kind == "probation", status.incidents):
        role = "relay" if incident.name.endswith(HOSTED_RELAY_SUFFIX) else "worker"
        probations[f"{role}: {incident.last_reason.rpartition(': ')[2]}"] += incident.count
    summary = {
        "refusals": sum(record.metrics.refused_count for record in records),
        "terms": len({record.term for record in records}),
        "exclusions": len(status.exclusions),
        "events": status.event_counts,
        "probations": probations,
    }
    print(json.dumps(summary), flush=True)
    clean_digests = iterate_clean_digests(spec, create_task(spec, open_input_reader(spec.inputs)))
    equal_count = sum(record.model_digest == next(clean_digests) for record in records)
    print(f"{equal_count} of {options.versions} versions have the digest of a single process")
    if equal_count != options.versions:
        raise SystemExit(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, default=20_000)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--replacement-interval", type=float, default=1.5, metavar="SECONDS")
    parser.add_argument("--sample-interval", type=int, default=1000, metavar="VERSIONS")
    parser.add_argument("--output-dir", type=Path, help="keep the run in this new directory")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    if options.output_dir:
        options.output_dir.mkdir(parents=True)
        return run_soak(options.output_dir.absolute(), options)
    with tempfile.TemporaryDirectory(prefix="soak-") as directory:
        run_soak(Path(directory), options)


if __name__ == "__main__":
    main()
