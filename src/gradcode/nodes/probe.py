"""The join test: what a machine must have in common with a job before it may compute for it.

Machines check each other by equality, so an honest machine with other bits would look like a liar.
"""

import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import Protocol, runtime_checkable

import numpy as np
from msgspec.structs import replace

from gradcode.common.hashing import (
    compute_digest,
    compute_parallel_digest,
)
from gradcode.errors import GradcodeError, StoreUnavailable
from gradcode.protocol.messages import Probe
from gradcode.release import VERSION
from gradcode.schema.job import JobSpec, has_secret_arguments, redact_dataset_location
from gradcode.schema.records import JobRecord
from gradcode.schema.task import FloatArray
from gradcode.training.numerics import NonFiniteGradient
from gradcode.training.shard import JobResources, ShardFailure

RELEASE_DIGEST = VERSION  # It ends with the digest of the source code.
RELEASE_CHECK = "gradcode release"
GRADIENT_CHECK = "unquantized gradient digest"
DISPLAYED_LENGTH = 32


@runtime_checkable
class PlatformDependentTask(Protocol):
    def describe_platform(self) -> dict[str, str]: ...


@dataclass(frozen=True)
class ProbeResult:
    digest: str  # Of the quantized gradient. Equal in every release that opens the job.
    checks: dict[str, str]  # All other values that must be equal, by name.
    seconds: float  # The time of one shard.


def allows_early_load(spec: JobSpec) -> bool:
    """Return whether workers may load a job that the leader has not accepted yet.

    They then run no code of the user, get no secret, and download no weights, which only the
    relays of a running job distribute.
    """
    model = spec.config.model
    has_secrets = redact_dataset_location(spec) != spec or has_secret_arguments(spec)
    return not (model.factory or model.warm_start or has_secrets)


def compute_gradient_digest(job: JobResources, weights: FloatArray) -> str:
    """Return the digest of shard 0's gradient. Quantization hides nearly all last bits."""
    gradient = np.empty_like(weights)
    job.backend.write_gradient(weights, job.task.load_batch(1, 0), gradient)
    return compute_parallel_digest(gradient.data)


def compute_probe(
    job: JobResources, weights: FloatArray, scales: FloatArray, gradient_digest: str | None = None
) -> ProbeResult:
    """Compute shard 0 of version 1 from the initial weights, or raise GradcodeError.

    gradient_digest is the result of compute_gradient_digest, if the caller has it.
    """
    started_at = time.monotonic()
    result = job.compute_shard(weights, 1, 0, scales)
    if isinstance(result, ShardFailure) and result.kind == "overflow":  # As a step does.
        with suppress(NonFiniteGradient):
            larger_scales = job.numerics.enlarge_scales(1, scales, result.overflow_segments)
            return compute_probe(job, weights, larger_scales, gradient_digest)
    if isinstance(result, ShardFailure):
        error_type = StoreUnavailable if result.kind == "unavailable" else GradcodeError
        raise error_type(f"shard 0 of version 1: {result.detail}")
    if gradient_digest is None:
        started_at = time.monotonic()  # The first computation also waited for the inputs' download.
        gradient_digest = compute_gradient_digest(job, weights)
    seconds = time.monotonic() - started_at
    checks = {
        RELEASE_CHECK: RELEASE_DIGEST,
        **(job.task.describe_platform() if isinstance(job.task, PlatformDependentTask) else {}),
        GRADIENT_CHECK: gradient_digest,
        "loss": float(result.loss).hex(),
        "segment energy digest": compute_digest(result.quantized.energies.tobytes()),
    }
    return ProbeResult(compute_parallel_digest(result.quantized.values.data), checks, seconds)


def describe_difference(expected: Mapping[str, str], actual: Mapping[str, str]) -> str | None:
    """Return the first check of expected that actual fails, as a clause about the machine."""
    for name, value in expected.items():
        if (actual_value := actual.get(name, "unknown")) != value:
            return (
                f"its {name} is {actual_value[:DISPLAYED_LENGTH]}, but the job's is "
                f"{value[:DISPLAYED_LENGTH]}"
            )
    return None


def check_release(release: str) -> str | None:
    """Return why a relay, which takes no probe, is incompatible, if it is."""
    return describe_difference({RELEASE_CHECK: RELEASE_DIGEST}, {RELEASE_CHECK: release})


def create_preliminary_probe(job_id: str) -> Probe:
    checks = {RELEASE_CHECK: RELEASE_DIGEST}
    return Probe(job_id, "", 0.0, "before the model is loaded", checks=checks)


def check_probe(expected: Mapping[str, str], probe: Probe) -> Probe:
    """Return probe, or a failed probe that names the difference from expected."""
    if probe.is_preliminary:
        expected = {RELEASE_CHECK: RELEASE_DIGEST}
    if probe.error or (difference := describe_difference(expected, probe.checks)) is None:
        return probe
    return replace(probe, digest="", error=f"{difference}: {probe.platform}")


def check_coordinator(
    name: str,
    record: JobRecord,
    digest: str,
    checks: Mapping[str, str],
    is_submission: bool = False,
) -> None:
    """Raise GradcodeError unless a coordinator with this probe may compute for the job of record.

    A submission that resumes a job moves it to the coordinator's release and platform, provided
    that the gradient keeps its bits.
    """
    expected = record.probe_checks
    if is_submission:
        expected = {key: value for key, value in expected.items() if key == GRADIENT_CHECK}
    difference = describe_difference(expected, checks)
    if difference is None and digest != record.probe_digest:
        difference = "it computes different bits for the job's known gradient"
    if difference is not None:
        advice = "" if is_submission else "; after an upgrade of all nodes, run `submit --resume`"
        raise GradcodeError(
            f"{name} is incompatible with job {record.spec.job_id}: {difference}{advice}"
        )
