"""Copies the log's position to the credentials and to the nodes, where it reveals a restore."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import lru_cache

from cryptography import x509

from gradcode.errors import GradcodeError
from gradcode.pki.credentials import CA_FILE, Credentials
from gradcode.pki.issuer import list_revoked_serials
from gradcode.pki.record_signatures import RecordVerifier
from gradcode.schema.position import LogPosition, SignedPosition, decode_position, encode_position
from gradcode.schema.records import CONTROL_STREAM, REVOCATION_STREAM, ControlState
from gradcode.storage.entry import get_index
from gradcode.storage.replica import Replica

POLL_SECONDS = 0.25
MAX_CACHED_POSITION_COUNT = 64


def _encode_statement(text: str) -> bytes:
    return b"gradcode log position 1\0" + text.encode()


class PositionSigner:
    """Signs this coordinator's positions, and verifies those that workers and relays return."""

    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        ca_file = (credentials.directory / CA_FILE).read_bytes()
        self._verifier = RecordVerifier(ca_file)
        self._revoked_serials = list_revoked_serials(ca_file)
        self._is_valid = lru_cache(MAX_CACHED_POSITION_COUNT)(self._verify_position)

    def sign_position(self, position: LogPosition) -> SignedPosition:
        text, credentials = encode_position(position), self._credentials
        signature = credentials.sign(_encode_statement(text))
        return SignedPosition(text, credentials.certificate, signature)

    def select_valid_positions(self, items: Sequence[SignedPosition]) -> dict[str, LogPosition]:
        """Return those that a coordinator has signed whose key is not revoked, by their text."""
        texts = [
            item.text
            for item in items[: len(self._credentials.cluster.coordinators)]
            if self._is_valid(item)
        ]
        return {text: position for text in texts if (position := decode_position(text))}

    def _verify_position(self, item: SignedPosition) -> bool:
        certificate, statement = item.certificate, _encode_statement(item.text)
        return (
            bool(certificate)
            and self._verifier.verify_statement(certificate, item.signature, statement)
            and x509.load_der_x509_certificate(certificate).serial_number
            not in self._revoked_serials
        )


def list_position_streams(control: ControlState | None) -> list[str]:
    """A control entry follows the last version of each earlier job."""
    job_ids = [control.job.spec.job_id] if control and control.job else []
    return [CONTROL_STREAM, REVOCATION_STREAM, *job_ids]


async def follow_position(replica: Replica, get_control: Callable[[], ControlState | None]) -> None:
    previous_indices: dict[str, int] = {}
    while True:
        await asyncio.sleep(POLL_SECONDS)
        if not replica.is_ready:
            continue
        streams = list_position_streams(get_control())
        await replica.store_position(position := replica.get_position(streams))
        indices = {stream: get_index(replica.get_local_head(stream)) for stream in streams}
        for stream, index in indices.items():
            # Without a successor, only a read shows a follower that the last entry is saved.
            if previous_indices.get(stream) == index > position.get_index(stream):
                with suppress(GradcodeError):
                    await replica.read_head(stream)
        previous_indices = indices
