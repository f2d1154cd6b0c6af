"""The operator's certificate authorities: one for nodes and clients, and one for etcd."""

import re
import secrets
import shutil
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import get_args

import msgspec
from cryptography import x509
from cryptography.x509.oid import NameOID

from gradcode.common.atomic_files import replace_directory
from gradcode.common.hashing import compute_digest
from gradcode.errors import InputError
from gradcode.pki.credentials import (
    AUTHORITY_NAME,
    CA_FILE,
    CERTIFICATE_FILE,
    CLUSTER_FILE,
    ETCD_PREFIX,
    SUBJECT_ATTRIBUTES,
    Identity,
    Role,
    parse_identity,
    read_cluster_config,
)
from gradcode.pki.files import (
    create_credentials_parents,
    create_private_directory,
    lock_directory,
    write_cluster_config,
    write_credentials_file,
    write_pem,
)
from gradcode.pki.issuer import Issuer, PublicKey, generate_key, is_ip_address, list_revoked_serials
from gradcode.pki.record_signatures import RecordVerifier, sign_records
from gradcode.pki.revocation_file import open_authority_file, read_legacy_authority_files
from gradcode.schema.cluster import ClusterConfig, CoordinatorAddress
from gradcode.schema.revocations import ClusterRevocations, RevocationRecord, RevocationSet

AUTHORITY_DIRECTORY = "authority"
KEY_DIRECTORY = "keys"  # An empty file NAME.GENERATION.PUBLIC_KEY for each certificate.
# A marker for each file that tokens/ has had. It holds the ctime of an empty file beside it.
CREATED_TOKEN_DIRECTORY = "created-tokens"
# For each token, the nodes that have used it: ADDRESS, or ADDRESS/SUFFIX if nodes_per_address > 1.
# A grant is never written again, since that would undo a concurrent deletion of it.
TOKEN_NODES_DIRECTORY = "token-nodes"
MERGE_LOCK_DIRECTORY = "merging"  # Each enrollment server holds a shared lock on it.
OPERATOR_NAME = "operator"
_LABEL = "[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?"
_SERVER_ROLES = ("coordinator", "relay")


class _GrantUsage(msgspec.Struct):
    addresses: list[str] = []  # Only releases up to 0.2.0 recorded a token's uses in its grant.


def check_label(key: str, value: str) -> None:
    if not re.fullmatch(_LABEL, value):
        raise InputError(
            f"{key} {value!r} is not a DNS label: use 1 to 63 lowercase letters, digits "
            "and inner hyphens"
        )


def get_token_id(grant_path: Path) -> str:
    return grant_path.stem[:32]


def create_node_record(grant_path: Path, node: str) -> RevocationRecord:
    """Return the unsigned record that the token has admitted node."""
    digest = compute_digest(f"{get_token_id(grant_path)} {node}".encode())
    return RevocationRecord("token_node", digest[:32])


def _read_public_files(directory: Path) -> list[bytes | None]:
    paths = (directory / name for name in (CA_FILE, CLUSTER_FILE))
    return [path.read_bytes() if path.exists() else None for path in paths]


def _get_sentinel_path(marker: Path) -> Path:
    return marker.with_name(f".{marker.stem}")


def _is_original_marker(marker: Path) -> bool:
    """Return False if marker is absent or a copy: no copy keeps the ctime of its sentinel."""
    with suppress(FileNotFoundError):
        return marker.read_bytes() == str(_get_sentinel_path(marker).stat().st_ctime_ns).encode()
    return False


def _compute_description_digest(description: str) -> int:
    """Return a positive integer that JSON represents exactly."""
    return 1 + int(compute_digest(description.encode())[:13], 16)


def _compute_host_digest(name: str, host: str) -> str:
    return compute_digest(f"{name} {host}".encode())[:32]


def check_revocable(cluster: ClusterConfig, name: str) -> None:
    check_label("name", name)
    if any(address.name == name for address in cluster.coordinators):
        raise InputError(f"{name} is a coordinator; use `replace-coordinator`")
    if name == AUTHORITY_NAME:
        raise InputError(
            f"{name} cannot be revoked; if authority/ has leaked, create a new cluster"
        )


def check_replaceable(directory: Path, cluster_id: str, name: str) -> None:
    """Raise InputError if directory has a certificate other than that of name in this cluster."""
    if (path := directory / CERTIFICATE_FILE).is_file():
        with suppress(ValueError):
            certificate = x509.load_pem_x509_certificate(path.read_bytes())
            is_own = certificate.issuer.rfc4514_string().endswith(cluster_id)
            if is_own and parse_identity(certificate).name == name:
                return
        raise InputError(f"{directory} holds other credentials; use another directory for {name}")


def get_issued_host(authority_directory: Path, name: str) -> str | None:
    """Return the host for which name was enrolled, if it was."""
    path = authority_directory / "issued" / name
    if not (re.fullmatch(_LABEL, name) and path.is_file()):
        return None
    return path.read_text().rpartition(" ")[2] or None


def list_enrolled_keys(authority_directory: Path, name: str, generation: int) -> list[str]:
    """Return the hexadecimal public keys that were certified for this generation of name."""
    try:
        paths = list((authority_directory / KEY_DIRECTORY).iterdir())
    except OSError:  # The directory is absent, or private to another user.
        return []
    return [path.suffix[1:] for path in paths if path.stem == f"{name}.{generation}"]


def check_identity(name: str, role: str, site: str, host: str) -> None:
    check_label("name", name)
    check_label("site", site)
    if role not in get_args(Role):
        raise InputError(f"role {role!r} is not one of {', '.join(get_args(Role))}")
    is_host_name = len(host) <= 253 and re.fullmatch(rf"{_LABEL}(\.{_LABEL})*", host, re.I | re.A)
    if not (is_host_name or is_ip_address(host)):
        raise InputError(f"host {host!r} is neither a DNS name nor an IP address")


class Authority:
    """Issues credentials. Whoever can read its directory controls the cluster."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.cluster = read_cluster_config(directory)
        self._has_released_names = False
        self._host_digests: dict[str, str | None] = {}  # The results of _find_host_digest.
        try:
            self._node_issuer = Issuer(directory, "")
            self._etcd_issuer = Issuer(directory, ETCD_PREFIX)
            self._verifier = RecordVerifier(ca_file := (directory / CA_FILE).read_bytes())
            self._file = open_authority_file(directory.absolute(), ca_file)
            if legacy_records := read_legacy_authority_files(directory):
                self.add_records(legacy_records)
        except (OSError, ValueError) as error:
            raise InputError(f"cannot load the authority in {directory}: {error}") from error

    @classmethod
    def load(cls, directory: Path | str) -> "Authority":
        """Load from the directory given to create_cluster, or from one of its subdirectories."""
        directory = Path(directory)
        if (directory / CERTIFICATE_FILE).is_file():
            directory = directory.resolve().parent
        nested_directory = directory / AUTHORITY_DIRECTORY
        authority = cls(nested_directory if nested_directory.is_dir() else directory)
        authority._adopt_replacements()
        return authority

    def _adopt_replacements(self) -> None:
        """After a restore, take later replacements from the credentials beside the authority."""
        for name in (OPERATOR_NAME, *(address.name for address in self.cluster.coordinators)):
            try:
                cluster = read_cluster_config(directory := self.directory.parent / name)
                ca_file = (directory / CA_FILE).read_bytes()
            except (InputError, OSError):  # The credentials have moved to their machine.
                continue
            own_serials = list_revoked_serials((self.directory / CA_FILE).read_bytes())
            is_current = (serials := list_revoked_serials(ca_file)) and serials >= own_serials
            if is_current and cluster.cluster_id == self.cluster.cluster_id:
                self._adopt_addresses(cluster)
            self._node_issuer.merge_revocation_list(ca_file)

    def _adopt_addresses(self, cluster: ClusterConfig) -> None:
        for address in set(cluster.coordinators) - set(self.cluster.coordinators):
            (self.directory / "issued" / address.name).unlink(missing_ok=True)
        if cluster != self.cluster:
            write_cluster_config(self.directory, cluster)
        self.cluster = cluster

    def get_certificate_path(self, name: str) -> Path:
        """Return the path of the authority's copy of a coordinator's latest certificate."""
        return self.directory / "coordinators" / f"{name}.pem"

    def prepare_client_credentials(self) -> Path:
        """Return the directory of the credentials of AUTHORITY_NAME, with current public files."""
        directory = self.directory / AUTHORITY_NAME
        with lock_directory(self.directory):
            if not (directory / CLUSTER_FILE).exists():
                self.enroll(AUTHORITY_NAME, "operator", "none", "localhost", directory)
            elif _read_public_files(directory) != _read_public_files(self.directory):
                self.write_public_files(directory)
        return directory

    def certify_key(
        self,
        public_key: PublicKey,
        name: str,
        role: str,
        site: str,
        host: str,
        address_rank: int = 0,
        is_next_generation: bool = False,
    ) -> x509.Certificate:
        """Return a certificate for public_key. A name can be certified again only unchanged."""
        self.register_name(name, role, site, host)
        fields = {"name": name, "role": role, "site": site, "host": host}
        values = {oid: fields[field] for field, oid in SUBJECT_ATTRIBUTES.items()}
        if generation := self.get_key_generation(name) + is_next_generation:
            values[NameOID.GENERATION_QUALIFIER] = str(generation)
        if address_rank:
            values[NameOID.SERIAL_NUMBER] = str(address_rank)
        subject = x509.Name(x509.NameAttribute(*item) for item in values.items())
        hosts = [name, host] if role == "coordinator" else [name]
        leaf = self._node_issuer.sign_leaf(public_key, subject, hosts, role in _SERVER_ROLES)
        self._record_key(parse_identity(leaf))
        return leaf

    def enroll(
        self,
        name: str,
        role: str,
        site: str,
        host: str,
        output_directory: Path | str,
        replaces_key: bool = False,
    ) -> None:
        """Write a new key, its certificate and the cluster's configuration."""
        key = generate_key("")
        leaf = self.certify_key(key.public_key(), name, role, site, host, 0, replaces_key)
        directory = Path(output_directory)
        self._node_issuer.write_leaf(directory, key, leaf)
        if role == "coordinator":
            write_pem(self.get_certificate_path(name), leaf)
            self.write_etcd_credentials(name, host, directory)
        write_cluster_config(directory, self.cluster)
        if replaces_key:  # Last, because it invalidates the old key.
            self.advance_key_generation(name)

    def write_etcd_credentials(self, name: str, host: str, directory: Path) -> None:
        # etcd's HTTP gateway refuses a common name when authentication is enabled, and it
        # connects to its own member with the server certificate as the client certificate.
        subject = x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, name)])
        key, hosts = generate_key(ETCD_PREFIX), [name, host, "localhost", "127.0.0.1"]
        leaf = self._etcd_issuer.sign_leaf(key.public_key(), subject, hosts, is_server=True)
        self._etcd_issuer.write_leaf(directory, key, leaf)

    def write_public_files(self, directory: Path) -> None:
        """Write the two files that are the same in all credentials of the cluster."""
        self._node_issuer.write_ca_file(directory)
        write_cluster_config(directory, self.cluster)

    def is_enrolled_node(self, name: str) -> bool:
        """Return whether name was enrolled with a role other than coordinator."""
        is_coordinator = any(name == address.name for address in self.cluster.coordinators)
        # Of a name that was enrolled after a backup, a restored authority has only the records.
        records = self.read_records()
        has_record = records.has_record("enrolled_name", name) or name in records.key_generations
        return not is_coordinator and bool(has_record or get_issued_host(self.directory, name))

    def read_records(self) -> RevocationSet:
        return self._file.read_records()

    def sign_records(self, records: Iterable[RevocationRecord]) -> list[RevocationRecord]:
        return sign_records(records, self._node_issuer.sign_data)

    def add_records(self, records: Iterable[RevocationRecord]) -> None:
        """Sign and store those of records that are new."""
        self._file.add_records(self.sign_records(self.read_records().select_missing(records)))

    def get_key_generation(self, name: str) -> int:
        return self.read_records().get_value("replaced_key", name)

    def advance_key_generation(self, name: str) -> int:
        """Return the generation of name's next certificate, which outranks all earlier ones."""
        check_label("name", name)
        generation = self.get_key_generation(name) + 1
        self.add_records([RevocationRecord("replaced_key", name, generation)])
        return generation

    def record_revocation(self, name: str) -> None:
        """Keep a copy of the cluster's revocation, for when it is unreachable or restored."""
        check_label("name", name)
        self.add_records([RevocationRecord("revoked_name", name)])

    def list_issued_names(self, prefix: str) -> list[str]:
        return [path.name for path in self.directory.glob(f"issued/{prefix}*")]

    def list_lost_names(self, prefix: str) -> list[str]:
        """Return the names that were enrolled after the backup of a restored authority."""
        names = self.read_records().list_subjects("enrolled_name")
        issued_names = self.list_issued_names(prefix)
        return sorted({name for name in names if name.startswith(prefix)}.difference(issued_names))

    def list_revoked_names(self) -> list[str]:
        names = self.read_records().list_subjects("revoked_name")
        return [name.partition("/")[0] for name in names]  # Release 0.2.0 revoked NAME/relay too.

    def has_enrolled_host(self, name: str, host: str) -> bool:
        """Unlike get_issued_host, this covers enrollments after the backup of this directory."""
        return self.read_records().has_record("enrolled_host", _compute_host_digest(name, host))

    def _find_host_digest(self, name: str) -> str | None:
        """Return the digest of name and its IP address, unless name itself contains that."""
        if name not in self._host_digests:
            host = get_issued_host(self.directory, name) or ""
            is_needed = is_ip_address(host) and name.partition("-")[2] != host.replace(".", "-")
            self._host_digests[name] = _compute_host_digest(name, host) if is_needed else None
        return self._host_digests[name]

    def create_name_record(self, name: str) -> RevocationRecord:
        """Return the unsigned record of a name in issued/."""
        if any(name == address.name for address in self.cluster.coordinators):
            return RevocationRecord("enrolled_name", name)  # A replacement may move it.
        description = (self.directory / "issued" / name).read_text()
        if not description:  # A restore in progress has not written the file yet.
            return RevocationRecord("enrolled_name", name)
        return RevocationRecord("enrolled_name", name, _compute_description_digest(description))

    def mark_grant(self, grant_path: Path) -> None:
        """Note that this copy of the directory has had grant_path, so its absence is a deletion."""
        marker = self.directory / CREATED_TOKEN_DIRECTORY / grant_path.name
        if not _is_original_marker(marker):
            if not (sentinel := _get_sentinel_path(marker)).exists():
                write_credentials_file(sentinel, b"")
            write_credentials_file(marker, str(sentinel.stat().st_ctime_ns).encode())

    def _list_token_records(self) -> list[RevocationRecord]:
        records = []
        for path in self.directory.glob("tokens/[!.]*.json"):
            self.mark_grant(path)
            # A grant that was just deleted, or is malformed, admits no machine.
            with suppress(FileNotFoundError, msgspec.DecodeError):
                nodes = msgspec.json.decode(path.read_bytes(), type=_GrantUsage).addresses
                if nodes:
                    records.append(RevocationRecord("token_uses", get_token_id(path), len(nodes)))
                if (nodes_path := self.directory / TOKEN_NODES_DIRECTORY / path.name).exists():
                    nodes = msgspec.json.decode(nodes_path.read_bytes(), type=list[str])
                records += [create_node_record(path, node) for node in nodes]
        for path in self.directory.glob(f"{CREATED_TOKEN_DIRECTORY}/[!.]*"):
            # A restore in progress may have copied the marker, but not yet the grant.
            is_absent = not (self.directory / "tokens" / path.name).exists()
            if is_absent and _is_original_marker(path):
                records.append(RevocationRecord("withdrawn_token", get_token_id(path)))
        return records

    def update_records(self) -> None:
        """Add the records that issued/ and tokens/ imply. A deleted grant is a withdrawal."""
        names, known = self.list_issued_names("[!.]"), self.read_records()
        records = [
            self.create_name_record(name)
            for name in names
            if not known.get_value("enrolled_name", name)
        ]
        for digest in filter(None, map(self._find_host_digest, names)):
            records.append(RevocationRecord("enrolled_host", digest))
        self.add_records([*records, *self._list_token_records()])

    def merge_revocations(self, revocations: ClusterRevocations) -> None:
        """Record what the cluster knows and this directory, perhaps a restored one, does not."""
        missing = self.read_records().select_missing(revocations.records)
        self._verifier.check_records(missing)
        self._file.add_records(missing)
        own_serials = list_revoked_serials((self.directory / CA_FILE).read_bytes())
        if is_behind := list_revoked_serials(revocations.ca_file) > own_serials:
            self._adopt_addresses(revocations.cluster)
        self._node_issuer.merge_revocation_list(revocations.ca_file)
        if is_behind:
            self.prepare_client_credentials()

    def _record_key(self, identity: Identity) -> None:
        """Keep every key, since a resumed local run enrolls its names again."""
        name = f"{identity.name}.{identity.key_generation}.{identity.public_key.hex()}"
        create_credentials_parents(path := self.directory / KEY_DIRECTORY / name)
        path.touch()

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

    def release_names(self) -> None:
        """Let this object enroll each name with other values, as a resumed local run does."""
        for path in (self.directory / "issued").iterdir():
            path.unlink()
        self._has_released_names = True

    def register_name(self, name: str, role: str, site: str, host: str) -> None:
        """Raise InputError unless name is new, or is enrolled with these values."""
        check_identity(name, role, site, host)
        self._check_coordinator_names(name, role, site, host)
        path = self.directory / "issued" / name
        description = f"role {role}, site {site} and host {host}"
        with lock_directory(path.parent):
            if get_issued_host(self.directory, name) is None:
                digest = self.read_records().get_value("enrolled_name", name)
                is_changed = digest not in (0, _compute_description_digest(description))
                if is_changed and not self._has_released_names:
                    raise InputError(
                        f"name {name!r} is already enrolled with another role, site or host, "
                        f"after the backup of {self.directory}"
                    )
                write_credentials_file(path, description.encode())
            elif (existing := path.read_text()) != description:
                raise InputError(f"name {name!r} is already enrolled with {existing}")


def create_cluster(directory: Path | str, coordinators: Sequence[CoordinatorAddress]) -> Authority:
    """Write the authority and the credentials of the operator and of each coordinator."""
    directory = Path(directory)
    names = [AUTHORITY_DIRECTORY, OPERATOR_NAME]
    for address in coordinators:
        check_identity(address.name, "coordinator", address.site, address.host)
        if address.name in names:
            raise InputError(f"coordinator name {address.name!r} is reserved or repeated")
        names.append(address.name)
    if (directory / AUTHORITY_DIRECTORY).exists():
        raise InputError(f"{directory} already holds a cluster")
    authority_directory = directory / ".authority.partial"  # Renamed once all files exist.
    cluster_id = secrets.token_hex(8)
    with suppress(InputError):  # That of an interrupted call, whose credentials may be replaced.
        cluster_id = read_cluster_config(authority_directory).cluster_id
    for name in names[1:]:
        check_replaceable(directory / name, cluster_id, name)
    shutil.rmtree(authority_directory / "issued", ignore_errors=True)
    create_private_directory(authority_directory)
    (authority_directory / "issued").mkdir()
    cluster = ClusterConfig(cluster_id, tuple(coordinators))
    write_cluster_config(authority_directory, cluster)
    for prefix in ("", ETCD_PREFIX):
        Issuer.write_root(authority_directory, prefix, cluster.cluster_id)
    authority = Authority(authority_directory)
    authority.enroll(OPERATOR_NAME, "operator", "none", "localhost", directory / OPERATOR_NAME)
    for item in coordinators:
        authority.enroll(item.name, "coordinator", item.site, item.host, directory / item.name)
    replace_directory(authority_directory, directory / AUTHORITY_DIRECTORY)
    return Authority(directory / AUTHORITY_DIRECTORY)
