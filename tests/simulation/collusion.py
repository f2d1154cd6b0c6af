"""`python -m simulation.collusion` prints the longest interval that ten colluders cause.

The fleet is that of simulation.fleet, and the leader has eight cores.
"""

import argparse
import heapq
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from itertools import pairwise, product
from statistics import median

from gradcode.common.parallel import get_core_count
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import Collude, FaultFile
from simulation.adversary.checker import find_forgery
from simulation.fleet import WARMUP_VERSION_COUNT, FleetModel, FleetSimulation
from simulation.schedule import Schedule

COLLUDER_COUNT = 10
PLACEMENTS = ("one_group", "spread")
LIES = {
    "answer_first": {},
    "assigned": {"strategy": "assigned", "behavior": "sign_flip"},
    # These report true checksums.
    "covered": {"strategy": "covered", "behavior": "sign_flip"},
    "message": {"strategy": "assigned", "target": "message"},
    "fingerprint": {"strategy": "assigned", "target": "fingerprint"},
}
AUDIT_THREAD_COUNT = 6
LARGE_LEADER_FACTOR = 0.55  # A shard's duration on the leader's eight cores, relative to four.


@dataclass(frozen=True)
class LargeFleetModel(FleetModel):
    """200M parameters on four-core workers."""

    shard_seconds: float = 0.55
    speed_ratio: float = 1.3
    download_seconds: float = 0.7
    upload_seconds: float = 0.4
    site_upload_seconds: float = 1.0
    sum_seconds: float = 0.3
    write_seconds: float = 0.3

    def create_schedule(self) -> Schedule:
        coding = CodingConfig(trusted_audits=False, routing="merged")
        return replace(super().create_schedule(), coding=coding)


MODELS = {"4M": FleetModel, "200M": LargeFleetModel}


@dataclass(frozen=True)
class Outcome:
    median_seconds: float
    max_seconds: float
    refusal_count: int
    correction_count: int
    recomputed_count: int
    excluded_count: int


class CollusionSimulation(FleetSimulation):
    def __init__(self, model: FleetModel) -> None:
        super().__init__(model)
        is_large = isinstance(model, LargeFleetModel)
        self._shard_seconds = model.shard_seconds * (LARGE_LEADER_FACTOR if is_large else 1)
        self._idle_times = [0.0] * (1 if is_large else AUDIT_THREAD_COUNT)
        self._submit, self.leader.submit = self.leader.submit, self._submit_on_leader
        if is_large:
            capacity = self.leader.core.pipeline._adjudicator.capacity
            capacity.executor, capacity.max_cached_count = "gradient", 2

    def corrupt_workers(self, placement: str, lie: str) -> None:
        """The colluders lie from the next version that is planned."""
        step = self.leader.core.pipeline.steps[-1]
        groups = step.attempt.groups[: 1 if placement == "one_group" else COLLUDER_COUNT]
        shuffled = [self.random.sample(list(g.by_name), len(g.by_name)) for g in groups]
        names = [shuffled[index % len(groups)].pop() for index in range(COLLUDER_COUNT)]
        fault = Collude(step=step.version, workers=tuple(names), **LIES[lie])
        self._fault_file = FaultFile(self.schedule.seed, (fault,))
        self.schedule = replace(self.schedule, liar_compute_factor=0.3)
        self._faulty_names.update(names)
        self.liar_names.update(names)
        for name in names:
            core = self.clients[name].core
            faulty_core = self.create_worker_core(self.clients[name])
            # In place, since running computations call back into core.
            core.__class__, core.__dict__ = type(faulty_core), vars(faulty_core) | vars(core)

    def _submit_on_leader(self, executor, function, callback) -> None:
        if executor != self.leader.core.pipeline._adjudicator.capacity.executor:
            return self._submit(executor, function, callback)
        end = max(self._idle_times[0], self.clock.now) + self._shard_seconds
        heapq.heapreplace(self._idle_times, end)
        self.leader.call_later(end - self.clock.now, lambda: callback(function()))


def run_collusion(model: FleetModel, placement: str, lie: str) -> Outcome:
    simulation = CollusionSimulation(model)
    simulation.run_until_saved(WARMUP_VERSION_COUNT)
    simulation.corrupt_workers(placement, lie)
    simulation.run_until()
    excluded_names = simulation.storage.control.exclusions.keys()
    assert (simulation.record.state, find_forgery(simulation)) == ("finished", None)
    assert excluded_names <= simulation.liar_names
    metrics = [c.record.metrics for c in simulation.history.commits[WARMUP_VERSION_COUNT - 1 :]]
    intervals = [new.saved_at - old.saved_at for old, new in pairwise(metrics)]
    return Outcome(
        median(intervals),
        max(intervals),
        sum(item.refused_count for item in metrics),
        sum(item.event_counts.get("corrections", 0) for item in metrics),
        sum(item.event_counts.get("recomputed_shards", 0) for item in metrics),
        len(excluded_names),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=480)
    parser.add_argument("--parameters", choices=MODELS, default="4M")
    parser.add_argument("--lies", nargs="+", choices=LIES, default=LIES)
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    models = [
        MODELS[arguments.parameters](arguments.workers, step_count=10, seed=seed)
        for seed in range(arguments.seeds)
    ]
    cases = [case[::-1] for case in product(arguments.lies, PLACEMENTS, models)]
    print("lie          placement seed  median s  max s  refusals corrections shards excluded")
    with ProcessPoolExecutor(get_core_count()) as executor:
        outcomes = executor.map(run_collusion, *zip(*cases, strict=True))
        for (model, placement, lie), outcome in zip(cases, outcomes, strict=True):
            print(
                f"{lie:12} {placement:9} {model.seed:4} {outcome.median_seconds:9.2f} "
                f"{outcome.max_seconds:6.2f} {outcome.refusal_count:9} "
                f"{outcome.correction_count:11} {outcome.recomputed_count:6} "
                f"{outcome.excluded_count:8}",
                flush=True,
            )


if __name__ == "__main__":
    main()
