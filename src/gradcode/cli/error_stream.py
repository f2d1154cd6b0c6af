"""Makes a command's outcome independent of the reader of its standard error."""

import io
import sys
from typing import Any


class _LossyFile(io.FileIO):
    def write(self, data: Any) -> int:
        try:
            return super().write(data) or len(data)  # None means a full non-blocking pipe.
        except OSError:  # The reader has exited, the terminal is closed, or the disk is full.
            return len(data)


def ignore_stderr_failures() -> None:
    """Replace sys.stderr by a stream that drops what it cannot write."""
    if sys.stderr is not None:
        file = io.BufferedWriter(_LossyFile(sys.stderr.fileno(), "w", closefd=False))
        encoding, errors = sys.stderr.encoding, sys.stderr.errors
        sys.stderr = io.TextIOWrapper(file, encoding, errors, line_buffering=True)
