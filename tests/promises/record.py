"""The record of one scenario: JSON lines, with times from one monotonic clock."""

import json
import subprocess
import threading
import time
import traceback

from gradcode.client import ClusterUnavailable
from gradcode.errors import GradcodeError, InputError


class Record:
    def __init__(self, path):
        self.rows, self._path, self._lock = [], path, threading.Lock()

    def add_row(self, row_type, **fields):
        row = {"type": row_type, **fields}
        with self._lock, self._path.open("a") as file:
            self.rows.append(row)
            file.write(json.dumps(row) + "\n")
        return row

    def record_call(self, operation, function, **request):
        """Call function, which returns the fields of the response, and return the new row."""
        invoked_at = time.monotonic()
        try:
            response = {"outcome": "ok", **(function() or {})}
        except ClusterUnavailable as error:
            response = {"outcome": "unavailable", "error": str(error)}
        except InputError as error:
            response = {"outcome": "refused", "error": str(error)}
        except GradcodeError as error:
            response = {"outcome": "failed", "error": str(error)}
        except subprocess.CalledProcessError as error:
            outcome = {1: "unavailable", 2: "refused"}.get(error.returncode, "failed")
            outcome = "crashed" if "Traceback" in error.stderr else outcome
            response = {"outcome": outcome, "error": error.stderr[-2000:]}
        except Exception:
            response = {"outcome": "crashed", "error": traceback.format_exc()}
        times = {"invoked_at": invoked_at, "returned_at": time.monotonic()}
        return self.add_row("call", operation=operation, request=request, **times, **response)
