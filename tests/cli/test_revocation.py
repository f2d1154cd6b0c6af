"""A revocation holds for every request and through the documented restores."""

import shutil
import socket
import ssl
from contextlib import ExitStack, contextmanager
from http.client import HTTPResponse
from unittest.mock import patch

import pytest
from cli.cli_fixtures import WORKER_COUNT, start_command, wait_until
from cryptography import x509
from msgspec.structs import replace
from polling import is_listening

from gradcode import Client
from gradcode.client import ClusterUnavailable
from gradcode.client.authority_sync import AuthorityClient
from gradcode.enrollment.issuer import read_grant
from gradcode.enrollment.messages import Token
from gradcode.errors import GradcodeError, InputError
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.nodes.ports import reserve_ports
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials
from gradcode.pki.files import write_cluster_config
from gradcode.pki.issuer import Issuer
from gradcode.storage.run_directory import COORDINATOR_NAMES

pytestmark = pytest.mark.long


def enroll_operator(cluster, name):
    directory = cluster.run.credentials / name
    Authority.load(cluster.run.credentials).enroll(name, "operator", "none", name, directory)
    return Client(directory)


def copy_credentials(source, target):
    """A running coordinator renames a temporary file whenever it stores its position."""
    shutil.copytree(source, target, ignore=shutil.ignore_patterns(".*.tmp"))


@contextmanager
def serve_enrollment(directory, port):
    options = [f"--cluster={directory}", "--listen-host=127.0.0.1", f"--port={port}"]
    with start_command("enroll-server", *options):
        wait_until(lambda: is_listening(port))
        yield


@pytest.fixture
def port():
    with reserve_ports() as ports:
        yield ports[0]


@pytest.fixture
def write_token(tmp_path, call_main, port):
    def write(directory, *options):
        options = [f"--cluster={directory}", f"--server=127.0.0.1:{port}", "--count=9", *options]
        (tmp_path / "token").write_text(call_main("token", "--site=site-0", *options).out)
        return f"--token={tmp_path / 'token'}"

    return write


def test_request_whose_body_follows_the_revocation_is_refused(tmp_path):
    with LocalCluster(tmp_path, 0) as cluster:
        credentials = Credentials.load(enroll_operator(cluster, "leaked").directory)
        leader = credentials.cluster.get_coordinator(cluster.client.get_status().leader)
        with credentials.client_context.wrap_socket(
            socket.create_connection((leader.host, leader.api_port), 60),
            server_hostname=leader.name,
        ) as connection:
            connection.sendall(
                b"POST /v1/blobs HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n"
                b"Expect: 100-continue\r\n\r\n"
            )
            assert b"100 Continue" in connection.recv(100)
            cluster.client.revoke("leaked")
            connection.sendall(b"data")
            (response := HTTPResponse(connection)).begin()
            assert response.status == 403
        for name in ("", "Typing Error"):
            with pytest.raises(InputError, match="DNS label"):
                cluster.client.revoke(name)
        with pytest.raises(InputError, match="16777216"):
            cluster.client.store_blob(bytes(2**24 + 1))


def test_queued_job_of_a_revoked_operator_never_starts(tmp_path, job_file):
    with LocalCluster(tmp_path, WORKER_COUNT) as cluster:
        client, config = cluster.client, load_job_config(job_file, ["training.steps=1000000"])
        client.submit(config, WORKER_COUNT)
        job = enroll_operator(cluster, "leaked").submit(config, WORKER_COUNT, queue=True)
        client.revoke("leaked")
        client.stop()
        wait_until(lambda: client.get_ledger(job.spec.job_id).job.state != "queued")
        record = client.get_ledger(job.spec.job_id).job
        assert record.state == "failed" and "leaked are revoked" in record.message


def test_restored_data_directory_serves_no_revoked_operator(tmp_path):
    with LocalCluster(tmp_path / "run", 0) as cluster:

        def stop_coordinators():
            for name in COORDINATOR_NAMES:
                cluster.kill(name)
                cluster.wait_for_exit(name)

        revoked, valid = enroll_operator(cluster, "revoked"), enroll_operator(cluster, "valid")
        digest, data_directory = valid.store_blob(b"a"), cluster.get_data_directory("coordinator-0")
        wait_until((data_directory / "blobs" / digest).exists)
        stop_coordinators()
        shutil.copytree(data_directory, tmp_path / "backup", ignore=shutil.ignore_patterns("etcd"))
        for name in COORDINATOR_NAMES:
            cluster.start_node(name)
        cluster.client.revoke("revoked")

        stop_coordinators()
        for name in COORDINATOR_NAMES:
            cluster.get_data_directory(name).rename(tmp_path / f"lost-{name}")
        for path in cluster.run.credentials.glob("*/revocations-*.jsonl"):  # The machines are new.
            path.unlink()
        (tmp_path / "backup").rename(data_directory)
        get_local_options = cluster._get_options  # The authority is on another machine.
        cluster._get_options = lambda *args: get_local_options(*args) | {"authority_file": None}
        get_options = cluster._get_options
        with patch.object(
            cluster, "_get_options", lambda *args: get_options(*args) | {"accept_data_loss": True}
        ):
            cluster.start_node(COORDINATOR_NAMES[0])
        for name in COORDINATOR_NAMES[1:]:
            cluster.start_node(name)

        def is_refused_for_missing_revocations():
            with pytest.raises(ClusterUnavailable) as error:
                Client(revoked.directory, timeout=0).get_ledger()
            return "may have lost revocations" in str(error.value)

        wait_until(is_refused_for_missing_revocations)
        assert Client(cluster.run.credentials).get_ledger().revoked == ("revoked",)
        assert valid.get_ledger().revoked == ("revoked",)
        with pytest.raises(GradcodeError, match="are revoked"):
            revoked.get_ledger()


def test_enrollment_outlives_the_default_operator_and_a_restored_authority(
    tmp_path, call_main, port, write_token
):
    with LocalCluster(tmp_path / "run", 0) as cluster:
        directory, client = cluster.run.credentials, enroll_operator(cluster, "second")
        token = write_token(directory)
        shutil.copytree(directory / "authority", tmp_path / "backup")
        call_main("revoke", "operator", f"--cluster={directory}")
        with serve_enrollment(directory, port):
            for index in range(2):
                call_main("enroll", token, f"--output-dir={tmp_path / f'machine-{index}'}")
        shutil.rmtree(directory / "authority")
        (tmp_path / "backup").rename(directory / "authority")
        call_main("revoke", "worker-127-0-0-1", f"--cluster={directory}")
        call_main("revoke", "worker-127-0-0-2", f"--cluster={directory}", expected_status=2)
        assert client.get_ledger().revoked == ("operator", "worker-127-0-0-1")
        authority = Authority.load(directory)
        assert sorted(authority.list_revoked_names()) == ["operator", "worker-127-0-0-1"]
        assert authority.get_key_generation("worker-127-0-0-1") == 1


def test_restored_authority_counts_the_last_enrolled_worker(tmp_path, call_main, port, write_token):
    with LocalCluster(tmp_path / "run", 0) as cluster:
        directory = cluster.run.credentials
        cluster.client.get_status()
        enroll = ["enroll", write_token(directory, "--per-address=2")]
        shutil.copytree(directory / "authority", tmp_path / "backup")
        with serve_enrollment(directory, port):
            for index in range(2):
                call_main(*enroll, f"--output-dir={tmp_path / f'machine-{index}'}")
        shutil.rmtree(directory / "authority")
        (tmp_path / "backup").rename(directory / "authority")
        with serve_enrollment(directory, port):
            output = call_main(*enroll, f"--output-dir={tmp_path / 'third'}", expected_status=2)
        assert "--per-address 2" in output.err


@pytest.mark.parametrize("has_other_credentials", [False, True])
def test_restored_authority_lifts_no_revocation_of_a_coordinator(
    tmp_path, call_main, port, write_token, has_other_credentials
):
    directory, machine = tmp_path / "cluster", tmp_path / "machine"
    call_main("init", directory, *[f"--coordinator=a=127.0.0.{i}:{port + 1}" for i in (1, 2, 3)])
    enroll = ["enroll", "--site=a", f"--cluster={directory}"]
    token = write_token(directory)
    shutil.copytree(directory / "authority", tmp_path / "backup")
    call_main("replace-coordinator", "coordinator-1", f"--cluster={directory}", "--offline")
    call_main(*enroll, "old", f"--output-dir={machine}")
    shutil.rmtree(directory / "authority" if has_other_credentials else directory)
    shutil.copytree(tmp_path / "backup", directory / "authority")
    with serve_enrollment(directory, port):
        call_main("enroll", token, f"--output-dir={machine}")
    call_main(*enroll, "new")
    for path in [machine, directory / "new"] if has_other_credentials else [machine]:
        context = ssl.create_default_context(cafile=path / "ca.pem")
        assert context.cert_store_stats()["crl"] == 1


def test_address_has_no_more_votes_than_max_colluders(
    tmp_path, call_main, job_file, port, write_token
):
    with LocalCluster(tmp_path / "run", WORKER_COUNT) as cluster, ExitStack() as stack:
        client, token = cluster.client, write_token(cluster.run.credentials, "--per-address=9")
        stack.enter_context(serve_enrollment(cluster.run.credentials, port))
        client.get_status()
        names = []
        for directory in (tmp_path / f"worker-{index}" for index in range(3)):
            names.append(call_main("enroll", token, f"--output-dir={directory}").out.split()[1])
            stack.enter_context(start_command("worker", directory, "--no-relay", "--threads=1"))

        def list_members():
            return [node.name for node in client.get_status().nodes if node.name in names]

        wait_until(lambda: len(list_members()) == 3)
        settings = ["training.steps=1000000", "coding.max_colluders=2"]
        client.submit(load_job_config(job_file, settings), WORKER_COUNT + 2)
        wait_until(client.get_latest_version)
        assert sorted(list_members()) == sorted(names[:2])


def test_restored_cluster_directory_takes_replacements_from_the_cluster(tmp_path, call_main):
    with LocalCluster(tmp_path / "run", 0) as cluster:
        name = min(set(COORDINATOR_NAMES) - {cluster.client.get_status().leader})
        copy_credentials(cluster.run.credentials, backup := tmp_path / "backup")
        # The coordinators keep their loaded keys, and report the ca.pem of a replacement.
        certificate = (backup / name / "certificate.pem").read_bytes()
        issuer = Issuer(cluster.run.credentials / "authority", "")
        issuer.revoke_serials({x509.load_pem_x509_certificate(certificate).serial_number})
        for directory in map(cluster.get_credentials_directory, COORDINATOR_NAMES):
            issuer.write_ca_file(directory)
        call_main("enroll", "new", "--site=a", f"--cluster={backup}")
        assert "X509 CRL" in (backup / "new" / "ca.pem").read_text()
        call_main("replace-coordinator", name, f"--cluster={backup}", expected_status=2)


def test_restored_authority_revokes_the_name_of_the_last_enrollment(tmp_path, call_main):
    with LocalCluster(tmp_path / "run", 0) as cluster:
        directory, backup = cluster.run.credentials, tmp_path / "backup"
        copy_credentials(directory, backup)
        initialize = AuthorityClient.__init__  # The merges must not fail in an election.
        with patch.object(
            AuthorityClient,
            "__init__",
            lambda client, authority, **_: initialize(client, authority, 120),
        ):
            call_main("enroll", "alice", "--role=operator", f"--cluster={directory}")
            call_main("revoke", "alice", f"--cluster={backup}")
        assert cluster.client.get_ledger().revoked == ("alice",)


@pytest.mark.parametrize("is_revocation", [False, True])
def test_restored_authority_learns_the_address_of_the_leader_from_a_follower(
    tmp_path, port, call_main, is_revocation
):
    with LocalCluster(tmp_path / "run", 0) as cluster:
        leader, directory = cluster.client.get_status().leader, cluster.run.credentials
        backup = shutil.copytree(directory / "authority", tmp_path / "backup" / "authority")
        current = Authority(backup).cluster
        addresses = [
            replace(a, api_port=port) if a.name == leader else a for a in current.coordinators
        ]
        write_cluster_config(backup, replace(current, coordinators=tuple(addresses)))
        (issuer := Issuer(directory / "authority", "")).revoke_serials({7})
        for path in map(cluster.get_credentials_directory, COORDINATOR_NAMES):
            issuer.write_ca_file(path)
        if is_revocation:
            initialize = AuthorityClient.__init__  # The merge must not fail in an election.
            with patch.object(
                AuthorityClient,
                "__init__",
                lambda client, authority, **_: initialize(client, authority, 60),
            ):
                call_main("revoke", "operator", f"--cluster={backup.parent}")
            assert AuthorityClient(Authority(backup)).get_ledger().revoked == ("operator",)
        else:
            AuthorityClient(Authority(backup), timeout=120).merge_revocations()
        assert Authority(backup).cluster == current


def test_copy_of_a_certificate_is_not_revoked_while_no_leader_confirms_it(
    tmp_path, call_main, port, monkeypatch
):
    monkeypatch.setattr("gradcode.cli.cluster_commands.CLUSTER_TIMEOUT_SECONDS", 0)
    call_main("init", tmp_path, *[f"--coordinator=a=127.0.0.{i}:{port + 1}" for i in (1, 2, 3)])
    shutil.rmtree(tmp_path / "coordinator-1")
    call_main("replace-coordinator", "coordinator-1", f"--cluster={tmp_path}", expected_status=2)


def test_withdrawal_outlasts_a_restored_authority(tmp_path, call_main, write_token):
    with LocalCluster(tmp_path / "run", 0) as cluster:
        directory, secrets = cluster.run.credentials, []
        cluster.client.get_status()
        for _ in range(2):
            write_token(directory)
            secrets.append(Token.decode((tmp_path / "token").read_text()).secret)
        restored = Authority(shutil.copytree(directory / "authority", tmp_path / "backup"))
        call_main("withdraw", tmp_path / "token", f"--cluster={directory}")
        AuthorityClient(restored).merge_revocations()
    assert read_grant(restored, secrets[0]).count == 9
    with pytest.raises(InputError, match="withdrawn"):
        read_grant(restored, secrets[1])
