"""Runs the stages of one prepare on several machines, which share only the dataset's location.

Each machine scans a share of the table's splits; then each writes a range of groups; then one
commits. A stage leaves its result in LOCATION/parts/, and can be repeated after a failure.
"""

import logging
import re
from typing import Generic, TypeVar

import msgspec
from msgspec import Struct

from gradcode.common.hashing import compute_object_digest
from gradcode.errors import InputError, StoreUnavailable
from gradcode.ingest.dataset_writer import PartSummary
from gradcode.ingest.prepare import Preparation
from gradcode.ingest.prepare_options import PreparedTable
from gradcode.ingest.table_scan import (
    Part,
    TableScanner,
    TableSummary,
    check_table_parts,
    merge_table_summaries,
)
from gradcode.stores.blobs import (
    convert_to_os_error,
    delete_files,
    is_http_url,
    is_remote_location,
    open_location,
    read_file,
    write_file,
)

logger = logging.getLogger("gradcode.data")
PARTS_DIRECTORY = "parts"
STAGE_FORMAT_VERSION = 3  # A stage that another release ran has to be repeated.
_RESULT_PATH = re.compile(r"/(scan|write)-\d+-of-\d+$")
Result = TypeVar("Result")


class _StageFile(Struct, Generic[Result]):
    inputs_digest: str  # Tells a result of this prepare from that of an earlier one.
    result: Result


class _ScanResult(Struct):
    summary: TableSummary
    file_identities: dict[int, str]  # By the index of each file that the scan opened.


def _digest_inputs(preparation: Preparation, summary: TableSummary | None = None) -> str:
    # The table's own path may differ between the machines.
    names = [file.name.removeprefix(file.table_name) for file in preparation.files]
    names += [file.plain_name.rpartition("/")[2] for file in preparation.files[:1]]
    options = preparation.context.options
    write_inputs = summary and (summary, options.replaces_values, options.identical_files)
    inputs = names, preparation.config, preparation.context.old_pointer, write_inputs
    return compute_object_digest((STAGE_FORMAT_VERSION, *inputs))


def _write_result(
    preparation: Preparation, stage: str, part: Part, inputs_digest: str, result: object
) -> None:
    path = f"{PARTS_DIRECTORY}/{stage}-{part.index + 1}-of-{part.count}"
    write_file(
        preparation.location, path, msgspec.msgpack.encode(_StageFile(inputs_digest, result))
    )


def _read_results(
    preparation: Preparation, stage: str, count: int, inputs_digest: str, result_type: type[Result]
) -> list[Result]:
    results = []
    for number in range(1, count + 1):
        data = read_file(preparation.location, f"{PARTS_DIRECTORY}/{stage}-{number}-of-{count}")
        try:
            file = (
                None if data is None else msgspec.msgpack.decode(data, type=_StageFile[msgspec.Raw])
            )
        except msgspec.DecodeError as error:
            raise StoreUnavailable(
                f"the result of `prepare --{stage} {number}/{count}` at {preparation.location} is "
                f"malformed ({error}); repeat this command, or else that stage"
            ) from error
        if file is None or file.inputs_digest != inputs_digest:
            raise InputError(
                f"`prepare --{stage} {number}/{count}` has not finished for this table, these "
                f"settings and this state of {preparation.location}"
            )
        results.append(msgspec.msgpack.decode(file.result, type=result_type))
    return results


def _delete_results(location: str, count: int) -> None:
    """An HTTP store has no listing, so the results of another count stay there."""
    if is_http_url(location):
        names = (f"{stage}-{i + 1}-of-{count}" for stage in ("scan", "write") for i in range(count))
        return delete_files(location, [f"{PARTS_DIRECTORY}/{name}" for name in names])
    filesystem, root = open_location(location)
    with convert_to_os_error(location):
        filesystem.invalidate_cache()
        paths = filesystem.ls(directory := f"{root}/{PARTS_DIRECTORY}", detail=False)
        matches = filter(None, map(_RESULT_PATH.search, paths))
        result_paths = [PARTS_DIRECTORY + match[0] for match in matches]
        delete_files(location, result_paths)
        if len(result_paths) == len(paths) and not is_remote_location(location):
            filesystem.rmdir(directory)


def _read_scans(preparation: Preparation, count: int) -> list[_ScanResult]:
    return _read_results(preparation, "scan", count, _digest_inputs(preparation), _ScanResult)


def _merge_scans(preparation: Preparation, scans: list[_ScanResult]) -> TableSummary:
    parts = [scan.summary for scan in scans]
    check_table_parts(parts, preparation.source.file_names)
    return merge_table_summaries(parts)


def _scan_rows(preparation: Preparation, part: Part) -> TableSummary:
    scanner = TableScanner(preparation.source, preparation.config, 0, computes_digests=True)
    return preparation.scan_part(scanner, part)


def _check_scanned_table(preparation: Preparation, scans: list[_ScanResult]) -> None:
    """Refuse the results of another table with equal file names. Only copies are read again."""
    indices = {index for scan in scans for index in scan.file_identities}
    identities = preparation.source.compute_file_identities(indices)
    for index, scan in enumerate(scans):
        is_same_table = scan.file_identities.items() <= identities.items()
        if not is_same_table and _scan_rows(preparation, Part(index, len(scans))) != scan.summary:
            raise InputError(
                f"the result of `prepare --scan {index + 1}/{len(scans)}` at "
                f"{preparation.location} is of another table, or this table changed after its "
                "scan; start again at --scan, and stage one table at a time"
            )


def scan_part(preparation: Preparation, part: Part) -> TableSummary:
    summary, source = _scan_rows(preparation, part), preparation.source
    result = _ScanResult(summary, source.compute_file_identities(source.list_opened_files()))
    _write_result(preparation, "scan", part, _digest_inputs(preparation), result)
    return summary


def write_part(preparation: Preparation, part: Part) -> PartSummary:
    summary = _merge_scans(preparation, _read_scans(preparation, part.count))
    summary, plan, _ = preparation.plan_dataset(summary)
    result = preparation.create_writer(summary, plan).write_part(
        part, preparation.context.memory_limit
    )
    _write_result(preparation, "write", part, _digest_inputs(preparation, summary), result)
    return result


def commit_parts(preparation: Preparation, count: int) -> PreparedTable:
    _check_scanned_table(preparation, scans := _read_scans(preparation, count))
    summary, plan, calendar = preparation.plan_dataset(_merge_scans(preparation, scans))
    inputs_digest = _digest_inputs(preparation, summary)
    parts = _read_results(preparation, "write", count, inputs_digest, PartSummary)
    prepared = preparation.commit_dataset(summary, plan, calendar, parts)
    try:
        _delete_results(preparation.location, count)
    except OSError as error:  # The commit has succeeded, and no later stage uses these results.
        logger.warning("The results of the stages remain in %s/: %s", PARTS_DIRECTORY, error)
    return prepared
