"""A restored authority/ and what has happened since its backup."""

import json
import shutil
import time
from unittest.mock import Mock

import pytest
from cryptography import x509
from msgspec.structs import replace

from gradcode.cli import cluster_commands
from gradcode.cli.main import main
from gradcode.client.authority_sync import AuthorityClient
from gradcode.client.https import HttpsServer
from gradcode.enrollment.issuer import Grant, create_token, redeem_token
from gradcode.enrollment.messages import EnrollmentRequest
from gradcode.errors import GradcodeError, InputError
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import parse_identity, read_cluster_config
from gradcode.pki.issuer import list_revoked_serials
from gradcode.pki.replacement import replace_coordinator, restore_lost_certificate
from gradcode.schema.revocations import ClusterRevocations


def read_revocations(authority):
    """Return what a cluster reports after a merge with authority."""
    authority.update_records()
    ca_file = (authority.directory / "ca.pem").read_bytes()
    return ClusterRevocations(tuple(authority.read_records()), ca_file, authority.cluster)


@pytest.fixture
def create_backup(credentials, tmp_path):
    """Return a function that creates a token and a backup, and returns functions that use them."""

    def create(count=100, **options):
        authority = Authority.load(tmp_path / "cluster")
        token = create_token(
            authority, ("127.0.0.1", 0), Grant("worker", "a", count, 1e12, **options)
        )
        shutil.copytree(authority.directory, tmp_path / "backup")

        def enroll_worker(address_index, node_index=0, barred_names=()):
            request = EnrollmentRequest(token.secret, bytes(32), "a" * 8, f"{node_index:08}")
            response = redeem_token(
                authority, request, f"127.0.0.{address_index}", lambda *_: None, barred_names
            )
            certificate = x509.load_pem_x509_certificate(response.certificate.encode())
            return parse_identity(certificate).address_rank

        def restore_backup():
            merged = read_revocations(authority)
            shutil.rmtree(authority.directory)
            shutil.copytree(tmp_path / "backup", authority.directory)
            authority.merge_revocations(merged)

        return enroll_worker, restore_backup

    return create


def test_restore_keeps_the_limit_of_an_address(create_backup):
    enroll_worker, restore_backup = create_backup(nodes_per_address=2)
    assert [enroll_worker(1, index) for index in range(2)] == [1, 2]
    restore_backup()
    with pytest.raises(InputError, match="--per-address 2"):
        enroll_worker(1, 2)


def test_restore_assigns_the_lost_ranks_from_the_highest(create_backup):
    enroll_worker, restore_backup = create_backup(nodes_per_address=9)
    assert [enroll_worker(1, index) for index in (2, 1, 0)] == [1, 2, 3]
    restore_backup()
    assert [enroll_worker(1, index) for index in (0, 3, 1, 2)] == [3, 4, 2, 1]
    assert enroll_worker(10) == 1


def test_restore_keeps_the_limit_of_tokens_without_a_network(create_backup):
    enroll_worker, restore_backup = create_backup()
    for index in range(1, 11):
        enroll_worker(index)
    restore_backup()
    assert enroll_worker(1) == 1
    with pytest.raises(InputError, match="no further worker"):
        enroll_worker(11)


def test_restore_keeps_the_count_of_an_unexpired_token(create_backup):
    enroll_worker, restore_backup = create_backup(count=1)
    enroll_worker(1)
    restore_backup()
    with pytest.raises(InputError, match="already admitted"):
        enroll_worker(2)
    assert enroll_worker(1) == 1


def test_restore_keeps_the_count_of_a_token_of_an_earlier_release(create_backup, tmp_path):
    enroll_worker, restore_backup = create_backup(count=2)
    (path,) = (tmp_path / "cluster/authority/tokens").iterdir()
    grant = json.loads(path.read_text()) | {"addresses": ["127.0.0.1", "127.0.0.2"]}
    path.write_text(json.dumps(grant))
    path.with_name("malformed.json").write_text("[")
    restore_backup()
    with pytest.raises(InputError, match="already admitted"):
        enroll_worker(3)


def test_restore_keeps_the_remaining_uses_of_a_token(create_backup):
    enroll_worker, restore_backup = create_backup(count=3)
    enroll_worker(1)
    enroll_worker(2)
    restore_backup()
    assert [enroll_worker(index) for index in (1, 3, 2)] == [1, 1, 1]
    with pytest.raises(InputError, match="already admitted"):
        enroll_worker(4)


def test_restore_keeps_the_address_of_a_barred_fixed_machine(create_backup, tmp_path):
    enroll_worker, restore_backup = create_backup()
    authority = Authority.load(tmp_path / "cluster")
    for index, name in enumerate(["barred", "valid"], 1):
        authority.enroll(name, "worker", "a", f"127.0.0.{index}", tmp_path / name)
    restore_backup()
    with pytest.raises(InputError, match="revoked as barred"):
        enroll_worker(1, barred_names=["barred"])
    assert enroll_worker(2, barred_names=["barred"]) == 1


def test_restore_keeps_a_withdrawn_token_invalid(create_backup, tmp_path):
    enroll_worker, restore_backup = create_backup()
    shutil.rmtree(tmp_path / "cluster/authority/tokens")
    restore_backup()
    with pytest.raises(InputError, match="withdrawn"):
        enroll_worker(1)


def test_restore_keeps_a_withdrawn_token_of_an_earlier_release_invalid(create_backup, tmp_path):
    enroll_worker, restore_backup = create_backup()
    for name in ("cluster/authority", "backup"):
        shutil.rmtree(tmp_path / name / "created-tokens")
    authority = Authority.load(tmp_path / "cluster")
    authority.merge_revocations(read_revocations(authority))
    shutil.rmtree(authority.directory / "tokens")
    restore_backup()
    with pytest.raises(InputError, match="withdrawn"):
        enroll_worker(1)


def test_withdraw_fails_until_the_cluster_has_stored_it(
    create_backup, tmp_path, monkeypatch, capsys
):
    monkeypatch.setattr(cluster_commands, "CLUSTER_TIMEOUT_SECONDS", 0)
    enroll_worker, restore_backup = create_backup()
    assert main(["withdraw", "--all", f"--cluster={tmp_path / 'cluster'}"]) == 1
    assert "a restore of authority/ would undo it" in capsys.readouterr().err
    with pytest.raises(InputError, match="withdrawn"):
        enroll_worker(1)
    restore_backup()
    with pytest.raises(InputError, match="withdrawn"):
        enroll_worker(1)


def test_withdraw_with_bad_input_changes_nothing(credentials, foreign_credentials, tmp_path):
    for name in ("cluster", "foreign"):
        token = create_token(
            Authority.load(tmp_path / name), ("127.0.0.1", 0), Grant("worker", "a", 1, 1e12)
        )
        (tmp_path / f"{name}.token").write_text(token.encode())
    own, foreign, absent = (f"{tmp_path}/{name}.token" for name in ("cluster", "foreign", "absent"))
    for arguments in ([], [own, "--all"], [own, foreign], [own, absent]):
        assert main(["withdraw", *arguments, f"--cluster={tmp_path / 'cluster'}"]) == 2
    assert not list(Authority.load(tmp_path / "cluster").read_records())


def test_merge_with_a_coordinator_of_an_earlier_release_names_the_cause(
    credentials, tmp_path, monkeypatch
):
    response = Mock(status=404, getheader=lambda *_: "")
    monkeypatch.setattr(HttpsServer, "send_request", lambda *_: (response, b"Not Found"))
    with pytest.raises(GradcodeError, match="earlier release"):
        AuthorityClient(Authority.load(tmp_path / "cluster")).merge_revocations()


def test_backup_alone_replaces_a_coordinator_unless_it_lacks_the_current_certificate(
    credentials, tmp_path
):
    authority, stale = (
        Authority(shutil.copytree(tmp_path / "cluster/authority", tmp_path / name / "authority"))
        for name in ("restored", "stale")
    )
    certificate_file = credentials["coordinator"].directory / "certificate.pem"
    serial = x509.load_pem_x509_certificate(certificate_file.read_bytes()).serial_number
    restore_lost_certificate(authority, "coordinator")
    replace_coordinator(authority, authority.cluster.coordinators[0])
    assert list_revoked_serials(read_revocations(authority).ca_file) == {serial}
    stale.merge_revocations(read_revocations(authority))
    restore_lost_certificate(stale, "coordinator")
    with pytest.raises(InputError, match="must be the certificate to revoke"):
        replace_coordinator(stale, stale.cluster.coordinators[0])


def test_only_a_later_replacement_changes_the_addresses_of_an_authority(credentials, tmp_path):
    current = Authority.load(tmp_path / "cluster")
    restored = Authority(shutil.copytree(current.directory, tmp_path / "restored" / "authority"))
    earlier = replace(read_revocations(current), cluster=current.cluster)
    replace_coordinator(current, address := replace(current.cluster.coordinators[0], node_port=7))
    current = Authority.load(tmp_path / "cluster")
    current.merge_revocations(earlier)
    restored.merge_revocations(replace(read_revocations(current), cluster=current.cluster))
    for authority in (current, restored):
        assert read_cluster_config(authority.directory).coordinators == (address,)


def test_replacement_without_a_reachable_coordinator_is_refused(
    credentials, tmp_path, monkeypatch, capsys
):
    monkeypatch.setattr(cluster_commands, "CLUSTER_TIMEOUT_SECONDS", 0)
    assert main(["replace-coordinator", "coordinator", f"--cluster={tmp_path / 'cluster'}"]) == 2
    assert "--offline" in capsys.readouterr().err
    assert not list_revoked_serials((tmp_path / "cluster/authority/ca.pem").read_bytes())


def test_offline_replacement_needs_no_certificate_file(credentials, tmp_path):
    (certificate_file := credentials["coordinator"].directory / "certificate.pem").unlink()
    options = [f"--cluster={tmp_path / 'cluster'}", "--offline"]
    assert main(["replace-coordinator", "coordinator", *options]) == 0
    assert certificate_file.exists()


def test_restore_counts_an_address_that_another_token_has_enrolled(create_backup, tmp_path):
    enroll_worker, restore_backup = create_backup(count=1)
    enroll_worker(1)
    authority = Authority.load(tmp_path / "cluster")
    authority.register_name("worker-127-0-0-2", "worker", "a", "127.0.0.2")
    restore_backup()
    with pytest.raises(InputError, match="already admitted"):
        enroll_worker(2)


@pytest.mark.parametrize(
    "values", [("operator", "a", "late"), ("worker", "b", "late"), ("worker", "a", "other")]
)
def test_restore_keeps_the_role_site_and_host_of_a_name(create_backup, tmp_path, values):
    _, restore_backup = create_backup()
    Authority.load(tmp_path / "cluster").enroll("late", "worker", "a", "late", tmp_path / "late")
    restore_backup()
    authority = Authority.load(tmp_path / "cluster")
    with pytest.raises(InputError, match="already enrolled with another role, site or host"):
        authority.enroll("late", *values, tmp_path / "other")
    authority.enroll("late", "worker", "a", "late", tmp_path / "late")


@pytest.mark.parametrize("has_token_directory", [False, True])
def test_merge_during_a_restore_withdraws_no_token(create_backup, tmp_path, has_token_directory):
    enroll_worker, _ = create_backup()
    authority, backup = Authority.load(tmp_path / "cluster"), tmp_path / "backup"
    shutil.rmtree(authority.directory)
    shutil.copytree(backup, authority.directory, ignore=shutil.ignore_patterns("tokens"))
    if has_token_directory:
        (authority.directory / "tokens").mkdir()
    authority.update_records()
    shutil.copytree(backup / "tokens", authority.directory / "tokens", dirs_exist_ok=True)
    assert enroll_worker(1) == 1


def test_restore_that_skips_unchanged_files_withdraws_no_token(create_backup, tmp_path):
    """As rsync does with an older backup, and then with the current one."""
    enroll_worker, _ = create_backup()
    authority, backup = Authority.load(tmp_path / "cluster"), tmp_path / "backup"
    time.sleep(0.02)  # The resolution of a ctime.
    for name in ("created-tokens", "tokens"):
        shutil.rmtree(authority.directory / name)
    for name in ("created-tokens", "tokens"):
        shutil.copytree(backup / name, authority.directory / name)
        authority.update_records()
    assert enroll_worker(1) == 1


def test_deletion_of_a_restored_grant_withdraws_its_token(create_backup, tmp_path):
    enroll_worker, restore_backup = create_backup()
    restore_backup()
    Authority.load(tmp_path / "cluster").update_records()
    shutil.rmtree(tmp_path / "cluster/authority/tokens")
    restore_backup()
    with pytest.raises(InputError, match="withdrawn"):
        enroll_worker(1)
