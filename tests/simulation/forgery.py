"""The coalition that planning.collusion assumes, for a measurement of its success rate."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from random import Random
from statistics import fmean

from gradcode.protocol.messages import FingerprintRequest
from gradcode.protocol.worker.core import WorkerCore, WorkerStep
from gradcode.testing.faults import Collude, Lie
from gradcode.testing.faulty_worker import FaultyWorkerCore
from gradcode.training.numerics import QuantizedShard
from simulation.cluster import Simulation
from simulation.promises import find_forged_version
from simulation.schedule import Schedule


class SingleShardColluder(FaultyWorkerCore):
    """Forges one covered shard per attempt, since each further one is another audit to pass."""

    def _is_forgeable(self, step: WorkerStep, lie: Lie | Collude, shard: int) -> bool:
        if not super()._is_forgeable(step, lie, shard):
            return False
        key = self._get_key(step, "target")
        return self.effects.channel.propose_value(key, str(shard)) == str(shard)

    def summarize_shards(
        self, step: WorkerStep, request: FingerprintRequest, shards: Sequence[QuantizedShard]
    ) -> list[bytes]:
        """Lie under the attempt's first key only, and also in a resumed audit of that key."""
        channel, key = self.effects.channel, request.key.hex()
        target = channel.get_value(key)
        if target is None:
            is_first = channel.propose_value(self._get_key(step, "key"), key) == key
            step_target = channel.get_value(self._get_key(step, "target")) if is_first else None
            target = channel.propose_value(key, step_target or "")
        shown = [
            shard if str(number) == target else getattr(shard, "honest", shard)
            for number, shard in zip(request.shards, shards, strict=True)
        ]
        return WorkerCore.summarize_shards(self, step, request, shown)


def create_coalition_simulation(
    schedule: Schedule,
    colluder_count: int,
    abandon: bool = False,
    core_type: type[FaultyWorkerCore] = SingleShardColluder,
    first_version: int = 2,
) -> Simulation:
    """Return a simulation in which colluder_count random workers attack from first_version on."""
    names = tuple(Random(schedule.seed).sample(schedule.worker_names, colluder_count))
    collusion = Collude(
        step=first_version - 1,
        workers=names,
        behavior="off_by_one",
        strategy="covered",
        abandon=abandon,
    )
    return Simulation(replace(schedule, behaviors=(collusion,)), core_type)


def run_attack(simulation: Simulation) -> bool:
    """Return whether the coalition gets a forgery saved before too few of it are left."""
    for version in range(3, simulation.schedule.step_count + 1, 2):
        simulation.run_until_saved(version)
        if find_forged_version(simulation):
            return True
        state = simulation.storage.control
        remaining_counts = Counter(
            state.groups[f"{simulation.clients[name].identity.host}/{name}"]
            for name in simulation.liar_names - state.exclusions.keys()
        )
        if max(remaining_counts.values(), default=0) <= simulation.spec.config.coding.max_liars:
            break
    return False


def measure_forgery_rate(
    schedule: Schedule, colluder_count: int, run_count: int, abandon: bool = False
) -> float:
    simulations = (
        create_coalition_simulation(replace(schedule, seed=seed), colluder_count, abandon)
        for seed in range(run_count)
    )
    return fmean(map(run_attack, simulations))
