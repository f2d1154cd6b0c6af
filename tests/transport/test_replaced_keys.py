"""The cluster learns of every key that `enroll` replaces."""

import errno
import shutil
from unittest.mock import Mock

import pytest

from gradcode import Client
from gradcode.cli.main import main
from gradcode.client import ClusterUnavailable
from gradcode.client.authority_sync import AuthorityClient
from gradcode.client.remote import RemoteCluster
from gradcode.errors import GradcodeError
from gradcode.nodes.coordinator.denials import find_denial
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials
from gradcode.schema.records import ControlState


@pytest.fixture
def merged_records(credentials, monkeypatch):
    """Return a list that receives the authority's records at each merge."""
    record_sets = []
    monkeypatch.setattr(
        AuthorityClient,
        "merge_revocations",
        lambda client: record_sets.append(client._authority.read_records()),
    )
    return record_sets


def run_enroll(tmp_path, *arguments):
    return main(["enroll", *arguments, f"--cluster={tmp_path / 'cluster'}"])


def test_enroll_that_refuses_one_name_invalidates_the_other_old_keys(merged_records, tmp_path):
    assert run_enroll(tmp_path, "first", "--site=east") == 0
    assert run_enroll(tmp_path, "second", "--site=west") == 0
    assert run_enroll(tmp_path, "first", "second", "--site=east") == 2
    assert merged_records[-1].key_generations == {"first": 1}


def test_enroll_refuses_a_revoked_name_that_was_never_enrolled(
    merged_records, tmp_path, monkeypatch
):
    monkeypatch.setattr(AuthorityClient, "get_ledger", lambda _: Mock(exclusions=()))
    Authority.load(tmp_path / "cluster").record_revocation("worker-9")
    assert run_enroll(tmp_path, "worker-9", "--site=east") == 2


def test_revoke_needs_no_space_beside_the_authority(merged_records, tmp_path, monkeypatch):
    assert run_enroll(tmp_path, "worker-9", "--site=east") == 0
    refuse_write = Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))
    monkeypatch.setattr("gradcode.pki.files.open_atomically", refuse_write)
    monkeypatch.setattr(Authority, "add_records", refuse_write)
    monkeypatch.setattr(AuthorityClient, "merge_revocations", refuse_write)
    monkeypatch.setattr(AuthorityClient, "_send_write", send_write := Mock())
    assert main(["revoke", "worker-9", f"--cluster={tmp_path / 'cluster'}"]) == 0
    send_write.assert_called_once_with("/v1/revocations/worker-9")


def test_new_key_of_an_operator_invalidates_the_old_one(merged_records, tmp_path):
    identities = []
    for _ in range(2):
        assert run_enroll(tmp_path, "alice", "--role=operator") == 0
        identities.append(Credentials.load(tmp_path / "cluster/alice").identity)
    denials = [find_denial(item, ControlState(), merged_records[-1], True) for item in identities]
    assert [denial and denial.kind for denial in denials] == ["replaced", None]


def test_client_beside_the_authority_merges_once(merged_records, tmp_path, monkeypatch):
    monkeypatch.setattr(RemoteCluster, "list_jobs", lambda _: [])
    Client(shutil.copytree(tmp_path / "cluster/operator", tmp_path / "laptop")).list_jobs()
    assert not merged_records
    client = Client(tmp_path / "cluster")
    assert client.list_jobs() == client.list_jobs() == []
    assert len(merged_records) == 1


def test_client_merges_although_its_operator_is_revoked(merged_records, tmp_path, monkeypatch):
    def refuse_request(_):
        raise GradcodeError("the credentials of operator are revoked")

    monkeypatch.setattr(RemoteCluster, "list_jobs", refuse_request)
    with pytest.raises(GradcodeError, match="revoked"):
        Client(tmp_path / "cluster").list_jobs()
    assert len(merged_records) == 1


@pytest.mark.parametrize("error_type", [ClusterUnavailable, PermissionError])
def test_failed_merge_does_not_fail_a_request(credentials, tmp_path, monkeypatch, error_type):
    def raise_error(_):
        raise error_type("the merge failed")

    monkeypatch.setattr(RemoteCluster, "list_jobs", lambda _: [])
    monkeypatch.setattr(AuthorityClient, "merge_revocations", raise_error)
    assert Client(tmp_path / "cluster").list_jobs() == []
