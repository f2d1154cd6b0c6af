"""What the operators of a scenario do. Each function returns once its faults have ended."""

import signal
import time
from itertools import pairwise
from statistics import mean

from promises.operators import Operator
from promises.preload import SHARD_SECONDS, get_slowdown_file

INTERRUPTION_INTERVAL_SECONDS = 45
GROWTH_FACTOR, MIN_SPEEDUP, MAX_GROWTH_STEP_COUNT, MAX_CAPACITY_RATIO = 5, 3.5, 20, 1.2
SLOWDOWN_MIXES = [(1,), (1, 1, 3), (1, 2, 4)]


def start_endless_job(run):
    (operator := Operator(run, "first")).submit_job()
    return operator


def run_one_job(run, seconds):
    interruption = start_endless_job(run).interrupt_job, INTERRUPTION_INTERVAL_SECONDS
    with run.repeat_calls([*run.list_reads(), interruption]):
        run.apply_faults(seconds)


def run_queue(run, seconds):
    actions = [(Operator(run, name).manage_queue, 1) for name in ("first", "second")]
    with run.repeat_calls([*run.list_reads(), *actions]):
        run.apply_faults(seconds)


def measure_step_seconds(run, skipped_count, measured_count):
    """Return the mean of measured_count intervals that follow the next skipped_count versions."""
    first = run.read_ledger().saved_version + skipped_count
    for version in range(first - skipped_count, first + measured_count + 1):
        run.wait_until("a version", lambda last=version: run.read_ledger().saved_version >= last)
    records = run.cluster.client.list_versions(first, first + measured_count)
    return mean(b.metrics.saved_at - a.metrics.saved_at for a, b in pairwise(records))


def run_growth(run, _):
    """Each shard takes a fixed time, so the fleet's capacity is known."""

    def add_speed_row(case, seconds, base_seconds, max_ratio):
        fields = {"seconds": seconds, "base_seconds": base_seconds, "max_ratio": max_ratio}
        run.record.add_row("speed", case=case, **fields, invoked_at=time.monotonic())

    start_endless_job(run)
    cluster, initial_names = run.cluster, run.cluster.names("worker")
    with run.repeat_calls([(function, 4 * seconds) for function, seconds in run.list_reads()]):
        small_seconds = measure_step_seconds(run, 2, 3)
        for _ in range((GROWTH_FACTOR - 1) * len(initial_names)):
            cluster.add_worker()
        seconds = measure_step_seconds(run, MAX_GROWTH_STEP_COUNT - 10, 10)
        add_speed_row("growth", seconds, small_seconds, 1 / MIN_SPEEDUP)
        spec, names = run.read_ledger().job.spec, cluster.names("worker")
        work_seconds = SHARD_SECONDS * spec.shard_count * spec.config.coding.signer_count
        for factors in SLOWDOWN_MIXES:
            for index, name in enumerate(names):  # Each site gets every factor.
                path = get_slowdown_file(cluster.directory, cluster.get_pid(name))
                path.write_text(str(factors[index // 3 % len(factors)]))
            capacity_seconds = work_seconds / len(names) / mean(1 / factor for factor in factors)
            seconds = measure_step_seconds(run, 10 * (len(factors) > 1), 12)
            add_speed_row(f"slowdowns {factors}", seconds, capacity_seconds, MAX_CAPACITY_RATIO)
        for index, name in enumerate(names):
            get_slowdown_file(cluster.directory, cluster.get_pid(name)).write_text("1")
            if name not in initial_names:
                cluster.kill(name, signal.SIGKILL if index % 2 else signal.SIGTERM)
        seconds = measure_step_seconds(run, 3, 3)
        add_speed_row("shrinking", seconds, small_seconds, MAX_CAPACITY_RATIO)
