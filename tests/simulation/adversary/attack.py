"""One adversarial schedule, drawn from a seed."""

from dataclasses import dataclass, replace
from math import inf
from random import Random
from typing import Literal

import msgspec

from gradcode.protocol.messages import MIN_GRADIENT_CAPACITY
from gradcode.schema.config import CodingConfig, CompressionConfig
from simulation.adversary.tactics import ATTACKS, WRONG_PARTS, Tactic, Trigger, mutate_tactic
from simulation.schedule import AMPLITUDES, FIRST_CHURN_SEED, FOLLOWER_ALIASES, Fault, Schedule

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
    *("Plan", "Ready", "Assign", "Progress", "Encode", "Part", "SumOrder", "Term", "Backlog"),
    *("AttestationRequest", "Attestation", "Trace", "Accusation", "ErrorReport", "Dismissal"),
    *("OwnerPlan", "RouteOrder", "OwnerReport", "Total", "WrongTerms", "Verified", "UpdateSlice"),
    *("CopyOffer", "CopyRequest"),
)
MAX_CRASH_COUNT = 3
FIRST_REGROUPING_SEED = 2_000_000  # From this seed on, the placement is "each_group".
FIRST_GROWTH_SEED = 3_000_000  # From this seed on, the fleet grows before that placement.
FIRST_LOW_MEMORY_SEED = 5_000_000  # From this seed on, churn meets limits of memory.
FIRST_ESCAPE_SEED = 6_000_000  # From this seed on, the colluders lie once and cause a replan.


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
    # The adversary picks its workers after it has seen the first placement. "team" starts with the
    # team of shard 0 and goes on with its group; "spread" takes that team and one of each other.
    # "each_group" takes coding.max_liars of every group, whatever colluder_count is.
    placement: Literal["team", "spread", "random", "each_group"] = "team"
    # At the first save: the share of each group's honest workers that leaves for good.
    departed_shares: tuple[float, ...] = ()
    arrival_count: int = 0  # Of honest workers, which join at the fourth save.
    # The adversary picks its workers in the first placement with this many groups. Until then,
    # growth_counts workers join at each save.
    corrupted_group_count: int = 0
    growth_counts: tuple[int, ...] = ()
    first_version: int = 1  # The coalition follows the protocol in earlier ones.
    delay_rules: tuple[DelayRule, ...] = ()
    delay_seconds: float = 5.0  # Of a frame that a tactic delays.
    seconds: float = 20.0  # After this time, no frame is delayed and no node crashes.
    withholds_forever: bool = False  # Otherwise the withholding ends then too.
    # If positive, its nodes ignore their dismissal, and repeat this many of their earlier frames of
    # each message type in each shard's duration, until the job ends.
    replayed_frame_count: int = 0
    # At each of these events of every attempt, until `seconds`, the colluders and this share of
    # the honest workers leave and return.
    churn_triggers: tuple[Trigger, ...] = ()
    churned_share: float = 0.0
    max_churn_count: float = inf
    churns_forever: bool = False  # Then the colluders continue after `seconds`.
    reported_capacities: tuple[int, ...] = ()  # A colluder reports one of these at each join.
    # Results of Optimizer.count_spare_weight_vectors. Each lasts for the duration of a shard.
    spare_vector_counts: tuple[int, ...] = ()
    checks_budgets: bool = False


def draw_schedule(seed: int, random: Random, max_colluders: int) -> Schedule:
    ((group_count, group_size),) = random.choices(list(FLEET_WEIGHTS), FLEET_WEIGHTS.values())
    coding = CodingConfig(
        max_colluders=max_colluders,
        trusted_audits=random.random() < 0.1,
        spare_senders=6 if random.random() < 0.1 else 1,
        routing=random.choice(("site", "merged", "site")),
    )
    shares_slices = random.choice((False, False, True))
    bit_budget, prime = random.choice(((8.5, 251), (8.5, 251), (4.5, 251), (13, 4093), (24, 251)))
    reference = "diana" if random.random() < 0.05 else "none"
    step_count, segment_count = (
        random.randint(2, 4 if group_count < 10 else 2),
        random.choice((1, 2, 2, 3)),
    )
    site_count, shard_seconds = random.randint(1, min(group_count, 3)), random.choice((0.3, 1.0))
    return Schedule(
        seed,
        coding,
        CompressionConfig(bit_budget, prime=prime, reference=reference),
        group_count=group_count,
        group_size=group_size,
        shards_per_group=random.choice((2, 2, 4)),
        site_count=site_count,
        relay_count=(relay_count := site_count * random.choice((0, 0, 1, 2, 2))),
        has_hosted_relays=not relay_count and group_count < 10 and random.random() < 0.7,
        max_gradient_norm=1.0 if random.random() < 0.1 else None,
        shares_slices=shares_slices,
        segment_count=segment_count,
        step_count=step_count,
        shard_seconds=shard_seconds,
        latency_seconds=shard_seconds * random.choice((0.005, 0.05)),
        transfer_seconds=shard_seconds * random.choice((0.01, 0.2)),
        write_seconds=shard_seconds * random.choice((0.05, 0.5, 2)),
        jitter=random.choice((0.05, 0.5)),
        amplitudes={
            (random.randint(1, step_count), random.randrange(segment_count)): amplitude
            for amplitude in random.choices(AMPLITUDES, k=random.choice((0, 0, 1, 2)))
        },
    )


def draw_attack(seed: int, colluder_count: int = 10, max_colluders: int = 10) -> Attack:
    """The two counts do not change any other draw."""
    attack = _draw_coalition(seed, colluder_count, max_colluders)
    if seed >= FIRST_ESCAPE_SEED:
        return _add_escape(attack, Random(-seed))
    if seed >= FIRST_LOW_MEMORY_SEED:
        return _add_memory_limits(_add_churn(attack, random := Random(-seed)), random)
    if seed >= FIRST_CHURN_SEED:
        return _add_churn(attack, Random(-seed))
    if seed >= FIRST_REGROUPING_SEED:
        attack = _add_regrouping(attack, random := Random(-seed))
    return _add_growth(attack, random) if seed >= FIRST_GROWTH_SEED else attack


def _add_churn(attack: Attack, random: Random) -> Attack:
    """Let the adversary try to cause replans, in a job for which the leader alone is slow."""
    schedule = replace(
        attack.schedule,
        group_count=random.choice((2, 3, 4)),
        group_size=random.choice((8, 12)),
        shards_per_group=random.choice((4, 8)),
        audit_thread_count=1,
    )
    return replace(
        attack,
        schedule=schedule,
        churn_triggers=tuple(random.sample(("plan", "encode", "key", "lie", "trace"), 2)),
        churned_share=random.choice((0, 0, 0.3, 0.8)),
    )


def _add_memory_limits(attack: Attack, random: Random) -> Attack:
    """Limit the gradients of workers and the weights of coordinators, and pause a follower.

    Slow writes leave three steps unsaved.
    """
    schedule, unit = attack.schedule, attack.schedule.shard_seconds
    kind = random.choice(("pause", "crash", "disconnect", "slow_compute"))
    names = tuple(random.sample(FOLLOWER_ALIASES, random.choice((0, 1, 1))))
    fault = Fault(kind, random.randint(1, 3), "vouch", names, unit * random.choice((1, 5, 20)))
    relay_count = schedule.relay_count * (random.random() < 0.3)
    schedule = replace(
        schedule,
        # No fleet shrinks the bundles of a DIANA job, so it could not run.
        compression=msgspec.structs.replace(schedule.compression, reference="none"),
        relay_count=relay_count,
        has_hosted_relays=not relay_count and random.random() < 0.7,
        step_count=random.choice((3, 4)),
        write_seconds=unit * random.choice((0.05, 2, 10)),
        faults=(fault,),
        gradient_capacities=tuple(
            MIN_GRADIENT_CAPACITY + random.choice((0, 0, 1, 2, 4, 1000))
            for _ in range(random.choice((1, 2, 5)))
        ),
    )
    return replace(
        attack,
        schedule=schedule,
        tactics=random.choice((attack.tactics, attack.tactics, (WRONG_PARTS,))),
        churns_forever=random.random() < 0.5,
        reported_capacities=tuple(random.sample((-1, 0, 2, 3, 5, 1000, 2**62), 2)),
        spare_vector_counts=tuple(random.choices((-1, 0, 1), k=random.choice((0, 1, 7)))),
        checks_budgets=True,
    )


def _add_escape(attack: Attack, random: Random) -> Attack:
    """Send false parts in one attempt, and then leave with most workers until it is replanned.

    Without spare senders or a false attestation, only a trace by an honest relay finds them.
    """
    schedule = replace(
        attack.schedule,
        coding=msgspec.structs.replace(
            attack.schedule.coding, spare_senders=0, trusted_audits=False
        ),
        group_count=4,
        group_size=12,
        shards_per_group=(shard_count := random.choice((4, 6))),
        relay_count=0,
        has_hosted_relays=random.random() < 0.6,
        audit_thread_count=1,
        step_count=random.choice((1, 2)),
        gradient_capacities=(random.choice((shard_count + 1, 1000)),),
    )
    lie = replace(attack.tactics[0], forgery="unit", carrier="parts", attestation="true")
    return replace(
        attack,
        schedule=schedule,
        tactics=(random.choice((WRONG_PARTS, WRONG_PARTS, lie)), *[Tactic()] * 99),
        placement="team",
        first_version=1,
        churn_triggers=("key",),
        churned_share=random.choice((0.8, 1)),
        max_churn_count=random.choice((1, 1, 2)),
        checks_budgets=True,
    )


def _add_growth(attack: Attack, random: Random) -> Attack:
    """Add two or three groups, one or two at a time, before the adversary picks its workers."""
    schedule, counts = attack.schedule, random.choice(((1, 0, 1), (1, 0, 2), (2,)))
    first_version = attack.first_version + 6
    return replace(
        attack,
        schedule=replace(schedule, step_count=first_version + 1),
        first_version=first_version,
        growth_counts=tuple(count * schedule.group_size for count in counts),
        corrupted_group_count=schedule.group_count + sum(counts),
    )


def _add_regrouping(attack: Attack, random: Random) -> Attack:
    """Put max_liars colluders in each of six or more groups, which are then merged or refilled."""
    group_count, first_version = random.choice((6, 6, 7, 9)), random.randint(1, 7)
    share, lost_count = random.choice((0, 0.3, 0.7, 0.9)), random.choice((0, 1, 2, 3))
    schedule = replace(
        attack.schedule,
        group_count=group_count,
        group_size=random.choice((8, 10)),
        shards_per_group=2,
        step_count=first_version + 1,
        audit_thread_count=random.choice((1, 4)),
    )
    return replace(
        attack,
        schedule=schedule,
        placement="each_group",
        first_version=first_version,
        departed_shares=(1,) * lost_count + (share,) * (group_count - lost_count),
        arrival_count=random.choice((0, 0, 10, 30)),
    )


def _draw_coalition(seed: int, colluder_count: int, max_colluders: int) -> Attack:
    random = Random(seed)
    schedule = draw_schedule(seed, random, max_colluders)
    name = random.choice(list(ATTACKS))
    if name == "hidden_overflow":
        schedule = replace(schedule, amplitudes={(2, 0): max(AMPLITUDES)})
    rate, unit = random.choice((0, 0.05, 0.2, 0.6)), schedule.shard_seconds
    return Attack(
        schedule,
        tuple(mutate_tactic(tactic, rate, random) for tactic in 2 * ATTACKS[name]),
        name,
        colluder_count,
        placement=random.choice(("team", "team", "spread", "random")),
        first_version=random.randint(1, 2),
        delay_rules=tuple(
            DelayRule(message_type, random.choice((0.05, 0.3, 1)), unit * random.choice((1, 5, 20)))
            for message_type in random.sample(DELAYED_TYPES, random.choice((0, 0, 1, 3)))
        ),
        delay_seconds=unit * random.choice((2, 10, 40)),
        seconds=unit * random.choice((15, 30, 60)),
        withholds_forever=random.random() < 0.3,
        replayed_frame_count=random.choice((1, 2, 4)) * (random.random() < 0.3),
    )
