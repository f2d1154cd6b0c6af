"""Signs certificates and revocation lists with the key of one certificate authority."""

from collections.abc import Sequence, Set
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from gradcode.pki.credentials import CA_FILE, CERTIFICATE_FILE, KEY_FILE
from gradcode.pki.files import PrivateKey, write_credentials_file, write_key, write_pem

PublicKey = Ed25519PublicKey | ec.EllipticCurvePublicKey

VALIDITY = timedelta(days=3650)
CLOCK_SKEW = timedelta(days=1)
REVOCATION_LIST_HEADER = b"-----BEGIN X509 CRL-----"


def is_ip_address(host: str) -> bool:
    try:
        ip_address(host)
    except ValueError:
        return False
    return True


def generate_key(prefix: str) -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1()) if prefix else Ed25519PrivateKey.generate()


def _select_hash(key: PrivateKey) -> hashes.SHA256 | None:
    return None if isinstance(key, Ed25519PrivateKey) else hashes.SHA256()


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
        crl_sign=is_ca,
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
    return builder.sign(issuer_key, _select_hash(issuer_key))


def has_same_root(first_ca_file: bytes, second_ca_file: bytes) -> bool:
    first, second = map(x509.load_pem_x509_certificate, (first_ca_file, second_ca_file))
    return first.public_key() == second.public_key()


def list_revoked_serials(ca_file: bytes) -> set[int]:
    if REVOCATION_LIST_HEADER not in ca_file:
        return set()
    return {entry.serial_number for entry in x509.load_pem_x509_crl(ca_file)}


def list_signed_serials(ca_file: bytes, trusted_ca_file: bytes) -> set[int]:
    """Return the revoked serials of ca_file if the root in trusted_ca_file has signed its list."""
    public_key = x509.load_pem_x509_certificate(trusted_ca_file).public_key()
    assert isinstance(public_key, Ed25519PublicKey)
    with suppress(ValueError, UnsupportedAlgorithm, x509.InvalidVersion):  # It has no valid list.
        if x509.load_pem_x509_crl(ca_file).is_signature_valid(public_key):
            return list_revoked_serials(ca_file)
    return set()


class Issuer:
    """One certificate authority. prefix starts the name of each file that it reads or writes."""

    def __init__(self, directory: Path, prefix: str) -> None:
        self._prefix = prefix
        self._ca_path = directory / (prefix + CA_FILE)
        self._certificate = x509.load_pem_x509_certificate(self._ca_path.read_bytes())
        key_path = directory / f"{prefix}ca-{KEY_FILE}"
        key = serialization.load_pem_private_key(key_path.read_bytes(), password=None)
        if not isinstance(key, PrivateKey):
            raise ValueError(f"{prefix}ca-{KEY_FILE} holds an unsupported type of key")
        self._key = key

    @staticmethod
    def write_root(directory: Path, prefix: str, cluster_id: str) -> None:
        key = generate_key(prefix)
        name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"{prefix}ca {cluster_id}")])
        write_key(directory / f"{prefix}ca-{KEY_FILE}", key)
        certificate = _sign_certificate(name, key.public_key(), name, key)
        write_pem(directory / (prefix + CA_FILE), certificate)

    def sign_leaf(
        self, public_key: PublicKey, subject: x509.Name, hosts: Sequence[str], is_server: bool
    ) -> x509.Certificate:
        names = [
            x509.IPAddress(ip_address(host)) if is_ip_address(host) else x509.DNSName(host)
            for host in dict.fromkeys(hosts)
        ]
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if is_server:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        extensions = [x509.SubjectAlternativeName(names), x509.ExtendedKeyUsage(usages)]
        issuer = self._certificate.subject
        return _sign_certificate(subject, public_key, issuer, self._key, extensions)

    def sign_data(self, data: bytes) -> bytes:
        assert isinstance(self._key, Ed25519PrivateKey)
        return self._key.sign(data)

    def write_leaf(self, directory: Path, key: PrivateKey, leaf: x509.Certificate) -> None:
        write_key(directory / (self._prefix + KEY_FILE), key)
        write_pem(directory / (self._prefix + CERTIFICATE_FILE), leaf)
        self.write_ca_file(directory)

    def write_ca_file(self, directory: Path) -> None:
        write_credentials_file(directory / self._ca_path.name, self._ca_path.read_bytes())

    def merge_revocation_list(self, ca_file: bytes) -> None:
        """Add the serial numbers that another copy of the CA file lists, if this key signed it."""
        serials = list_revoked_serials(ca_file) - list_revoked_serials(self._ca_path.read_bytes())
        if serials and x509.load_pem_x509_crl(ca_file).is_signature_valid(self._key.public_key()):
            self.revoke_serials(serials)

    def revoke_serials(self, serials: Set[int]) -> None:
        """Add serials to the revocation list, which follows the root in the CA file."""
        serials, now = serials | list_revoked_serials(self._ca_path.read_bytes()), datetime.now(UTC)
        entries = [x509.RevokedCertificateBuilder(item, now).build() for item in sorted(serials)]
        name, public_key = self._certificate.subject, self._key.public_key()
        builder = (
            x509.CertificateRevocationListBuilder()
            .issuer_name(name)
            .last_update(now - CLOCK_SKEW)
            .next_update(now + VALIDITY)
            .add_extension(x509.CRLNumber(len(entries)), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(public_key), False)
        )
        for entry in entries:
            builder = builder.add_revoked_certificate(entry)
        # The root is signed anew, because that of release 0.1.0 may not sign revocation lists.
        root = _sign_certificate(name, public_key, name, self._key)
        write_pem(self._ca_path, root, builder.sign(self._key, _select_hash(self._key)))
