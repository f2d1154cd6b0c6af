"""Enrollment as the new machine runs it. Its private key is never sent."""

import os
import ssl
from http import HTTPStatus
from http.client import HTTPException
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from gradcode.client.https import HttpsServer
from gradcode.common.atomic_files import write_atomically
from gradcode.enrollment.messages import (
    ENROLL_PATH,
    SERVER_NAME,
    EnrollmentRequest,
    EnrollmentResponse,
    Token,
)
from gradcode.errors import GradcodeError, InputError
from gradcode.pki.authority import write_key
from gradcode.pki.credentials import (
    CA_FILE,
    CERTIFICATE_FILE,
    CLUSTER_FILE,
    KEY_FILE,
    Credentials,
    Identity,
)
from gradcode.storage.run_directory import create_output_directory

TIMEOUT_SECONDS = 60.0


def request_credentials(token_file: Path, directory: Path) -> Identity:
    """Write credentials to directory, unless it already has some of the token's cluster."""
    try:
        token = Token.decode(token_file.read_text().strip())
        context = ssl.create_default_context(cadata=token.ca_certificate)
    except (OSError, ValueError) as error:
        raise InputError(f"--token {token_file} is not a readable token: {error}") from error
    if (directory / CLUSTER_FILE).exists():
        if (directory / CA_FILE).read_text() != token.ca_certificate:
            raise InputError(f"{directory} holds the credentials of another cluster")
        return Credentials.load(directory).identity
    create_output_directory(directory)
    key = Ed25519PrivateKey.generate()
    response = _send_request(token, context, key.public_key().public_bytes_raw())
    write_key(directory / KEY_FILE, key)
    with (directory / KEY_FILE).open("rb") as key_file:
        os.fsync(key_file.fileno())
    write_atomically(directory / CA_FILE, token.ca_certificate.encode())
    write_atomically(directory / CERTIFICATE_FILE, response.certificate.encode())
    # Written last, because it marks the credentials as complete.
    write_atomically(directory / CLUSTER_FILE, response.cluster_config.encode())
    return Credentials.load(directory).identity


def _send_request(token: Token, context: ssl.SSLContext, public_key: bytes) -> EnrollmentResponse:
    body = msgspec.json.encode(EnrollmentRequest(token.secret, public_key))
    server = f"the enrollment server at {token.host}:{token.port}"
    try:
        endpoint = HttpsServer((token.host, token.port), context, SERVER_NAME)
        response, data = endpoint.send_request("POST", ENROLL_PATH, body, TIMEOUT_SECONDS)
    except (OSError, HTTPException) as error:
        raise GradcodeError(f"cannot reach {server}: {error}") from error
    if response.status != HTTPStatus.OK:
        error_type = InputError if response.status == HTTPStatus.FORBIDDEN else GradcodeError
        raise error_type(f"{server} refused: {data.decode(errors='replace')}")
    return msgspec.json.decode(data, type=EnrollmentResponse)
