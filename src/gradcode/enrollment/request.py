"""Enrollment as the new machine runs it. Its private key is never sent."""

import logging
import socket
import ssl
from http import HTTPStatus
from http.client import HTTPException
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gradcode.client.https import HttpsServer
from gradcode.common.hashing import compute_digest
from gradcode.enrollment.messages import (
    ENROLL_PATH,
    PUBLIC_FILES_PATH,
    SERVER_NAME,
    SHORT_DIGEST_LENGTH,
    EnrollmentRequest,
    EnrollmentResponse,
    PublicFiles,
    Token,
)
from gradcode.errors import GradcodeError, InputError
from gradcode.pki.credentials import (
    CA_FILE,
    CERTIFICATE_FILE,
    CLUSTER_FILE,
    KEY_FILE,
    Credentials,
    Identity,
)
from gradcode.pki.files import (
    create_private_directory,
    write_credentials_file,
    write_key,
)
from gradcode.pki.issuer import has_same_root, list_revoked_serials

logger = logging.getLogger(__name__)
TIMEOUT_SECONDS = 60.0


class KeyReplaced(GradcodeError):
    """The name of the credentials has a key of a later generation."""


def request_credentials(token_file: Path, directory: Path, machine: str | None = None) -> Identity:
    """Write credentials to directory. If it has some of the token's cluster, update them.

    If their key was replaced, as when another machine got their address, the token is redeemed.
    machine is the same for all nodes of one machine; the default is the host name.
    """
    try:
        token = Token.decode(token_file.read_text().strip())
        context = ssl.create_default_context(cadata=token.ca_certificate)
    except (OSError, ValueError) as error:
        raise InputError(f"--token {token_file} is not a readable token: {error}") from error
    previous_ca_file = b""
    if (directory / CLUSTER_FILE).exists():
        try:
            return _update_credentials(token, Credentials.load(directory))
        except KeyReplaced as error:
            logger.warning("requesting new credentials: %s", error)
            previous_ca_file = (directory / CA_FILE).read_bytes()
    create_private_directory(directory)
    key, host_name = Ed25519PrivateKey.generate(), socket.gethostname()
    request = EnrollmentRequest(
        token.secret,
        key.public_key().public_bytes_raw(),
        machine_id=_compute_short_digest(machine or host_name),
        node_id=_compute_short_digest(f"{host_name}:{directory.resolve()}"),
    )
    data = _send_request(token, context, ENROLL_PATH, msgspec.json.encode(request))
    response = msgspec.json.decode(data, type=EnrollmentResponse)
    _check_public_files(response.public_files, previous_ca_file)
    (directory / CLUSTER_FILE).unlink(missing_ok=True)  # After a crash, the next call starts anew.
    write_key(directory / KEY_FILE, key)
    write_credentials_file(directory / CERTIFICATE_FILE, response.certificate.encode())
    _write_public_files(directory, response.public_files)
    return Credentials.load(directory).identity


def _compute_short_digest(text: str) -> str:
    return compute_digest(text.encode(errors="replace"))[:SHORT_DIGEST_LENGTH]


def _check_public_files(files: PublicFiles, own_ca_file: bytes) -> None:
    if list_revoked_serials(own_ca_file) - list_revoked_serials(files.ca_certificate.encode()):
        raise GradcodeError("the server's files are from before the replacement of a coordinator")


def _write_public_files(directory: Path, files: PublicFiles) -> None:
    write_credentials_file(directory / CA_FILE, files.ca_certificate.encode())
    # Written last, because it marks the credentials as complete.
    write_credentials_file(directory / CLUSTER_FILE, files.cluster_config.encode())


def _update_credentials(token: Token, credentials: Credentials) -> Identity:
    """Fetch the coordinators' addresses and revoked certificates, if the server is reachable."""
    directory = credentials.directory
    ca_file = (directory / CA_FILE).read_bytes()
    if not has_same_root(ca_file, token.ca_certificate.encode()):
        raise InputError(f"{directory} holds the credentials of another cluster")
    try:
        create_private_directory(directory)
        data = _send_request(token, credentials.client_context, PUBLIC_FILES_PATH)
        files = msgspec.json.decode(data, type=PublicFiles)
        _check_public_files(files, ca_file)
        _write_public_files(directory, files)
    except KeyReplaced:
        raise
    except (GradcodeError, OSError) as error:
        logger.warning("%s and %s were not updated: %s", CA_FILE, CLUSTER_FILE, error)
    return credentials.identity


def _send_request(
    token: Token, context: ssl.SSLContext, path: str, body: bytes | None = None
) -> bytes:
    server = f"the enrollment server at {token.host}:{token.port}"
    try:
        endpoint = HttpsServer((token.host, token.port), context, SERVER_NAME)
        method = "GET" if body is None else "POST"
        response, data = endpoint.send_request(method, path, body, TIMEOUT_SECONDS)
    except (OSError, HTTPException) as error:
        raise GradcodeError(f"cannot reach {server}: {error}") from error
    if response.status == HTTPStatus.GONE:
        raise KeyReplaced(data.decode(errors="replace"))
    if response.status != HTTPStatus.OK:
        error_type = InputError if response.status == HTTPStatus.FORBIDDEN else GradcodeError
        raise error_type(f"{server} refused: {data.decode(errors='replace')}")
    return data
