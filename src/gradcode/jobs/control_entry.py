"""Keeps a control entry small however many nodes are excluded, readmitted or revoked.

Above MAX_INLINE_BYTES, those three fields are a blob that the entry names.
"""

from msgspec import Struct, msgpack
from msgspec.structs import asdict, replace

from gradcode.common.hashing import compute_digest
from gradcode.jobs.reader import HistoryError, Log, decode_entry
from gradcode.schema.records import ControlState, Exclusion, Readmission
from gradcode.storage.entry import Entry, Unavailable

MAX_INLINE_BYTES = 32 << 10


class Denials(Struct, frozen=True):
    exclusions: dict[str, Exclusion] = {}
    readmissions: tuple[Readmission, ...] = ()
    revoked: tuple[str, ...] = ()


_last_decoded = ("", Denials())  # With its digest. Each API request reads the latest entry.


def get_denials(state: ControlState) -> Denials:
    return Denials(state.exclusions, state.readmissions, state.revoked)


def replace_denials(state: ControlState, denials: Denials, digest: str = "") -> ControlState:
    return replace(state, denials_digest=digest, **asdict(denials))


def encode_control_state(state: ControlState) -> tuple[bytes, bytes | None]:
    """Return the entry's body, and the blob that it names, if any. The groups are in neither."""
    state, blob = replace(state, groups={}, home_groups={}), msgpack.encode(get_denials(state))
    if len(blob) <= MAX_INLINE_BYTES:
        return msgpack.encode(state), None
    return msgpack.encode(replace_denials(state, Denials(), compute_digest(blob))), blob


async def read_control_state(log: Log, entry: Entry | None) -> ControlState:
    return await load_denials(log, decode_entry(entry, ControlState)) if entry else ControlState()


async def load_denials(log: Log, state: ControlState) -> ControlState:
    """Return the decoded entry state with the fields of its blob."""
    global _last_decoded
    if not (digest := state.denials_digest):
        return state
    decoded_digest, denials = _last_decoded
    if decoded_digest != digest:
        try:
            denials = msgpack.decode(await log.read_blob(digest), type=Denials)
        except Unavailable:  # BlobUnavailable is also a KeyError.
            raise
        except KeyError as error:
            raise HistoryError(f"blob {digest} with the cluster's exclusions is missing") from error
        _last_decoded = digest, denials
    return replace_denials(state, denials)
