"""Recomputation of saved steps without a cluster."""

import asyncio
import math
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from gradcode.common.limits import get_available_memory
from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.gpu.selection import create_replay_backend
from gradcode.jobs.exclusions import KeyLister, read_proof, repeat_proof, verify_signer_key
from gradcode.jobs.reader import (
    HistoryError,
    Log,
    check_checkpoint,
    decode_entry,
    read_payload,
    restore_checkpoint,
)
from gradcode.schema.job import JobSpec
from gradcode.schema.records import Exclusion, VersionRecord
from gradcode.schema.task import Task
from gradcode.training.backend import ComputeBackend
from gradcode.training.chain import (
    Checkpoint,
    advance_checkpoint,
    compute_reference_gradient,
    compute_step,
)
from gradcode.training.numerics import Numerics, Payload
from gradcode.training.shard import JobResources

# A step in flight holds a checkpoint, two payloads, a gradient and float64 sums.
Result = TypeVar("Result")
STEP_BYTES_PER_PARAMETER = 112
# A shard of this many parameters times samples spends as long in kernels as it holds the GIL.
SHARD_SIZE_PER_CORE = 10_000_000
QUANTIZATION_SAMPLE_COUNT = 64  # A shard's fixed cost per parameter, in samples.


class ReplayReport(msgspec.Struct):
    first_version: int
    last_version: int
    max_error_ratio: float = 0.0  # The largest error of a segment over its bound.
    # The same against the float64 gradient, even if the job's bound is stated against another.
    max_reference_error_ratio: float | None = None
    violations: list[str] = []
    proven_exclusions: list[str] = []  # The workers whose proofs were repeated and hold.
    unverified_keys: list[str] = []  # Of those, the ones whose key only the evidence names.
    unchecked_exclusions: list[str] = []  # A sentence for each other exclusion of the job.

    def add_unchecked_exclusion(self, exclusion: Exclusion, cause: str) -> None:
        self.unchecked_exclusions.append(f"{_describe_exclusion(exclusion)} is unchecked: {cause}")


def _describe_exclusion(exclusion: Exclusion) -> str:
    return f"the exclusion of {exclusion.name} at version {exclusion.version}"


class ErrorRatios(NamedTuple):
    """A step's largest error of a segment, as a fraction of the segment's bound."""

    quantization: float  # Against the task's own unquantized gradient.
    reference: float | None  # Against the float64 gradient, if the task can compute it.

    def get_stated_ratio(self, spec: JobSpec) -> float:
        """Return the ratio against the gradient for which the job's bound was stated.

        That is the true gradient, unless the user selected int16. In revision 1 it was the default.
        """
        excludes_rounding = spec.precision == "int16" and spec.rules.selects_branches_in_float64
        if self.reference is None or excludes_rounding:
            return self.quantization
        return self.reference

    def describe_violation(self, spec: JobSpec, version: int) -> str:
        message = f"the error of version {version} is {self.get_stated_ratio(spec):.4g}x its bound"
        if self.quantization <= 1:
            message += (
                f"; its integers were reproduced exactly, and the excess is the rounding of "
                f"model.precision = {spec.precision!r}"
            )
        return message


def check_step(
    numerics: Numerics,
    task: Task,
    parent: Checkpoint,
    payload: Payload,
    record: VersionRecord,
    backend: ComputeBackend | None = None,
) -> ErrorRatios:
    """Recompute the step from parent. Raise HistoryError if payload or record differs."""
    version = record.version
    result = compute_step(numerics, task, parent, backend)
    for name in ("scales", "total", "group_ratios", "group_sums", "metadata"):
        if not np.array_equal(getattr(payload, name), getattr(result.payload, name)):
            raise HistoryError(f"the saved {name} of version {version} differs from the recomputed")
    bounds = numerics.compute_error_bounds(payload.scales)
    bound = numerics.combine_segment_errors(bounds, payload.metadata)
    if not math.isclose(record.error_bound, bound, rel_tol=1e-6):
        raise HistoryError(
            f"version {version} states the error bound {record.error_bound}; expected {bound}"
        )

    def measure_ratio(gradient: NDArray[np.float64]) -> float:
        errors = numerics.measure_errors(payload.total, version, payload.scales, gradient)
        return float(np.max(errors / bounds))

    reference = compute_reference_gradient(numerics, task, parent.state)
    return ErrorRatios(
        measure_ratio(result.unquantized_gradient),
        None if reference is None else measure_ratio(reference),
    )


async def replay_versions(
    spec: JobSpec,
    task: Task,
    log: Log,
    exclusions: Sequence[Exclusion],
    list_keys: KeyLister,
    report: ReplayReport,
    on_version: Callable[[int], None],
    device: str = "cpu",
    is_pruned: Callable[[int], bool] = lambda _: False,
) -> None:
    """Check the versions that report names and the proofs of exclusions. Add violations to report.

    The replay continues after an exceeded bound or a failed proof; any other violation ends it.
    The saved payloads give each step's parent cheaply, so the steps are recomputed concurrently.
    If is_pruned(version) shows that retention has overtaken the replay, report ends before it.
    """
    job = JobResources(spec, task, partial(create_replay_backend, device))
    numerics, loop = job.numerics, asyncio.get_running_loop()
    entries = await log.read_entries(spec.job_id, report.first_version, report.last_version)
    step_bytes = STEP_BYTES_PER_PARAMETER * spec.inputs.parameter_count
    memory_limit = max(1, get_available_memory() // (2 * step_bytes))
    sample_count = spec.get_sample_count(0) + QUANTIZATION_SAMPLE_COUNT
    shard_size = spec.inputs.parameter_count * sample_count
    core_count = get_core_count()
    if spec.config.model.factory is None:  # The cost of a PyTorch model is unknown.
        core_count = min(core_count, 1 + shard_size // SHARD_SIZE_PER_CORE)
    concurrency = min(core_count, len(entries), memory_limit)
    set_thread_count(core_count // concurrency)
    blas_limits = threadpool_limits(core_count // concurrency, "blas")
    executor = ThreadPoolExecutor(concurrency, thread_name_prefix="replay")
    pending: deque[tuple[int, asyncio.Future[ErrorRatios]]] = deque()

    async def finish_oldest_step() -> None:
        version, future = pending.popleft()
        ratios, step_spec = await future, spec.get_step_spec(version)
        ratio = ratios.get_stated_ratio(step_spec)
        if not ratio <= 1:
            report.violations.append(ratios.describe_violation(step_spec, version))
        report.max_error_ratio = max(report.max_error_ratio, ratio)
        if ratios.reference is not None:
            largest = report.max_reference_error_ratio or 0.0
            report.max_reference_error_ratio = max(largest, ratios.reference)
        on_version(version)

    def check_version(
        parent: Checkpoint, child: Checkpoint, payload: Payload, record: VersionRecord
    ) -> ErrorRatios:
        ratios = check_step(numerics, task, parent, payload, record, job.backend)
        check_checkpoint(child, record)
        return ratios

    async def check_exclusion(parent: Checkpoint, exclusion: Exclusion) -> None:
        if (proof := await read_proof(log, exclusion)) is None:
            report.add_unchecked_exclusion(exclusion, "its evidence has format 1")
            return
        if exclusion.version == spec.first_float32_version:
            report.add_unchecked_exclusion(exclusion, "its statement may have either precision")
            return
        is_key_verified = verify_signer_key(proof.statement.signer, list_keys)
        if await loop.run_in_executor(executor, repeat_proof, job, parent, proof):
            report.proven_exclusions.append(exclusion.name)
            if not is_key_verified:
                report.unverified_keys.append(exclusion.name)
        elif exclusion.state == "incompatible":  # It only claims a difference from the leader.
            cause = "this machine computes the same bits as the incompatible worker"
            report.add_unchecked_exclusion(exclusion, cause)
        else:
            raise HistoryError("the recomputation does not contradict its statement")

    async def check_exclusions(parent: Checkpoint) -> None:
        for exclusion in (item for item in exclusions if item.version == parent.state.version + 1):
            try:
                await check_exclusion(parent, exclusion)
            except HistoryError as error:
                report.violations.append(f"{_describe_exclusion(exclusion)} is unproven: {error}")

    async def read_unless_pruned(version: int, read: Awaitable[Result]) -> Result | None:
        try:
            return await read
        except HistoryError as error:
            if not (isinstance(error.__cause__, KeyError) and is_pruned(version)):
                raise
        report.last_version = version - 1
        for exclusion in (item for item in exclusions if item.version > version):
            report.add_unchecked_exclusion(exclusion, "that version was pruned during the replay")
        return None

    try:
        restore = restore_checkpoint(numerics, task, log, spec.job_id, report.first_version - 1)
        if (parent := await read_unless_pruned(report.first_version, restore)) is None:
            return
        for entry in entries:
            record = decode_entry(entry, VersionRecord)
            if record.version != entry.index:
                raise HistoryError(f"entry {entry.index} holds version {record.version}")
            payload = await read_unless_pruned(entry.index, read_payload(numerics, log, entry))
            if payload is None:
                break
            await check_exclusions(parent)
            child = advance_checkpoint(numerics, parent, payload)
            future = loop.run_in_executor(executor, check_version, parent, child, payload, record)
            pending.append((entry.index, future))
            parent = child
            if len(pending) > concurrency:
                await finish_oldest_step()
        while pending:
            await finish_oldest_step()
        await check_exclusions(parent)
    except HistoryError as error:
        report.violations.append(str(error))
    finally:
        executor.shutdown(cancel_futures=True)
        blas_limits.restore_original_limits()
        await asyncio.gather(*(future for _, future in pending), return_exceptions=True)
