"""`python -m simulation.real_job` times the state machines with the task times of the real job.

The durations are those of release 0.4.1 on 480 four-core Zen 4 machines at 200M parameters.
journal/design/simulated-step.md compares the two, and lists what the simulation omits.
"""

import argparse
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, fields, replace
from functools import partial
from math import sqrt
from random import Random
from statistics import NormalDist
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from gradcode.common import spans
from gradcode.common.parallel import get_core_count
from gradcode.protocol.leader import scheduler
from gradcode.protocol.messages import Term
from simulation.coordinator import COORDINATOR_NAMES
from simulation.fleet import STRAGGLER_FACTOR, WARMUP_VERSION_COUNT, FleetModel, FleetSimulation
from simulation.nodes import WorkerProcess

# Measured quantiles. A machine's median task over the fleet's median:
MACHINE_FACTORS = {0: 0.71, 0.1: 0.83, 0.25: 0.91, 0.5: 1.03, 0.75: 1.22, 0.9: 1.52, 0.97: 2.08}
MACHINE_FACTORS |= {0.99: 2.74, 1: 3.1}
# A task over its machine's median, without the injected stragglers:
BUNDLE_FACTORS = {0: 0.6, 0.03: 0.73, 0.1: 0.82, 0.5: 0.97, 0.75: 1.05, 0.9: 1.19, 0.97: 1.44}
BUNDLE_FACTORS |= {0.99: 1.8, 1: 2.5}
AUDIT_FACTORS = {0: 0.65, 0.03: 0.74, 0.1: 0.84, 0.5: 1.02, 0.75: 1.14, 0.9: 1.28, 0.97: 1.48}
AUDIT_FACTORS |= {0.99: 1.7, 1: 2.5}
# The time from the owners' reports until the leader has every total, over its median:
EXCHANGE_FACTORS = {0: 0.27, 0.1: 0.62, 0.25: 0.84, 0.5: 1, 0.75: 1.21, 0.9: 1.34, 1: 1.46}
TASK_CORRELATION = 0.32
LIMIT_SECONDS = 1.66  # The CPU time of a step's gradient threads, over the workers' cores.
MEASURED_STEP_SECONDS = 4.76
# Seconds from the plan until half, 90% and all of the machines had ended a phase.
MEASURED_PHASES = {
    "download": (0.29, 0.36, 0.58),
    "compute": (1.79, 2.52, 6.38),
    "add": (2.04, 2.40, 2.62),
    "optimize": (2.80, 2.90, 2.93),
    "replicate": (4.70,) * 3,
    "audit": (5.79, 6.35, 9.26),
    "verify": (9.39,) * 3,
}
TASK_PHASES, QUANTILES = ("compute", "audit"), (0.5, 0.9, 1)


@dataclass(frozen=True)
class RealJobModel:
    """Durations are medians in seconds. All but the last three are measured."""

    worker_count: int = 480
    step_count: int = 20
    seed: int = 0
    bundle_seconds: float = 1.0
    audit_seconds: float = 0.75
    straggler_share: float = 0.02  # Of the workers, in all of their tasks of one version.
    summary_seconds: float = 0.04  # Of an attestation.
    exchange_seconds: float = 1.56
    save_seconds: float = 0.7
    control_seconds: float = 0.1  # Between the leader and a worker. Fitted to the step.
    update_seconds: float = 0.17  # Fitted to the end of the phase "download".
    term_seconds: float = 0.45  # From a relay to an owner. Fitted to the end of "optimize".


def draw_factor(quantiles: dict[float, float], seed: object, task_seed: object) -> float:
    """The draws of one seed have the correlation that a worker's consecutive tasks had."""
    shared, own = (Random(repr(item)).gauss() for item in ((seed,), (seed, task_seed)))
    value = sqrt(TASK_CORRELATION) * shared + sqrt(1 - TASK_CORRELATION) * own
    return float(np.interp(NormalDist().cdf(value), list(quantiles), list(quantiles.values())))


class MeasuredWorker(WorkerProcess):
    def __init__(self, simulation, identity) -> None:
        super().__init__(simulation, identity)
        self._model = model = simulation.job_model
        # Every seed has the same machines, in another order.
        ranks = Random(model.seed).sample(range(model.worker_count), model.worker_count)
        quantile = (ranks[int(self.name.rpartition("-")[2]) % len(ranks)] + 0.5) / len(ranks)
        table = list(MACHINE_FACTORS), list(MACHINE_FACTORS.values())
        self.compute_factor = float(np.interp(quantile, *table))

    def run_event(self, handler) -> None:
        self.simulation.running_name = self.name
        super().run_event(handler)

    def draw_task_seconds(self, executor) -> float:
        model, running = self._model, self.core._computation
        if executor != "gradient":
            seconds = model.update_seconds if executor == "update" else model.summary_seconds
            return seconds * self.compute_factor
        tasks = self.core._list_tasks()
        tasks = [
            (s, t) for s, t in tasks if s.results is running.results and t.shard == running.shard
        ]
        if not tasks:  # It has been cancelled.
            return model.audit_seconds * self.compute_factor
        step, task = tasks[0]
        seed = model.seed, self.name, step.version
        is_straggler = Random(repr(seed)).random() < model.straggler_share
        if task.is_audit or is_straggler:  # An injected straggler streams no part meanwhile.
            seconds = model.audit_seconds * draw_factor(AUDIT_FACTORS, seed, task.shard)
        else:
            seconds = model.bundle_seconds * draw_factor(BUNDLE_FACTORS, seed, task.shard)
        return seconds * self.compute_factor * (STRAGGLER_FACTOR if is_straggler else 1)

    def count_threads(self, executor) -> int:
        return 4


class RealJobSimulation(FleetSimulation):
    worker_type = MeasuredWorker

    def __init__(self, model: RealJobModel) -> None:
        self.job_model, self.running_name = model, ""
        self.spans = defaultdict(list)  # By phase and version: the worker, the start and the end.
        fleet_model = FleetModel(
            model.worker_count,
            step_count=model.step_count + 2,  # The last two steps have the workers to themselves.
            seed=model.seed,
            shard_seconds=model.audit_seconds,
            upload_seconds=0.0,
            site_upload_seconds=0.02,
            write_seconds=model.save_seconds,
        )
        super().__init__(fleet_model)
        for name in COORDINATOR_NAMES:
            process = self.processes[name]
            process.submit = partial(self._submit_owner_task, process, process.submit)

    def draw_latency(self, sender, receiver, message, payload) -> float:
        seconds = super().draw_latency(sender, receiver, message, payload)
        if self.leader in (sender, receiver) and "worker" in (
            sender.identity.role,
            receiver.identity.role,
        ):
            seconds += self.job_model.control_seconds
        return seconds + self.job_model.term_seconds * isinstance(message, Term)

    def run_until(self, condition=lambda: False) -> None:
        with (
            patch.object(spans, "_spans", SimpleNamespace(append=self._record_span)),
            patch.object(scheduler, "SMALL_HELD_VALUE_COUNT", 0),  # As with a large model.
        ):
            super().run_until(condition)

    def _record_span(self, span: spans.Span) -> None:
        phase, version, start, end, _ = span
        name = self.running_name if phase in TASK_PHASES else len(self.spans[phase, version])
        self.spans[phase, version].append((name, start, end))

    def _submit_owner_task(self, process, submit, executor, function, callback) -> None:
        """A coordinator takes exchange_seconds for the slices of the other owners."""
        if executor == "optimizer" or getattr(function, "__name__", "") != "apply_slice":
            return submit(executor, function, callback)
        model, version = self.job_model, max(v for p, v in self.spans if p == "add")
        seconds = model.exchange_seconds * draw_factor(EXCHANGE_FACTORS, version, model.seed)
        process.call_later(seconds, partial(submit, executor, function, callback))


@dataclass(frozen=True)
class Result:
    intervals: list[float]  # Between the plans.
    phases: dict[str, list[np.ndarray]]  # The QUANTILES of each step.
    task_seconds: float  # For which a worker computes in a step, in the mean.
    task_count: float  # In a step, with those that were cancelled.
    verification_share: float  # Of the plans, which waited for the step before last.
    event_counts: Counter[str]
    digest: str


def measure_steps(model: RealJobModel) -> Result:
    simulation = RealJobSimulation(model)
    simulation.run_until()
    items, commits = simulation.spans, simulation.history.commits
    versions = range(WARMUP_VERSION_COUNT, WARMUP_VERSION_COUNT + model.step_count)
    planned_at = {v: items["step", v][0][1] for v in range(versions.start, versions.stop + 1)}
    phases = defaultdict(list)
    for phase in MEASURED_PHASES:
        for version in versions:
            ends = {name: end - planned_at[version] for name, _, end in items[phase, version]}
            phases[phase].append(np.quantile(list(ends.values()), QUANTILES))
    tasks = [item for phase in TASK_PHASES for v in versions for item in items[phase, v]]
    delays = [planned_at[v + 1] - items["verify", v - 1][0][2] for v in versions]
    counts = Counter(event.kind for event in simulation.leader.events.recent)
    return Result(
        list(np.diff(list(planned_at.values()))),
        phases,
        sum(end - start for _, start, end in tasks) / len(versions) / model.worker_count,
        len(tasks) / len(versions),
        np.mean(np.array(delays) < 0.1),
        sum((Counter(c.record.metrics.event_counts) for c in commits), counts),
        commits[-1].record.model_digest,
    )


def print_results(results: list[Result]) -> None:
    means = [np.mean(result.intervals) for result in results]
    seconds, task_seconds = np.mean(means), np.mean([result.task_seconds for result in results])
    print("Seconds from the plan until half, 90% and all have ended (measured at 0.4.1):")
    for phase, measured in MEASURED_PHASES.items():
        medians = np.median([row for result in results for row in result.phases[phase]], axis=0)
        print(
            f"  {phase:10}",
            *(f"{a:6.2f} ({b:4.2f})" for a, b in zip(medians, measured, strict=True)),
        )
    counts = sum((result.event_counts for result in results), Counter())
    print("events in a run:", *(f"{k} {n / len(results):.1f};" for k, n in sorted(counts.items())))
    print("digests:", *(result.digest[:8] for result in results))
    print(
        f"{np.mean([result.task_count for result in results]):.0f} tasks a step keep a worker busy "
        f"for {task_seconds:.2f} s, or {task_seconds / seconds:.0%} of the time; "
        f"{np.mean([result.verification_share for result in results]):.0%} of the plans waited "
        "for a verification"
    )
    print(
        f"step {seconds:.2f} s (by seed: {' '.join(f'{mean:.2f}' for mean in means)}; maximum "
        f"{max(max(result.intervals) for result in results):.2f}), {seconds / LIMIT_SECONDS:.2f} "
        f"times the limit of {LIMIT_SECONDS} s; 0.4.1 took {MEASURED_STEP_SECONDS} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed-count", type=int, default=4)
    for field in fields(RealJobModel):
        option = "--" + field.name.replace("_", "-")
        parser.add_argument(option, type=field.type, default=field.default)
    arguments = vars(parser.parse_args())
    seed_count, model = arguments.pop("seed_count"), RealJobModel(**arguments)
    models = [replace(model, seed=model.seed + index) for index in range(seed_count)]
    with ProcessPoolExecutor(min(get_core_count(), seed_count)) as executor:
        print_results(list(executor.map(measure_steps, models)))


if __name__ == "__main__":
    main()
