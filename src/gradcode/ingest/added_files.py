"""Records the files whose targets a dataset has summed, so that no append adds them again."""

import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import groupby
from typing import Any, Literal

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace

from gradcode.common.hashing import compute_digest, compute_object_digest
from gradcode.errors import UnsupportedTableError
from gradcode.ingest.row_sources import RowSource, SplitKey, SplitParser, map_splits
from gradcode.ingest.table_scan import SplitSummary, TableSummary
from gradcode.stores.blobs import open_blob_reader, write_blob
from gradcode.tables.chunks import Chunk, hash_ids, mix_bits
from gradcode.tables.table_files import TableFile

logger = logging.getLogger("gradcode.data")
IdenticalFiles = Literal["error", "skip", "add"]
LIST_FILE_COUNT = 1024


class AddedFile(Struct, frozen=True, omit_defaults=True):
    path: str  # Absolute, or a URL without its secrets and its query. Release 0.2.0 stored none.
    digest: str = ""
    has_targets: bool = True
    # In place of digest, releases 0.2.0 and 0.3.0 stored the row count and sum_row_hashes.
    row_checksum: tuple[int, int] | None = None
    # Whether an append of this digest has replaced stored sums. Releases up to 0.4.0 stored None.
    has_replaced_sums: bool | None = None
    # Of the last such append: equal for its files, and greater than that of each earlier one.
    replacement_number: int = 0
    replacement_timestamp: int | None = None  # Of the dataset's last target after that append.


def _group_splits(splits: Sequence[SplitSummary]) -> dict[int, list[SplitSummary]]:
    """Return splits, which are sorted by key, by file index."""
    return {index: list(group) for index, group in groupby(splits, lambda split: split.key[0])}


def list_added_files(summary: TableSummary, files: Sequence[TableFile]) -> dict[int, AddedFile]:
    """Return, by file index, a record of each file that has rows."""
    records = {}
    for index, splits in _group_splits(summary.splits).items():
        # Equal bytes are other rows if a NAME=VALUE directory supplies the id or the time.
        first_id = min(split.id_range[0] for split in splits)
        first_timestamp = min(split.timestamp_range[0] for split in splits)
        digest = compute_object_digest((summary.file_digests[index], first_id, first_timestamp))
        has_targets = any(split.target_range for split in splits)
        records[index] = AddedFile(files[index].absolute_name, digest, has_targets)
    return records


def sum_row_hashes(chunk: Chunk) -> int:
    hashes = hash_ids(chunk.ids).view(np.uint64).take(chunk.series_codes)
    hashes ^= mix_bits(chunk.timestamps.view(np.uint64)).take(chunk.time_codes)
    for values in chunk.values:
        bits = np.where(np.isnan(values), np.nan, values + 0).astype(np.float32).view(np.uint32)
        hashes = mix_bits(hashes) + bits
    return int(mix_bits(hashes).sum())


def map_chunks(
    source: RowSource,
    summary: TableSummary,
    file_indices: Sequence[int],
    function: Callable[[Chunk], int],
) -> Counter[int]:
    """Return, by file index, the sum of function over the file's chunks."""
    conventions = {split.key: split.conventions for split in summary.splits}

    def map_split(key: SplitKey, parse: SplitParser) -> tuple[int, int]:
        chunks = filter(None, (batch.chunk for batch in parse(conventions[key])))
        return key[0], sum(map(function, chunks))

    totals = Counter[int]()
    for index, total in map_splits(source, file_indices, conventions.__contains__, map_split):
        totals[index] += total
    return totals


def upgrade_records(
    records: Sequence[AddedFile],
    files: dict[int, AddedFile],
    source: RowSource,
    summary: TableSummary,
) -> list[AddedFile]:
    """Return records, with the digest of a file of the table in place of its row_checksum."""
    row_counts = {record.row_checksum[0] for record in records if record.row_checksum}
    file_splits = _group_splits(summary.splits)
    counts = {index: sum(split.row_count for split in file_splits[index]) for index in files}
    indices = [index for index in files if counts[index] in row_counts]
    matches = defaultdict[object, list[AddedFile]](list)
    for index, total in map_chunks(source, summary, indices, sum_row_hashes).items():
        matches[counts[index], total % 2**64].append(files[index])

    def upgrade_record(record: AddedFile) -> AddedFile:
        if not (candidates := matches[record.row_checksum]):
            return record
        candidates.remove(file := max(candidates, key=lambda file: file.path == record.path))
        return AddedFile(record.path or file.path, file.digest, file.has_targets)

    return list(map(upgrade_record, records))


def match_records(
    summary: TableSummary, source: RowSource, files: Sequence[TableFile], records: list[AddedFile]
) -> tuple[dict[int, AddedFile], list[AddedFile]]:
    """Return list_added_files with the replacements that records has, and the upgraded records."""
    table_files = list_added_files(summary, files)
    records = upgrade_records(records, table_files, source, summary)
    digest_records = {record.digest: record for record in records}
    for index, file in table_files.items():
        record = digest_records.get(file.digest) or replace(file, has_replaced_sums=False)
        table_files[index] = replace(
            file,
            has_replaced_sums=record.has_replaced_sums,
            replacement_number=record.replacement_number,
            replacement_timestamp=record.replacement_timestamp,
        )
    return table_files, records


def mark_replacing_files(
    records: Sequence[AddedFile], files: Iterable[AddedFile], last_timestamp: int | None
) -> list[AddedFile]:
    """Return records after an append in which files have replaced sums."""
    digests = {file.digest for file in files}
    number = 1 + max((record.replacement_number for record in records), default=0)
    return [
        replace(
            record,
            has_replaced_sums=True,
            replacement_number=number,
            replacement_timestamp=last_timestamp,
        )
        if record.digest in digests
        else record
        for record in records
    ]


def _list_unrecorded_files(paths: dict[int, str], recorded_paths: list[str]) -> list[int]:
    """Each record matches one file, because URLs that differ in their query share a path."""
    counts, indices = Counter(recorded_paths), []
    for index, path in paths.items():
        counts[path] -= 1
        if counts[path] < 0:
            indices.append(index)
    return indices


def find_repeated_files(
    files: dict[int, AddedFile], records: Sequence[AddedFile], rule: IdenticalFiles | None
) -> tuple[set[int], list[AddedFile]]:
    """Return the indices of the files to skip, and the records that the dataset gains.

    Without a rule, each record stands for one file of the table, at any path.
    """
    stored_paths, groups = defaultdict[str, list[str]](list), defaultdict[str, list[int]](list)
    for record in records:
        stored_paths[record.digest].append(record.path)
    for index, file in files.items():
        groups[file.digest].append(index)
    added, recorded = list[int](), list[int]()
    for digest, indices in groups.items():
        paths = stored_paths[digest]
        unknown = _list_unrecorded_files({index: files[index].path for index in indices}, paths)
        has_copy = len(indices) > max(len(paths), 1)
        if (rule is None and has_copy) or (rule == "error" and unknown and (paths or has_copy)):
            other_path = paths[0] if paths else files[unknown[0]].path
            raise UnsupportedTableError(
                f"{files[unknown[-1]].path} has the same bytes as "
                f"{other_path}; run `gradcode prepare` with --identical-files skip if such files "
                "are copies, or with --identical-files add if their rows are new"
            )
        new = unknown if rule == "add" else [] if paths else unknown[:1]
        added += new
        recorded += unknown if has_copy else new
    if repeated := files.keys() - added:
        message = "Skipped the files that the dataset already sums: %d, such as %s."
        logger.info(message, len(repeated), files[min(repeated)].path)
    return repeated, [files[index] for index in recorded]


def _decode_record(item: AddedFile | list[Any]) -> AddedFile:
    """A list is [name, row count, sum of row hashes], which release 0.3.0 follows with the path."""
    if isinstance(item, AddedFile):
        return item
    path = item[3].partition("#query-")[0] if len(item) > 3 else ""
    return AddedFile(path, row_checksum=(item[1], item[2]))


def read_added_files(location: str, digests: Sequence[str]) -> list[AddedFile]:
    read_blob, decoder = open_blob_reader(location), msgpack.Decoder(list[AddedFile | list[Any]])
    return [
        _decode_record(item) for digest in digests for item in decoder.decode(read_blob(digest))
    ]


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
