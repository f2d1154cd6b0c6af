"""A job's stored validations: the best version, early stopping and rate reductions."""

from collections.abc import Mapping, Sequence
from itertools import groupby
from math import inf, isfinite

import numpy as np
from msgspec.structs import replace

from gradcode.jobs.reader import Log, decode_entry
from gradcode.protocol.messages import MAX_UNSAVED_STEPS
from gradcode.schema.config import TrainingConfig
from gradcode.schema.job import JobSpec
from gradcode.schema.records import VALIDATION_SUFFIX, ValidationRecord
from gradcode.schema.task import FloatArray
from gradcode.training.step_settings import compute_region_step

# The first of these that a job reports ranks its versions. Lower is better.
RANKING_METRICS = ("validation_wape", "validation_loss")


def get_ranking_value(metrics: Mapping[str, float]) -> float:
    """Return the metric that ranks a version, or infinity if it is absent or not finite."""
    value = next((metrics[key] for key in RANKING_METRICS if key in metrics), inf)
    return value if isfinite(value) else inf


def create_validation_record(
    earlier: Sequence[ValidationRecord], version: int, metrics: dict[str, float]
) -> ValidationRecord:
    """Return the record that follows earlier. Of equal versions, the first is the best."""
    if earlier:
        last = earlier[-1]
        best = next(record for record in earlier if record.version == last.best_version)
        if get_ranking_value(metrics) >= get_ranking_value(best.metrics):
            return ValidationRecord(version, metrics, last.best_version, last.best_index)
    return ValidationRecord(version, metrics, version, len(earlier) + 1)


def decide_early_stop(config: TrainingConfig, records: Sequence[ValidationRecord]) -> str | None:
    """Return why the job ends at the last of records, or None if it continues.

    Only multiples of config.validation_interval count: the other records are those of a stop or
    a deadline, which must not change the result of the resumed job.
    """
    interval, limit = config.validation_interval, config.early_stopping_rounds
    if interval is None or limit is None or not records or records[-1].version % interval:
        return None
    best_value, best_version = inf, 0
    for record in records:
        value = get_ranking_value(record.metrics)
        if record.version % interval == 0 and value < best_value - config.early_stopping_min_delta:
            best_value, best_version = value, record.version
    if records[-1].version - best_version < limit * interval:
        return None
    return (
        f"early stopping at version {records[-1].version}: the last {limit} validations did not "
        f"improve on {best_value:.6g} at version {best_version}"
    )


def decide_rate_reduction(spec: JobSpec, records: Sequence[ValidationRecord]) -> JobSpec | None:
    """Return spec with one more reduction if ReduceLROnPlateau makes one at the last of records.

    The steps that may be in progress keep their rate, so no version ever has two results.
    """
    interval = spec.config.training.validation_interval
    regions = [region for region in spec.inputs.regions if region.optimizer.plateau]
    if not (interval and regions and (plateau := regions[0].optimizer.plateau)):
        return None
    best_value, bad_count, cooldown, reduced_version = inf, 0, 0, None
    for record in [record for record in records if record.version % interval == 0]:
        value, threshold = record.metrics.get("validation_loss", inf), plateau.threshold
        is_relative, bad_count = plateau.is_threshold_relative, bad_count + 1
        if value < (best_value * (1 - threshold) if is_relative else best_value - threshold):
            best_value, bad_count = value, 0
        if cooldown:
            cooldown, bad_count = cooldown - 1, 0
        if bad_count > plateau.patience:
            cooldown, bad_count, reduced_version = plateau.cooldown, 0, record.version
    version = records[-1].version + MAX_UNSAVED_STEPS + 1
    if reduced_version != records[-1].version or version in spec.rate_reductions:
        return None
    reduced = replace(spec, rate_reductions=(*spec.rate_reductions, version))
    old, new = (
        [compute_region_step(x, item, version) for item in regions] for x in (spec, reduced)
    )
    return None if old == new else reduced


async def read_validation_entries(log: Log, job_id: str) -> list[ValidationRecord]:
    """Return the record of each entry. An entry that adds the best weights repeats a version."""
    stream = job_id + VALIDATION_SUFFIX
    head = await log.read_head(stream)
    entries = await log.read_entries(stream, 1, head.index) if head else []
    return [decode_entry(entry, ValidationRecord) for entry in entries]


async def read_validations(log: Log, job_id: str) -> list[ValidationRecord]:
    """Return the first record of each validated version."""
    records = await read_validation_entries(log, job_id)
    return [next(group) for _, group in groupby(records, lambda record: record.version)]


async def read_best_weights(log: Log, job_id: str, version: int) -> FloatArray | None:
    """Return the weights of version if it is the job's best version and they are stored."""
    stream = job_id + VALIDATION_SUFFIX
    head = await log.read_head(stream)
    if head is None or (last := decode_entry(head, ValidationRecord)).best_version != version:
        return None
    (entry,) = await log.read_entries(stream, last.best_index, last.best_index)
    try:
        blobs = [await log.read_blob(digest) for digest in entry.blobs]
    except (KeyError, OSError):  # A better version has replaced it, or the copy is corrupt.
        return None
    return np.frombuffer(bytearray().join(blobs), "<f4") if blobs else None
