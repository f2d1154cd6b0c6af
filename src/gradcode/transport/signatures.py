"""Ed25519 signatures, checked in batches."""

from collections.abc import Sequence
from typing import NamedTuple

from gradcode._native import tls


class SignedStatement(NamedTuple):
    public_key: bytes
    signature: bytes
    statement: bytes


def verify_signatures(statements: Sequence[SignedStatement]) -> list[bool]:
    """Return whether each is valid.

    This releases the interpreter lock once. A thread that took it back after each signature would
    wait longer for a busy event loop than the signature takes.
    """
    return list(map(bool, tls.verify_signatures(tuple(statements))))
