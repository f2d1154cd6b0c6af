"""The provenance.json of an export."""

import msgspec

from gradcode.client.export_directory import PROVENANCE_FILE
from gradcode.errors import InputError
from gradcode.schema.quality import QualityVerdict
from gradcode.schema.records import Exclusion
from gradcode.stores.blobs import read_file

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
    files: tuple[str, ...] = ()  # The other files of the export, which the next one replaces.
    single_replica: bool = False  # The version may be neither saved nor the latest.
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
