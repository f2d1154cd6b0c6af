"""Recomputes one saved step, to detect a changed input that no digest of the manifest covers."""

import asyncio
import threading

import numpy as np

from gradcode.common.parallel import cancel_on
from gradcode.errors import GradcodeError, InputError, find_store_error
from gradcode.jobs.reader import HistoryError, Log, read_payload, read_records, restore_checkpoint
from gradcode.schema.task import Task
from gradcode.storage.entry import get_index
from gradcode.training.chain import Checkpoint, advance_checkpoint, compute_step
from gradcode.training.numerics import Numerics


async def check_saved_step(numerics: Numerics, task: Task, log: Log) -> None:
    """Raise InputError unless task reproduces the job's last version, if it has one.

    If retention has deleted its payload or its parent, this compares the weights of version 2,
    which need neither. Those of version 1 depend only on the gradient's signs under Adam.
    """
    job_id = numerics.spec.job_id
    if (version := get_index(await log.read_head(job_id))) == 0:
        return
    (entry,) = await log.read_entries(job_id, version, version)
    try:
        total = (await read_payload(numerics, log, entry)).total
        parent = await restore_checkpoint(numerics, task, log, job_id, version - 1)
    except HistoryError:
        version, total = min(version, 2), None
        parent = await restore_checkpoint(numerics, task, log, job_id, 0)
    (record,) = await read_records(log, job_id, version, version)

    @cancel_on(cancellation := threading.Event())
    def reproduce_version(checkpoint: Checkpoint) -> bool:
        while checkpoint.state.version < version:
            payload = compute_step(numerics, task, checkpoint).payload
            checkpoint = advance_checkpoint(numerics, checkpoint, payload)
        has_saved_total = total is None or np.array_equal(total, payload.total)
        return has_saved_total and checkpoint.weights_id == record.weights_id

    try:
        is_reproduced = await asyncio.to_thread(reproduce_version, parent)
    except Exception as error:  # The job's own code can raise anything.
        message = f"cannot resume job {job_id}: recomputing version {version} failed: {error}"
        raise find_store_error(error) or GradcodeError(message) from None
    finally:
        cancellation.set()
    if not is_reproduced:
        raise InputError(
            f"cannot resume job {job_id}: the content of its inputs has changed; recomputing "
            f"version {version} gives another result than the saved one. Restore the files that "
            "the code of model.factory reads, or start a new job with model.warm_start"
        )
