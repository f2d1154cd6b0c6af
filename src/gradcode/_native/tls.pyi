"""TLS 1.3 on the system's OpenSSL. A status is 0, an errno value, END_OF_FILE or FAILURE."""

from typing import NewType

from gradcode.common.hashing import Buffer

Context = NewType("Context", object)
Session = NewType("Session", object)

END_OF_FILE: int
FAILURE: int
KEY_SIZE: int

def create_context(
    verifies_peer: bool, paths: tuple[bytes, ...] = ..., checks_revocations: bool = False, /
) -> Context:
    """paths name the CA, the certificate and the key. Without them, sessions need a key."""

def create_session(
    context: Context,
    descriptor: int,
    is_client: bool,
    server_name: str,
    key: bytes,
    max_records_per_key: int,
    /,
) -> Session: ...
def advance_handshake(session: Session, /) -> int: ...
def get_failure(session: Session, /) -> tuple[str, str]:
    """Return the reason of the last FAILURE, and why the peer's certificate is invalid, if so."""

def get_peer_certificate(session: Session, /) -> bytes: ...
def export_key(session: Session, label: str, /) -> bytes:
    """Return KEY_SIZE bytes that both ends derive (RFC 8446 section 7.5)."""

def receive_records(
    session: Session, output: Buffer, is_blocking: bool, /
) -> tuple[int, int, int, int]:
    """Return the status, the bytes written, the bytes read from the socket and the record count."""

def send_records(session: Session, data: Buffer, is_blocking: bool, /) -> tuple[int, int]:
    """Return the status and the bytes encrypted. After EAGAIN, call it with the rest of data."""

def start_transfer(
    session: Session,
    buffer: Buffer,
    is_send: bool,
    starts_here: bool,
    epoll_descriptor: int,
    completion_descriptor: int,
    /,
) -> int | None:
    """Send or fill buffer, at first on this thread if starts_here. Return the status if it ended.

    Otherwise serve_transfers continues, and then writes the socket's descriptor to a pipe.
    """

def finish_transfer(session: Session, /) -> int:
    """Return the status. Call it only once the completion pipe has named the socket."""

def serve_transfers(epoll_descriptor: int, stop_descriptor: int, /) -> None:
    """Run transfers without the GIL until stop_descriptor is readable."""

def verify_signatures(statements: tuple[tuple[bytes, bytes, bytes], ...], /) -> bytes:
    """Return 1 or 0 for each Ed25519 public key, signature and message. Releases the GIL."""
