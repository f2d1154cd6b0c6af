"""Runs schedules, and observes their frames, events and penalties."""

from collections import defaultdict
from dataclasses import replace
from typing import NamedTuple

from simulation.cluster import Simulation
from simulation.promises import list_violations
from simulation.schedule import Fault, Schedule

from gradcode.pki.credentials import Identity
from gradcode.protocol.messages import Attestation, Message
from gradcode.schema.config import CodingConfig

# A simulated model is so small that the leader would otherwise recompute every shard.
WORKER_AUDITS = CodingConfig(trusted_audits=False)
ONE_GROUP = Schedule(coding=WORKER_AUDITS, segment_count=1)
WITH_RELAYS = replace(ONE_GROUP, segment_count=4, relay_count=4)
THREE_SITES = replace(ONE_GROUP, group_count=3, site_count=3, relay_count=3)
FAILOVER = Fault("failover", 0, "plan", seconds=0.5)


class SentFrame(NamedTuple):
    sender: str
    receiver: str
    message: Message
    payload: bytes


def finish_simulation(simulation):
    simulation.run_until()
    assert list_violations(simulation) == []
    return simulation


def run_schedule(schedule):
    return finish_simulation(Simulation(schedule))


def list_memory_variants(schedule):
    """Return schedule and, if it limits gradient_capacities, a copy with the default."""
    variant = replace(schedule, gradient_capacities=Schedule.gradient_capacities)
    return [schedule] if variant == schedule else [schedule, variant]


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


def list_refusals(simulation):
    """Leave out the search for scales, which the single-process computation has too."""
    return [text for text in list_events(simulation, "refusal") if "scales" not in text]


def list_probation_names(simulation):
    return [text.split()[0] for text in list_events(simulation, "probation")]


def run_until_planned(simulation, version):
    """Return the step of version."""
    steps = simulation.leader.core.pipeline.steps
    simulation.run_until(lambda: steps and steps[-1].version == version)
    return steps[-1]


def fail_over(simulation):
    leader = simulation.leader
    simulation.inject_fault(FAILOVER)
    simulation.run_until(lambda: simulation.leader is not leader)


def measure_step_seconds(simulation, first_version):
    """Return the mean interval between the versions from first_version on."""
    first, *_, last = commits = simulation.history.commits[first_version - 1 :]
    return (last.record.metrics.saved_at - first.record.metrics.saved_at) / (len(commits) - 1)


def record_frames(simulation):
    """Return a list that receives every frame from now on."""
    frames, record_send = [], simulation.history.record_send

    def record_frame(sender, receiver, message, payload):
        frames.append(SentFrame(sender.name, receiver.name, message, payload))
        record_send(sender, receiver, message, payload)

    simulation.history.record_send = record_frame
    return frames


def select_frames(frames, message_type):
    return [frame for frame in frames if isinstance(frame.message, message_type)]


def record_offenses(simulation):
    """Return the offenses that the current leader finds from now on, by name."""
    offenses, fleet = defaultdict(list), simulation.leader.core.fleet
    penalize = fleet.penalize

    def record_offense(name, offense, now):
        offenses[name].append(offense)
        penalize(name, offense, now)

    fleet.penalize = record_offense
    return offenses


def hold_attestations(worker):
    """Return a function that sends the attestations that worker has made meanwhile."""
    frames, send = [], worker.send
    worker.send = lambda *f: frames.append(f) if isinstance(f[1], Attestation) else send(*f)
    return lambda: [send(*frame) for frame in frames]
