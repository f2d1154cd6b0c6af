"""`python -m simulation.fleet` times the steps of a fleet of unequal one-core machines.

Unlike the other simulations, it has bandwidth limits, random pauses and cancellable gradients.
"""

import argparse
from collections import Counter, defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass, fields
from functools import partial
from itertools import pairwise

import numpy as np

from gradcode.common.hashing import Buffer, derive_seed
from gradcode.pki.credentials import Identity
from gradcode.protocol.environment import Executor
from gradcode.protocol.messages import Message, Part, Ready, SliceSum
from gradcode.schema.config import CodingConfig, CompressionConfig
from gradcode.schema.job import JOB_REVISION
from simulation.cluster import Simulation
from simulation.nodes import WorkerProcess
from simulation.processes import Process, Result
from simulation.schedule import Schedule

GROUP_SIZE, SITE_COUNT, WORKERS_PER_DISPATCHER = 16, 3, 40
WARMUP_VERSION_COUNT = 8
STRAGGLER_FACTOR = 5
UNREACHABLE_SECONDS, TAKEOVER_SECONDS = 1.75, 2.3  # After a power loss.
CANCELLATION_POINT_COUNT = 8  # In one gradient.


@dataclass(frozen=True)
class FleetModel:
    """Durations are medians in seconds. The defaults fit 4M parameters on virtual machines."""

    worker_count: int = 480
    relays_per_site: int = 4  # Each stands for an equal share of the site's relay bandwidth.
    step_count: int = 40
    seed: int = 0
    bit_budget: float = 8.5
    shard_seconds: float = 0.05
    speed_ratio: float = 2.0  # Of the fastest machine to the slowest.
    straggler_share: float = 0.02
    late_reply_share: float = 0.0  # Of the messages, which take STRAGGLER_FACTOR times as long.
    pause_seconds: float = 0.04  # The mean.
    paused_share: float = 0.09  # Of a worker's time.
    download_seconds: float = 0.07
    upload_seconds: float = 0.03  # Encoding and sending one message.
    site_upload_seconds: float = 0.2  # Of one message from each worker, on the relays' links.
    sum_seconds: float = 0.02
    write_seconds: float = 0.02
    local_latency: float = 0.001
    remote_latency: float = 0.01

    def create_schedule(self) -> Schedule:
        return Schedule(
            self.seed,
            CodingConfig(trusted_audits=False),
            CompressionConfig(self.bit_budget),
            group_count=self.worker_count // GROUP_SIZE,
            group_size=GROUP_SIZE,
            site_count=SITE_COUNT,
            relay_count=SITE_COUNT * self.relays_per_site,
            dispatcher_count=max(SITE_COUNT, self.worker_count // WORKERS_PER_DISPATCHER),
            revision=JOB_REVISION,
            segment_count=3 * self.relays_per_site,
            step_count=WARMUP_VERSION_COUNT + self.step_count,
            shard_seconds=self.shard_seconds,
            latency_seconds=self.local_latency,
            download_seconds=self.download_seconds,
            write_seconds=self.write_seconds,
        )


class OneCoreWorker(WorkerProcess):
    def __init__(self, simulation: "FleetSimulation", identity: Identity) -> None:
        super().__init__(simulation, identity)
        self._model = simulation.model
        self.compute_factor = self._model.speed_ratio ** self.random.uniform(-0.5, 0.5)
        if self._model.paused_share:
            self._schedule_pause()

    def submit(
        self, executor: Executor, function: Callable[[], Result], callback: Callable[[Result], None]
    ) -> None:
        if getattr(function, "func", None) == self.core._create_part:
            return self._submit_part(function, callback)
        if executor != "gradient":
            return super().submit(executor, function, callback)
        computation = self.core._computation
        steps = self.core.steps.values()
        version = next(step.plan.version for step in steps if step.results is computation.results)
        seconds = self._model.shard_seconds * self.compute_factor * self.random.uniform(0.9, 1.1)
        if derive_seed(self.name, version) % 1000 < 1000 * self._model.straggler_share:
            seconds *= STRAGGLER_FACTOR

        def compute_ranges(count: int) -> None:
            if count == 0 or computation.cancellation.is_set():
                callback(function())
            else:
                delay = seconds / CANCELLATION_POINT_COUNT
                self.call_later(delay, partial(compute_ranges, count - 1))

        compute_ranges(CANCELLATION_POINT_COUNT)

    def draw_download_seconds(self) -> float:
        seconds = self._model.download_seconds * self.random.lognormvariate(0, 0.35)
        return seconds * self.compute_factor**0.3 * self.simulation.download_factor

    def _submit_part(self, create_part, callback) -> None:
        """Parts leave one after the other, so a pause delays the rest of the message."""
        frame = create_part()
        seconds = self.simulation.get_message_share(frame[1]) * self._model.upload_seconds
        if derive_seed(self.name, frame[0].step_id) % 1000 < 1000 * self._model.late_reply_share:
            seconds *= STRAGGLER_FACTOR
        start = max(self.clock.now, self._busy_until["coding"])
        self._busy_until["coding"] = start + seconds * self.compute_factor * self.latency_factor
        self.call_later(self._busy_until["coding"] - self.clock.now, partial(callback, frame))

    def _schedule_pause(self) -> None:
        def start_pause() -> None:
            self.sleep(self.random.expovariate(1 / self._model.pause_seconds))
            self._schedule_pause()

        rate = self._model.paused_share / self._model.pause_seconds
        self.clock.call_later(self.random.expovariate(rate), start_pause)


class FleetSimulation(Simulation):
    worker_type = OneCoreWorker

    def __init__(self, model: FleetModel) -> None:
        self.model = model
        self.download_factor = 1.0
        self.ready_seconds: list[float] = []
        self._link_free_at: defaultdict[Process, float] = defaultdict(float)
        super().__init__(model.create_schedule())

    def draw_latency(
        self, sender: Process, receiver: Process, message: Message, payload: Buffer
    ) -> float:
        model, now = self.model, self.clock.now
        is_local = sender.identity.site == receiver.identity.site
        seconds = model.local_latency if is_local else model.remote_latency
        seconds *= sender.latency_factor * (1 + 0.3 * sender.random.expovariate(1))
        if isinstance(message, Part):
            share = self.get_message_share(payload) * self.schedule.relay_count / model.worker_count
            link_seconds = share * model.site_upload_seconds * receiver.latency_factor
            self._link_free_at[receiver] = max(self._link_free_at[receiver], now) + link_seconds
            seconds += self._link_free_at[receiver] - now
        elif isinstance(message, SliceSum):
            seconds += model.sum_seconds
        elif isinstance(message, Ready):
            self.ready_seconds.append(now - self.history.plans[message.step_id].issued_at[1])
        return seconds

    def cut_off(self, names: Collection[str], includes_leader: bool) -> None:
        """Stop the nodes without closing a connection. Coordinators miss their heartbeats."""
        for name in names:
            self.clients[name].pause()

        def report_names() -> None:
            self.leader.core.fleet.set_unreachable_names(names, self.clock.now)

        def take_over() -> None:
            for client in self.clients.values():
                client.disconnect(0)
            self._start_leader()
            for name in names:
                self.clients[name].connect()
            report_names()

        self.leader.is_alive = not includes_leader
        self.clock.call_later(UNREACHABLE_SECONDS, report_names)
        if includes_leader:
            self.clock.call_later(TAKEOVER_SECONDS, take_over)

    def list_intervals(self, first_version: int = WARMUP_VERSION_COUNT) -> list[float]:
        """Return the seconds between the versions from first_version on."""
        commits = self.history.commits[first_version - 1 :]
        return [b.record.metrics.saved_at - a.record.metrics.saved_at for a, b in pairwise(commits)]

    def get_message_share(self, payload: Buffer) -> float:
        """Return the size of a part relative to a message of 4 bits per parameter."""
        return 2 * len(payload) / self.job.layout.padded_length


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for field in fields(FleetModel):
        option = "--" + field.name.replace("_", "-")
        parser.add_argument(option, type=field.type, default=field.default)
    simulation = FleetSimulation(FleetModel(**vars(parser.parse_args())))
    simulation.run_until()
    intervals = simulation.list_intervals()
    metrics = [c.record.metrics for c in simulation.history.commits[WARMUP_VERSION_COUNT:]]
    percentiles = "p50 {:.3f} p99 {:.3f}".format(*np.percentile(intervals, (50, 99)))
    print(f"interval: mean {np.mean(intervals):.3f} {percentiles}")
    print(f"median seconds: ready {np.median(simulation.ready_seconds):.3f}", end="")
    for phase in metrics[-1].phase_seconds:
        print(f" {phase} {np.median([m.phase_seconds.get(phase, 0) for m in metrics]):.3f}", end="")
    counts = sum((Counter(m.event_counts) for m in metrics), Counter[str]())
    counts.update(event.kind for event in simulation.leader.events.recent)
    print("\nper step:", *(f"{k} {count / len(metrics):.2f}" for k, count in counts.items()))


if __name__ == "__main__":
    main()
