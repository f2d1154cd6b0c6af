"""Turns a job's configuration into the record that coordinators accept."""

import secrets
import tempfile
import time
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from gradcode.client.base import BaseClient
from gradcode.client.provenance import Provenance, read_provenance
from gradcode.common.deadline import compute_stop_time, parse_future_time
from gradcode.common.hash_seed import call_with_fixed_hash_seed
from gradcode.dataset.manifest import POINTER_KEYS
from gradcode.errors import InputError, StoreUnavailable
from gradcode.job_file import (
    COVARIATE_PATHS_KEY,
    PATH_KEYS,
    JobSettings,
    check_early_stopping,
    check_signer_count,
    flatten_config,
    replace_values,
)
from gradcode.jobs.export_archive import add_export_archive
from gradcode.jobs.queue import UNSTARTED_VERDICT, check_direct_start
from gradcode.redaction import MASK
from gradcode.schema.config import CodingConfig, JobConfig
from gradcode.schema.job import (
    JobSpec,
    choose_code,
    count_least_workers,
    create_job_spec,
    get_worker_group_size,
    raise_signer_count,
)
from gradcode.schema.job_rules import get_job_rules
from gradcode.schema.records import ControlState, JobRecord
from gradcode.stores.blobs import (
    find_file,
    has_remote_dataset,
    is_remote_location,
    open_input_reader,
)
from gradcode.tasks.forecast_model import DESCRIPTION_FILE, TORCH_DESCRIPTION_FILE, WEIGHTS_FILE
from gradcode.tasks.registry import list_blobs, prepare_new_inputs
from gradcode.tasks.resume import prepare_resumed_inputs

# Keys that do not influence the model. A resume may change them.
MUTABLE_KEYS = (
    "model.ignored_hooks",
    "training.steps",
    "training.deadline",
    "training.quality_gate",
    "training.quality_margin",
    "training.early_stopping_rounds",
    "training.early_stopping_min_delta",
    "storage.snapshot_interval",
    "storage.keep_versions",
    "storage.keep_jobs",
    "coding.audits",
    "coding.max_colluders",
    "coding.trusted_audits",
    "coding.routing",
)
# Keys that only govern the reading of tables. A resume compares the resulting rows instead.
APPEND_KEYS = tuple(f"data.{key}" for key in (*POINTER_KEYS, "empty_targets"))
# A resume compares no value of these keys, so neither does the name of a night's job.
UNCOMPARED_KEYS = frozenset({*MUTABLE_KEYS, *APPEND_KEYS, "data.path", COVARIATE_PATHS_KEY})
READY_STATES = ("joining", "syncing", "active", "slow", "probation", "hung")


def format_job_id_prefix(unix_time: float) -> str:
    return time.strftime("job-%Y%m%d-%H%M%S-", time.gmtime(unix_time))


def create_job_id() -> str:
    return format_job_id_prefix(time.time()) + secrets.token_hex(3)


def resolve_deadline(config: JobConfig) -> float | None:
    """Return training.deadline as a Unix time in the future. A duration starts now."""
    text = config.training.deadline
    return None if text is None else parse_future_time(text, "training.deadline")


def _get_remaining_deadline(job: JobRecord) -> str | None:
    """Return the time that the job's training.deadline stood for, unless it has ended training."""
    if job.deadline is None or job.deadline <= time.time():
        return None
    return datetime.fromtimestamp(job.export_deadline or job.deadline, UTC).isoformat()


def _restore_masked_path(stored: JobSpec, key: str, value: str) -> str:
    """The stored value of a key in PATH_KEYS has no secrets."""
    if key == "data.path" and stored.inputs.dataset_location:
        return stored.inputs.dataset_location
    raise InputError(
        f"cannot resume job {stored.job_id}: the credentials of {key} = {value!r} are not stored; "
        "set that key again"
    )


def merge_stored_config(job: JobRecord, settings: JobSettings) -> JobConfig:
    """Return the configuration that resumes job.

    A key that settings omits keeps its stored value, except a deadline that has passed. PATH_KEYS
    and APPEND_KEYS may change: prepare_resumed_inputs compares the content that they select.
    """
    stored = job.spec if job.probe_checks else raise_signer_count(job.spec)  # As in a takeover.
    old_values = flatten_config(stored.config)
    new_values = {"training.deadline": _get_remaining_deadline(job)} | {
        key: value
        for key, value in flatten_config(settings.config).items()
        if key in settings.explicit_keys
    }
    if "coding.max_colluders" in new_values:  # A stored coding.audits would override it.
        new_values.setdefault("coding.audits", None)
    for key in PATH_KEYS - new_values.keys():
        if is_remote_location(path := old_values[key] or "") and MASK in path:
            new_values[key] = _restore_masked_path(stored, key, path)
    changes = [
        f"{key} was {old_values[key]!r} and is now {value!r}"
        for key, value in new_values.items()
        if key not in (*UNCOMPARED_KEYS, *PATH_KEYS) and value != old_values[key]
    ]
    if changes:
        raise InputError(f"cannot resume job {stored.job_id}: {'; '.join(changes)}")
    check_early_stopping(config := replace_values(stored.config, new_values))
    if (
        "coding.audits" in new_values
        and config.coding.max_colluders != CodingConfig().max_colluders
    ):
        check_signer_count(config.coding, ["max_colluders"])
    return config


def prepare_resumed_spec(
    client: BaseClient, stored: JobSpec, config: JobConfig, work_directory: Path
) -> JobSpec:
    """Raise InputError if the inputs of config differ from those of stored. Nothing is uploaded."""
    job_inputs = replace(stored.inputs, dataset_location=None)  # The dataset may have moved.
    read_blob = client.open_input_reader(replace(stored, inputs=job_inputs))
    try:
        inputs = prepare_resumed_inputs(stored, config, work_directory, read_blob)
    except StoreUnavailable:
        client.get_ledger(stored.job_id)  # Raises InputError if the job has been deleted meanwhile.
        raise
    return replace(stored, config=config, inputs=inputs)


def read_warm_start_provenance(config: JobConfig) -> Provenance | None:
    """Return the provenance beside the model, which a run directory has in model/."""
    if (location := config.model.warm_start) is None:
        return None
    location = location.removesuffix(f"/{WEIGHTS_FILE}")
    name = TORCH_DESCRIPTION_FILE if config.model.factory else DESCRIPTION_FILE
    found = find_file([location, f"{location}/model"], name)
    return read_provenance(found[0]) if found else None


def create_job_record(
    spec: JobSpec, worker_count: int, deadline: float | None, provenance: Provenance | None
) -> JobRecord:
    config, export_deadline = spec.config, deadline
    if deadline is not None:
        payload_count = min(config.storage.snapshot_interval, config.training.steps)
        parameter_count = spec.inputs.parameter_count
        deadline = compute_stop_time(deadline, time.time(), parameter_count, payload_count)
    exclusions = provenance.exclusions if provenance else ()
    return JobRecord(
        spec,
        config.training.steps,
        worker_count,
        deadline,
        inherited_exclusions=exclusions,
        has_previous_model=bool(config.model.warm_start)
        and not spec.inputs.ignores_warm_start
        and not spec.rules.holds_out_newest_horizon
        and not get_job_rules((provenance or spec).revision).holds_out_newest_horizon,
        export_deadline=export_deadline,
    )


def upload_evidence(client: BaseClient, provenance: Provenance | None) -> None:
    for text in provenance.evidence.values() if provenance else ():
        client.store_blob(text.encode())


def prepare_remote_job(
    client: BaseClient,
    config: JobConfig,
    worker_count: int | None,
    resume: bool = False,
    queue: bool = False,
    job_id: str | None = None,
    is_warm_start_optional: bool = False,
) -> JobRecord:
    """Prepare and upload the inputs of config. With resume, continue job_id or the latest job."""
    deadline = resolve_deadline(config)
    code = choose_code(config)
    provenance = read_warm_start_provenance(config)
    status = client.get_status()
    if not (resume or queue):  # The leader checks again, but only after the upload.
        check_direct_start(ControlState(status.job), "")
    stored = client.get_ledger(job_id).get_job() if resume else None
    if stored and stored.quality_gate == UNSTARTED_VERDICT:  # Retention keeps none of its inputs.
        raise InputError(f"job {stored.spec.job_id} cannot be resumed: it has never started")
    latest = client.get_ledger().job if resume else None
    if worker_count is None:
        worker_count = sum(n.role == "worker" and n.state in READY_STATES for n in status.nodes)
        if worker_count == 0 and resume:
            worker_count = client.get_ledger(job_id).get_job().expected_worker_count
        elif worker_count < count_least_workers(config.coding, code) and not resume:
            worker_count = get_worker_group_size(config.coding, code)  # The others come later.
    with tempfile.TemporaryDirectory(prefix="gradcode-") as work_directory:
        if stored is None:
            prepare = partial(
                prepare_new_inputs, config, Path(work_directory), is_warm_start_optional
            )
            inputs = call_with_fixed_hash_seed(prepare) if config.model.factory else prepare()
            spec = create_job_spec(create_job_id(), config, inputs, worker_count)
        else:
            spec = prepare_resumed_spec(client, stored.spec, config, Path(work_directory))
        if has_remote_dataset(spec.inputs):
            spec = add_export_archive(spec, Path(work_directory))
        _upload_inputs(client, create_job_record(spec, worker_count, deadline, provenance))
    upload_evidence(client, provenance)
    record = create_job_record(spec, worker_count, deadline, provenance)
    known_exclusions = set(status.exclusions)  # Repeating them would fill the job's record.
    inherited = tuple(item for item in record.inherited_exclusions if item not in known_exclusions)
    record = replace(record, inherited_exclusions=inherited)
    return replace(record, previous_job_id=latest.spec.job_id if latest else None)


def _upload_inputs(client: BaseClient, job: JobRecord) -> None:
    """Upload the job's own blobs, and the dataset's unless it is at a URL."""
    read_blob = open_input_reader(inputs := job.spec.inputs)
    digests, dataset_digests = list_blobs(inputs, read_blob)
    client.store_job_inputs(job, [*digests, *dataset_digests, *inputs.export_archive], read_blob)
