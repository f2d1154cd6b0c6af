"""Runs schedules, and builds one attempt on an environment that only records what is sent."""

from random import Random

from simulation.cluster import Simulation
from simulation.promises import list_violations
from simulation.schedule import Schedule
from simulation.task import ScriptedTask, SharedJobResources

from gradcode.pki.credentials import Identity
from gradcode.protocol.leader.attempt import Attempt, GroupPlacement
from gradcode.protocol.leader.fleet import Fleet
from gradcode.protocol.messages import Plan
from gradcode.protocol.timing import Timings
from gradcode.schema.config import CodingConfig, CompressionConfig
from gradcode.training.chain import create_checkpoint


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
        self.random = Random(0)
        self.frames = []

    def get_time(self):
        return self.now

    def send(self, name, message, payload=b""):
        self.frames.append((name, message))

    def take_frames(self):
        frames, self.frames = self.frames, []
        return frames


def create_attempt(worker_count=8, shard_count=8, bit_budget=8.5, **coding):
    """Return an attempt of one group, in which shard j is held by workers j, j + 1, ...

    Every latency is 1 s, and every worker is ready.
    """
    schedule = Schedule(
        coding=CodingConfig(**coding),
        compression=CompressionConfig(bit_budget),
        shards_per_group=shard_count,
        segment_count=64,
    )
    spec = schedule.create_spec()
    job = SharedJobResources(spec, ScriptedTask(spec, {}))
    state = create_checkpoint(job.numerics, job.task).state
    environment, fleet = RecordingEnvironment(), Fleet(Timings(worker_count))
    members = [fleet.add_member(create_identity(f"w{i}"), None) for i in range(worker_count)]
    holders = tuple(
        tuple(members[(shard + rank) % worker_count] for rank in range(spec.code.holder_count))
        for shard in range(shard_count)
    )
    scales = job.numerics.get_scales(state, None)
    plan = Plan(b"step", 1, "parent", None, scales.tobytes(), 1, (b"step",))
    placements = [GroupPlacement(tuple(members), holders, ())]
    attempt = Attempt(environment, job, fleet, plan, state, scales, placements, environment.now, 0)
    attempt.ready_at = dict.fromkeys(members, environment.now)
    return attempt
