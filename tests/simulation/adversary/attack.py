"""One adversarial schedule, drawn from a seed."""

from dataclasses import dataclass, replace
from random import Random
from typing import Literal, get_args

import msgspec

from gradcode.schema.config import CodingConfig, CompressionConfig
from gradcode.schema.job import JOB_REVISION
from simulation.adversary.tactics import ATTACKS, Tactic, mutate_tactic
from simulation.schedule import AMPLITUDES, Schedule

# The number and the size of the groups, and the weight of each fleet in a draw.
FLEET_WEIGHTS = {
    (1, 12): 300,
    (1, 16): 280,
    (2, 8): 140,
    (2, 12): 160,
    (3, 16): 100,
    (10, 16): 15,
    (30, 16): 5,
}
DELAYED_TYPES = (
    *("Plan", "Ready", "Assign", "Progress", "Round", "Encode", "Part", "Receipt", "SliceSum"),
    *("AttestationRequest", "Attestation", "Release", "Trace", "TraceReply", "ErrorReport"),
    *("RelayPlan", "GroupPlan", "KeyOrder", "AuditOrder", "Reroute", "Reports", "Dismissal"),
)
MERGE_TYPES = ("SliceSum", "MergedSum", "SumRequest", "MergeFailure")
MAX_CRASH_COUNT = 3


# What relays do with routing = "merged". A root that "forges" adds the tactic's error, and one that
# "frames" also names an input that its child has not signed. A child that "equivocates" sends the
# root another sum than it announces; one that "swaps" answers a SumRequest with another sum.
MergeTactic = Literal["", "forges", "frames", "equivocates", "swaps", "ignores_requests"]


@dataclass(frozen=True)
class DelayRule:
    message_type: str
    probability: float
    max_seconds: float


@dataclass(frozen=True)
class Attack:
    schedule: Schedule
    tactics: tuple[Tactic, ...]
    name: str = ""
    colluder_count: int = 10
    # The adversary picks its workers after it has seen the first placement. "signers" are those
    # of the groups that must sign shard 0; "holders" starts with the holders of shard 0.
    placement: Literal["holders", "signers", "random"] = "holders"
    first_version: int = 1  # The coalition follows the protocol in earlier ones.
    delay_rules: tuple[DelayRule, ...] = ()
    delay_seconds: float = 5.0  # Of a frame that a tactic delays.
    merge_tactics: tuple[MergeTactic, ...] = ("",)  # Relay i follows item i modulo their count.
    seconds: float = 20.0  # After this time, no frame is delayed or withheld and no node crashes.


def draw_schedule(seed: int, random: Random, max_colluders: int) -> Schedule:
    ((group_count, group_size),) = random.choices(list(FLEET_WEIGHTS), FLEET_WEIGHTS.values())
    coding = CodingConfig(
        max_colluders=max_colluders,
        trusted_audits=random.random() < 0.1,
        schedule="static" if random.random() < 0.1 else "adaptive",
        routing=random.choice(("site", "site", "fleet")),
    )
    bit_budget, prime = random.choice(((8.5, 251), (8.5, 251), (4.5, 61), (13, 4093), (24, 251)))
    reference = "diana" if random.random() < 0.05 else "none"
    step_count, segment_count = (
        random.randint(2, 4 if group_count < 10 else 2),
        random.randint(1, 2),
    )
    site_count, shard_seconds = random.randint(1, min(group_count, 3)), random.choice((0.3, 1.0))
    return Schedule(
        seed,
        coding,
        CompressionConfig(bit_budget, prime, reference),
        group_count=group_count,
        group_size=group_size,
        shards_per_group=random.choice((2, 2, 4)),
        site_count=site_count,
        relay_count=site_count * random.choice((0, 1, 2, 2)),
        dispatcher_count=site_count * random.choice((0, 1)),
        revision=random.choice((1, JOB_REVISION)),
        segment_count=segment_count,
        step_count=step_count,
        shard_seconds=shard_seconds,
        latency_seconds=shard_seconds * random.choice((0.005, 0.05)),
        download_seconds=shard_seconds * random.choice((0.05, 1)),
        write_seconds=shard_seconds * random.choice((0.05, 0.5, 2)),
        jitter=random.choice((0.05, 0.5)),
        amplitudes={
            (random.randint(1, step_count), random.randrange(segment_count)): amplitude
            for amplitude in random.choices(AMPLITUDES, k=random.choice((0, 0, 1, 2)))
        },
    )


def draw_attack(seed: int, colluder_count: int = 10, max_colluders: int = 10) -> Attack:
    """The two counts do not change any other draw."""
    random = Random(seed)
    schedule = draw_schedule(seed, random, max_colluders)
    name = random.choice(list(ATTACKS))
    if name == "hidden_overflow":
        schedule = replace(schedule, amplitudes={(2, 0): max(AMPLITUDES)})
    rate, unit = random.choice((0, 0.05, 0.2, 0.6)), schedule.shard_seconds
    attack = Attack(
        schedule,
        tuple(mutate_tactic(tactic, rate, random) for tactic in 2 * ATTACKS[name]),
        name,
        colluder_count,
        placement=random.choice(("holders", "holders", "signers", "random")),
        first_version=random.randint(1, 2),
        delay_rules=tuple(
            DelayRule(message_type, random.choice((0.05, 0.3, 1)), unit * random.choice((1, 5, 20)))
            for message_type in random.sample(DELAYED_TYPES, random.choice((0, 0, 1, 3)))
        ),
        delay_seconds=unit * random.choice((2, 10, 40)),
        seconds=unit * random.choice((15, 30, 60)),
    )
    can_merge = schedule.site_count > 1 and schedule.relay_count > 0
    return _draw_merges(attack, random) if can_merge and random.random() < 0.6 else attack


def _draw_merges(attack: Attack, random: Random) -> Attack:
    coding = msgspec.structs.replace(attack.schedule.coding, routing="merged")
    rule = DelayRule(random.choice(MERGE_TYPES), random.choice((0, 0.3, 1)), attack.delay_seconds)
    return replace(
        attack,
        schedule=replace(attack.schedule, coding=coding),
        delay_rules=(*attack.delay_rules, rule),
        merge_tactics=tuple(random.choices(get_args(MergeTactic), k=random.choice((1, 2, 3)))),
    )
