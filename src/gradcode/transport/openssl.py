"""TLS 1.3 sessions on the system's OpenSSL.

The ssl module cannot update keys, and it makes system calls and releases the interpreter lock for
each 16 KiB record. Here a whole payload is one call (journal/design/transport.md).
"""

import errno
import os
import socket
import ssl
from functools import cache
from typing import TYPE_CHECKING

from cryptography import x509

from gradcode._native import tls
from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import CA_FILE, CERTIFICATE_FILE, KEY_FILE, Credentials
from gradcode.pki.issuer import REVOCATION_LIST_HEADER

if TYPE_CHECKING:
    from gradcode._native.tls import Context

KEY_SIZE = tls.KEY_SIZE
# RFC 8446 section 5.5 permits 2^24.5 full records with one AES-GCM key.
MAX_RECORDS_PER_KEY = 1 << 23


@cache
def get_certificate_context(credentials: Credentials, is_pinned: bool = False) -> "Context":
    """Return a context that accepts the identities of the cluster, as a client or a server.

    With is_pinned, it accepts any server, and the caller compares the server's public key.
    """
    paths = [credentials.directory / name for name in (CA_FILE, CERTIFICATE_FILE, KEY_FILE)]
    has_revocations = REVOCATION_LIST_HEADER in paths[0].read_bytes()
    return tls.create_context(not is_pinned, tuple(map(bytes, paths)), has_revocations)


@cache
def _get_key_context(is_client: bool) -> "Context":
    """The server has no certificate and the client trusts none, so only the key authenticates."""
    return tls.create_context(is_client)


class TlsSession:
    """For one thread at a time. Methods raise OSError, and must not follow the socket's close."""

    def __init__(
        self,
        context: "Context",
        tcp_socket: socket.socket,
        is_client: bool,
        server_name: str = "",
        key: bytes = b"",
    ) -> None:
        self.socket, self.is_client = tcp_socket, is_client
        self.handle = tls.create_session(
            context, tcp_socket.fileno(), is_client, server_name, key, MAX_RECORDS_PER_KEY
        )
        self._is_blocking = tcp_socket.getblocking()
        # These describe the last call of receive_into.
        self.received_bytes = self.received_records = 0  # On the wire.
        self.may_have_input = True
        self.receive_error: OSError | None = None
        self._encrypted_size = 0  # Of the data that send has not finished.

    def create_error(self, status: int) -> OSError:
        if status == tls.END_OF_FILE:
            return ssl.SSLEOFError(ssl.SSL_ERROR_EOF, "closed by the peer")
        if status != tls.FAILURE:
            return OSError(status, os.strerror(status))
        reason, certificate_error = tls.get_failure(self.handle)
        if certificate_error:
            message = f"TLS: {reason}: {certificate_error}"
            return ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, message)
        return ssl.SSLError(ssl.SSL_ERROR_SSL, f"TLS: {reason}")

    def advance_handshake(self) -> bool:
        """Return whether the handshake is complete. If not, wait until the socket is readable."""
        if (status := tls.advance_handshake(self.handle)) not in (0, errno.EAGAIN):
            raise self.create_error(status)
        return not status

    def get_peer_certificate(self) -> x509.Certificate:
        """Raise ValueError if the certificate is malformed."""
        return x509.load_der_x509_certificate(tls.get_peer_certificate(self.handle))

    def export_key(self, label: str) -> bytes:
        """Return a secret that only the two ends of this session can derive."""
        return tls.export_key(self.handle, f"EXPERIMENTAL gradcode {label}")

    def receive_into(self, output: memoryview) -> int:
        """Return the bytes written. A blocking socket fills output or sets receive_error."""
        status, size, self.received_bytes, self.received_records = tls.receive_records(
            self.handle, output, self._is_blocking
        )
        self.may_have_input = status in (0, errno.EINTR)
        if not self.may_have_input and status != errno.EAGAIN:
            self.receive_error = self.create_error(status)
        return size

    def send(self, data: memoryview) -> bool:
        """Return whether the kernel has all of data. If not, the next call must pass it again."""
        remainder = data[self._encrypted_size :]
        status, size = tls.send_records(self.handle, remainder, self._is_blocking)
        if status not in (0, errno.EAGAIN):
            raise self.create_error(status)
        self._encrypted_size = self._encrypted_size + size if status else 0
        return not status


class TlsStream(TlsSession):
    """One direction, with a pre-shared key."""

    def __init__(self, tcp_socket: socket.socket, key: bytes, is_sender: bool) -> None:
        """On a blocking socket, perform the handshake."""
        # The server's handshake ends last, so a sender has read every byte of its peer. Unread
        # bytes would turn its close into a reset.
        super().__init__(_get_key_context(not is_sender), tcp_socket, not is_sender, key=key)
        if self._is_blocking:
            self.advance_handshake()

    def advance_handshake(self) -> bool:
        try:
            return super().advance_handshake()
        except OSError as error:
            raise ConnectionError(
                f"the handshake with the pre-shared key failed: {error}"
            ) from error

    def send_payload(self, payload: Buffer) -> None:
        self.send(memoryview(payload))

    def receive_payload(self, payload: memoryview) -> None:
        if self.receive_into(payload) < len(payload):
            raise ConnectionError("a payload stream was closed or corrupted")
