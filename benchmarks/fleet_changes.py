"""Measures what a change of the fleet costs, on one machine with a fixed time for each shard.

Each case starts a cluster in three sites, with one shard for four workers, and has one fault:

  restart      30% of the workers are killed, and restart after 10 s: 3 steps
  site         the workers and relays of a follower's site are killed: 2 steps
  replace_95   95% of the workers are replaced, from when most have the weights: 2 steps
  replace_all  likewise, all of them: 2 steps
  leader       SIGKILL of the leader: 1 step, or 4 s if that is more
  handover     the leader's disk is slow, from the start of the next term: likewise
  one_group, spread, messages
               ten colluders, as in fault_latency.py: 2 steps
  churn        2% of the workers a second are killed and restart, for 30 s: 10% of that time
  warm_start   a second job starts from the first one's model: 40 s to its first version

The lost time is the delay of the last versions, against a fleet that saved at a steady rate from
the fault on, and needed only the time in proportion while workers were absent. It is given in
fault-free steps. The case "clean" has no fault, and shows the noise. `status` must answer within
2 s while a leader is up. Every saved digest is compared with a single-process run. The exit status
is 1 if a limit is missed.
"""

import argparse
import os
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from random import Random
from statistics import fmean, linear_regression

from fault_latency import COLLUSIONS, CleanRun, list_faults

from gradcode.client import Client
from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.schema.records import JobRecord, VersionRecord
from gradcode.testing.faults import parse_faults
from gradcode.testing.leader_faults import LEADER_FAULTS, PRELOAD_MODULE
from gradcode.testing.local_job import start_job

SITE_COUNT, RELAY_COUNT, WORKERS_PER_SHARD = 3, 9, 4
# Versions leave in pairs, so each line is fitted to an even number of them.
FAULT_VERSION, RECOVERY_VERSION_COUNT, FITTED_VERSION_COUNT = 16, 6, 10
RESTART_FRACTION, RESTART_SECONDS, REPLACEMENT_SECONDS = 0.3, 10.0, 3.0
CHURN_FRACTION, CHURN_SECONDS, MAX_CHURN_LOSS = 0.02, 30.0, 0.1
MAX_STATUS_SECONDS, MAX_FAILOVER_SECONDS, MAX_WARM_START_SECONDS = 2.0, 4.0, 40.0
POLL_SECONDS, TIMEOUT_SECONDS = 0.25, 600.0
HEADING = "case         step s  after s   lost s  lost steps  limit  status s  result"


@dataclass(frozen=True)
class Disruption:
    started_at: float  # In Unix time.
    excused_seconds: float = 0.0  # What the absent workers would have computed.
    has_progress: bool = (
        True  # Else only the versions before started_at count, not those under way.
    )
    is_fleet_smaller: bool = False


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the cluster made no progress for {TIMEOUT_SECONDS} s")
        time.sleep(POLL_SECONDS)


def kill_workers(cluster: LocalCluster, fraction: float, random: Random) -> list[str]:
    names = cluster.names("worker")
    victims = random.sample(names, round(fraction * len(names)))
    for name in victims:
        cluster.kill(name)
    return victims


def restart_workers(cluster: LocalCluster, random: Random) -> Disruption:
    started_at, victims = time.time(), kill_workers(cluster, RESTART_FRACTION, random)
    time.sleep(RESTART_SECONDS)
    for name in victims:
        cluster.start_node(name)
    return Disruption(started_at, RESTART_FRACTION * RESTART_SECONDS)


def kill_site(cluster: LocalCluster, random: Random) -> Disruption:
    status = cluster.client.get_status()
    site = random.choice([item.site for item in status.coordinators if item.name != status.leader])
    started_at, names = time.time(), {*cluster.names("worker"), *cluster.names("relay")}
    for node in status.nodes:
        if node.site == site and node.name in names:
            cluster.kill(node.name)
    return Disruption(started_at, is_fleet_smaller=True)


def replace_workers(cluster: LocalCluster, fraction: float, random: Random) -> Disruption:
    victims = kill_workers(cluster, fraction, random)
    time.sleep(REPLACEMENT_SECONDS)

    def have_most_synced() -> bool:
        nodes = (node for node in cluster.client.get_status().nodes if node.role == "worker")
        return 2 * sum(node.state in ("active", "slow") for node in nodes) > len(victims)

    with ThreadPoolExecutor(1) as executor:
        addition = executor.submit(lambda: [cluster.add_worker() for _ in victims])
        wait_until(have_most_synced)
        disruption = Disruption(time.time(), has_progress=False)
    addition.result()
    return disruption


def kill_leader(cluster: LocalCluster, _: Random) -> Disruption:
    cluster.kill(cluster.client.get_status().leader)
    return Disruption(time.time())


def force_handover(cluster: LocalCluster, _: Random) -> Disruption:
    leader = cluster.client.get_status().leader
    with LEADER_FAULTS["slow_disk"](cluster, leader):
        wait_until(lambda: cluster.client.get_status().leader != leader)
    wait_until(lambda: cluster.client.get_latest_version().term > 1)
    events = cluster.client.get_status().events
    return Disruption(max(e.time for e in events if e.kind == "leader"), has_progress=False)


def churn_workers(cluster: LocalCluster, random: Random) -> Disruption:
    started_at, names = time.time(), cluster.names("worker")
    rate = CHURN_FRACTION * len(names)
    for index in range(round(rate * CHURN_SECONDS)):
        time.sleep(max(started_at + index / rate - time.time(), 0))
        cluster.kill(name := random.choice(names))
        cluster.start_node(name)
    return Disruption(started_at)


def inject_nothing(*_: object) -> Disruption:
    return Disruption(time.time())


# Each case's fault, and its limit in steps.
CASES: dict[str, tuple[Callable[[LocalCluster, Random], Disruption], float]] = {
    "clean": (inject_nothing, 1),
    "restart": (restart_workers, 3),
    "site": (kill_site, 2),
    "replace_95": (lambda cluster, random: replace_workers(cluster, 0.95, random), 2),
    "replace_all": (lambda cluster, random: replace_workers(cluster, 1, random), 2),
    "leader": (kill_leader, 1),
    "handover": (force_handover, 1),
    **dict.fromkeys(COLLUSIONS, (inject_nothing, 2)),
    "churn": (churn_workers, 0),
}
FAILOVER_CASES = ("leader", "handover")


@contextmanager
def time_status_calls(client: Client) -> Iterator[list[float]]:
    """Yield a list that receives the seconds of each call."""
    seconds, is_over = [0.0], threading.Event()

    def call_repeatedly() -> None:
        while not is_over.wait(4 * POLL_SECONDS):
            started_at = time.monotonic()
            client.get_status()
            seconds.append(time.monotonic() - started_at)

    with ThreadPoolExecutor(1) as executor:
        calls = executor.submit(call_repeatedly)
        try:
            yield seconds
        finally:
            is_over.set()
    calls.result()


def fit_step_seconds(records: list[VersionRecord]) -> float:
    return linear_regression(*zip(*((r.version, r.metrics.saved_at) for r in records))).slope  # noqa: B905


def compute_progress(records: list[VersionRecord], step_seconds: float, unix_time: float) -> float:
    """Return the version at unix_time, on the line through records."""
    return fmean(r.version + (unix_time - r.metrics.saved_at) / step_seconds for r in records)


def report_case(
    case: str, records: list[VersionRecord], disruption: Disruption, status_seconds: float
) -> bool:
    """Print the case's row. Return whether it is within its limits."""
    before, after = records[:FAULT_VERSION][-FITTED_VERSION_COUNT:], records[-FITTED_VERSION_COUNT:]
    step_seconds, later_seconds = fit_step_seconds(before), fit_step_seconds(after)
    slope = later_seconds if disruption.is_fleet_smaller else step_seconds
    progress = compute_progress(before, step_seconds, disruption.started_at)
    if not disruption.has_progress:
        progress = sum(record.metrics.saved_at <= disruption.started_at for record in records)
    lost_seconds = slope * (progress - compute_progress(after, slope, disruption.started_at))
    lost_seconds -= disruption.excused_seconds
    limit_seconds = MAX_CHURN_LOSS * CHURN_SECONDS if case == "churn" else 0.0
    limit_seconds = MAX_FAILOVER_SECONDS if case in FAILOVER_CASES else limit_seconds
    limit_seconds = max(limit_seconds, CASES[case][1] * step_seconds)
    is_in_time = lost_seconds <= limit_seconds
    is_in_time &= case in FAILOVER_CASES or status_seconds <= MAX_STATUS_SECONDS
    print(
        f"{case:11} {step_seconds:7.2f} {later_seconds:8.2f} {lost_seconds:8.1f} "
        f"{lost_seconds / step_seconds:11.1f} {limit_seconds / step_seconds:6.1f} "
        f"{status_seconds:9.2f}  {'ok' if is_in_time else 'MISSED'}",
        flush=True,
    )
    return is_in_time


def print_timeline(client: Client, records: list[VersionRecord], started_at: float) -> None:
    events = [e for e in client.get_status().events if e.kind not in ("gone", "slow", "probation")]
    lines = [(event.time, f"{event.kind}: {event.message}") for event in events]
    for record in records[FAULT_VERSION - 2 :]:
        metrics = record.metrics
        phases = " ".join(f"{key} {value:.2f}" for key, value in metrics.phase_seconds.items())
        counts = dict(Counter(metrics.event_counts))
        text = f"version {record.version}, {metrics.worker_count} workers: {phases} {counts}"
        lines.append((metrics.saved_at, text))
    for unix_time, text in sorted(lines):
        print(f"  {unix_time - started_at:6.1f} s {text}")


@contextmanager
def run_until_fault(
    options: argparse.Namespace, run: CleanRun, case: str, seed: int
) -> Iterator[LocalCluster]:
    entries = list_faults(case, run.spec) if case in COLLUSIONS else []
    entries = [entry | {"step": FAULT_VERSION} for entry in entries]
    faults = parse_faults({"seed": seed, "faults": entries})
    with tempfile.TemporaryDirectory(prefix="fleet-changes-") as directory:
        cluster = LocalCluster(
            directory,
            options.workers,
            0 if options.hosted_relays else RELAY_COUNT,
            SITE_COUNT,
            faults if entries else None,
            hosted_relays=options.hosted_relays,
            preload_modules=["fixed_shard_time", PRELOAD_MODULE],
        )
        with start_job(cluster, run.spec, faults):
            next(cluster.client.watch_versions(FAULT_VERSION))
            yield cluster


def run_case(options: argparse.Namespace, run: CleanRun, case: str, seed: int) -> bool:
    with run_until_fault(options, run, case, seed) as cluster:
        client, random = cluster.client, Random(seed)
        time.sleep(random.uniform(0, 2 * options.shard_seconds))
        with time_status_calls(Client(cluster.directory)) as status_seconds:
            disruption = CASES[case][0](cluster, random)
            version = client.get_latest_version().version
            next(client.watch_versions(version + RECOVERY_VERSION_COUNT + FITTED_VERSION_COUNT))
        records = client.list_versions()
        is_in_time = report_case(case, records, disruption, max(status_seconds))
        if options.verbose:
            print_timeline(client, records, disruption.started_at)
    run.check_records(case, records)
    return is_in_time


def run_warm_start(options: argparse.Namespace, run: CleanRun, seed: int) -> bool:
    with tempfile.TemporaryDirectory(prefix="warm-start-") as directory:
        with run_until_fault(options, run, "warm_start", seed) as cluster:
            client, model_directory = cluster.client, Path(directory, "model")
            client.stop()
            client.export(model_directory)
            (input_directory := Path(directory, "warm-start")).mkdir()
            settings = [*list_settings(options), f"model.warm_start={model_directory}"]
            started_at, run = time.time(), CleanRun(settings, options.workers, input_directory)
            client.submit(JobRecord(run.spec, run.spec.config.training.steps, options.workers))
            next(client.watch_versions(RECOVERY_VERSION_COUNT))
            records = client.list_versions()
        run.check_records("warm_start", records)
    seconds = records[0].metrics.saved_at - started_at
    result = "ok" if seconds <= MAX_WARM_START_SECONDS else "MISSED"
    print(f"warm_start  {seconds:.1f} s to the first version  {result}", flush=True)
    return seconds <= MAX_WARM_START_SECONDS


def list_settings(options: argparse.Namespace) -> list[str]:
    shard_count = options.workers // WORKERS_PER_SHARD
    return [
        f"model.parameters={options.parameters}",
        f"training.batch_size={8 * shard_count}",
        f"coding.shards={shard_count}",
        "coding.trusted_audits=false",
        "training.steps=2000",
        *options.set,
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    cases = [*CASES, "warm_start"]
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--workers", type=int, default=480, help="a multiple of 48")
    parser.add_argument("--shard-seconds", type=float, default=0.6)
    parser.add_argument("--parameters", type=int, default=300_000)
    parser.add_argument(
        "--hosted-relays", action="store_true", help="in place of nine separate ones"
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--repeats", type=int, default=1, help="each with other victims")
    parser.add_argument("--verbose", action="store_true", help="print the events and versions")
    options, results = parser.parse_args(), []
    search_paths = [str(Path(__file__).resolve().parent), os.environ.get("PYTHONPATH", "")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, search_paths))
    os.environ["FIXED_SHARD_SECONDS"] = str(options.shard_seconds)
    set_thread_count(get_core_count())
    with tempfile.TemporaryDirectory(prefix="fleet-changes-") as directory:
        run = CleanRun(list_settings(options), options.workers, Path(directory))
        print(HEADING)
        for seed in range(options.repeats):
            for case in options.cases:
                if case == "warm_start":
                    results.append(run_warm_start(options, run, seed))
                else:
                    results.append(run_case(options, run, case, seed))
    print(f"{results.count(False)} of {len(results)} runs missed their limit")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
