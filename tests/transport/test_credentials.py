import http.client
import shutil
import ssl
import subprocess

import pytest

from gradcode.errors import InputError
from gradcode.pki.authority import Authority, create_cluster
from gradcode.pki.credentials import Credentials, verify_signature
from gradcode.storage.etcd_binary import find_etcd
from gradcode.transport.signatures import SignedStatement, verify_signatures


@pytest.fixture
def cluster_directory(credentials):
    return credentials["operator"].directory.parent


def test_identity_comes_from_the_certificate(credentials):
    identity = credentials["relay"].identity
    assert (identity.name, identity.role) == ("relay", "relay")
    assert (identity.site, identity.host) == ("south", "10.0.0.7")


def test_signature_is_bound_to_key_and_data(credentials):
    public_key = credentials["worker"].identity.public_key
    signature = credentials["worker"].sign(b"statement")
    assert verify_signature(public_key, signature, b"statement")
    assert not verify_signature(public_key, signature, b"statemenT")
    assert not verify_signature(public_key, signature[:10], b"statement")
    assert not verify_signature(credentials["relay"].identity.public_key, signature, b"statement")
    assert not verify_signature(b"short", signature, b"statement")


def test_a_batch_has_the_verdict_of_each_signature(credentials):
    public_key = credentials["worker"].identity.public_key
    valid = SignedStatement(public_key, credentials["worker"].sign(b"statement"), b"statement")
    statements = [
        valid,
        valid._replace(statement=b"statemenT"),
        valid._replace(signature=valid.signature[:10]),
        valid._replace(signature=b""),
        valid._replace(public_key=credentials["relay"].identity.public_key),
        valid._replace(public_key=b"short"),
        valid._replace(public_key=b"\xff" * 32),
        valid,
    ]
    assert verify_signatures(statements) == [True, *[False] * 6, True]
    assert verify_signatures([]) == []


def test_private_keys_are_readable_only_by_their_owner(cluster_directory):
    paths = [path for path in cluster_directory.rglob("*.pem") if "PRIVATE" in path.read_text()]
    assert [path.stat().st_mode & 0o777 for path in paths] == [0o600] * 7


@pytest.mark.parametrize(
    ("name", "role", "site", "host", "reason"),
    [
        ("../escape", "worker", "a", "h", "not a DNS label"),
        ("*", "relay", "a", "h", "not a DNS label"),
        ("Coordinator", "relay", "a", "h", "not a DNS label"),
        ("w\n", "worker", "a", "h", "not a DNS label"),
        ("w" * 64, "worker", "a", "h", "not a DNS label"),
        ("w", "admin", "a", "h", "role 'admin'"),
        ("w", "worker", "", "h", "site ''"),
        ("w", "worker", "a", "h:80", "host 'h:80'"),
        ("coordinator", "relay", "a", "h", "name or the host of a coordinator"),
        ("localhost", "relay", "a", "h", "name or the host of a coordinator"),
        ("fourth", "coordinator", "a", "h", "no coordinator 'fourth'"),
        ("worker", "relay", "south", "10.0.0.7", "already enrolled with role worker"),
    ],
)
def test_invalid_enrollment_is_refused(cluster_directory, tmp_path, name, role, site, host, reason):
    with pytest.raises(InputError, match=reason):
        Authority.load(cluster_directory).enroll(name, role, site, host, tmp_path / "output")
    assert not (tmp_path / "output").exists()


def test_enrolling_again_issues_a_new_key(credentials, cluster_directory):
    previous = credentials["worker"]
    authority = Authority.load(cluster_directory / "authority")
    authority.enroll("worker", "worker", "south", "10.0.0.7", previous.directory)
    assert Credentials.load(previous.directory).identity.public_key != previous.identity.public_key


def test_existing_cluster_is_not_overwritten(credentials, cluster_directory):
    with pytest.raises(InputError, match="already holds a cluster"):
        create_cluster(cluster_directory, credentials["worker"].cluster.coordinators)


@pytest.mark.parametrize("file_name", ["key.pem", "ca.pem"])
def test_mixed_credentials_are_refused(credentials, foreign_credentials, file_name):
    directory = credentials["worker"].directory
    shutil.copy(foreign_credentials["worker"].directory / file_name, directory)
    with pytest.raises(InputError, match=file_name):
        Credentials.load(directory)


def test_unknown_cluster_format_is_refused(credentials):
    path = credentials["worker"].directory / "cluster.toml"
    path.write_text(path.read_text().replace("format = 1", "format = 2"))
    with pytest.raises(InputError, match="format = 2"):
        Credentials.load(path.parent)


@pytest.fixture
def etcd_address(credentials, tmp_path):
    coordinator = credentials["coordinator"]
    address = coordinator.cluster.get_coordinator("coordinator")
    client_url = f"https://127.0.0.1:{address.etcd_client_port}"
    command = [
        find_etcd(None),
        f"--data-dir={tmp_path / 'etcd'}",
        f"--listen-client-urls={client_url}",
        f"--advertise-client-urls={client_url}",
        "--listen-peer-urls=http://127.0.0.1:0",
        "--client-cert-auth",
        f"--cert-file={coordinator.etcd_certificate_path}",
        f"--key-file={coordinator.etcd_key_path}",
        f"--trusted-ca-file={coordinator.etcd_ca_path}",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any("serving client " in line for line in process.stderr)
            yield "127.0.0.1", address.etcd_client_port
        finally:
            process.kill()


def test_only_the_etcd_certificate_reaches_etcd(credentials, etcd_address):
    coordinator = credentials["coordinator"]

    def read_key(certificate_path, key_path):
        context = ssl.create_default_context(cafile=coordinator.etcd_ca_path)
        context.load_cert_chain(certificate_path, key_path)
        connection = http.client.HTTPSConnection(*etcd_address, context=context)
        try:
            connection.request("POST", "/v3/kv/range", b'{"key": "YQ=="}')
            return connection.getresponse().status
        finally:
            connection.close()

    assert read_key(coordinator.etcd_certificate_path, coordinator.etcd_key_path) == 200
    for item in credentials.values():
        assert item.etcd_key_path.exists() == (item is coordinator)
        with pytest.raises((ssl.SSLError, ConnectionResetError, BrokenPipeError)):
            read_key(item.directory / "certificate.pem", item.directory / "key.pem")
