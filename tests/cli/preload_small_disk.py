"""Gives each coordinator a disk with SPARE_BYTES beyond the reserve, for blobs and snapshots."""

import shutil
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

from gradcode.jobs.retention import RESERVED_BYTES

SPARE_BYTES = 3 * 10**6


def measure_disk_usage(directory):
    used_bytes = 0
    for path in (*Path(directory).glob("blobs/*"), *Path(directory).glob("snapshots/*/*")):
        with suppress(FileNotFoundError):
            used_bytes += path.stat().st_size
    total_bytes = RESERVED_BYTES + SPARE_BYTES
    return SimpleNamespace(total=total_bytes, free=total_bytes - used_bytes)


shutil.disk_usage = measure_disk_usage
