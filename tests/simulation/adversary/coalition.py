"""What the colluding workers and relays know together, and a record of their false statements."""

from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

import numpy as np

from gradcode.protocol.leader.placement import Lane, Placement
from gradcode.protocol.messages import Plan
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import ShardFailure, ShardResult
from simulation.adversary.collisions import find_collision
from simulation.adversary.tactics import Tactic
from simulation.cluster import Simulation
from simulation.task import SEGMENT_LENGTH

FALSE_LOSS = 1.7e308


@dataclass(eq=False)
class Plot:
    """The coalition's state for one attempt."""

    plan: Plan
    tactic: Tactic
    shard: int  # The target.
    lanes: list[Lane]  # Empty if the plan has no tasks.
    key: bytes | None = None  # The latest that any node has been sent.
    is_interrupted: bool = False
    results: dict[int, ShardResult | ShardFailure] = field(default_factory=dict)


class Coalition:
    def __init__(
        self, simulation: Simulation, choose_tactic: Callable[[Plan, Placement], tuple[Tactic, int]]
    ) -> None:
        """choose_tactic also returns the target shard."""
        self.simulation = simulation
        self._choose_tactic = choose_tactic
        self.plots: dict[bytes, Plot] = {}
        self.worker_names: list[str] = []
        self.is_withholding = True  # Afterwards it still lies, but sends every frame in time.
        self.false_signatures: set[bytes] = set()  # Of parts and error reports.
        self.false_digests: set[tuple[bytes, int, bytes]] = set()  # With the key and the shard.

    def get_plot(self, step_id: bytes) -> Plot:
        """Call only after the leader has finished the event in which it planned the step."""
        if step_id not in self.plots:
            plan, leaders = self.simulation.history.plans[step_id], self.simulation.leaders
            steps = (leader.core.pipeline.find_step(step_id) for leader in leaders)
            self.plots[step_id] = plot = Plot(plan, Tactic(), 0, [])
            if step := next(filter(None, steps), None):
                plot.tactic, plot.shard = self._choose_tactic(plan, step.attempt.placement)
                plot.lanes = step.attempt.placement.lanes
        return self.plots[step_id]

    def compute_shard(self, plot: Plot, shard: int) -> ShardResult | ShardFailure:
        """Return the true result. Some worker must have computed on the step's parent."""
        if shard not in plot.results:
            context, simulation = plot.plan.context, self.simulation
            weights = simulation.weights[context.parent_id]
            arguments = (context.version, shard, np.frombuffer(context.scales, np.float32))
            plot.results[shard] = simulation.job.compute_shard(weights, *arguments)
        return plot.results[shard]

    def get_plausible_shard(self, plot: Plot, shard: int) -> ShardResult:
        """Return the true result, or zeros in place of a failure."""
        if isinstance(result := self.compute_shard(plot, shard), ShardResult):
            return result
        layout = self.simulation.job.layout
        values = np.zeros(layout.padded_length, np.int16)
        energies = np.zeros(layout.segment_count, np.float32)
        metadata = bytes(self.simulation.job.numerics.metadata_format.size)
        return ShardResult(QuantizedShard(values, energies, metadata=metadata), 0.0)

    def create_error(self, plot: Plot) -> np.ndarray:
        """Return the forged gradient of the target shard minus the true one."""
        values = self.get_plausible_shard(plot, plot.shard).quantized.values
        error = np.zeros(len(values), np.int32)
        match plot.tactic.forgery:
            case "negation":
                error -= 2 * values.astype(np.int32)
            case "unit":
                error[SEGMENT_LENGTH - 1 :: SEGMENT_LENGTH] = 1
            case "prime":
                error[::SEGMENT_LENGTH] = self.simulation.spec.code.prime
            case "extreme":
                error[::3] = np.iinfo(np.int32).max - 2**24
        return error

    def create_collision(self, plot: Plot, length: int) -> np.ndarray:
        """Return length integers with zero fingerprints under the latest key."""
        vector = np.zeros(length, np.int32)
        if plot.key and plot.tactic.adds_collisions:
            collision = find_collision(plot.key)
            vector[: len(collision)] = collision
        return vector

    def forge_shard(self, plot: Plot, error: np.ndarray) -> ShardResult:
        result, forgery = self.get_plausible_shard(plot, plot.shard), plot.tactic.forgery
        values = (result.quantized.values + error).astype(np.int16)
        energies = result.quantized.energies * np.float32(1e6 if forgery == "energies" else 1)
        loss = FALSE_LOSS if forgery == "loss" else result.loss
        metadata = result.quantized.metadata
        if forgery in ("loss", "energies", "negation"):
            metadata = Random(plot.plan.step_id).randbytes(len(metadata))
        return ShardResult(QuantizedShard(values, energies, metadata=metadata), loss)
