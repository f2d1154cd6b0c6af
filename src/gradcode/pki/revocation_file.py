"""A RevocationSet in an append-only file, with one JSON record on each line."""

import fcntl
import logging
import os
import re
import threading
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

import msgspec

from gradcode.common.atomic_files import sync_directory
from gradcode.pki.credentials import Credentials
from gradcode.pki.files import inherit_owner
from gradcode.pki.record_signatures import RecordVerifier
from gradcode.schema.revocations import RevocationRecord, RevocationSet, convert_legacy_records

logger = logging.getLogger(__name__)
AUTHORITY_REVOCATION_FILE = "revocations.jsonl"


class RevocationFile:
    """Several threads and processes may read and append at the same time."""

    def __init__(self, path: Path, verifier: RecordVerifier) -> None:
        self.path = path
        self._verifier = verifier
        self._lock = threading.Lock()
        self._file_version: tuple[int, ...] = ()
        self._parsed_data, self._records = b"", RevocationSet()

    def read_records(self) -> RevocationSet:
        """A damaged record is skipped. The next merge restores it from another holder."""
        with self._lock:
            try:
                status = self.path.stat()
            except FileNotFoundError:
                return RevocationSet()
            version = (status.st_ino, status.st_ctime_ns, status.st_size)
            if version != self._file_version:
                self._parse_new_lines(self.path.read_bytes())
                self._file_version = version
            return self._records

    def add_records(self, signed_records: Iterable[RevocationRecord]) -> None:
        """Return once the file durably implies signed_records."""
        if not (missing := self.read_records().select_missing(signed_records)):
            return
        with self.path.open("a+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            if not (size := file.seek(0, os.SEEK_END)):
                inherit_owner(file.fileno(), self.path.parent)
            if size and os.pread(file.fileno(), 1, size - 1) != b"\n":  # An interrupted append.
                file.write(b"\n")
            file.write(msgspec.json.Encoder().encode_lines(missing))
            file.flush()
            os.fsync(file.fileno())
        sync_directory(self.path.parent)

    def _parse_new_lines(self, data: bytes) -> None:
        if not data.startswith(self._parsed_data):  # A restore has replaced the file.
            self._parsed_data, self._records = b"", RevocationSet()
        data = data[: data.rfind(b"\n") + 1]
        lines = data[len(self._parsed_data) :].splitlines()
        self._records = self._records.merge_records(filter(None, map(self._parse_line, lines)))
        self._parsed_data = data

    def _parse_line(self, line: bytes) -> RevocationRecord | None:
        with suppress(ValueError):
            if self._verifier.is_valid(record := msgspec.json.decode(line, type=RevocationRecord)):
                return record
        logger.warning("%s has a record without a valid signature: %r", self.path, line[:100])
        return None


@lru_cache(maxsize=8)
def open_authority_file(directory: Path, ca_file: bytes) -> RevocationFile:
    """Shared within a process, which then verifies each record once and not for each request."""
    return RevocationFile(directory / AUTHORITY_REVOCATION_FILE, RecordVerifier(ca_file))


def get_coordinator_file_path(credentials: Credentials) -> Path:
    return credentials.directory / f"revocations-{credentials.cluster.cluster_id}.jsonl"


def read_legacy_coordinator_files(credentials: Credentials) -> list[RevocationRecord]:
    """Return, unsigned, what release 0.3.0 wrote into a coordinator's credentials directory."""

    def read_text(prefix: str) -> str:
        path = credentials.directory / f"{prefix}-{credentials.cluster.cluster_id}.txt"
        return path.read_text(errors="replace") if path.exists() else ""

    rows = re.findall(r"^(\S+) ([0-9]{1,19})$", read_text("replaced"), re.MULTILINE)
    return convert_legacy_records(read_text("revoked").split(), {name: int(n) for name, n in rows})


def read_legacy_authority_files(directory: Path) -> list[RevocationRecord]:
    """Return, unsigned, what releases up to 0.3.0 wrote into the authority's directory."""
    return convert_legacy_records(
        (path.name for path in directory.glob("revoked/[!.]*")),
        {path.name: int(path.read_text()) for path in directory.glob("generations/[!.]*")},
    )
