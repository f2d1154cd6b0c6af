"""Export of a saved version as a self-contained model directory."""

import shutil
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from gradcode.common.atomic_files import replace_directory
from gradcode.data.blobs import read_file
from gradcode.errors import InputError
from gradcode.schema.ledger import Ledger
from gradcode.schema.quality import QualityVerdict, judge_quality
from gradcode.schema.records import Exclusion, VersionRecord
from gradcode.schema.task import FloatArray, Task
from gradcode.storage.run_directory import create_output_directory, write_json

if TYPE_CHECKING:
    from gradcode.client.client import Client

PROVENANCE_FILE = "provenance.json"
PROVENANCE_FORMAT = 1


class Provenance(msgspec.Struct, frozen=True):
    """Which version a model is, and the exclusions that a job warm-started from it inherits."""

    job_id: str
    version: int
    model_digest: str
    exclusions: tuple[Exclusion, ...]
    evidence: dict[str, str]  # The text of each evidence blob, by digest.
    quality_gate: QualityVerdict | None = None  # None in an export that predates this field.
    validation: dict[str, float | None] = {}  # None: not finite.
    revision: int = 1  # JobSpec.revision.
    format: int = PROVENANCE_FORMAT


def read_provenance(location: str) -> Provenance | None:
    """Return the provenance of the model at location, if it has one."""
    if (data := read_file(location, PROVENANCE_FILE)) is None:
        return None
    try:
        document = msgspec.json.decode(data, type=dict)
        if document.get("format") != PROVENANCE_FORMAT:
            raise ValueError(f"format = {document.get('format')} is not {PROVENANCE_FORMAT}")
        return msgspec.convert(document, Provenance)
    except ValueError as error:
        raise InputError(f"cannot read {location}/{PROVENANCE_FILE}: {error}") from error


def check_export_directory(path: Path) -> None:
    """Raise InputError unless path is absent, an empty directory or an earlier export."""
    if not path.exists() or (path / PROVENANCE_FILE).is_file():
        return
    if not path.is_dir() or any(path.iterdir()):
        raise InputError(f"{path} exists and is not an exported model, so it is not replaced")


def export_model(
    client: "Client",
    task: Task,
    weights: FloatArray,
    ledger: Ledger,
    record: VersionRecord,
    validation: dict[str, float],
    output_directory: Path,
) -> None:
    """Write the model so that output_directory never holds a partial or mixed export."""
    output_directory = output_directory.resolve()
    check_export_directory(output_directory)
    create_output_directory(output_directory.parent)
    digests = [exclusion.evidence for exclusion in ledger.exclusions]
    job = ledger.get_job()
    spec, verdict = job.spec, judge_quality(job.spec.config.training, record.version, validation)
    if not validation and record == ledger.head:
        verdict = job.quality_gate or verdict
    provenance = Provenance(
        spec.job_id,
        record.version,
        record.model_digest,
        ledger.exclusions,
        evidence={digest: bytes(client.read_blob(digest)).decode() for digest in digests},
        quality_gate=verdict,
        validation=dict(validation),
        revision=spec.revision,
    )
    work_directory = Path(tempfile.mkdtemp(prefix=".export-", dir=output_directory.parent))
    try:
        new_directory = work_directory / "new"
        new_directory.mkdir()
        task.export(weights, new_directory)  # Fsyncs each file, as write_json does.
        write_json(new_directory / PROVENANCE_FILE, provenance)
        replace_directory(new_directory, output_directory)
    finally:
        shutil.rmtree(work_directory)
