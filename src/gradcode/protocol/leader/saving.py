"""Turns a verified step into a payload and a record."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from gradcode.protocol.leader.attempt import Attempt
from gradcode.protocol.leader.step import Step
from gradcode.schema.records import StepMetrics
from gradcode.schema.task import FloatArray
from gradcode.training.step_builder import Candidate

PHASES = ("compute", "upload", "optimizer", "correction", "fingerprints", "audit")


@dataclass
class VersionHistory:
    """What earlier attempts at one version have cost and learned."""

    refused_count: int = 0
    backoff_factor: int = 1  # Of the timeouts after which the same workers get a new attempt.
    max_used_bytes: int = 0
    event_counts: Counter[str] = field(default_factory=Counter)
    # By parent weights_id: the scales after an overflow or a refinement, and the refinements.
    scales: dict[str, FloatArray] = field(default_factory=dict)
    refinement_counts: Counter[str] = field(default_factory=Counter)

    def add_attempt(self, step: Step) -> None:
        self.max_used_bytes = max([self.max_used_bytes, *(t[2] for t in step.traffic.values())])
        self.event_counts += step.attempt.event_counts
        self.event_counts["recomputed_shards"] += len(step.verifier.recomputer.computed_shards)
        step.attempt.event_counts.clear()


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
    assert step.match is not None
    history.add_attempt(step)
    history.event_counts["trusted_shards"] = len(step.verifier.recomputer.computed_shards)
    history.event_counts["corrections"] += step.rejected_count
    bits_per_byte = 8 / attempt.spec.inputs.parameter_count
    sender_count, sender_bytes = (sum(t[i] for t in step.traffic.values()) for i in (0, 1))
    phase_seconds, phase_start = {}, attempt.started_at
    for phase in filter(step.milestones.__contains__, PHASES):
        phase_seconds[phase] = max(step.milestones[phase] - phase_start, 0.0)
        phase_start += phase_seconds[phase]
    ingress_bytes, egress_bytes = environment.take_traffic()
    return StepMetrics(
        saved_at=environment.get_unix_time(),
        loss=step.match.claims.loss,
        refused_count=history.refused_count,
        worker_count=sum(len(group.members) for group in attempt.groups),
        bits_mean=bits_per_byte * sender_bytes / max(sender_count, 1),
        bits_max=bits_per_byte * history.max_used_bytes,
        ingress_bytes=ingress_bytes,
        egress_bytes=egress_bytes,
        phase_seconds=phase_seconds,
        event_counts=dict(+history.event_counts),
    )
