"""TLS 1.3 with a pre-shared key on a blocking socket, through the system's OpenSSL.

The ssl module takes the interpreter lock after each 16 KiB record. Here a whole payload is one
call without the lock (journal/bulk-streams.md).
"""

import ctypes
import ctypes.util
from collections.abc import Callable
from ctypes import c_char_p, c_int, c_long, c_size_t, c_uint, c_void_p
from functools import cache

import numpy as np

from gradcode.common.hashing import Buffer

KEY_SIZE = 32
SOCKET_BUFFER_SIZE = 128 << 10  # One system call carries several records.

# The values of macros in OpenSSL's ssl.h and bio.h.
SSL_CTRL_SET_READ_AHEAD, SSL_CTRL_SET_MIN_PROTO_VERSION = 41, 123
TLS1_3_VERSION, SSL_VERIFY_PEER = 0x0304, 1
BIO_CTRL_FLUSH, BIO_C_SET_SSL, BIO_C_SET_BUFF_SIZE = 11, 109, 117
BIO_NOCLOSE, BIO_CLOSE, BIO_FLAGS_SHOULD_RETRY = 0, 1, 8

_ServerCallback = ctypes.CFUNCTYPE(c_uint, c_void_p, c_void_p, c_void_p, c_uint)
_ClientCallback = ctypes.CFUNCTYPE(c_uint, c_void_p, c_void_p, c_void_p, c_uint, c_void_p, c_uint)
# The result type of each function, followed by its argument types.
_SIGNATURES = {
    "TLS_method": (c_void_p,),
    "SSL_CTX_new": (c_void_p, c_void_p),
    "SSL_CTX_ctrl": (c_long, c_void_p, c_int, c_long, c_void_p),
    "SSL_CTX_set_ciphersuites": (c_int, c_void_p, c_char_p),
    "SSL_CTX_set_num_tickets": (c_int, c_void_p, c_size_t),
    "SSL_set_verify": (None, c_void_p, c_int, c_void_p),
    "SSL_new": (c_void_p, c_void_p),
    "SSL_set_bio": (None, c_void_p, c_void_p, c_void_p),
    "SSL_set_default_read_buffer_len": (None, c_void_p, c_size_t),
    "SSL_set_psk_client_callback": (None, c_void_p, _ClientCallback),
    "SSL_set_psk_server_callback": (None, c_void_p, _ServerCallback),
    "SSL_accept": (c_int, c_void_p),
    "SSL_connect": (c_int, c_void_p),
    "SSL_session_reused": (c_int, c_void_p),
    "BIO_f_buffer": (c_void_p,),
    "BIO_f_ssl": (c_void_p,),
    "BIO_new": (c_void_p, c_void_p),
    "BIO_new_socket": (c_void_p, c_int, c_int),
    "BIO_push": (c_void_p, c_void_p, c_void_p),
    "BIO_ctrl": (c_long, c_void_p, c_int, c_long, c_void_p),
    "BIO_read": (c_int, c_void_p, c_void_p, c_int),
    "BIO_write": (c_int, c_void_p, c_void_p, c_int),
    "BIO_test_flags": (c_int, c_void_p, c_int),
    "BIO_free_all": (None, c_void_p),
}


def _require_success(result: int | None) -> int:
    if not result:
        raise OSError("OpenSSL cannot set up a TLS stream")
    return result


@cache
def _load_library() -> tuple[ctypes.CDLL, int]:
    """Return libssl, and the context that all streams share."""
    library = ctypes.CDLL(ctypes.util.find_library("ssl"))
    for name, (result_type, *argument_types) in _SIGNATURES.items():
        function = getattr(library, name)
        function.restype, function.argtypes = result_type, argument_types
    context = _require_success(library.SSL_CTX_new(library.TLS_method()))
    _require_success(
        library.SSL_CTX_ctrl(context, SSL_CTRL_SET_MIN_PROTO_VERSION, TLS1_3_VERSION, None)
    )
    _require_success(library.SSL_CTX_set_ciphersuites(context, b"TLS_AES_128_GCM_SHA256"))
    library.SSL_CTX_ctrl(context, SSL_CTRL_SET_READ_AHEAD, 1, None)
    library.SSL_CTX_set_num_tickets(context, 0)
    return library, context


class TlsStream:
    """Either sends or receives, on one thread. Methods raise OSError. The socket stays open."""

    def __init__(self, descriptor: int, is_sender: bool) -> None:
        library, context = _load_library()
        self._library = library
        self._ssl = _require_success(library.SSL_new(context))
        input_bio, self._output_bio = (
            _require_success(library.BIO_new_socket(descriptor, BIO_NOCLOSE)) for _ in range(2)
        )
        buffer_bio = _require_success(library.BIO_new(library.BIO_f_buffer()))
        if is_sender:
            library.BIO_ctrl(buffer_bio, BIO_C_SET_BUFF_SIZE, SOCKET_BUFFER_SIZE, None)
            self._output_bio = library.BIO_push(buffer_bio, self._output_bio)
        library.SSL_set_bio(self._ssl, input_bio, self._output_bio)
        self._bio = _require_success(library.BIO_new(library.BIO_f_ssl()))  # Owns all the others.
        library.BIO_ctrl(self._bio, BIO_C_SET_SSL, BIO_CLOSE, self._ssl)
        if not is_sender:
            library.SSL_set_default_read_buffer_len(self._ssl, SOCKET_BUFFER_SIZE)
            # A buffer filter repeats the read below it until the request is complete.
            self._bio = library.BIO_push(buffer_bio, self._bio)

    def perform_handshake(self, key: bytes, is_client: bool) -> None:
        def copy_key(_: int, __: int, output: int, capacity: int) -> int:
            ctypes.memmove(output, key, min(len(key), capacity))
            return min(len(key), capacity)

        def copy_identity_and_key(
            ssl: int, _: int, identity: int, __: int, output: int, capacity: int
        ) -> int:
            ctypes.memmove(identity, b"0\0", 2)
            return copy_key(ssl, identity, output, capacity)

        library = self._library
        self._callbacks = (_ClientCallback(copy_identity_and_key), _ServerCallback(copy_key))
        library.SSL_set_psk_client_callback(self._ssl, self._callbacks[0])
        library.SSL_set_psk_server_callback(self._ssl, self._callbacks[1])
        # The server has no certificate and the client trusts none, so only the key authenticates.
        if is_client:
            library.SSL_set_verify(self._ssl, SSL_VERIFY_PEER, None)
        result = (library.SSL_connect if is_client else library.SSL_accept)(self._ssl)
        if result != 1 or not library.SSL_session_reused(self._ssl):
            raise ConnectionError("the handshake with the pre-shared key failed")

    def send(self, payload: Buffer) -> None:
        self._transfer(self._library.BIO_write, payload)
        while self._library.BIO_ctrl(self._output_bio, BIO_CTRL_FLUSH, 0, None) != 1:
            self._raise_unless_interrupted(self._output_bio)

    def receive_into(self, payload: memoryview) -> None:
        self._transfer(self._library.BIO_read, payload)

    def close(self) -> None:
        self._library.BIO_free_all(self._bio)

    def _transfer(self, function: Callable[[int, int, int], int], payload: Buffer) -> None:
        array, offset = np.frombuffer(payload, np.uint8), 0
        while offset < len(array):
            size = function(self._bio, array.ctypes.data + offset, min(len(array) - offset, 2**30))
            if size <= 0:
                self._raise_unless_interrupted(self._bio)
            offset += max(size, 0)

    def _raise_unless_interrupted(self, bio: int) -> None:
        if not self._library.BIO_test_flags(bio, BIO_FLAGS_SHOULD_RETRY):
            raise ConnectionError("a payload stream was closed or corrupted")
