"""Records the files whose rows a dataset has summed, so that a repeated append changes nothing."""

import logging
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct, msgpack

from gradcode.data.blobs import open_blob_reader, write_blob
from gradcode.data.table_scan import SplitSummary
from gradcode.errors import InputError

logger = logging.getLogger(__name__)
LIST_FILE_COUNT = 1024
IdenticalFiles = Literal["error", "skip", "add"]


class AddedFile(Struct, frozen=True, array_like=True):
    name: str  # Without its directory.
    row_count: int
    fingerprint: int  # Does not depend on the format of the file or the order of its rows.


def list_added_files(splits: Sequence[SplitSummary], names: Sequence[str]) -> dict[int, AddedFile]:
    """Return a record by file index."""
    files: dict[int, AddedFile] = {}
    for split in splits:
        index = split.key[0]
        file = files.get(index) or AddedFile(names[index].rpartition("/")[2], 0, 0)
        fingerprint = (file.fingerprint + split.fingerprint) % 2**64
        files[index] = AddedFile(file.name, file.row_count + split.row_count, fingerprint)
    return files


def read_added_files(location: str, digests: Sequence[str]) -> list[AddedFile]:
    lists = (msgpack.decode(open_blob_reader(location)(d), type=list[AddedFile]) for d in digests)
    return [file for files in lists for file in files]


def write_added_files(
    location: str, digests: Sequence[str], files: Sequence[AddedFile]
) -> tuple[str, ...]:
    """Return the digests of the lists that continue those of digests with files."""
    if not files:
        return tuple(digests)
    files = [*read_added_files(location, digests[-1:]), *files]
    lists = (
        files[start : start + LIST_FILE_COUNT] for start in range(0, len(files), LIST_FILE_COUNT)
    )
    return (*digests[:-1], *(write_blob(location, msgpack.encode(part)) for part in lists))


def find_repeated_files(
    files: dict[int, AddedFile],
    names: Sequence[str],
    earlier_files: Sequence[AddedFile],
    identical_files: IdenticalFiles,
) -> set[int]:
    """Return the indices of the files whose rows the dataset already has."""
    exact_matches = set(earlier_files)
    earlier_names = {(file.row_count, file.fingerprint): file.name for file in earlier_files}
    repeated_indices = set()
    for index, file in files.items():
        earlier_name = earlier_names.get((file.row_count, file.fingerprint))
        if earlier_name is None or identical_files == "add":
            continue
        if file not in exact_matches and identical_files == "error":
            raise InputError(
                f"{names[index]} has the same rows as {earlier_name}, which the dataset already "
                "sums; pass --identical-files skip if it is a copy, or add if its rows are new"
            )
        repeated_indices.add(index)
    if repeated_indices:
        first_name, count = names[min(repeated_indices)], len(repeated_indices)
        logger.info(
            "Skipped the files that the dataset already sums: %d, such as %s.", count, first_name
        )
    return repeated_indices
