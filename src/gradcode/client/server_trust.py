"""Protects an operator whose ca.pem is from before a replacement against the replaced key."""

import base64
import math
import queue
import secrets
import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from http import HTTPStatus
from http.client import HTTPException
from typing import NamedTuple

import msgspec

from gradcode.client.https import HttpsServer
from gradcode.pki.issuer import list_signed_serials
from gradcode.pki.signed_ca_file import SignedCaFile, find_signer_name
from gradcode.schema.ledger import CA_FILE_HEADER

PING_TIMEOUT_SECONDS = 5.0
MAX_LIST_AGE_SECONDS = 10.0


class PingResult(NamedTuple):
    name: str
    status: int | None  # None without a response.
    cause: str  # Names the server, and gives the error or the response's body.


class ServerTrust:
    """Reads the revocation lists of a majority of the coordinators. Thread-safe.

    One of those lists is current, if one key was replaced. See nodes/coordinator_trust.py.
    """

    def __init__(self, servers: Mapping[str, HttpsServer], ca_file: bytes, ping_path: str) -> None:
        self._servers, self._ca_file, self._ping_path = servers, ca_file, ping_path
        self._refreshed_at = -math.inf

    def refresh_lists(self) -> list[PingResult]:
        """Make the servers refuse revoked keys. Return all results if no majority has answered."""
        if time.monotonic() - self._refreshed_at < MAX_LIST_AGE_SECONDS:
            return []
        result_queue, results = queue.SimpleQueue[PingResult](), list[PingResult]()
        for name in self._servers:  # No exit waits for a frozen coordinator.
            threading.Thread(target=self._read_list, args=(name, result_queue), daemon=True).start()
        while 2 * sum(result.status is not None for result in results) <= len(self._servers):
            if len(results) == len(self._servers):
                names = [result.name for result in results if result.status == HTTPStatus.OK]
                if any(map(self._read_forwarded_list, names)):
                    break
                return results
            results.append(result_queue.get())
        self._refreshed_at = time.monotonic()
        return []

    def _apply_list(self, ca_file: bytes) -> None:
        serials = list_signed_serials(ca_file, self._ca_file)
        for server in self._servers.values():
            server.revoked_serials.update(serials)

    def _read_forwarded_list(self, name: str) -> bool:
        """Return whether the server name has forwarded the current list of another coordinator."""
        nonce = secrets.token_hex()
        with suppress(OSError, HTTPException, msgspec.DecodeError):
            path = f"{self._ping_path}?nonce={nonce}"
            _, data = self._servers[name].send_request("GET", path, None, PING_TIMEOUT_SECONDS)
            item = msgspec.msgpack.decode(data, type=SignedCaFile)
            if find_signer_name(item, nonce, self._ca_file) not in (None, name):
                self._apply_list(item.ca_file)
                return True
        return False

    def _read_list(self, name: str, result_queue: queue.SimpleQueue[PingResult]) -> None:
        server, result = self._servers[name], PingResult(name, None, f"{name}: no valid response")
        try:
            response, data = server.send_request("GET", self._ping_path, None, PING_TIMEOUT_SECONDS)
            with suppress(ValueError):
                self._apply_list(base64.b64decode(response.getheader(CA_FILE_HEADER, "")))
            is_ok = response.status == HTTPStatus.OK
            text = "no second coordinator answers" if is_ok else data.decode(errors="replace")
            result = PingResult(name, response.status, f"{name}: {text}")
        except (OSError, HTTPException) as error:
            host, port = server.endpoint
            result = PingResult(name, None, f"{name} at {host}:{port}: {error}")
        finally:
            result_queue.put(result)
