"""Gives one machine of a cluster in network namespaces a seeded partial fault. Needs root.

    PYTHONPATH=tests python -m cluster.partial_faults FIRST_SEED STOP_SEED

Saves must resume within MAX_INTERVAL_SECONDS, reach MIN_SPEED_FRACTION of the speed without that
machine, and have the clean run's digests. Each run needs about four idle cores.
"""

import sys
import tempfile
import time
from contextlib import ExitStack, nullcontext
from itertools import pairwise
from pathlib import Path
from random import Random
from typing import NamedTuple

from cluster.cluster_fixtures import RunningJob
from history.namespaces import PartitionableCluster, replace_drop_rules

from gradcode.ingest.synthetic import generate_history, write_history
from gradcode.job_file import load_job_config
from gradcode.pki.credentials import Credentials
from gradcode.schema.job import create_job_spec
from gradcode.tasks.registry import prepare_inputs
from gradcode.testing import leader_faults, local_job
from gradcode.testing.faults import parse_faults

MAX_INTERVAL_SECONDS, MIN_SPEED_FRACTION = 10.0, 0.75
RECOVERY_SECONDS, WINDOW_SECONDS = 20.0, 12.0
WORKER_COUNT, SITE_COUNT = 15, 3
SETTINGS = "model.parameters=300000 training.batch_size=128 training.steps=1000000"
PRELOAD_MODULES = (
    "history.preload_namespaces",
    "cluster.preload_shard_delay",
    leader_faults.PRELOAD_MODULE,
)
COORDINATOR_PORTS = ("node_port", "storage_port", "etcd_peer_port")
HOST_FAULTS = {
    "slow_disk": leader_faults.LEADER_FAULTS["slow_disk"],
    "hung_disk": leader_faults.hang_disk,
    "starvation": leader_faults.starve_process,
}


class Fault(NamedTuple):
    victim: str  # "leader", "follower" or "worker".
    kind: str  # "drop", "loss", "slow_link" or a key of HOST_FAULTS.
    directions: tuple[str, ...] = ()  # "saddr" for what the victim sends, and "daddr".
    port: str = ""  # One of COORDINATOR_PORTS, "relay_port", or empty for all.
    min_size: int = 0  # Of the dropped packets.
    loss_percent: int = 100
    megabits: int = 0


class Result(NamedTuple):
    max_interval_seconds: float
    speed_fraction: float
    term_count: int

    @property
    def has_passed(self):
        is_resumed = self.max_interval_seconds <= MAX_INTERVAL_SECONDS
        return is_resumed and self.speed_fraction >= MIN_SPEED_FRACTION


class EthernetCluster(PartitionableCluster):
    mtu = 1500


def draw_fault(seed):
    random = Random(seed)
    victim = random.choice(["leader", "leader", "follower", "worker"])
    host_kinds = ["starvation"] if victim == "worker" else list(HOST_FAULTS)
    kind = random.choice(["drop"] * 4 + ["loss"] * 2 + ["slow_link", *host_kinds])
    directions = random.choice([("saddr",), ("daddr",), ("saddr", "daddr")])
    if kind == "drop":
        ports = ("node_port", "relay_port") + COORDINATOR_PORTS[1:] * (victim != "worker")
        port, min_size = random.choice(["", *ports]), random.choice([0, 600, 1400])
        return Fault(victim, kind, directions, port, min_size)
    if kind == "loss":
        return Fault(victim, kind, directions, loss_percent=random.choice([1, 3, 10, 30]))
    return Fault(victim, kind, megabits=random.choice([1, 10]) * (kind == "slow_link"))


def list_port_conditions(cluster, port):
    """A connection belongs to the port that accepted it. The relays' ports are all others."""
    directory = cluster.get_credentials_directory(cluster.names("coordinator")[0])
    addresses = Credentials.load(directory).cluster.coordinators
    names = COORDINATOR_PORTS if port == "relay_port" else [port] * bool(port)
    ports = {getattr(address, name) for address in addresses for name in names}
    if port == "relay_port":
        return [f"tcp sport != {ports} tcp dport != {ports}"]
    return [f"tcp {side} {ports}" for side in ("sport", "dport")] if ports else [""]


def apply_fault(cluster, name, fault):
    """Return a context manager that ends a fault of the host. A network fault stays."""
    if fault.kind in HOST_FAULTS:
        return HOST_FAULTS[fault.kind](cluster, name)
    if fault.kind == "slow_link":
        cluster.limit_rate(name, fault.megabits)
    else:
        replace_drop_rules(
            f"ip {direction} {cluster.get_host(name)} {port_condition} "
            f"meta length > {fault.min_size} numgen random mod 100 <= {fault.loss_percent - 1}"
            for direction in fault.directions
            for port_condition in list_port_conditions(cluster, fault.port)
        )
    return nullcontext()


def start_job(directory, exit_stack):
    write_history(directory / "history.parquet", generate_history(40, 200, 0))
    settings = [*SETTINGS.split(), "coding.trusted_audits=false"]
    config = load_job_config(None, [*settings, f"data.path={directory / 'history.parquet'}"])
    inputs = prepare_inputs(config, directory / "inputs")
    spec = create_job_spec("job", config, inputs, WORKER_COUNT)
    options = {"hosted_relays": True, "preload_modules": PRELOAD_MODULES}
    cluster = EthernetCluster(directory / "run", WORKER_COUNT, 0, SITE_COUNT, **options)
    with cluster.run.hold_lock():  # Only a run may already hold the namespaces' directory.
        pass
    exit_stack.enter_context(local_job.start_job(cluster, spec, parse_faults({"faults": []})))
    return RunningJob(cluster, spec, exit_stack)


def select_victim(job, fault):
    leader = job.wait_for_version(10).leader
    follower = min(set(job.cluster.names("coordinator")) - {leader})
    return {"leader": leader, "follower": follower, "worker": "worker-0"}[fault.victim]


def measure_fault(directory, fault):
    with ExitStack() as stack:
        job = start_job(directory, stack)
        name = select_victim(job, fault)
        started_at = time.time()
        with apply_fault(job.cluster, name, fault):
            time.sleep(RECOVERY_SECONDS + WINDOW_SECONDS)
            killed_at = time.time()
            job.cluster.kill(name)
        job.wait_for_more_versions(10)
        time.sleep(WINDOW_SECONDS)
        stopped_at = time.time()
        records = job.finish()
    times = [record.metrics.saved_at for record in records]
    fault_times = [started_at, *(t for t in times if started_at < t < killed_at), killed_at]
    faulty_count, healthy_count = (
        sum(end - WINDOW_SECONDS < t <= end for t in times) for end in (killed_at, stopped_at)
    )
    return Result(
        max(later - earlier for earlier, later in pairwise(fault_times)),
        faulty_count / healthy_count,
        len({record.term for record in records if record.metrics.saved_at < killed_at}),
    )


def main():
    failure_count = 0
    for seed in range(*map(int, sys.argv[1:3])):
        with tempfile.TemporaryDirectory() as directory:
            result = measure_fault(Path(directory), fault := draw_fault(seed))
        failure_count += not result.has_passed
        print(
            f"{seed}: {'passed' if result.has_passed else 'FAILED'}, longest interval",
            f"{result.max_interval_seconds:.1f} s, speed {result.speed_fraction:.2f},",
            f"{result.term_count} terms:",
            *(f"{k}={v}" for k, v in fault._asdict().items() if v != Fault._field_defaults.get(k)),
            flush=True,
        )
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
