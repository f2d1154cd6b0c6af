"""A LogPosition in a credentials directory, which no restore of a data directory reverts."""

import logging
import os
import threading
import uuid
from contextlib import suppress

from gradcode.pki.credentials import Credentials
from gradcode.pki.files import inherit_owner, write_credentials_file
from gradcode.schema.position import LogPosition, decode_position, encode_position, merge_positions

logger = logging.getLogger(__name__)


class PositionFile:
    """Several threads and processes may use it. In a read-only directory it is only in memory."""

    def __init__(self, credentials: Credentials) -> None:
        self.path = credentials.directory / f"position-{credentials.cluster.cluster_id}.txt"
        self.position = self._stored_position = self._read_position()
        self._is_coordinator = credentials.identity.role == "coordinator"
        self._has_failed = False
        self._lock = threading.Lock()

    def _read_position(self) -> LogPosition | None:
        with suppress(OSError):
            return decode_position(self.path.read_text(errors="replace"))
        return None

    def refresh_position(self) -> LogPosition | None:
        """Return position, with what another process has stored since the last call."""
        with self._lock:
            # An unchanged file, as a read-only one, may precede a recovery that position follows.
            if (stored := self._read_position()) and stored != self._stored_position:
                self.position = merge_positions(self.position, stored)
                self._stored_position = stored
            return self.position

    def advance_position(self, position: LogPosition) -> None:
        with self._lock:
            if (position := merge_positions(self.position, position)) == self.position:
                return
            self.position = position
            try:
                self._write_position(merge_positions(self._read_position(), position))
            except OSError as error:
                if self._is_coordinator and not self._has_failed:
                    logger.warning("cannot copy the log's position to %s: %s", self.path, error)
                self._has_failed = True

    def _write_position(self, position: LogPosition) -> None:
        data = f"{encode_position(position)}\n".encode()
        if self._is_coordinator:
            return write_credentials_file(self.path, data)
        # An operator's request does not wait for an fsync.
        temporary_path = self.path.with_name(f".{uuid.uuid4().hex}.tmp")
        try:
            with temporary_path.open("wb") as file:
                inherit_owner(file.fileno(), self.path.parent)
                file.write(data)
            os.replace(temporary_path, self.path)
        finally:
            temporary_path.unlink(missing_ok=True)
