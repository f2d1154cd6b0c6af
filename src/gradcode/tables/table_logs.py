"""Recognizes tables whose rows a transaction log selects from their files."""

import posixpath
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress

import msgspec

from gradcode.errors import UnsupportedTableError

# Such a directory also has files that were removed, replaced or never committed.
_MARKERS = {
    "Delta Lake": r"_delta_log/",
    "Apache Hudi": r"\.hoodie/",
    "Apache Iceberg": r"metadata/[^/]*\.metadata\.json(\.gz)?$",
    "Apache Paimon": r"snapshot/snapshot-\d+$",
    "Hive ACID": r"((delete_)?delta_\d{7}_\d{7}[^/]*|base_\d{7}(_v\d+)?)/",
    "Spark Structured Streaming": r"_spark_metadata/",
}
_PATTERNS = {name: re.compile(f"(^|/){marker}") for name, marker in _MARKERS.items()}
# Delta Lake's random prefixes and Hudi's partitions have arbitrary names.
_UNCONDITIONAL_LOGS = ("_delta_log", ".hoodie")
# These are searched only beside a known subdirectory, since unrelated files have such names too.
_CONDITIONAL_LOGS = ("metadata", "snapshot", "_spark_metadata")
_TABLE_SUBDIRECTORY = re.compile(r"data|bucket-\d+|.+=.*")


class _DatabricksCommit(msgspec.Struct):
    removed: list[str] = []


def iterate_log_directories(directory: str) -> Iterator[str]:
    """Yield the paths at which a table that contains directory would have its log."""
    parent, _, name = directory.rpartition("/")
    if parent:
        logs = _CONDITIONAL_LOGS if _TABLE_SUBDIRECTORY.fullmatch(name) else ()
        yield from (f"{parent}/{log}" for log in (*_UNCONDITIONAL_LOGS, *logs))
        yield from iterate_log_directories(parent)


def check_transaction_logs(location: str, paths: Iterable[str]) -> None:
    """Refuse location if any of paths, which include hidden files, belongs to a log."""
    for path in paths:
        for name, pattern in _PATTERNS.items():
            if pattern.search(path):
                raise UnsupportedTableError(
                    f"{location} has files of a table with a transaction log ({name}: {path}), "
                    "which include removed rows; export the table's current rows as plain Parquet"
                )


def check_databricks_commits(
    location: str, paths: Sequence[str], read_file: Callable[[str], bytes]
) -> None:
    """Refuse location if it has a file that a commit removed, or that was never committed.

    Every plain Parquet export of Databricks has these markers, so they alone are no reason.
    """
    known_paths = set(paths)
    for path in paths:
        name = posixpath.basename(path)
        directory, stale_paths = path.removesuffix(name), []
        if re.fullmatch(r"_committed_\d+", name):
            with suppress(msgspec.DecodeError):
                removed = msgspec.json.decode(read_file(path), type=_DatabricksCommit).removed
                stale_paths = [p for item in removed if (p := directory + item) in known_paths]
        elif (match := re.fullmatch(r"_started_(\d+)", name)) and (
            f"{directory}_committed_{match[1]}" not in known_paths
        ):
            prefix, marker = f"{directory}part-", f"-tid-{match[1]}-"
            stale_paths = [p for p in paths if p.startswith(prefix) and marker in p]
        if stale_paths:
            raise UnsupportedTableError(
                f"{location} has {stale_paths[0]}, which is removed or uncommitted according to "
                f"{path}; run VACUUM, or export the table's current rows to a new directory"
            )
