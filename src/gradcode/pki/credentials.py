"""A machine's identity, signing key and TLS contexts, read from its credentials directory."""

import ssl
import tomllib
from functools import cached_property
from pathlib import Path
from typing import Literal

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key
from cryptography.x509.oid import NameOID

from gradcode.common.hashing import Buffer
from gradcode.errors import InputError
from gradcode.schema.cluster import ClusterConfig

Role = Literal["coordinator", "worker", "relay", "operator"]

CLUSTER_FORMAT = 1
CLUSTER_FILE = "cluster.toml"
CA_FILE, CERTIFICATE_FILE, KEY_FILE = "ca.pem", "certificate.pem", "key.pem"
ETCD_PREFIX = "etcd-"
AUTHORITY_NAME = "gradcode-authority"  # The operator identity that the authority issues to itself.
# The attribute of the certificate's subject that holds each field of Identity.
SUBJECT_ATTRIBUTES = {
    "name": NameOID.COMMON_NAME,
    "role": NameOID.ORGANIZATIONAL_UNIT_NAME,
    "site": NameOID.LOCALITY_NAME,
    "host": NameOID.DOMAIN_COMPONENT,
}


class Identity(msgspec.Struct, frozen=True):
    name: str
    role: Role
    site: str
    host: str
    public_key: bytes  # Raw Ed25519.
    key_generation: int = 0  # How often the name's key had been replaced when this one was issued.
    # N for the N-th worker that tokens enrolled from one address; 0 if the operator vouches for it.
    address_rank: int = 0


def parse_identity(certificate: x509.Certificate) -> Identity:
    """Return the identity in certificate. Raise ValueError if it does not hold one."""
    public_key = certificate.public_key()
    if not isinstance(public_key, Ed25519PublicKey):
        raise ValueError("the certificate's key is not an Ed25519 key")
    values = {attribute.oid: attribute.value for attribute in certificate.subject}
    fields = {field: values.get(oid) for field, oid in SUBJECT_ATTRIBUTES.items()}
    generation = int(values.get(NameOID.GENERATION_QUALIFIER, 0))
    key_fields = {"public_key": public_key.public_bytes_raw(), "key_generation": generation}
    address_rank = int(values.get(NameOID.SERIAL_NUMBER, 0))
    return msgspec.convert(fields | key_fields | {"address_rank": address_rank}, Identity)


def get_peer_identity(ssl_object: ssl.SSLObject | ssl.SSLSocket) -> Identity:
    """Return the identity of the peer of a completed handshake."""
    return parse_identity(x509.load_der_x509_certificate(ssl_object.getpeercert(True) or b""))


def verify_signature(public_key: bytes, signature: bytes, data: Buffer) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, data)
    except (InvalidSignature, ValueError):
        return False
    return True


def read_cluster_config(directory: Path) -> ClusterConfig:
    path = directory / CLUSTER_FILE
    try:
        document = tomllib.loads(path.read_text())
        if document.get("format") != CLUSTER_FORMAT:
            raise ValueError(f"format = {document.get('format')} is not {CLUSTER_FORMAT}")
        return msgspec.convert(document, ClusterConfig)
    except (OSError, ValueError) as error:
        raise InputError(f"cannot read {path}: {error}") from error


class Credentials:
    """The contents of one directory written by Authority.enroll."""

    def __init__(
        self,
        directory: Path,
        identity: Identity,
        cluster: ClusterConfig,
        key: Ed25519PrivateKey,
        certificate: bytes,
    ) -> None:
        self.directory = directory
        self.identity = identity
        self.cluster = cluster
        self.certificate = certificate  # As DER.
        self._key = key
        # These files exist only for coordinators.
        self.etcd_ca_path = directory / (ETCD_PREFIX + CA_FILE)
        self.etcd_certificate_path = directory / (ETCD_PREFIX + CERTIFICATE_FILE)
        self.etcd_key_path = directory / (ETCD_PREFIX + KEY_FILE)

    @classmethod
    def load(cls, directory: Path | str) -> "Credentials":
        directory = Path(directory).absolute()
        cluster = read_cluster_config(directory)
        try:
            certificate = x509.load_pem_x509_certificate(
                (directory / CERTIFICATE_FILE).read_bytes()
            )
            identity = parse_identity(certificate)
            key = load_pem_private_key((directory / KEY_FILE).read_bytes(), password=None)
            if not isinstance(key, Ed25519PrivateKey) or (
                key.public_key() != certificate.public_key()
            ):
                raise ValueError(f"{KEY_FILE} does not match {CERTIFICATE_FILE}")
            issuer = x509.load_pem_x509_certificate((directory / CA_FILE).read_bytes())
            if certificate.issuer != issuer.subject:
                raise ValueError(f"{CA_FILE} is not the issuer of {CERTIFICATE_FILE}")
        except (OSError, ValueError) as error:
            raise InputError(f"cannot load the credentials in {directory}: {error}") from error
        return cls(directory, identity, cluster, key, certificate.public_bytes(Encoding.DER))

    def sign(self, data: Buffer) -> bytes:
        return self._key.sign(data)

    def create_server_context(self) -> ssl.SSLContext:
        """Return a context that accepts every identity of this cluster, whatever its role."""
        context = self._create_context(ssl.PROTOCOL_TLS_SERVER)
        context.num_tickets = 0  # Without resumption, every handshake checks the certificate.
        return context

    def create_client_context(self) -> ssl.SSLContext:
        """Return a context that checks server_hostname against the server's identity name."""
        return self._create_context(ssl.PROTOCOL_TLS_CLIENT)

    @cached_property
    def client_context(self) -> ssl.SSLContext:
        """A client context that all outgoing connections share."""
        return self.create_client_context()

    def _create_context(self, protocol: int) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        context.load_verify_locations(self.directory / CA_FILE)
        if context.cert_store_stats()["crl"]:
            context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
        context.load_cert_chain(self.directory / CERTIFICATE_FILE, self.directory / KEY_FILE)
        return context
