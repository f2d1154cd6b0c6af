"""Open bugs of revocations and tokens, and a dependency without security updates."""

import shutil
import time
from contextlib import suppress

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gradcode.enrollment.issuer import Grant, create_token, redeem_token
from gradcode.enrollment.messages import EnrollmentRequest
from gradcode.errors import InputError
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials
from gradcode.schema.config import CodingConfig
from gradcode.storage.etcd_binary import PINNED_VERSION


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="conda-forge has no later build")
def test_etcd_that_a_coordinator_installs_is_not_past_its_end_of_life():
    assert not PINNED_VERSION.startswith("3.4.")


@pytest.fixture
def enroll_worker(credentials, tmp_path):
    """Return a function that redeems a token with --network, without a connection."""
    authority = Authority.load(tmp_path / "cluster")
    grant = Grant("worker", "south", 100, time.time() + 3600, network="127.0.0.0/24")
    token = create_token(authority, ("127.0.0.1", 0), grant)

    def enroll(address, machine_id, barred_names=()):
        public_key = Ed25519PrivateKey.generate().public_key().public_bytes_raw()
        request = EnrollmentRequest(token.secret, public_key, machine_id)
        return redeem_token(authority, request, address, lambda *_: None, barred_names).certificate

    return enroll


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each address counts as a machine")
def test_one_holder_of_a_network_token_enrolls_at_most_max_colluders_workers(enroll_worker):
    certificates, max_colluders = [], CodingConfig().max_colluders
    for index in range(max_colluders + 1):
        with suppress(InputError):
            certificates.append(enroll_worker(f"127.0.0.{index + 1}", "a" * 8))
    assert 0 < len(certificates) <= max_colluders


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a deleted grant is a withdrawal")
def test_merge_during_the_removal_of_the_authority_withdraws_no_token(enroll_worker, tmp_path):
    authority = Authority.load(tmp_path / "cluster")
    shutil.rmtree(authority.directory / "tokens")  # The first step of `rm -r authority`.
    authority.update_records()
    assert not authority.read_records().list_subjects("withdrawn_token")


@pytest.mark.xfail(strict=True, raises=InputError, reason="a revocation bars the address forever")
def test_new_machine_enrolls_at_the_address_of_a_revoked_one(enroll_worker):
    enroll_worker("127.0.0.1", "a" * 8)
    assert enroll_worker("127.0.0.1", "b" * 8, barred_names=["worker-127-0-0-1"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.4.0 recorded no rotation")
def test_operator_key_that_an_earlier_release_rotated_is_invalid(credentials, tmp_path):
    authority = Authority.load(tmp_path / "cluster")
    for name in ("old", "new"):  # As 0.4.0 enrolled an operator.
        authority.enroll("alice", "operator", "none", "alice", tmp_path / name, replaces_key=False)
    (authority := Authority.load(tmp_path / "cluster")).update_records()
    old_identity = Credentials.load(tmp_path / "old").identity
    assert old_identity.key_generation < authority.get_key_generation("alice")
