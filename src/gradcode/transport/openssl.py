"""TLS 1.3 sessions on the OpenSSL that `cryptography` bundles.

The ssl module makes system calls and releases the interpreter lock for each 16 KiB record, and the
system's OpenSSL may lack the fastest AES code. Here a whole payload is one call
(journal/transport.md).
"""

import errno
import os
import socket
import ssl
import struct
import threading
from functools import cache
from types import SimpleNamespace
from typing import Any, NewType

from cryptography import x509
from cryptography.hazmat.bindings._rust import _openssl

from gradcode._native import kernels
from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import CA_FILE, CERTIFICATE_FILE, KEY_FILE, Credentials
from gradcode.pki.issuer import REVOCATION_LIST_HEADER

KEY_SIZE = 32
HANDSHAKE_READ_SIZE = 4096
SESSION_LAYOUT = struct.Struct("9P2l")  # TlsSession in tls_records.h.

Context = NewType("Context", object)  # An SSL_CTX.
ffi: Any = _openssl.ffi
# cffi resolves a function or a type on first use, and aborts if two threads do so at once.
lib: Any = SimpleNamespace(**{name: getattr(_openssl.lib, name) for name in dir(_openssl.lib)})
_CHAR_ARRAY, _STRING_POINTER = ffi.typeof("char[]"), ffi.typeof("char **")


def _get_address(pointer: object) -> int:
    return int(ffi.cast("uintptr_t", pointer))


_FUNCTION_ADDRESSES = [
    _get_address(ffi.addressof(_openssl.lib, name))
    for name in (
        "SSL_read",
        "SSL_write",
        "SSL_get_error",
        "BIO_read",
        "BIO_write",
        "ERR_clear_error",
    )
]
_thread_state = threading.local()  # The pre-shared key of this thread's blocking handshake.


def _take_error() -> ssl.SSLError:
    """Return the oldest error of this thread's queue, and empty the queue."""
    reason = lib.ERR_reason_error_string(lib.ERR_get_error())
    lib.ERR_clear_error()
    return ssl.SSLError(
        ssl.SSL_ERROR_SSL, f"TLS: {ffi.string(reason).decode() if reason else 'failed'}"
    )


def _require_success(result: Any) -> Any:
    if not result:
        raise _take_error()
    return result


def _create_error(status: int) -> OSError:
    if status == kernels.TLS_FAILURE:
        return _take_error()
    if status == kernels.TLS_END_OF_FILE:
        return ssl.SSLEOFError(ssl.SSL_ERROR_EOF, "closed by the peer")
    return OSError(status, os.strerror(status))


def _create_base_context(verify_mode: int) -> Context:
    context = ffi.gc(_require_success(lib.SSL_CTX_new(lib.TLS_method())), lib.SSL_CTX_free)
    _require_success(lib.SSL_CTX_set_min_proto_version(context, lib.TLS1_3_VERSION))
    _require_success(lib.SSL_CTX_set_ciphersuites(context, b"TLS_AES_128_GCM_SHA256"))
    # Without resumption, every handshake checks the certificate or the key.
    lib.SSL_CTX_set_options(context, lib.SSL_OP_NO_TICKET)
    lib.SSL_CTX_set_session_cache_mode(context, lib.SSL_SESS_CACHE_OFF)
    lib.SSL_CTX_set_verify(context, verify_mode, ffi.NULL)
    return Context(context)


@cache
def get_certificate_context(credentials: Credentials, is_pinned: bool = False) -> Context:
    """Return a context that accepts the identities of the cluster, as a client or a server.

    With is_pinned, it accepts any server, and the caller compares the server's public key.
    """
    required = lib.SSL_VERIFY_PEER | lib.SSL_VERIFY_FAIL_IF_NO_PEER_CERT
    context = _create_base_context(lib.SSL_VERIFY_NONE if is_pinned else required)
    directory, flags = credentials.directory, lib.X509_V_FLAG_X509_STRICT
    if REVOCATION_LIST_HEADER in (directory / CA_FILE).read_bytes():
        flags |= lib.X509_V_FLAG_CRL_CHECK
    _require_success(lib.X509_STORE_set_flags(lib.SSL_CTX_get_cert_store(context), flags))
    ca_path, certificate_path, key_path = (
        bytes(directory / name) for name in (CA_FILE, CERTIFICATE_FILE, KEY_FILE)
    )
    _require_success(lib.SSL_CTX_load_verify_locations(context, ca_path, ffi.NULL))
    _require_success(lib.SSL_CTX_use_certificate_chain_file(context, certificate_path))
    _require_success(lib.SSL_CTX_use_PrivateKey_file(context, key_path, lib.SSL_FILETYPE_PEM))
    return context


def _copy_key(_session: object, _identity: object, output: Any, capacity: int) -> int:
    key = _thread_state.key[:capacity]
    ffi.memmove(output, key, len(key))
    return len(key)


def _copy_identity_and_key(
    session: object, _hint: object, identity: Any, _size: int, output: Any, capacity: int
) -> int:
    ffi.memmove(identity, b"0\0", 2)
    return _copy_key(session, identity, output, capacity)


_SERVER_KEY_CALLBACK = ffi.callback(
    "unsigned(SSL *, const char *, unsigned char *, unsigned)", _copy_key
)
_CLIENT_KEY_CALLBACK = ffi.callback(
    "unsigned(SSL *, const char *, char *, unsigned, unsigned char *, unsigned)",
    _copy_identity_and_key,
)


@cache
def _get_key_context(is_client: bool) -> Context:
    """The server has no certificate and the client trusts none, so only the key authenticates."""
    context = _create_base_context(lib.SSL_VERIFY_PEER if is_client else lib.SSL_VERIFY_NONE)
    lib.SSL_CTX_set_psk_client_callback(context, _CLIENT_KEY_CALLBACK)
    lib.SSL_CTX_set_psk_server_callback(context, _SERVER_KEY_CALLBACK)
    return context


class TlsSession:
    """For one thread at a time. Methods raise OSError, and must not follow the socket's close."""

    def __init__(
        self, context: Context, tcp_socket: socket.socket, is_client: bool, server_name: str = ""
    ) -> None:
        self.socket, self.is_client = tcp_socket, is_client
        self.received_bytes = 0  # On the wire, by the last call of receive_into.
        self._ssl = ffi.gc(_require_success(lib.SSL_new(context)), lib.SSL_free)
        self._input_bio, self._output_bio = (
            _require_success(lib.BIO_new(lib.BIO_s_mem())) for _ in range(2)
        )
        lib.SSL_set_bio(self._ssl, self._input_bio, self._output_bio)
        (lib.SSL_set_connect_state if is_client else lib.SSL_set_accept_state)(self._ssl)
        if name := server_name.encode():
            parameters = lib.SSL_get0_param(self._ssl)
            _require_success(lib.X509_VERIFY_PARAM_set1_host(parameters, name, len(name)))
        self._session = SESSION_LAYOUT.pack(
            *_FUNCTION_ADDRESSES,
            *map(_get_address, (self._ssl, self._input_bio, self._output_bio)),
            tcp_socket.fileno(),
            tcp_socket.getblocking(),
        )
        self.may_have_input = True  # After the last call of receive_into.
        self.receive_error: OSError | None = None
        self._unsent_records = memoryview(b"")
        self._encrypted_size = 0  # Of the data that send has not finished.

    def advance_handshake(self) -> bool:
        """Return whether the handshake is complete. If not, wait until the socket is readable."""
        output = ffi.new(_CHAR_ARRAY, HANDSHAKE_READ_SIZE)
        while True:
            lib.ERR_clear_error()
            result = lib.SSL_do_handshake(self._ssl)
            error = lib.SSL_get_error(self._ssl, result)
            failure = self._take_failure() if error not in (0, lib.SSL_ERROR_WANT_READ) else None
            try:
                # The messages of a handshake fit in the send buffer of a new socket.
                while (size := lib.BIO_read(self._output_bio, output, len(output))) > 0:
                    self.socket.sendall(ffi.buffer(output, size))
            finally:
                if failure:
                    raise failure
            if result == 1:
                return True
            try:
                data = self.socket.recv(HANDSHAKE_READ_SIZE)
            except BlockingIOError:
                return False
            if not data:
                raise _create_error(kernels.TLS_END_OF_FILE)
            lib.BIO_write(self._input_bio, data, len(data))

    def get_peer_certificate(self) -> x509.Certificate:
        """Raise ValueError if the certificate is malformed."""
        certificate = ffi.gc(
            _require_success(lib.SSL_get_peer_certificate(self._ssl)), lib.X509_free
        )
        bio, data = ffi.gc(lib.BIO_new(lib.BIO_s_mem()), lib.BIO_free), ffi.new(_STRING_POINTER)
        _require_success(lib.i2d_X509_bio(bio, certificate))
        size = lib.BIO_get_mem_data(bio, data)
        return x509.load_der_x509_certificate(ffi.unpack(data[0], size))

    def receive_into(self, output: memoryview) -> int:
        """Return the bytes written. A blocking socket fills output or sets receive_error."""
        status, size, self.received_bytes = kernels.receive_tls_records(self._session, output)
        self.may_have_input = status in (0, errno.EINTR)
        if not self.may_have_input and status != errno.EAGAIN:
            self.receive_error = _create_error(status)
        return size

    def send(self, data: memoryview) -> bool:
        """Return whether the kernel has all of data. If not, the next call must pass it again."""
        try:
            while self._unsent_records:
                sent_size = self.socket.send(self._unsent_records)
                self._unsent_records = self._unsent_records[sent_size:]
        except BlockingIOError:
            return False
        status, size, records = kernels.send_tls_records(
            self._session, data[self._encrypted_size :]
        )
        if status not in (0, errno.EAGAIN):
            raise _create_error(status)
        self._unsent_records = memoryview(records)
        self._encrypted_size = self._encrypted_size + size if status else 0
        return not status

    def _take_failure(self) -> ssl.SSLError:
        error = _take_error()
        if lib.SSL_get_verify_mode(self._ssl) and (code := lib.SSL_get_verify_result(self._ssl)):
            reason = ffi.string(lib.X509_verify_cert_error_string(code)).decode()
            return ssl.SSLCertVerificationError(error.errno, f"{error}: {reason}")
        return error


class TlsStream(TlsSession):
    """One direction on a blocking socket, with a pre-shared key."""

    def __init__(self, tcp_socket: socket.socket, key: bytes, is_sender: bool) -> None:
        """Perform the handshake."""
        # A server may send session tickets. Unread, they would turn a sender's close into a reset.
        is_client = not is_sender
        super().__init__(_get_key_context(is_client), tcp_socket, is_client)
        _thread_state.key = key
        try:
            self.advance_handshake()
            _require_success(lib.SSL_session_reused(self._ssl))
        except OSError as error:
            raise ConnectionError(
                f"the handshake with the pre-shared key failed: {error}"
            ) from error
        finally:
            del _thread_state.key

    def send_payload(self, payload: Buffer) -> None:
        self.send(memoryview(payload))

    def receive_payload(self, payload: memoryview) -> None:
        if self.receive_into(payload) < len(payload):
            raise ConnectionError("a payload stream was closed or corrupted")
