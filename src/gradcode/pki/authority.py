"""The operator's certificate authorities: one for nodes and clients, and one for etcd."""

import os
import re
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path
from typing import get_args

import msgspec
import tomli_w
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from gradcode.errors import InputError
from gradcode.pki.credentials import (
    CA_FILE,
    CERTIFICATE_FILE,
    CLUSTER_FILE,
    ETCD_PREFIX,
    KEY_FILE,
    SUBJECT_ATTRIBUTES,
    Role,
    read_cluster_config,
)
from gradcode.schema.cluster import ClusterConfig, CoordinatorAddress

PrivateKey = Ed25519PrivateKey | ec.EllipticCurvePrivateKey
PublicKey = Ed25519PublicKey | ec.EllipticCurvePublicKey

AUTHORITY_DIRECTORY = "authority"
OPERATOR_NAME = "operator"
VALIDITY = timedelta(days=3650)
CLOCK_SKEW = timedelta(days=1)
_LABEL = "[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?"
_SERVER_ROLES = ("coordinator", "relay")


def _is_ip_address(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return False
    return True


def check_label(key: str, value: str) -> None:
    if not re.fullmatch(_LABEL, value):
        raise InputError(
            f"{key} {value!r} is not a DNS label: use 1 to 63 lowercase letters, digits "
            "and inner hyphens"
        )


def get_issued_host(authority_directory: Path, name: str) -> str | None:
    """Return the host for which name was enrolled, if it was."""
    path = authority_directory / "issued" / name
    if not (re.fullmatch(_LABEL, name) and path.is_file()):
        return None
    return path.read_text().split()[-1]


def _check_identity(name: str, role: str, site: str, host: str) -> None:
    check_label("name", name)
    check_label("site", site)
    if role not in get_args(Role):
        raise InputError(f"role {role!r} is not one of {', '.join(get_args(Role))}")
    is_host_name = len(host) <= 253 and re.fullmatch(rf"{_LABEL}(\.{_LABEL})*", host, re.I | re.A)
    if not (is_host_name or _is_ip_address(host)):
        raise InputError(f"host {host!r} is neither a DNS name nor an IP address")


def write_key(path: Path, key: PrivateKey) -> None:
    path.unlink(missing_ok=True)  # An existing file would keep its mode.
    with open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(
            key.private_bytes(
                serialization.Encoding.PEM,
                serialization.PrivateFormat.PKCS8,
                serialization.NoEncryption(),
            )
        )


def _write_certificate(path: Path, certificate: x509.Certificate) -> None:
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


def _write_cluster_config(directory: Path, cluster: ClusterConfig) -> None:
    (directory / CLUSTER_FILE).write_text(tomli_w.dumps(msgspec.to_builtins(cluster)))


def _generate_key(prefix: str) -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1()) if prefix else Ed25519PrivateKey.generate()


def _sign_certificate(
    subject: x509.Name,
    public_key: PublicKey,
    issuer: x509.Name,
    issuer_key: PrivateKey,
    extensions: Sequence[x509.ExtensionType] = (),
) -> x509.Certificate:
    is_ca, now = subject == issuer, datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=not is_ca,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_ca,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )
    builder = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW)
        .not_valid_after(now + VALIDITY)
        .add_extension(x509.BasicConstraints(is_ca, 0 if is_ca else None), critical=True)
        .add_extension(key_usage, critical=True)
    )
    for extension in [
        x509.SubjectKeyIdentifier.from_public_key(public_key),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
        *extensions,
    ]:
        builder = builder.add_extension(extension, critical=False)
    is_ed25519 = isinstance(issuer_key, Ed25519PrivateKey)
    return builder.sign(issuer_key, None if is_ed25519 else hashes.SHA256())


class _Issuer:
    """One certificate authority. prefix starts the name of each file that it reads or writes."""

    def __init__(self, directory: Path, prefix: str) -> None:
        self._prefix = prefix
        self._certificate = x509.load_pem_x509_certificate(
            (directory / (prefix + CA_FILE)).read_bytes()
        )
        key = serialization.load_pem_private_key(
            (directory / f"{prefix}ca-{KEY_FILE}").read_bytes(), password=None
        )
        if not isinstance(key, PrivateKey):
            raise ValueError(f"{prefix}ca-{KEY_FILE} holds an unsupported type of key")
        self._key = key

    @staticmethod
    def write_root(directory: Path, prefix: str, cluster_id: str) -> None:
        key = _generate_key(prefix)
        name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"{prefix}ca {cluster_id}")])
        write_key(directory / f"{prefix}ca-{KEY_FILE}", key)
        certificate = _sign_certificate(name, key.public_key(), name, key)
        _write_certificate(directory / (prefix + CA_FILE), certificate)

    def sign_leaf(
        self, public_key: PublicKey, subject: x509.Name, hosts: Sequence[str], is_server: bool
    ) -> x509.Certificate:
        names = [
            x509.IPAddress(ip_address(host)) if _is_ip_address(host) else x509.DNSName(host)
            for host in dict.fromkeys(hosts)
        ]
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if is_server:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        extensions = [x509.SubjectAlternativeName(names), x509.ExtendedKeyUsage(usages)]
        issuer = self._certificate.subject
        return _sign_certificate(subject, public_key, issuer, self._key, extensions)

    def write_leaf(self, directory: Path, key: PrivateKey, leaf: x509.Certificate) -> None:
        write_key(directory / (self._prefix + KEY_FILE), key)
        _write_certificate(directory / (self._prefix + CERTIFICATE_FILE), leaf)
        _write_certificate(directory / (self._prefix + CA_FILE), self._certificate)


class Authority:
    """Issues credentials. Whoever can read its directory controls the cluster."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.cluster = read_cluster_config(directory)
        try:
            self._node_issuer = _Issuer(directory, "")
            self._etcd_issuer = _Issuer(directory, ETCD_PREFIX)
        except (OSError, ValueError) as error:
            raise InputError(f"cannot load the authority in {directory}: {error}") from error

    @classmethod
    def load(cls, directory: Path | str) -> "Authority":
        """Load from the directory given to create_cluster, or from its authority directory."""
        nested_directory = Path(directory) / AUTHORITY_DIRECTORY
        return cls(nested_directory if nested_directory.is_dir() else Path(directory))

    def certify_key(
        self, public_key: PublicKey, name: str, role: str, site: str, host: str
    ) -> x509.Certificate:
        """Return a certificate for public_key. A name can be certified again only unchanged."""
        _check_identity(name, role, site, host)
        self._check_coordinator_names(name, role, site, host)
        self._register_name(name, f"role {role}, site {site} and host {host}")
        fields = {"name": name, "role": role, "site": site, "host": host}
        subject = x509.Name(
            x509.NameAttribute(oid, fields[field]) for field, oid in SUBJECT_ATTRIBUTES.items()
        )
        hosts = [name, host] if role == "coordinator" else [name]
        return self._node_issuer.sign_leaf(public_key, subject, hosts, role in _SERVER_ROLES)

    def enroll(
        self, name: str, role: str, site: str, host: str, output_directory: Path | str
    ) -> None:
        """Write a new key, its certificate and the cluster's configuration."""
        key = _generate_key("")
        leaf = self.certify_key(key.public_key(), name, role, site, host)
        directory = Path(output_directory)
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._node_issuer.write_leaf(directory, key, leaf)
        if role == "coordinator":
            # etcd's HTTP gateway refuses a common name when authentication is enabled, and it
            # connects to its own member with the server certificate as the client certificate.
            subject = x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, name)])
            key, hosts = _generate_key(ETCD_PREFIX), [name, host, "localhost", "127.0.0.1"]
            leaf = self._etcd_issuer.sign_leaf(key.public_key(), subject, hosts, is_server=True)
            self._etcd_issuer.write_leaf(directory, key, leaf)
        _write_cluster_config(directory, self.cluster)

    def _check_coordinator_names(self, name: str, role: str, site: str, host: str) -> None:
        """Ensure that only a coordinator has a certificate for a coordinator's name or host."""
        addresses = self.cluster.coordinators
        if role == "coordinator":
            if (name, site, host) not in [(item.name, item.site, item.host) for item in addresses]:
                raise InputError(
                    f"{CLUSTER_FILE} has no coordinator {name!r} at site {site!r} and host {host!r}"
                )
        elif any(name in (item.name, item.host.lower()) for item in addresses):
            raise InputError(f"name {name!r} is the name or the host of a coordinator")

    def _register_name(self, name: str, description: str) -> None:
        path = self.directory / "issued" / name
        try:
            with path.open("x") as file:
                file.write(description)
        except FileExistsError:
            if (existing := path.read_text()) != description:
                raise InputError(f"name {name!r} is already enrolled with {existing}") from None


def create_cluster(directory: Path | str, coordinators: Sequence[CoordinatorAddress]) -> Authority:
    """Write the authority and the credentials of the operator and of each coordinator."""
    directory = Path(directory)
    names = [AUTHORITY_DIRECTORY, OPERATOR_NAME]
    for address in coordinators:
        _check_identity(address.name, "coordinator", address.site, address.host)
        if address.name in names:
            raise InputError(f"coordinator name {address.name!r} is reserved or repeated")
        names.append(address.name)
    authority_directory = directory / AUTHORITY_DIRECTORY
    if authority_directory.exists():
        raise InputError(f"{directory} already holds a cluster")
    authority_directory.mkdir(mode=0o700, parents=True)
    (authority_directory / "issued").mkdir()
    cluster = ClusterConfig(secrets.token_hex(8), tuple(coordinators))
    _write_cluster_config(authority_directory, cluster)
    for prefix in ("", ETCD_PREFIX):
        _Issuer.write_root(authority_directory, prefix, cluster.cluster_id)
    authority = Authority(authority_directory)
    authority.enroll(OPERATOR_NAME, "operator", "none", "localhost", directory / OPERATOR_NAME)
    for item in coordinators:
        authority.enroll(item.name, "coordinator", item.site, item.host, directory / item.name)
    return authority
