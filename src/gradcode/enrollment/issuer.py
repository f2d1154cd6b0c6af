"""Creation, redemption and withdrawal of tokens, on the machine that holds the authority."""

import re
import secrets
import time
from collections.abc import Callable, Collection, Mapping
from ipaddress import ip_address, ip_network
from pathlib import Path
from typing import Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from gradcode.common.hashing import compute_digest
from gradcode.enrollment.address_names import (
    assign_name_address,
    find_node_addresses,
    list_exchange_records,
)
from gradcode.enrollment.messages import (
    SHORT_DIGEST_LENGTH,
    TOKEN_FORMAT,
    EnrollmentRequest,
    EnrollmentResponse,
    PublicFiles,
    Token,
)
from gradcode.errors import InputError
from gradcode.pki.authority import (
    TOKEN_NODES_DIRECTORY,
    Authority,
    check_label,
    create_node_record,
    get_issued_host,
    get_token_id,
)
from gradcode.pki.credentials import CA_FILE, CLUSTER_FILE
from gradcode.pki.files import write_credentials_file
from gradcode.pki.issuer import has_same_root
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX
from gradcode.schema.config import CodingConfig
from gradcode.schema.revocations import RevocationRecord

# With its one name from a default token, an address then has too few votes to forge a step.
MAX_UNTRUSTED_NODES_PER_ADDRESS = CodingConfig().max_colluders - 1
# A holder of a token without --network may own any number of addresses. All such tokens together
# enroll too few workers to forge a step.
MAX_UNRESTRICTED_WORKERS = CodingConfig().max_colluders
UNRESTRICTED_DIRECTORY = "unrestricted"  # In the authority's; it has a file for each of them.
UNRESTRICTED_ADVICE = (
    f"all tokens without --network together admit {MAX_UNRESTRICTED_WORKERS} workers, because a "
    "holder with more addresses could forge a step; create the token with --network CIDR, a subnet "
    "in which each machine has one address"
)


class Grant(msgspec.Struct):
    """What a token permits, stored under the digest of its secret."""

    role: Literal["worker", "relay"]
    site: str
    count: int
    expires_at: float
    # Those that a release up to 0.2.0 has recorded. The others are in TOKEN_NODES_DIRECTORY.
    nodes: set[str] = msgspec.field(default_factory=set, name="addresses")
    nodes_per_address: int = 1
    network: str | None = None  # The CIDR range of the admitted source addresses.
    is_network_trusted: bool = False  # nodes_per_address ignores the names from other tokens.
    format: int = TOKEN_FORMAT

    @property
    def has_unrestricted_votes(self) -> bool:
        return self.role == "worker" and not (self.network or self.is_network_trusted)

    def admits_address(self, address: str) -> bool:
        return not self.network or ip_address(address) in ip_network(self.network)


def create_token(authority: Authority, server: tuple[str, int], grant: Grant) -> Token:
    check_label("--site", grant.site)
    if grant.nodes_per_address > MAX_UNTRUSTED_NODES_PER_ADDRESS and not grant.is_network_trusted:
        raise InputError(
            f"--per-address {grant.nodes_per_address} lets one machine enroll enough workers to "
            f"forge a step; use at most {MAX_UNTRUSTED_NODES_PER_ADDRESS}, or pass "
            "--trusted-network if no machine that can read the token is malicious"
        )
    token = Token(*server, (authority.directory / CA_FILE).read_text(), secrets.token_hex(32))
    path = _get_grant_path(authority, token.secret)
    write_credentials_file(path, msgspec.json.format(msgspec.json.encode(grant)))
    authority.mark_grant(path)
    return token


def withdraw_tokens(authority: Authority, grant_paths: Collection[Path]) -> None:
    authority.add_records(
        RevocationRecord("withdrawn_token", get_token_id(path)) for path in grant_paths
    )


def find_grant_path(authority: Authority, token_file: Path) -> Path:
    """The path may not exist, as in an authority whose backup precedes the token."""
    try:
        token = Token.decode(token_file.read_text().strip())
        is_own = has_same_root(
            token.ca_certificate.encode(), (authority.directory / CA_FILE).read_bytes()
        )
    except (OSError, ValueError) as error:
        raise InputError(f"{token_file} is not a readable token: {error}") from error
    if not is_own:
        raise InputError(f"{token_file} is a token of another cluster")
    return _get_grant_path(authority, token.secret)


def list_grant_paths(authority: Authority) -> list[Path]:
    return sorted(authority.directory.glob("tokens/[!.]*.json"))


def read_token_usage(authority: Authority, secret: str) -> RevocationRecord:
    """Return an unsigned record whose value is the token's use count."""
    token_id = get_token_id(_get_grant_path(authority, secret))
    use_count = authority.read_records().get_value("token_uses", token_id)
    return RevocationRecord("token_uses", token_id, use_count)


def _format_node(grant: Grant, request: EnrollmentRequest, address: str) -> str:
    has_suffix = grant.nodes_per_address > 1
    return f"{address}/{request.machine_id}{request.node_id}" if has_suffix else address


def list_usage_records(
    authority: Authority, grant: Grant, request: EnrollmentRequest, address: str
) -> list[RevocationRecord]:
    """Return the unsigned records of the token, once redeem_token has accepted request.

    address is the one in the node's name.
    """
    path, node = _get_grant_path(authority, request.secret), _format_node(grant, request, address)
    return [read_token_usage(authority, request.secret), create_node_record(path, node)]


def read_grant(authority: Authority, secret: str) -> Grant:
    """Raise InputError unless secret belongs to a token that has not expired."""
    path = _get_grant_path(authority, secret)
    try:
        grant = msgspec.json.decode(path.read_bytes(), type=Grant)
    except FileNotFoundError:
        raise InputError("the token is unknown") from None
    if grant.format != TOKEN_FORMAT:
        raise InputError(f"the token's grant has format {grant.format}; expected {TOKEN_FORMAT}")
    if time.time() > grant.expires_at:
        raise InputError("the token has expired")
    if authority.read_records().has_record("withdrawn_token", get_token_id(path)):
        raise InputError("the token was withdrawn")
    return grant


def read_public_files(authority: Authority) -> PublicFiles:
    return PublicFiles(
        (authority.directory / CA_FILE).read_text(),
        (authority.directory / CLUSTER_FILE).read_text(),
    )


def redeem_token(
    authority: Authority,
    request: EnrollmentRequest,
    address: str,
    replace_key: Callable[[str, int], None],
    barred_names: Collection[str],
    connected_names: Collection[str] = (),
    source_addresses: Mapping[str, str] | None = None,
) -> EnrollmentResponse:
    """Certify request.public_key for a node at address. Calls must not overlap.

    The name derives from the address, the only thing that the requester cannot choose. An address
    has one name without a suffix, and at most nodes_per_address with one from all tokens together.
    If the name has a key, replace_key(name, generation) must invalidate it or raise an exception.
    source_addresses has the last known address of each name's key.
    """
    grant = read_grant(authority, request.secret)
    if not grant.admits_address(address):
        raise InputError(f"address {address} is outside the token's --network {grant.network}")
    public_key = Ed25519PublicKey.from_public_bytes(request.public_key)
    address_label = _format_address_label(address)

    def locate_node(name_address: str) -> str | None:
        name = _format_name(grant, request, name_address)
        location = (source_addresses or {}).get(name) if name in connected_names else None
        return location if location and grant.admits_address(location) else None

    name_address, exchanges = address, list[RevocationRecord]()
    if grant.nodes_per_address == 1:
        records = authority.read_records()
        name_address, exchanges = assign_name_address(records, grant.role, address, locate_node)
    name = _format_name(grant, request, name_address)
    host = _derive_host(name) if grant.nodes_per_address > 1 else name_address
    grant_path = _get_grant_path(authority, request.secret)
    nodes_path = authority.directory / TOKEN_NODES_DIRECTORY / grant_path.name
    nodes, node = set(grant.nodes), _format_node(grant, request, name_address)
    if nodes_path.exists():
        nodes |= msgspec.json.decode(nodes_path.read_bytes(), type=set[str])
    usage, node_record = list_usage_records(authority, grant, request, name_address)
    # After a restore, only the records have the later nodes.
    is_counted = node in nodes or authority.read_records().implies_record(node_record)
    nodes.add(node)
    is_enrolled = authority.is_enrolled_node(name)
    if (use_count := max(len(nodes), usage.value + (not is_counted))) > grant.count:
        raise InputError(f"the token has already admitted its {grant.count} machines")
    used_votes = {item for item in nodes if item.partition("/")[0] == name_address}
    if grant.nodes_per_address > 1 and not grant.is_network_trusted:
        prefix = f"{grant.role}-{address_label}-"
        issued_names = authority.list_issued_names(prefix) + authority.list_lost_names(prefix)
        used_votes.update(f"{address}/{item.rpartition('-')[2]}" for item in issued_names)
    stored_exchanges = list_exchange_records(authority.read_records())
    for barred_name in (item.removesuffix(HOSTED_RELAY_SUFFIX) for item in barred_names):
        barred_host = get_issued_host(authority.directory, barred_name) or _derive_host(barred_name)
        barred_addresses = {barred_host}
        if barred_host == _derive_host(barred_name):  # Only such a name can have been exchanged.
            barred_role = barred_name.partition("-")[0]
            barred_addresses = find_node_addresses(stored_exchanges, barred_role, barred_host)
        has_barred_host = address != barred_host and (
            host == barred_host or authority.has_enrolled_host(barred_name, address)
        )
        if barred_name == name or address in barred_addresses or has_barred_host:
            raise InputError(
                f"host {host} was excluded or revoked as {barred_name}; if it is another machine "
                "now, give it credentials from `gradcode enroll NAME`"
            )
        if barred_host.endswith(f".{address_label}"):
            used_votes.add(f"{address}/{barred_name.rpartition('-')[2]}")
    if len(used_votes) > grant.nodes_per_address:
        raise InputError(
            f"address {address} has reached the token's --per-address {grant.nodes_per_address}, "
            "which includes its excluded and revoked nodes and, without --trusted-network, the "
            "nodes that other tokens have enrolled"
        )
    if name in connected_names:
        raise InputError(
            f"{name} is connected already; for machines behind NAT or several nodes on a machine, "
            "create the token with --per-address"
        )
    for label in {address_label, _format_address_label(name_address)}:
        _reserve_lost_votes(authority, label, name)
    if grant.has_unrestricted_votes:
        _count_unrestricted_worker(authority, name)
    authority.register_name(name, grant.role, grant.site, host)
    if is_enrolled:
        replace_key(name, authority.get_key_generation(name) + 1)
        authority.advance_key_generation(name)  # Not after a refusal: a merge would store it.
    is_ranked = grant.role == "worker" and not grant.is_network_trusted
    own_name = _format_name(grant, request, address)  # An exchanged name takes this one's rank.
    rank = _assign_address_rank(authority, address_label, own_name) if is_ranked else 0
    certificate = authority.certify_key(public_key, name, grant.role, grant.site, host, rank)
    write_credentials_file(nodes_path, msgspec.json.encode(sorted(nodes)))
    usage = msgspec.structs.replace(usage, value=use_count)
    authority.add_records([*exchanges, usage, node_record])
    return EnrollmentResponse(
        certificate.public_bytes(Encoding.PEM).decode(), read_public_files(authority)
    )


def _format_name(grant: Grant, request: EnrollmentRequest, address: str) -> str:
    suffix = f"-{request.machine_id}{request.node_id}" if grant.nodes_per_address > 1 else ""
    return f"{grant.role}-{_format_address_label(address)}{suffix}"


def _format_address_label(address: str) -> str:
    return re.sub("[.:]", "-", ip_address(address).exploded)


def _derive_host(name: str) -> str:
    """Return the host of a name that a token has issued, or "" for another name."""
    digest = f"[0-9a-f]{{{SHORT_DIGEST_LENGTH}}}"
    if match := re.fullmatch(f"(?:worker|relay)-(.+)-({digest}){digest}", name):
        return f"{match[2]}.{match[1]}"
    fields = name.split("-")[1:]
    try:
        return str(ip_address(("." if len(fields) == 4 else ":").join(fields)))
    except ValueError:
        return ""


def _read_ranks(path: Path) -> dict[str, int]:
    """Line N of an address's file has the names with rank N."""
    lines = path.read_text().splitlines() if path.exists() else []
    return {name: rank for rank, line in enumerate(lines, 1) for name in line.split()}


def _add_ranks(authority: Authority, address_label: str, names: list[str]) -> dict[str, int]:
    """Return the ranks of an address. The new ones of names share the highest of the next ranks."""
    ranks = _read_ranks(path := authority.directory / "addresses" / address_label)
    if new_names := [name for name in names if name not in ranks]:
        lines = path.read_text().splitlines() if ranks else []
        lines += [""] * (len(new_names) - 1) + [" ".join(new_names)]
        write_credentials_file(path, "\n".join(lines).encode())
        ranks |= dict.fromkeys(new_names, len(lines))
    return ranks


def _assign_address_rank(authority: Authority, address_label: str, name: str) -> int:
    """Return the rank of name, which must have no valid key.

    The names that shared that rank now have one valid key fewer, so the lower ranks suffice.
    """
    rank = _add_ranks(authority, address_label, [name])[name]
    lines = (path := authority.directory / "addresses" / address_label).read_text().splitlines()
    if other_names := [other for other in lines[rank - 1].split() if other != name]:
        lines[rank - 2 : rank] = " ".join(other_names), name
        write_credentials_file(path, "\n".join(lines).encode())
    return rank


def _reserve_lost_votes(authority: Authority, address_label: str, name: str) -> None:
    """Assume the strictest token for the names that a restored authority has from the cluster.

    Call it before name is registered, which removes it from Authority.list_lost_names.
    """
    prefix = f"worker-{address_label}"
    lost_names = [n for n in authority.list_lost_names(prefix) if f"{n}-".startswith(f"{prefix}-")]
    _add_ranks(authority, address_label, lost_names)
    if name in lost_names:
        write_credentials_file(authority.directory / UNRESTRICTED_DIRECTORY / name, b"")


def _count_unrestricted_worker(authority: Authority, name: str) -> None:
    directory = authority.directory / UNRESTRICTED_DIRECTORY
    for path in list_grant_paths(authority):  # Release 0.2.0 recorded them only here.
        try:
            grant = msgspec.json.decode(path.read_bytes(), type=Grant)
        except FileNotFoundError:  # The token has just been withdrawn.
            continue
        for node in grant.nodes if grant.has_unrestricted_votes else ():
            address, _, suffix = node.partition("/")
            marker = directory / f"worker-{_format_address_label(address)}-{suffix}".rstrip("-")
            if not marker.exists():
                write_credentials_file(marker, b"")
    if (directory / name).exists():
        return
    names = {name, *(path.name for path in directory.glob("worker-*"))}
    names.update(filter(_derive_host, authority.list_lost_names("worker-")))
    if len(names) > MAX_UNRESTRICTED_WORKERS:
        raise InputError(f"no further worker is admitted: {UNRESTRICTED_ADVICE}")
    write_credentials_file(directory / name, b"")


def _get_grant_path(authority: Authority, secret: str) -> Path:
    return authority.directory / "tokens" / f"{compute_digest(secret.encode())}.json"
