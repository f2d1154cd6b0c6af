"""The token, and the request and response of an enrollment."""

import base64
from typing import Annotated

import msgspec

TOKEN_FORMAT = 1
SERVER_NAME = "enroll-server"  # In the server's certificate.
ENROLL_PATH = "/v1/enroll"
PUBLIC_FILES_PATH = "/v1/public-files"
SHORT_DIGEST_LENGTH = 8
ShortDigest = Annotated[str, msgspec.Meta(pattern=rf"^[0-9a-f]{{{SHORT_DIGEST_LENGTH}}}\Z")]


class Token(msgspec.Struct, frozen=True):
    host: str
    port: int
    ca_certificate: str  # Authenticates the server before the secret is sent.
    secret: str
    format: int = TOKEN_FORMAT

    def encode(self) -> str:
        return base64.urlsafe_b64encode(msgspec.json.encode(self)).decode()

    @classmethod
    def decode(cls, text: str) -> "Token":
        """Raise ValueError if text is not a token."""
        token = msgspec.json.decode(base64.urlsafe_b64decode(text), type=cls)
        if token.format != TOKEN_FORMAT:
            raise ValueError(f"format = {token.format} is not {TOKEN_FORMAT}")
        return token


class EnrollmentRequest(msgspec.Struct, frozen=True):
    secret: str
    public_key: bytes  # Raw Ed25519.
    # Digests that the machine chooses. They count only if the token admits several nodes per
    # address: nodes with one machine_id share a host, and node_id tells them apart.
    machine_id: ShortDigest = "0" * SHORT_DIGEST_LENGTH
    node_id: ShortDigest = "0" * SHORT_DIGEST_LENGTH


class PublicFiles(msgspec.Struct, frozen=True):
    ca_certificate: str
    cluster_config: str


class EnrollmentResponse(msgspec.Struct, frozen=True):
    certificate: str
    public_files: PublicFiles
