"""Records the files whose rows a dataset has summed, so that no append adds them again."""

import os
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import groupby

from msgspec import Struct, msgpack
from msgspec.structs import replace

from gradcode.common.hashing import compute_digest
from gradcode.ingest.fingerprints import InstantRows, TargetBounds, merge_target_bounds
from gradcode.ingest.row_samples import can_identify_copy, merge_samples
from gradcode.ingest.table_scan import SplitSummary
from gradcode.stores.blobs import open_blob_reader, write_blob
from gradcode.tables.table_files import TableFile

LIST_FILE_COUNT = 1024
SELECTOR_PREFIX = "#query-"


class AddedFile(Struct, frozen=True, array_like=True):
    """One version of a file. Release 0.2.0 stored only a base name and the next two fields."""

    name: str  # TableFile.relative_name
    row_count: int
    fingerprint: int
    path: str = ""  # Absolute, or a URL without secrets, SELECTOR_PREFIX and a selector digest.
    instant_range: tuple[int, int] | None = None  # Of all rows.
    target_bounds: TargetBounds | None = None
    row_sample: bytes = b""
    is_only_link: bool = False  # TableFile.is_only_link

    @property
    def base_name(self) -> str:
        return self.name.rpartition("/")[2]

    @property
    def plain_path(self) -> str:
        return self.path.partition(SELECTOR_PREFIX)[0]

    @property
    def content(self) -> tuple[int, int]:
        return self.row_count, self.fingerprint


# The files behind a dataset of format 1, which recorded none.
UNKNOWN_FILES = AddedFile("", 0, 0)


def has_same_path(earlier: AddedFile, file: AddedFile) -> bool:
    """The query of a listing's only link to a path may change. An equal query always matches."""
    paths = {item.plain_path if item.is_only_link else item.path for item in (earlier, file)}
    return earlier.path == file.path or len(paths) == 1


def is_same_file(earlier: AddedFile, file: AddedFile) -> bool:
    """Return whether file has the path of earlier, or else its name while that path is gone."""
    if has_same_path(earlier, file):
        return True
    has_name = file.plain_path.endswith(f"/{earlier.name}") or earlier.path.endswith(
        f"/{file.name}"
    )
    archive, suffix, _ = earlier.path.partition(".zip/")
    paths = earlier.path, archive + suffix.rstrip("/")
    return has_name and "://" not in earlier.path and not any(map(os.path.exists, paths))


def list_added_files(
    splits: Sequence[SplitSummary], table_files: Sequence[TableFile]
) -> dict[int, AddedFile]:
    """Return a record by file index. splits are sorted by key."""
    files = {}
    for index, group in groupby(splits, lambda split: split.key[0]):
        parts = list(group)
        instants = [instant for part in parts for instant in part.instant_range]
        file, sample = table_files[index], merge_samples([part.row_sample for part in parts])
        files[index] = AddedFile(
            file.relative_name,
            sum(part.row_count for part in parts),
            sum(part.fingerprint for part in parts) % 2**64,
            file.absolute_name + (file.selector_digest and SELECTOR_PREFIX + file.selector_digest),
            (min(instants), max(instants)),
            merge_target_bounds([part.target_bounds for part in parts]),
            sample if can_identify_copy(sample) else b"",
            file.is_only_link,
        )
    return files


def upgrade_added_files(
    earlier_files: Sequence[AddedFile], files: Iterable[AddedFile], target_range: tuple[int, int]
) -> list[AddedFile]:
    """Complete the records of release 0.2.0 from an equal file, or else with target_range."""
    known_files, equal_files = set(earlier_files), defaultdict(list)
    for file in files:
        if file not in known_files:
            equal_files[file.base_name, file.content].append(file)
    bounds = create_unknown_record(*target_range).target_bounds

    def upgrade_file(file: AddedFile) -> AddedFile:
        if candidates := equal_files[file.name, file.content]:
            return candidates.pop(0)
        return replace(file, target_bounds=file.target_bounds or bounds)

    return [file if file.path else upgrade_file(file) for file in earlier_files]


def create_unknown_record(first: int, last: int) -> AddedFile:
    """Return the record of the files that a dataset of format 1 has between two instants."""
    return replace(UNKNOWN_FILES, target_bounds=(InstantRows(first, 0, 0), InstantRows(last, 0, 0)))


def read_added_files(location: str, digests: Sequence[str]) -> list[AddedFile]:
    lists = (msgpack.decode(open_blob_reader(location)(d), type=list[AddedFile]) for d in digests)
    return [file for files in lists for file in files]


def write_added_files(
    location: str, stored_digests: Sequence[str], files: Sequence[AddedFile]
) -> tuple[str, ...]:
    """Return the digests of the lists of files, and write those that are not stored."""
    digests = []
    for start in range(0, len(files), LIST_FILE_COUNT):
        data = msgpack.encode(files[start : start + LIST_FILE_COUNT])
        digests.append(compute_digest(data))
        if digests[-1] not in stored_digests:
            write_blob(location, data)
    return tuple(digests)
