"""Turns a verified step into a checkpoint, a payload and a record."""

from collections import Counter
from dataclasses import dataclass, field
from statistics import fmean, median

import numpy as np

from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.step import Step
from gradcode.schema.records import StepMetrics
from gradcode.schema.task import FloatArray
from gradcode.training.step_builder import Candidate


@dataclass
class VersionHistory:
    """What earlier attempts at one version have cost."""

    attempt_count: int = 0
    refused_count: int = 0
    backoff_factor: int = 1  # Of the timeouts after which the same workers get a new attempt.
    max_used_bytes: int = 0
    event_counts: Counter[str] = field(default_factory=Counter)

    def add_attempt(self, step: Step) -> None:
        attempt = step.attempt
        self.max_used_bytes = max([self.max_used_bytes, *attempt.used_bytes.values()])
        self.event_counts += attempt.event_counts
        if attempt.event_counts["convictions"]:  # A repaired wraparound is not a refusal.
            self.refused_count += step.rejected_count


@dataclass(frozen=True)
class EncodedVersion:
    payload: list[memoryview]
    model_digest: str
    error_bound: float


def encode_version(attempt: Attempt, candidate: Candidate, ratios: FloatArray) -> EncodedVersion:
    numerics = attempt.job.numerics
    return EncodedVersion(
        candidate.encode_payload(ratios),
        candidate.compute_model_digest(),
        float(np.sqrt(np.sum(np.square(numerics.compute_error_bounds(attempt.scales))))),
    )


def measure_step(step: Step, history: VersionHistory) -> StepMetrics:
    attempt, environment = step.attempt, step.attempt.environment
    history.add_attempt(step)
    bits_per_byte = 8 / attempt.spec.inputs.parameter_count
    senders = {
        name
        for rounds in step.collection.groups
        for by_round in rounds.senders.values()
        for names in by_round.values()
        for name in names
    }
    phase_seconds, phase_start = {}, attempt.started_at
    for phase, end in {**step.milestones, "audit": environment.get_time()}.items():
        phase_seconds[phase] = max(end - phase_start, 0.0)
        phase_start = max(end, phase_start)
    ingress_bytes, egress_bytes = environment.take_traffic()
    return StepMetrics(
        saved_at=environment.get_unix_time(),
        loss=sum(map(median, step.losses.values())),
        refused_count=history.refused_count,
        worker_count=sum(len(placement.members) for placement in attempt.placements),
        bits_mean=bits_per_byte * fmean([attempt.used_bytes[name] for name in senders] or [0]),
        bits_max=bits_per_byte * history.max_used_bytes,
        ingress_bytes=ingress_bytes,
        egress_bytes=egress_bytes,
        phase_seconds=phase_seconds,
        event_counts=dict(history.event_counts),
    )
