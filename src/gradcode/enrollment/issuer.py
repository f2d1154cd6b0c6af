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
from gradcode.enrollment.messages import TOKEN_FORMAT, EnrollmentRequest, EnrollmentResponse, Token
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
    addresses: set[str] = set()  # The machines that have used the token.
    format: int = TOKEN_FORMAT


def create_token(
    authority: Authority,
    server: tuple[str, int],
    role: Literal["worker", "relay"],
    site: str,
    count: int,
    expires_at: float,
) -> Token:
    check_label("--site", site)
    token = Token(*server, (authority.directory / CA_FILE).read_text(), secrets.token_hex(32))
    path = _get_grant_path(authority, token.secret)
    write_json(path, Grant(role, site, count, expires_at))
    return token


def read_grant(authority: Authority, secret: str, address: str) -> Grant:
    """Raise InputError unless secret admits the machine at address."""
    try:
        grant = msgspec.json.decode(_get_grant_path(authority, secret).read_bytes(), type=Grant)
    except FileNotFoundError:
        raise InputError("the token is unknown") from None
    if grant.format != TOKEN_FORMAT:
        raise InputError(f"the token's grant has format {grant.format}; expected {TOKEN_FORMAT}")
    if time.time() > grant.expires_at:
        raise InputError("the token has expired")
    if len(grant.addresses | {address}) > grant.count:
        raise InputError(f"the token has already admitted its {grant.count} machines")
    return grant


def redeem_token(
    authority: Authority, request: EnrollmentRequest, address: str, barred_names: Collection[str]
) -> EnrollmentResponse:
    """Certify request.public_key for the machine at address. Calls must not overlap.

    The name derives from the address, so a machine gets one vote however often it enrolls.
    """
    grant = read_grant(authority, request.secret, address)
    public_key = Ed25519PublicKey.from_public_bytes(request.public_key)
    name = f"{grant.role}-{re.sub('[.:]', '-', ip_address(address).exploded)}"
    for barred_name in barred_names:
        if barred_name == name or get_issued_host(authority.directory, barred_name) == address:
            raise InputError(f"host {address} was excluded or revoked as {barred_name}")
    certificate = authority.certify_key(public_key, name, grant.role, grant.site, address)
    grant.addresses.add(address)
    write_json(_get_grant_path(authority, request.secret), grant)
    return EnrollmentResponse(
        certificate.public_bytes(Encoding.PEM).decode(),
        (authority.directory / CLUSTER_FILE).read_text(),
    )


def _get_grant_path(authority: Authority, secret: str) -> Path:
    return authority.directory / "tokens" / f"{compute_digest(secret.encode())}.json"
