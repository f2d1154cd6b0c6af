"""Signs and verifies revocation records. Only the authority and coordinators may sign one."""

from collections.abc import Callable, Iterable
from contextlib import suppress

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec.structs import replace

from gradcode.errors import InputError
from gradcode.pki.credentials import parse_identity, verify_signature
from gradcode.schema.revocations import RevocationRecord


def _encode_statement(record: RevocationRecord) -> bytes:
    fields = (record.kind, record.subject, record.value)
    return b"gradcode revocation record 1\0" + msgspec.msgpack.encode(fields)


def sign_records(
    records: Iterable[RevocationRecord], sign: Callable[[bytes], bytes], certificate: bytes = b""
) -> list[RevocationRecord]:
    return [
        replace(record, signature=sign(_encode_statement(record)), certificate=certificate)
        for record in records
    ]


class RecordVerifier:
    """A record stays valid after its signer is replaced, or the set would shrink."""

    def __init__(self, ca_file: bytes) -> None:
        self._root = x509.load_pem_x509_certificate(ca_file)
        root_key = self._root.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
        self._keys_by_certificate = {b"": root_key}

    def is_valid(self, record: RevocationRecord) -> bool:
        return self.verify_statement(
            record.certificate, record.signature, _encode_statement(record)
        )

    def verify_statement(self, certificate: bytes, signature: bytes, statement: bytes) -> bool:
        """certificate is a coordinator's, as DER, or empty for the authority."""
        key = self._find_signer_key(certificate)
        return bool(key and verify_signature(key, signature, statement))

    def check_records(self, records: Iterable[RevocationRecord]) -> None:
        for record in records:
            if not self.is_valid(record):
                raise InputError(
                    f"the {record.kind} record of {record.subject!r} has no valid signature"
                )

    def _find_signer_key(self, data: bytes) -> bytes | None:
        if data not in self._keys_by_certificate:
            with suppress(
                ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion
            ):
                certificate = x509.load_der_x509_certificate(data)
                certificate.verify_directly_issued_by(self._root)
                if (signer := parse_identity(certificate)).role == "coordinator":
                    self._keys_by_certificate[data] = signer.public_key
        return self._keys_by_certificate.get(data)
