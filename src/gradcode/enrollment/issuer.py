"""Creation and redemption of tokens, on the machine that holds the authority."""

import re
import secrets
import time
from collections.abc import Collection
from ipaddress import ip_address
from pathlib import Path
from typing import Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from gradcode.common.hashing import compute_digest
from gradcode.enrollment.messages import (
    TOKEN_FORMAT,
    EnrollmentRequest,
    EnrollmentResponse,
    PublicFiles,
    Token,
)
from gradcode.errors import InputError
from gradcode.pki.authority import Authority, check_label, get_issued_host
from gradcode.pki.credentials import CA_FILE, CLUSTER_FILE
from gradcode.storage.run_directory import write_json


class Grant(msgspec.Struct):
    """What a token permits, stored under the digest of its secret."""

    role: Literal["worker", "relay"]
    site: str
    count: int
    expires_at: float
    # The nodes that have used the token: ADDRESS, or ADDRESS/SUFFIX if nodes_per_address > 1.
    nodes: set[str] = msgspec.field(default_factory=set, name="addresses")
    nodes_per_address: int = 1
    format: int = TOKEN_FORMAT


def create_token(
    authority: Authority,
    server: tuple[str, int],
    role: Literal["worker", "relay"],
    site: str,
    count: int,
    expires_at: float,
    nodes_per_address: int = 1,
) -> Token:
    check_label("--site", site)
    token = Token(*server, (authority.directory / CA_FILE).read_text(), secrets.token_hex(32))
    path = _get_grant_path(authority, token.secret)
    write_json(path, Grant(role, site, count, expires_at, nodes_per_address=nodes_per_address))
    return token


def read_grant(authority: Authority, secret: str) -> Grant:
    """Raise InputError unless secret belongs to a token that has not expired."""
    try:
        grant = msgspec.json.decode(_get_grant_path(authority, secret).read_bytes(), type=Grant)
    except FileNotFoundError:
        raise InputError("the token is unknown") from None
    if grant.format != TOKEN_FORMAT:
        raise InputError(f"the token's grant has format {grant.format}; expected {TOKEN_FORMAT}")
    if time.time() > grant.expires_at:
        raise InputError("the token has expired")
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
    barred_names: Collection[str],
    connected_names: Collection[str] = (),
) -> EnrollmentResponse:
    """Certify request.public_key for a node at address. Calls must not overlap.

    The name derives from the address, the only thing that the requester cannot choose. An address
    gets at most nodes_per_address votes from a token, less those of its barred nodes.
    """
    grant = read_grant(authority, request.secret)
    public_key = Ed25519PublicKey.from_public_bytes(request.public_key)
    address_label = re.sub("[.:]", "-", ip_address(address).exploded)
    name, host, node = f"{grant.role}-{address_label}", address, address
    if grant.nodes_per_address > 1:
        suffix = request.machine_id + request.node_id
        name, node = f"{name}-{suffix}", f"{address}/{suffix}"
        host = f"{request.machine_id}.{address_label}"
    nodes = grant.nodes | {node}
    if len(nodes) > grant.count:
        raise InputError(f"the token has already admitted its {grant.count} machines")
    used_votes = {item for item in nodes if item.partition("/")[0] == address}
    for barred_name in barred_names:
        barred_host = get_issued_host(authority.directory, barred_name) or ""
        if barred_name == name or barred_host in (host, address):
            raise InputError(f"host {host} was excluded or revoked as {barred_name}")
        if barred_host.endswith(f".{address_label}"):
            used_votes.add(f"{address}/{barred_name.rpartition('-')[2]}")
    if len(used_votes) > grant.nodes_per_address:
        raise InputError(
            f"address {address} has reached the token's --per-address {grant.nodes_per_address}, "
            "which includes its excluded and revoked nodes"
        )
    if name in connected_names:
        raise InputError(
            f"{name} is connected already; for machines behind NAT or several nodes on a machine, "
            "create the token with --per-address"
        )
    certificate = authority.certify_key(public_key, name, grant.role, grant.site, host)
    grant.nodes = nodes
    write_json(_get_grant_path(authority, request.secret), grant)
    return EnrollmentResponse(
        certificate.public_bytes(Encoding.PEM).decode(), read_public_files(authority)
    )


def _get_grant_path(authority: Authority, secret: str) -> Path:
    return authority.directory / "tokens" / f"{compute_digest(secret.encode())}.json"
