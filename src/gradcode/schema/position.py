"""Saved entries that a coordinator or an operator has seen. A log that lacks one was restored."""

from typing import Annotated

import msgspec

from gradcode.common.hashing import compute_digest
from gradcode.schema.records import CONTROL_STREAM

POSITION_HEADER = "Gradcode-Position"  # Of an operator's request, and of its response.
POSITION_FORMAT = 1
EntryId = tuple[Annotated[int, msgspec.Meta(ge=1)], str]  # Index and digest.


class LogPosition(msgspec.Struct, frozen=True):
    # The log's history, and the generation of each founding with accept_data_loss since.
    recovery_ids: tuple[str, ...]
    entries: dict[str, EntryId]  # By stream.
    abandoned_ids: tuple[str, ...] = ()  # Recovery ids of earlier positions that the log lacks.
    format: int = POSITION_FORMAT

    def is_superseded(self, recovery_ids: tuple[str, ...]) -> bool:
        """Return whether the operator has since created a new history, or accepted a loss."""
        return not set(recovery_ids) <= {*self.recovery_ids, *self.abandoned_ids}

    def get_index(self, stream: str) -> int:
        return self.entries.get(stream, (0, ""))[0]


class SignedPosition(msgspec.Struct, frozen=True, array_like=True):
    """A coordinator's position, which untrusted nodes hold and cannot forge."""

    text: str  # From encode_position.
    certificate: bytes  # The coordinator's, as DER.
    signature: bytes


def merge_positions(known: LogPosition | None, new: LogPosition) -> LogPosition:
    """Return the later entry of each stream. The later control entry selects the streams."""
    if known is None:
        return new
    all_ids = {*known.recovery_ids, *known.abandoned_ids, *new.abandoned_ids}
    abandoned_ids = tuple(sorted(all_ids.difference(new.recovery_ids)))
    if known.is_superseded(new.recovery_ids):
        return LogPosition(new.recovery_ids, new.entries, abandoned_ids)
    if known.recovery_ids != new.recovery_ids:  # new predates a recovery.
        return known
    later, other = new, known
    if new.get_index(CONTROL_STREAM) < known.get_index(CONTROL_STREAM):
        later, other = known, new
    entries = {key: max(item, other.entries.get(key, item)) for key, item in later.entries.items()}
    return LogPosition(new.recovery_ids, entries, abandoned_ids)


def encode_position(position: LogPosition) -> str:
    """The digest keeps a corrupt file from stopping the cluster."""
    data = msgspec.json.encode(position)
    return f"{data.decode()} {compute_digest(data)}"


def decode_position(text: str) -> LogPosition | None:
    """Return None if text is empty or corrupt, or has an unknown format."""
    body, _, digest = text.strip().rpartition(" ")
    if compute_digest(data := body.encode(errors="replace")) != digest:
        return None
    try:
        position = msgspec.json.decode(data, type=LogPosition)
    except msgspec.DecodeError:
        return None
    return position if position.format == POSITION_FORMAT else None
