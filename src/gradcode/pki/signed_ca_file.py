"""A coordinator's ca.pem, signed for one client, which another coordinator can then forward."""

import msgspec
from cryptography import x509

from gradcode.pki.credentials import CA_FILE, Credentials, parse_identity
from gradcode.pki.record_signatures import RecordVerifier


class SignedCaFile(msgspec.Struct, frozen=True):
    ca_file: bytes
    certificate: bytes  # The signer's, as DER.
    signature: bytes


def _encode_statement(ca_file: bytes, nonce: str) -> bytes:
    return b"gradcode ca file 1\0" + msgspec.msgpack.encode((ca_file, nonce))


def sign_ca_file(credentials: Credentials, nonce: str) -> SignedCaFile:
    ca_file = (credentials.directory / CA_FILE).read_bytes()
    signature = credentials.sign(_encode_statement(ca_file, nonce))
    return SignedCaFile(ca_file, credentials.certificate, signature)


def find_signer_name(item: SignedCaFile, nonce: str, trusted_ca_file: bytes) -> str | None:
    """Return the name of the coordinator that has signed item for nonce, if one has."""
    statement, verifier = _encode_statement(item.ca_file, nonce), RecordVerifier(trusted_ca_file)
    if item.certificate and verifier.verify_statement(item.certificate, item.signature, statement):
        return parse_identity(x509.load_der_x509_certificate(item.certificate)).name
    return None
