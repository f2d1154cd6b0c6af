"""Measures what a fault costs in time, on a local cluster. Run it on a quiet machine.

Each case runs clean versions, injects one fault, and compares the longest interval between saved
versions after the fault with its limit:

  plan ... audit  max_stragglers workers per group fall silent at that phase, with the failure
                  detector off: twice the clean median
  leader          SIGKILL of the leader: 5 s plus the clean median
  mass_loss       SIGKILL of 40% of the workers: 15 s
  one_group       ten colluders in one group: three times the clean median
  spread          ten colluders anywhere: likewise
  messages        ten colluders in one group, who forge only their coded messages: likewise
  power_loss      the leader and its etcd member freeze, and close no connection: 5 s
  site_loss       the same with every node of its site, one of three: 5 s

These faults of the leader last until the end. Their limit is 10 s until the rate is back at 80%:

  isolation       it hears no worker or relay
  slow_disk       each of its fsyncs takes 0.4 s
  pauses          it and its etcd member are stopped for 0.4 s of every 0.5 s
  starvation      it shares one core with 16 busy processes

The case "clean" has no fault, and shows how much of the limit the machine's noise takes. Every
saved digest is compared with a single-process run. The exit status is 1 if a limit is missed.
"""

import argparse
import sys
import tempfile
import time
from itertools import islice, pairwise
from pathlib import Path
from statistics import median
from typing import Any, get_args

from msgspec.structs import replace

from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.planning.fleet import choose_relay_count
from gradcode.schema.job import JobSpec, create_job_spec
from gradcode.schema.records import VersionRecord
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import create_task, prepare_inputs
from gradcode.testing.faults import Phase, parse_faults
from gradcode.testing.leader_faults import LEADER_FAULTS, PRELOAD_MODULE
from gradcode.testing.local_job import iterate_clean_digests, start_job

PHASES = get_args(Phase)
COLLUSIONS = {
    "one_group": {"placement": "one_group"},
    "spread": {"placement": "random"},
    "messages": {"placement": "one_group", "strategy": "assigned", "target": "message"},
}
CASES = ("clean", *PHASES, "leader", "mass_loss", *COLLUSIONS, *LEADER_FAULTS)
WARMUP_VERSIONS, FAULT_VERSION, LAST_VERSION = 5, 20, 35
# The seconds before a fault of the leader, and those for which it lasts.
CLEAN_SECONDS, FAULT_SECONDS = 6, 16
RECOVERED_FRACTION, RECOVERY_LIMIT_SECONDS, RATE_WINDOW_SECONDS = 0.8, 10, 3
HEADING = "case       median s    max s  max/median  limit s  refusals  result"


class CleanRun:
    """A job, whose inputs are prepared in directory, and the digests that it must save."""

    def __init__(self, settings: list[str], worker_count: int, directory: Path) -> None:
        config = load_job_config(None, settings)
        inputs = prepare_inputs(config, directory)
        self.spec = create_job_spec(directory.name, config, inputs, worker_count)
        task = create_task(self.spec, open_input_reader(inputs))
        self._source, self._digests = iterate_clean_digests(self.spec, task), list[str]()

    def check_records(self, case: str, records: list[VersionRecord], min_count: int = 1) -> None:
        count = max(len(records), min_count)
        self._digests += islice(self._source, max(count - len(self._digests), 0))
        if [record.model_digest for record in records] != self._digests[:count]:
            sys.exit(f"case {case} did not save the versions of a clean run")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--workers", type=int, default=32)
    parser.add_argument("--samples-per-worker", type=int, default=1024)
    parser.add_argument("--parameters", type=int, default=2_000_000)
    parser.add_argument("--relays", type=int, help="default: as `train` chooses")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--repeats", type=int, default=1, help="each with other victims")
    parser.add_argument("--verbose", action="store_true", help="print each version after a fault")
    return parser.parse_args()


def list_faults(case: str, spec: JobSpec) -> list[dict[str, Any]]:
    if case in PHASES:
        count = spec.config.coding.max_stragglers
        return [{"kind": "stop", "phase": case, "placement": "each_group", "count": count}]
    if case in COLLUSIONS:
        return [{"kind": "collude", "count": 10, **COLLUSIONS[case]}]
    faults: dict[str, list[dict[str, Any]]] = {
        "clean": [],
        "leader": [{"kind": "kill_leader"}],
        "mass_loss": [{"kind": "kill", "fraction": 0.4}],
    }
    return faults[case]


def get_relay_count(options: argparse.Namespace, spec: JobSpec) -> int:
    default_count = choose_relay_count(options.workers, 1, spec.inputs.parameter_count)
    return default_count if options.relays is None else options.relays


def run_leader_case(
    options: argparse.Namespace, spec: JobSpec, case: str
) -> tuple[list[VersionRecord], float]:
    """Return the records and the Unix time at which the fault began."""
    config = replace(spec.config, training=replace(spec.config.training, steps=10**6))
    with tempfile.TemporaryDirectory(prefix="fault-latency-") as directory:
        relay_count, site_count = get_relay_count(options, spec), 3 if case == "site_loss" else 1
        cluster = LocalCluster(
            directory, options.workers, relay_count, site_count, preload_modules=[PRELOAD_MODULE]
        )
        with start_job(cluster, replace(spec, config=config), parse_faults({})):
            next(cluster.client.watch_versions(WARMUP_VERSIONS))
            time.sleep(CLEAN_SECONDS)
            with LEADER_FAULTS[case](cluster, cluster.client.get_status().leader):
                fault_time = time.time()
                time.sleep(FAULT_SECONDS)
            if options.verbose:
                for event in cluster.client.get_status().events:
                    print(f"  {event.time - fault_time:5.1f} s: {event.message}")
            return cluster.client.list_versions(), fault_time


def report_leader_case(case: str, records: list[VersionRecord], fault_time: float) -> bool:
    """Print when the rate was first back, and the longest interval. Return whether in time."""
    times = [record.metrics.saved_at - fault_time for record in records]

    def compute_rate(start: float, seconds: float) -> float:
        return sum(start <= saved_at < start + seconds for saved_at in times) / seconds

    clean_rate = compute_rate(-CLEAN_SECONDS, CLEAN_SECONDS)
    recovery_seconds = min(
        (
            start
            for start in times
            if 0 <= start <= FAULT_SECONDS - RATE_WINDOW_SECONDS
            and compute_rate(start, RATE_WINDOW_SECONDS) >= RECOVERED_FRACTION * clean_rate
        ),
        default=float("inf"),
    )
    longest = max(new - old for old, new in pairwise(times) if new > 0)
    is_in_time = (
        longest <= 5 if case.endswith("_loss") else recovery_seconds <= RECOVERY_LIMIT_SECONDS
    )
    print(
        f"{case:10} {1 / clean_rate:8.3f} {longest:8.3f}  recovered at {recovery_seconds:.1f} s, "
        f"{len({record.term for record in records})} terms  {'ok' if is_in_time else 'MISSED'}",
        flush=True,
    )
    return is_in_time


def run_case(
    options: argparse.Namespace, spec: JobSpec, case: str, seed: int
) -> list[VersionRecord]:
    entries = [fault | {"step": FAULT_VERSION} for fault in list_faults(case, spec)]
    faults = parse_faults({"seed": seed, "faults": entries})
    relay_count = get_relay_count(options, spec)
    detector = {"failure_timeout": None} if case in PHASES else {}
    with tempfile.TemporaryDirectory(prefix="fault-latency-") as directory:
        cluster = LocalCluster(directory, options.workers, relay_count, faults=faults, **detector)
        with start_job(cluster, spec, faults):
            return list(cluster.client.watch_versions())


def report_case(case: str, records: list[VersionRecord], is_verbose: bool) -> bool:
    """Print the case's row. Return whether it is within its limit."""
    # intervals[v] ends at version v + 2.
    intervals = [new.metrics.saved_at - old.metrics.saved_at for old, new in pairwise(records)]
    clean_median = median(intervals[WARMUP_VERSIONS : FAULT_VERSION - 1])
    faulty_intervals = intervals[FAULT_VERSION - 1 :]
    longest = max(faulty_intervals)
    factor = 3 if case in COLLUSIONS else 2
    limit = {"leader": 5 + clean_median, "mass_loss": 15}.get(case, factor * clean_median)
    refusal_count = sum(record.metrics.refused_count for record in records[FAULT_VERSION:])
    print(
        f"{case:10} {clean_median:8.3f} {longest:8.3f} {longest / clean_median:11.2f} "
        f"{limit:8.3f} {refusal_count:9}  {'ok' if longest <= limit else 'MISSED'}",
        flush=True,
    )
    if is_verbose:
        for record, interval in zip(records[FAULT_VERSION:], faulty_intervals, strict=True):
            phases = " ".join(f"{k} {v:.3f}" for k, v in record.metrics.phase_seconds.items())
            print(f"  {record.version} {interval:.3f} s: {phases} {record.metrics.event_counts}")
    return longest <= limit


def main() -> None:
    options = parse_options()
    settings = [
        f"model.parameters={options.parameters}",
        f"training.batch_size={options.samples_per_worker * options.workers}",
        *options.set,
        f"training.steps={LAST_VERSION}",
    ]
    missed_count = 0
    set_thread_count(get_core_count())
    with tempfile.TemporaryDirectory(prefix="fault-latency-") as directory:
        clean_run = CleanRun(settings, options.workers, Path(directory))
        spec = clean_run.spec
        print(HEADING)
        for seed in range(options.repeats):
            for case in options.cases:
                if case in LEADER_FAULTS:
                    records, fault_time = run_leader_case(options, spec, case)
                    missed_count += not report_leader_case(case, records, fault_time)
                else:
                    records = run_case(options, spec, case, seed)
                    missed_count += not report_case(case, records, options.verbose)
                clean_run.check_records(case, records, LAST_VERSION * (case not in LEADER_FAULTS))
    print(f"{missed_count} of {options.repeats * len(options.cases)} runs missed their limit")
    sys.exit(bool(missed_count))


if __name__ == "__main__":
    main()
