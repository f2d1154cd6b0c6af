"""Runs schedules, and builds one group on an environment that only records what is sent."""

from simulation.cluster import Simulation
from simulation.promises import list_violations
from simulation.schedule import Schedule

from gradcode.compression.layout import Layout
from gradcode.pki.credentials import Identity
from gradcode.protocol.dispatch_messages import GroupOrder, GroupPlan
from gradcode.protocol.group.dispatcher import Dispatcher
from gradcode.protocol.messages import Assign, Plan, Progress, Ready
from gradcode.protocol.timing import Latencies
from gradcode.schema.config import CodingConfig, CompressionConfig


def finish_simulation(simulation):
    simulation.run_until()
    assert list_violations(simulation) == []
    return simulation


def run_schedule(schedule):
    return finish_simulation(Simulation(schedule))


def list_events(simulation, kind):
    events = (event for leader in simulation.leaders for event in leader.events.recent)
    return [event.message for event in events if event.kind == kind]


def count_recoveries(simulation, kind):
    commits = simulation.history.commits
    return sum(commit.record.metrics.event_counts.get(kind, 0) for commit in commits)


def get_excluded_names(simulation):
    return set(simulation.storage.control.exclusions)


def create_identity(name, site="site-0", host=None):
    return Identity(name, "worker", site, host or f"{name}.host", bytes(32))


class RecordingEnvironment:
    def __init__(self):
        self.now = 100.0
        self.frames = []

    def get_time(self):
        return self.now

    def send(self, name, message, payload=b""):
        self.frames.append((name, message))

    def take_frames(self):
        frames, self.frames = self.frames, []
        return frames


class DispatchedGroup:
    """Group 0 of two, in which shard j is held by workers j, j + 1, ...

    Every latency is 1 s, and every worker is ready.
    """

    def __init__(self, worker_count=8, shard_count=8, bit_budget=8.5, signer_counts=None, **coding):
        self.spec = Schedule(
            coding=CodingConfig(**{"audits": 1} | coding),
            compression=CompressionConfig(bit_budget),
            group_count=2,
            shards_per_group=shard_count,
            segment_count=64,
        ).create_spec()
        self.layout = Layout(self.spec.inputs.regions)
        self.environment, self.reports = RecordingEnvironment(), []
        self.dispatcher = Dispatcher(
            self.environment, self.spec, lambda batch: self.reports.extend(batch.groups)
        )
        self.names = [f"w{index}" for index in range(worker_count)]
        self.holders = tuple(
            tuple(
                self.names[(shard + rank) % worker_count]
                for rank in range(self.spec.code.holder_count)
            )
            for shard in range(shard_count)
        )
        self.signer_counts = dict.fromkeys(range(shard_count), 3) | (signer_counts or {})
        self._queues = {}
        self.step_ids = []
        self.start_step()

    @property
    def step(self):
        return self.dispatcher.steps[self.step_ids[-1]].groups[0]

    @property
    def queues(self):
        """The shards of the newest step that each worker was last told to compute."""
        frames = self.environment.frames
        for name, message in frames:
            if isinstance(message, Assign) and message.step_id == self.step_ids[-1]:
                self._queues[name] = list(message.shards)
        frames[:] = [frame for frame in frames if not isinstance(frame[1], Assign)]
        return self._queues

    def start_step(self):
        self.step_ids.append(b"step %d" % len(self.step_ids))
        self._queues = {}
        version = 12 * len(self.step_ids)  # The holders' ranks are not rotated.
        plan = Plan(self.step_ids[-1], version, "parent", None, b"", 1, tuple(self.step_ids[-2:]))
        members = tuple(map(create_identity, self.names))
        order = GroupOrder(0, members, self.holders, (), dict(self.signer_counts))
        self.dispatcher.handle_order(GroupPlan(plan, Latencies(1, 1, 1, 1, 1), (order,)))
        for name in self.names:
            self.send(name, Ready(plan.step_id, 0))

    def send(self, name, message):
        self.dispatcher.handle_message(name, message, b"", 50)

    def report_shard(self, name, shard):
        if shard in self.queues.get(name, ()):
            self.queues[name].remove(shard)
        self.send(name, Progress(self.step_ids[-1], shard, 1.0))

    def run_tick(self, working_names=(), seconds=1):
        """Let a shard's duration pass, in which each working worker finishes one."""
        self.environment.now += seconds
        running = {name: queue[0] for name in working_names if (queue := self.queues.get(name))}
        for name, shard in running.items():
            self.report_shard(name, shard)
        self.dispatcher.handle_tick()

    def count_ticks_to_cut(self, working_names):
        for tick_count in range(1, 50):
            self.run_tick(working_names)
            if self.step.phase != "computing":
                return tick_count
        return None
