"""One simulated run: the job, the fleet, the timings and the faults, drawn from a seed."""

from dataclasses import dataclass, field, replace
from random import Random
from typing import Literal, get_args

import msgspec

from gradcode.protocol.leader.senders import PART_HEADER_SIZE
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX
from gradcode.schema.config import CodingConfig, CompressionConfig, JobConfig, TrainingConfig
from gradcode.schema.job import (
    CONTROL_BITS,
    JOB_REVISION,
    MIN_BUDGETED_PARAMETERS,
    JobInputs,
    JobSpec,
    Region,
    choose_code,
)
from gradcode.testing import faults as fault_file
from gradcode.testing.faults import Collude, Lie, RelayFault, Stop
from gradcode.transport.frames import RECORD_OVERHEAD
from simulation.task import SEGMENT_LENGTH

# The leader's first action of this kind for a version starts a fault.
Phase = Literal["plan", "encode", "vouch", "audit", "trace", "save"]
FaultKind = Literal[
    "crash",  # The node restarts, empty, after the fault's duration.
    "leave",  # The node never returns.
    "drain",  # The worker announces that it leaves.
    "pause",
    "disconnect",
    "slow_compute",
    "slow_network",
    "withhold",  # The node drops its frames of one message type.
    "mutate",  # The node also sends frames with hostile values.
    "join",
    "pause_leader",
    "failover",
    "depose",  # Another coordinator takes over while the leader still sends.
]
WITHHELD_TYPES = {
    "worker": ("Ready", "Progress", "Part", "Attestation", "SyncRequest", "BlobRequest", "Blob"),
    "relay": ("Term", "Term", "Backlog", "Accusation", "UpdateSlice", "Blob"),
}
# In Fault.names: the coordinators that do not lead when the fault starts.
FOLLOWER_ALIASES = ("follower-0", "follower-1")
BUDGETS_AND_PRIMES = ((8.5, 251), (8.5, 251), (4, 61), (4.5, 61), (6, 61), (13, 4093), (24, 251))
FIRST_METADATA_SEED = 1_000_000  # From this seed on, a job has gradient metadata.
FIRST_CHURN_SEED = 4_000_000  # From this seed on, much of the fleet leaves and joins.
MERGED_SHARE, LOW_MEMORY_SHARE = 0.25, 0.2  # Of the schedules.
# Idle; twice with a sum beyond the prime's range; beyond the range of a quantized value.
AMPLITUDES = (0.0, 12.0, 40.0, 3000.0)


@dataclass(frozen=True)
class Fault:
    kind: FaultKind
    version: int
    phase: Phase
    names: tuple[str, ...] = ()
    seconds: float = float("inf")
    delay_seconds: float = 0.0
    message_type: str = ""


@dataclass(frozen=True)
class Schedule:
    seed: int = 0
    coding: CodingConfig = field(default_factory=CodingConfig)
    compression: CompressionConfig = field(default_factory=CompressionConfig)
    group_count: int = 1
    group_size: int = 16
    shards_per_group: int = 4
    site_count: int = 1
    relay_count: int = 0
    has_hosted_relays: bool = False
    shares_slices: bool = False  # With one lane too, as for a large model.
    absent_worker_count: int = 0  # The job expects this many more workers than there are.
    audit_thread_count: int = 4
    revision: int = JOB_REVISION
    max_gradient_norm: float | None = None
    segment_count: int = 3
    step_count: int = 4
    shard_seconds: float = 0.1
    latency_seconds: float = 0.002
    remote_latency_factor: float = 1.0  # Between sites.
    transfer_seconds: float = 0.004  # Of one byte for each parameter, on any interface.
    write_seconds: float = 0.02
    jitter: float = 0.1
    failure_timeout: float | None = 10.0
    amplitudes: dict[tuple[int, int], float] = field(default_factory=dict)  # By version, segment.
    faults: tuple[Fault, ...] = ()
    # Faults of the fault file, which run in the faulty state machines. They name their nodes.
    behaviors: tuple[Lie | Collude | Stop | RelayFault, ...] = ()
    liar_compute_factor: float = 1.0  # Of a liar's computations.
    gradient_capacities: tuple[int, ...] = (1000,)  # Of the workers, in rotation.

    @property
    def worker_names(self) -> list[str]:
        return [f"worker-{index}" for index in range(self.group_count * self.group_size)]

    @property
    def dedicated_relay_names(self) -> list[str]:
        return [f"relay-{index}" for index in range(self.relay_count)]

    @property
    def relay_names(self) -> list[str]:
        hosts = self.worker_names if self.has_hosted_relays else []
        return [*self.dedicated_relay_names, *(name + HOSTED_RELAY_SUFFIX for name in hosts)]

    def create_spec(self) -> JobSpec:
        """Return a job whose budgets bind as tightly as those of a large model."""
        training = TrainingConfig(
            steps=self.step_count, warmup_steps=0, max_gradient_norm=self.max_gradient_norm
        )
        code = choose_code(JobConfig(coding=self.coding, compression=self.compression))
        regions = [Region(f"region-{i}", SEGMENT_LENGTH) for i in range(self.segment_count)]
        has_metadata = self.seed >= FIRST_METADATA_SEED
        has_metadata &= self.seed < FIRST_CHURN_SEED or self.seed % 4 == 0
        inputs = JobInputs("", tuple(regions), "", has_gradient_metadata=has_metadata)
        # Framing and control traffic, which do not shrink with the model, come on top.
        message_bits = self.compression.bit_budget * inputs.parameter_count
        message_bits += 8 * (PART_HEADER_SIZE + RECORD_OVERHEAD) * 3 * self.segment_count
        relay_bits = self.compression.relay_bit_budget
        compression = msgspec.structs.replace(
            self.compression,
            bit_budget=CONTROL_BITS / 2 + message_bits / MIN_BUDGETED_PARAMETERS,
            relay_bit_budget=relay_bits
            and relay_bits * inputs.parameter_count / MIN_BUDGETED_PARAMETERS,
            prime=code.prime,
        )
        group_size = self.coding.group_size or self.group_size
        coding = msgspec.structs.replace(self.coding, group_size=group_size)
        config = JobConfig(self.seed, training=training, coding=coding, compression=compression)
        return JobSpec(
            "job", config, inputs, code, self.group_count, self.shards_per_group, self.revision
        )


def _draw_settings(random: Random) -> tuple[CodingConfig, CompressionConfig, bool]:
    """Also return shares_slices. Half of the draws have the code and signer count that ship."""
    coding = CodingConfig(
        trusted_audits=random.random() < 0.3, routing=random.choice((None, None, "site"))
    )
    shares_slices = random.choice((False, False, True))
    if random.random() < 0.5:
        return coding, CompressionConfig(random.choice((8.5, 8.5, 8.5, 4.5))), shares_slices
    coding = msgspec.structs.replace(
        coding,
        max_stragglers=random.choice((0, 1, 1, 2)),
        max_liars=random.choice((0, 1, 1, 2)),
        audits=random.choice((0, 1, 2, None, None)),
        max_colluders=random.choice((3, 10)),
        spare_senders=random.choice((0, 0, 4)) + random.choice((0, 1, 1, 2)),
    )
    bit_budget, prime = random.choice(BUDGETS_AND_PRIMES)
    compression = CompressionConfig(
        bit_budget,
        relay_bit_budget=random.choice((None, None, None, 4, 40)),
        prime=prime,
        reference=random.choice(("none", "none", "none", "diana")),
    )
    return coding, compression, shares_slices


def draw_job(seed: int, random: Random) -> Schedule:
    """Return a schedule without faults."""
    coding, compression, shares_slices = _draw_settings(random)
    code = choose_code(JobConfig(coding=coding, compression=compression))
    least_size = max(code.stripe_count, coding.max_liars + 1)
    least_size += coding.max_stragglers + coding.max_liars
    step_count, segment_count = random.randint(3, 5), random.randint(1, 4)
    shard_seconds, relay_count = random.choice((0.05, 0.1, 0.4)), random.choice((0, 0, 1, 2, 4))
    return Schedule(
        seed,
        coding,
        compression,
        group_count=random.choice((1, 1, 2, 2, 3)),
        group_size=max(2, least_size + random.choice((0, 1, 2, 4, 9))),
        shards_per_group=random.choice((2, 4, 6)),
        site_count=random.choice((1, 1, 2, 3)),
        relay_count=relay_count,
        has_hosted_relays=random.random() < (0.15 if relay_count else 0.6),
        audit_thread_count=random.choice((1, 4)),
        revision=random.choice((JOB_REVISION, JOB_REVISION, JOB_REVISION, 1, 3)),
        max_gradient_norm=1.0 if random.random() < 0.1 else None,
        shares_slices=shares_slices,
        segment_count=segment_count,
        step_count=step_count,
        shard_seconds=shard_seconds,
        latency_seconds=shard_seconds * random.choice((0.01, 0.05, 0.3)),
        transfer_seconds=shard_seconds * random.choice((0.005, 0.05, 0.3)),
        write_seconds=shard_seconds * random.choice((0.05, 0.5, 4)),
        jitter=random.choice((0.05, 0.3, 2)),
        failure_timeout=random.choice((10.0, None)),
        amplitudes={
            (random.randint(1, step_count), random.randrange(segment_count)): amplitude
            for amplitude in random.choices(AMPLITUDES, k=random.choice((0, 0, 1, 3)))
        },
    )


def _draw_fault(schedule: Schedule, random: Random) -> Fault:
    role = "relay" if schedule.relay_names and random.random() < 0.3 else "worker"
    names = schedule.relay_names if role == "relay" else schedule.worker_names
    count = random.choice((1, 1, 1, 2, 3, len(names) * 2 // 5 + 1, len(names)))
    return Fault(
        random.choice(get_args(FaultKind)),
        random.randint(1, schedule.step_count),
        random.choice(get_args(Phase)),
        tuple(random.sample(names, min(count, len(names)))),
        seconds=schedule.shard_seconds * random.choice((0.1, 1, 5, 40)),
        delay_seconds=schedule.shard_seconds * random.choice((0, 0.1, 1)) * random.random(),
        message_type=random.choice(WITHHELD_TYPES[role]),
    )


def _draw_behavior(schedule: Schedule, random: Random) -> Lie | Collude | Stop | RelayFault:
    step, names = random.randrange(schedule.step_count), schedule.worker_names
    kind = random.choice(("lie", "lie", "collude", "stop", "relay"))
    if kind == "relay" and schedule.relay_names:
        return RelayFault(
            step=step,
            relays=tuple(
                random.sample(schedule.relay_names, random.randint(1, len(schedule.relay_names)))
            ),
            behavior=random.choice(get_args(fault_file.RelayBehavior)),
            delay_s=schedule.shard_seconds * random.choice((0.2, 1, 10)),
        )
    if kind == "stop":
        return Stop(
            step=step,
            workers=tuple(random.sample(names, random.choice((1, 2)))),
            phase=random.choice(get_args(fault_file.Phase)),
            repeat=random.random() < 0.5,
        )
    target: Literal["both", "message", "fingerprint"]
    target = random.choice(("both", "both", "message", "fingerprint"))
    probability = random.choice((1, 1, 0.5))
    if kind == "collude":
        return Collude(
            step=step,
            workers=tuple(random.sample(names, random.randint(1, min(10, len(names))))),
            behavior=random.choice(get_args(fault_file.GradientBehavior)),
            strategy=random.choice(("assigned", "answer_first", "covered", "covered")),
            target=target,
            probability=probability,
            abandon=random.random() < 0.3,
        )
    behaviors = random.choice((fault_file.GradientBehavior, fault_file.ProtocolBehavior))
    return Lie(
        step=step,
        workers=tuple(random.sample(names, random.choice((1, 1, 2)))),
        behavior=random.choice(get_args(behaviors)),
        strategy=random.choice(("assigned", "answer_first")),
        target=target,
        probability=probability,
    )


def draw_schedule(seed: int) -> Schedule:
    random = Random(seed)
    schedule = draw_job(seed, random)
    if seed >= FIRST_CHURN_SEED:
        schedule = _enlarge_job(schedule, random)
    faults = tuple(_draw_fault(schedule, random) for _ in range(random.choice((0, 1, 2, 4, 8))))
    behavior_count = random.choice((0, 1, 1, 2, 3))
    schedule = replace(
        schedule,
        faults=faults,
        behaviors=tuple(_draw_behavior(schedule, random) for _ in range(behavior_count)),
        liar_compute_factor=random.choice((1, 1, 0.01)),
    )
    schedule = _draw_follower_faults(schedule, random)
    schedule = _draw_merges(schedule, random) if random.random() < MERGED_SHARE else schedule
    schedule = _draw_churn(schedule, random) if seed >= FIRST_CHURN_SEED else schedule
    return draw_capacities(schedule, random) if random.random() < LOW_MEMORY_SHARE else schedule


def draw_capacities(schedule: Schedule, random: Random) -> Schedule:
    """Give the workers so little memory that a bundle of the smallest fleet just fits."""
    least_count = schedule.shards_per_group + 1
    counts = [least_count + random.choice((0, 0, 1, least_count, 1000)) for _ in range(3)]
    return replace(schedule, gradient_capacities=tuple(counts))


def _enlarge_job(schedule: Schedule, random: Random) -> Schedule:
    """Select a job for which the leader is much slower than the fleet, so that replans pay."""
    return replace(
        schedule,
        coding=msgspec.structs.replace(schedule.coding, trusted_audits=random.random() < 0.1),
        group_count=random.choice((2, 3, 3, 4)),
        group_size=max(schedule.group_size, random.choice((8, 12))),
        shards_per_group=random.choice((4, 8)),
        audit_thread_count=1,
        absent_worker_count=random.choice((0, 0, 2, 20)),
    )


def _draw_churn(schedule: Schedule, random: Random) -> Schedule:
    """Add waves in which a site, the liars or a random share leave, and others join."""
    names, faults = schedule.worker_names, []
    liar_names = [n for b in schedule.behaviors for n in b.get_names() or () if n in names]
    for _ in range(random.choice((1, 2, 4, 12))):
        share = random.choice((0.3, 0.6, 0.9, 1))
        chosen = random.sample(names, round(share * len(names)))
        victims = random.choice((chosen, chosen, names[:: max(schedule.site_count, 2)], liar_names))
        fault = replace(
            _draw_fault(schedule, random),
            kind=random.choice(("leave", "drain", "crash", "crash", "disconnect", "pause")),
            names=tuple(victims),
        )
        faults.append(fault)
        if fault.kind in ("leave", "drain") and random.random() < 0.7:
            seconds = fault.delay_seconds + schedule.shard_seconds * random.choice((0, 2, 20))
            faults.append(replace(fault, kind="join", delay_seconds=seconds))
    return replace(schedule, faults=(*schedule.faults, *faults))


def _draw_merges(schedule: Schedule, random: Random) -> Schedule:
    """Select routing = "merged", on a fleet that has sums to merge, and add faults of relays."""
    site_count = random.choice((2, 3))
    schedule = replace(
        schedule,
        coding=msgspec.structs.replace(schedule.coding, routing="merged"),
        site_count=site_count,
        group_count=max(schedule.group_count, site_count),
        relay_count=max(schedule.relay_count, random.choice((2, site_count, 2 * site_count))),
    )
    faults = tuple(
        replace(
            _draw_fault(schedule, random),
            names=(random.choice(schedule.relay_names),),
            message_type=random.choice(("Term", "Backlog")),
        )
        for _ in range(random.choice((0, 1, 2)))
    )
    behaviors = tuple(
        RelayFault(
            step=random.randrange(schedule.step_count),
            relays=tuple(random.sample(schedule.relay_names, random.choice((1, 1, 2)))),
            behavior=random.choice((*get_args(fault_file.MergeBehavior), "wrong_sum")),
        )
        for _ in range(random.choice((0, 1, 2)))
    )
    return replace(
        schedule, faults=schedule.faults + faults, behaviors=schedule.behaviors + behaviors
    )


def _draw_follower_faults(schedule: Schedule, random: Random) -> Schedule:
    kinds = ("crash", "leave", "pause", "disconnect", "slow_network", "slow_compute")
    faults = tuple(
        replace(_draw_fault(schedule, random), kind=random.choice(kinds), names=(name,))
        for name in FOLLOWER_ALIASES
        if random.random() < 0.25
    )
    return replace(schedule, faults=schedule.faults + faults)
