"""Signing and validation of a packed sum, whose header has the digest of its payload."""

from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.compression.layout import Layout
from gradcode.compression.packing import locate_segments, pack_integers
from gradcode.pki.credentials import Identity, verify_signature
from gradcode.protocol.decoder import IntegerArray
from gradcode.protocol.messages import MergedSum, SliceSum
from gradcode.protocol.statements import encode_sum_statement

Header = TypeVar("Header", SliceSum, MergedSum)


def sign_sum(
    header: Header, total: IntegerArray, sign: Callable[[bytes], bytes]
) -> tuple[Header, Buffer]:
    payload = pack_integers(total)
    header = replace(header, digest=compute_short_digest(payload))
    return replace(header, signature=sign(encode_sum_statement(header))), payload


def is_header_signed(signer: Identity, header: SliceSum | MergedSum) -> bool:
    return verify_signature(signer.public_key, header.signature, encode_sum_statement(header))


def is_sum_valid(
    signer: Identity, header: SliceSum | MergedSum, payload: Buffer, layout: Layout, segments: range
) -> bool:
    """Return whether signer has signed payload, and payload holds exactly these segments."""
    if compute_short_digest(payload) != header.digest or not is_header_signed(signer, header):
        return False
    try:
        locate_segments(payload, layout, segments)
    except ValueError:
        return False
    return True
