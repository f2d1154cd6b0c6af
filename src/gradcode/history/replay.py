"""Recomputation of saved steps without a cluster."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import psutil

from gradcode.common.parallel import get_core_count, set_thread_count
from gradcode.history.reader import (
    HistoryError,
    Log,
    check_checkpoint,
    decode_entry,
    read_payload,
    restore_checkpoint,
)
from gradcode.schema.job import JobSpec
from gradcode.schema.records import VersionRecord
from gradcode.schema.task import Task
from gradcode.training.chain import Checkpoint, advance_checkpoint, compute_step
from gradcode.training.numerics import Numerics, Payload

# A step in flight holds a checkpoint, two payloads, a gradient and float64 sums.
STEP_BYTES_PER_PARAMETER = 96


class ReplayReport(msgspec.Struct):
    first_version: int
    last_version: int
    max_error_ratio: float = 0.0  # The largest quantization error of a segment over its bound.
    violations: list[str] = []


def check_step(
    numerics: Numerics, task: Task, parent: Checkpoint, payload: Payload, record: VersionRecord
) -> float:
    """Recompute the step from parent and return its largest error as a fraction of the bound.

    Raise HistoryError if payload differs from the recomputed one or exceeds the stated bound.
    """
    version = record.version
    result = compute_step(numerics, task, parent)
    for name in ("scales", "total", "group_ratios", "group_sums"):
        if not np.array_equal(getattr(payload, name), getattr(result.payload, name)):
            raise HistoryError(f"the saved {name} of version {version} differs from the recomputed")
    bounds = numerics.compute_error_bounds(payload.scales)
    if not math.isclose(record.error_bound, bound := float(np.linalg.norm(bounds)), rel_tol=1e-6):
        raise HistoryError(
            f"version {version} states the error bound {record.error_bound}; expected {bound}"
        )
    errors = numerics.measure_errors(payload.total, version, payload.scales, result.true_gradient)
    ratio = float(np.max(errors / bounds))
    if not ratio <= 1:
        raise HistoryError(f"the quantization error of version {version} is {ratio:.4g}x its bound")
    return ratio


async def replay_versions(
    spec: JobSpec, task: Task, log: Log, report: ReplayReport, on_version: Callable[[int], None]
) -> None:
    """Check the versions that report names, and add the first violation to it.

    The saved payloads give each step's parent cheaply, so the steps are recomputed concurrently.
    """
    numerics, loop = Numerics(spec), asyncio.get_running_loop()
    entries = await log.read_entries(spec.job_id, report.first_version, report.last_version)
    step_bytes = STEP_BYTES_PER_PARAMETER * spec.inputs.parameter_count
    memory_limit = max(1, psutil.virtual_memory().available // (2 * step_bytes))
    concurrency = min(get_core_count(), len(entries), memory_limit)
    set_thread_count(get_core_count() // concurrency)
    executor = ThreadPoolExecutor(concurrency, thread_name_prefix="replay")
    pending: deque[tuple[int, asyncio.Future[float]]] = deque()

    async def finish_oldest_step() -> None:
        version, future = pending.popleft()
        report.max_error_ratio = max(report.max_error_ratio, await future)
        on_version(version)

    def check_version(
        parent: Checkpoint, child: Checkpoint, payload: Payload, record: VersionRecord
    ) -> float:
        ratio = check_step(numerics, task, parent, payload, record)
        check_checkpoint(child, record)
        return ratio

    try:
        parent = await restore_checkpoint(
            numerics, task, log, spec.job_id, report.first_version - 1
        )
        for entry in entries:
            record = decode_entry(entry, VersionRecord)
            if record.version != entry.index:
                raise HistoryError(f"entry {entry.index} holds version {record.version}")
            payload = await read_payload(numerics, log, entry)
            child = advance_checkpoint(numerics, parent, payload)
            future = loop.run_in_executor(executor, check_version, parent, child, payload, record)
            pending.append((entry.index, future))
            parent = child
            if len(pending) > concurrency:
                await finish_oldest_step()
        while pending:
            await finish_oldest_step()
    except HistoryError as error:
        report.violations.append(str(error))
    finally:
        executor.shutdown(cancel_futures=True)
        await asyncio.gather(*(future for _, future in pending), return_exceptions=True)
