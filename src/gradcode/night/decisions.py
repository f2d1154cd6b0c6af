"""The decisions of a night, as pure functions: which job is its own, and what it publishes."""

from collections.abc import Mapping, Sequence, Set
from datetime import date
from itertools import combinations, product
from typing import Any, Literal, get_args

import msgspec
from msgspec import Struct

from gradcode.client.submission import APPEND_KEYS, UNCOMPARED_KEYS
from gradcode.common.hashing import compute_digest
from gradcode.job_file import JobSettings, flatten_config
from gradcode.jobs.validation import decide_early_stop
from gradcode.night.state import NightRecord
from gradcode.redaction import redact_text, redact_values
from gradcode.schema.config import OverlapRule, TrainingConfig
from gradcode.schema.ledger import JobListing
from gradcode.schema.quality import judge_quality
from gradcode.schema.records import ValidationRecord

Action = Literal["submit", "resume", "wait", "retry", "refuse"]


def _select_settings(
    settings: JobSettings, ignored_keys: Set[str]
) -> tuple[dict[str, object], object]:
    values = flatten_config(settings.config)
    keys = (settings.explicit_keys & values.keys()) - ignored_keys
    return {key: values[key] for key in keys}, values["model.arguments"]


def compute_settings_digest(settings: JobSettings, retraining_count: int) -> str:
    """Cover the keys that a resume cannot change. A new default or password changes nothing."""
    document = *_select_settings(settings, UNCOMPARED_KEYS), retraining_count
    return compute_digest(msgspec.json.encode(redact_values(document), order="sorted"))


def list_legacy_digests(settings: JobSettings, retraining_count: int) -> list[str]:
    """Return the digests that release 0.4.0 may have stored, before the upgrade steps.

    Those add APPEND_KEYS, and change or delete data.overlap. That release covered these keys, and
    redacted the encoded document as one text.
    """
    digests = []
    overlap_settings = [{}, *({"data.overlap": rule} for rule in get_args(OverlapRule))]
    for size in range(len(APPEND_KEYS) + 1):
        for keys, overlap_setting in product(combinations(APPEND_KEYS, size), overlap_settings):
            values, arguments = _select_settings(settings, UNCOMPARED_KEYS - set(keys))
            document = values | overlap_setting, arguments, retraining_count
            text = msgspec.json.encode(document, order="sorted").decode()
            digests.append(compute_digest(redact_text(text).encode()))
    return digests


def select_deadline_text(
    option: str | None, job_text: str | None, record: NightRecord
) -> str | None:
    """Only --deadline, or a change of the job's training.deadline, replaces a night's deadline."""
    changed_text = job_text if job_text != record.job_deadline_text else None
    return option or changed_text or record.deadline_text


def derive_job_name(night: date, dataset_digest: str, settings_digest: str) -> str:
    return f"nightly-{night}-{compute_digest((dataset_digest + settings_digest).encode())[:12]}"


def plan_training(
    job: JobListing | None, has_own_limits: bool, is_busy: bool, is_latest: bool
) -> list[Action]:
    """Return what to do about the night's job, and then what to do if the cluster refuses that.

    has_own_limits tells whether a resume would change nothing, and is_busy whether any job runs or
    waits.
    """
    if job is None or (job.state == "deadline" and not job.saved_version):
        return ["submit"]
    if job.state in ("stopped", "cancelled"):
        return ["refuse"]
    if job.state == "failed":  # The leader does not resume a job whose versions may be invalid.
        return ["resume", "submit"] if is_latest and not is_busy else ["submit"]
    if has_own_limits or job.state == "queued":
        return ["wait"]
    if job.state == "finished":
        return ["wait"] if is_busy else ["resume", "wait"]
    return ["retry"] if job.state == "deadline" and is_busy else ["resume"]


class Candidate(Struct, frozen=True):
    """An export of the night's job."""

    night: date
    summary: Mapping[str, Any]  # Its summary.json.
    validations: Sequence[ValidationRecord]  # Needed only below training.steps.
    export_time: float  # Unix time.
    comparison: Mapping[str, float] = {}  # The result of compare_changed_model.


class Decision(Struct, frozen=True):
    # "superseded": the model may ship, but `current` has one of a later night.
    outcome: Literal["publish", "superseded", "hold"]
    reason: str


def decide_publication(
    candidate: Candidate,
    training: TrainingConfig,
    deadline: float | None,
    current_night: str | None,
) -> Decision:
    """Apply the night's own limits, which another operator's resume may have relaxed."""
    summary, version = candidate.summary, candidate.summary["saved_version"]
    if summary["decision"] != "ship":
        return Decision("hold", f"The job's decision is {summary['decision']!r}, not 'ship'.")
    metrics = {key: value for key, value in summary.items() if isinstance(value, float)}
    if judge_quality(training, 0, metrics).is_deficient:
        margin = training.quality_margin
        return Decision("hold", f"The model fails the night's training.quality_margin = {margin}.")
    if (verdict := judge_quality(training, version, candidate.comparison)).is_deficient:
        return Decision("hold", f"With the code of each model's own export, {verdict.reason}.")
    if version < training.steps and not decide_early_stop(training, candidate.validations):
        reason = f"The job ended at version {version:,} of the night's {training.steps:,}."
        return Decision("hold", reason)
    if deadline and candidate.export_time > deadline:
        return Decision("hold", "The model was exported after the night's deadline.")
    if current_night and current_night > str(candidate.night):
        return Decision("superseded", f"The current model is from night {current_night}.")
    return Decision("publish", "The model meets the night's gate, steps and deadline.")
