"""Keeps a control entry small however many nodes are denied, or jobs deleted or queued.

Above MAX_INLINE_BYTES, the exclusions, readmissions and revocations are a blob that the entry
names. So is each full page of deleted job ids. A long queue is compressed.
"""

import zlib
from collections.abc import Awaitable, Callable, Sequence
from itertools import chain

from msgspec import Struct, msgpack
from msgspec.structs import asdict, replace

from gradcode.common.hashing import Buffer, compute_digest
from gradcode.jobs.reader import HistoryError, Log, decode_entry
from gradcode.schema.records import ControlState, Exclusion, JobRecord, Readmission
from gradcode.storage.entry import Entry, Unavailable

MAX_INLINE_BYTES = 32 << 10
DELETION_PAGE_SIZE = 128
MAX_UNCOMPRESSED_JOB_COUNT = 2
ReadBlob = Callable[[str], Awaitable[Buffer]]


class Denials(Struct, frozen=True):
    exclusions: dict[str, Exclusion] = {}
    readmissions: tuple[Readmission, ...] = ()
    revoked: tuple[str, ...] = ()


_last_decoded = ("", Denials())  # With its digest. Each API request reads the latest entry.
_deletion_pages: dict[str, tuple[str, ...]] = {}  # By digest. A page never changes.


def get_denials(state: ControlState) -> Denials:
    return Denials(state.exclusions, state.readmissions, state.revoked)


def replace_denials(state: ControlState, denials: Denials, digest: str = "") -> ControlState:
    return replace(state, denials_digest=digest, **asdict(denials))


def encode_control_state(
    state: ControlState, compresses_queue: bool = True
) -> tuple[bytes, dict[str, bytes]]:
    """Return the entry's body, and the blobs that it names by digest. The groups are in neither."""
    ids = state.deleted_job_ids
    stops = range(DELETION_PAGE_SIZE, len(ids) + 1, DELETION_PAGE_SIZE)
    pages = [msgpack.encode(ids[stop - DELETION_PAGE_SIZE : stop]) for stop in stops]
    blobs = {compute_digest(page): page for page in pages}
    inline_ids = ids[len(pages) * DELETION_PAGE_SIZE :]
    state = replace(state, deleted_job_ids=inline_ids, deletion_digests=tuple(blobs))
    state = replace(state, groups={}, home_groups={}, former_groups={})
    if compresses_queue and len(state.queue) > MAX_UNCOMPRESSED_JOB_COUNT:
        state = replace(
            state, queue=(), compressed_queue=zlib.compress(msgpack.encode(state.queue))
        )
    if len(blob := msgpack.encode(get_denials(state))) > MAX_INLINE_BYTES:
        blobs[digest := compute_digest(blob)] = blob
        state = replace_denials(state, Denials(), digest)
    return msgpack.encode(state), blobs


async def _read_named_blob(read_blob: ReadBlob, digest: str, content: str) -> Buffer:
    try:
        return await read_blob(digest)
    except Unavailable:  # BlobUnavailable is also a KeyError.
        raise
    except KeyError as error:
        raise HistoryError(f"blob {digest} with the cluster's {content} is missing") from error


async def read_deletion_pages(read_blob: ReadBlob, digests: Sequence[str]) -> tuple[str, ...]:
    """Return the job ids in the blobs of ControlState.deletion_digests."""
    for digest in digests:
        if digest not in _deletion_pages:
            data = await _read_named_blob(read_blob, digest, "deleted jobs")
            _deletion_pages[digest] = msgpack.decode(data, type=tuple[str, ...])
    return tuple(chain.from_iterable(map(_deletion_pages.__getitem__, digests)))


async def read_control_state(log: Log, entry: Entry | None) -> ControlState:
    """Return the state that encode_control_state has stored as entry."""
    state = decode_entry(entry, ControlState) if entry else ControlState()
    if state.deletion_digests:
        ids = await read_deletion_pages(log.read_blob, state.deletion_digests)
        state = replace(state, deleted_job_ids=ids + state.deleted_job_ids, deletion_digests=())
    if state.compressed_queue:
        queue = msgpack.decode(zlib.decompress(state.compressed_queue), type=tuple[JobRecord, ...])
        state = replace(state, queue=queue, compressed_queue=b"")
    return await load_denials(log, state)


async def load_denials(log: Log, state: ControlState) -> ControlState:
    """Return the decoded entry state with the fields of the blob denials_digest."""
    global _last_decoded
    if not (digest := state.denials_digest):
        return state
    decoded_digest, denials = _last_decoded
    if decoded_digest != digest:
        data = await _read_named_blob(log.read_blob, digest, "exclusions")
        denials = msgpack.decode(data, type=Denials)
        _last_decoded = digest, denials
    return replace_denials(state, denials)
