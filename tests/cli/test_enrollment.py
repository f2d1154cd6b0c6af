"""Token rules. test_deployment.py covers the server."""

import time

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gradcode.enrollment.issuer import create_token, redeem_token
from gradcode.enrollment.messages import EnrollmentRequest
from gradcode.errors import InputError
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Identity, parse_identity

PUBLIC_KEY = Ed25519PrivateKey.generate().public_key().public_bytes_raw()


@pytest.fixture
def authority(tmp_path, call_main):
    call_main("init", tmp_path, *[f"--coordinator={site}=127.0.0.1" for site in "abc"])
    return Authority.load(tmp_path)


def create_request(authority, role="worker", site="a", count=2, lifetime=3600):
    token = create_token(authority, ("127.0.0.1", 1), role, site, count, time.time() + lifetime)
    return EnrollmentRequest(token.secret, PUBLIC_KEY)


def redeem_identity(authority, request, address, barred_names=()):
    response = redeem_token(authority, request, address, barred_names)
    return parse_identity(x509.load_pem_x509_certificate(response.certificate.encode()))


def test_token_admits_count_machines_with_one_name_each(authority):
    request = create_request(authority)
    expected = Identity("worker-127-0-0-2", "worker", "a", "127.0.0.2", PUBLIC_KEY)
    assert redeem_identity(authority, request, "127.0.0.2") == expected
    assert redeem_identity(authority, request, "127.0.0.3").name == "worker-127-0-0-3"
    assert redeem_identity(authority, request, "127.0.0.2") == expected
    with pytest.raises(InputError, match="its 2 machines"):
        redeem_identity(authority, request, "127.0.0.4")


def test_expired_and_unknown_tokens_are_refused(authority):
    with pytest.raises(InputError, match="expired"):
        redeem_identity(authority, create_request(authority, lifetime=-1), "127.0.0.2")
    with pytest.raises(InputError, match="unknown"):
        redeem_identity(authority, EnrollmentRequest("guess", PUBLIC_KEY), "127.0.0.2")


def test_machine_cannot_change_its_site(authority):
    redeem_identity(authority, create_request(authority), "127.0.0.2")
    with pytest.raises(InputError, match="already enrolled"):
        redeem_identity(authority, create_request(authority, site="b"), "127.0.0.2")


@pytest.mark.parametrize("barred_name", ["worker-127-0-0-2", "named-relay"])
def test_barred_host_cannot_enroll_again(authority, tmp_path, barred_name):
    authority.enroll("named-relay", "relay", "a", "127.0.0.2", tmp_path / "named-relay")
    request = create_request(authority)
    with pytest.raises(InputError, match=f"excluded or revoked as {barred_name}"):
        redeem_identity(authority, request, "127.0.0.2", [barred_name])
    assert redeem_identity(authority, request, "127.0.0.3", [barred_name]).host == "127.0.0.3"
