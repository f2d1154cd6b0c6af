"""Which of the blobs on the coordinators a job needs. Every function blocks."""

import re
import tempfile
from pathlib import Path

from gradcode.common.hashing import Buffer
from gradcode.errors import StoreUnavailable
from gradcode.schema.job import JobSpec
from gradcode.schema.task import BlobReader, Task, TrialExportTask
from gradcode.storage.entry import DIGEST_PATTERN
from gradcode.stores.blobs import has_remote_dataset
from gradcode.tasks.registry import create_task, list_blobs


def _list_manifest_digests(spec: JobSpec, read_blob: BlobReader) -> set[str]:
    """Return a superset of the job's own blobs, without a request to the dataset's store."""
    manifest = bytes(read_blob(spec.inputs.manifest)).decode()
    return {
        spec.inputs.manifest,
        *spec.inputs.export_archive,
        *re.findall(DIGEST_PATTERN, manifest),
    }


def list_training_inputs(spec: JobSpec, read_blob: BlobReader) -> set[str]:
    """Return the uploaded blobs that a resume or a replay of the job reads."""
    digests = _list_manifest_digests(spec, read_blob)
    if not has_remote_dataset(spec.inputs):
        digests.update(*list_blobs(spec.inputs, read_blob))
    return digests


def list_export_inputs(spec: JobSpec, read_blob: BlobReader, work_directory: Path) -> set[str]:
    """Return the uploaded blobs that an export of the job reads, by recording one."""
    digests = _list_manifest_digests(spec, read_blob)

    def record_read(digest: str) -> Buffer:
        digests.add(digest)
        return read_blob(digest)

    if not has_remote_dataset(spec.inputs):
        run_trial_export(create_task(spec, record_read), work_directory)
    return digests


def list_irreproducible_inputs(spec: JobSpec, read_blob: BlobReader) -> set[str]:
    """Return the uploaded blobs that a resume may not get from the job's unchanged table."""
    if spec.rules.has_current_table_reader or spec.inputs.dataset_location:
        return set()
    try:
        return list_training_inputs(spec, read_blob)
    except StoreUnavailable:  # An earlier release has deleted them.
        return set()


def run_trial_export(task: Task, work_directory: Path) -> None:
    with tempfile.TemporaryDirectory(dir=work_directory) as directory:
        if isinstance(task, TrialExportTask):
            task.run_trial_export(Path(directory))
        else:
            task.export(task.create_weights(), Path(directory))
