"""Gives each coordinator a disk with SPARE_BYTES beyond the reserve, for blobs and snapshots."""

import shutil
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

from gradcode.jobs.retention import RESERVED_BYTES
from gradcode.storage.files import sum_file_sizes
from gradcode.storage.space import RESERVE_FILE

SPARE_BYTES = 3 * 10**6


def measure_disk_usage(directory):
    used_bytes = 0
    for pattern in ("blobs/*", "snapshots/*/*", RESERVE_FILE):
        with suppress(FileNotFoundError):
            used_bytes += sum_file_sizes(Path(directory).glob(pattern))
    total_bytes = RESERVED_BYTES + SPARE_BYTES
    return SimpleNamespace(total=total_bytes, free=total_bytes - used_bytes)


shutil.disk_usage = measure_disk_usage
