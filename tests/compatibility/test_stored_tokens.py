"""Tokens of earlier releases admit their remaining machines.

tokens.tar.gz has, from each release, a token with `--count=2` and authority/ after that release's
`enroll-server` had admitted one machine at 127.0.0.1.
"""

import tarfile
from pathlib import Path
from unittest.mock import Mock

import pytest
from compatibility.test_stored_state import RELEASES
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gradcode.enrollment import issuer
from gradcode.enrollment.messages import EnrollmentRequest, Token
from gradcode.errors import InputError
from gradcode.pki.authority import Authority


@pytest.mark.parametrize("release", RELEASES)
def test_token_keeps_its_remaining_count(release, tmp_path, monkeypatch):
    with tarfile.open(Path(__file__).with_name("tokens.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.setattr(issuer, "time", Mock(time=lambda: 0.0))  # Before the token's expiry.
    (authority := Authority.load(tmp_path / release)).update_records()
    token = Token.decode((tmp_path / release / "token").read_text().strip())

    def enroll_machine(address):
        public_key = Ed25519PrivateKey.generate().public_key().public_bytes_raw()
        request = EnrollmentRequest(token.secret, public_key, "a" * 8)
        response = issuer.redeem_token(authority, request, address, Mock(), ())
        return x509.load_pem_x509_certificate(response.certificate.encode())

    root = x509.load_pem_x509_certificate(token.ca_certificate.encode())
    enroll_machine("127.0.0.2").verify_directly_issued_by(root)
    with pytest.raises(InputError, match="already admitted its 2 machines"):
        enroll_machine("127.0.0.3")
    enroll_machine("127.0.0.1").verify_directly_issued_by(root)
