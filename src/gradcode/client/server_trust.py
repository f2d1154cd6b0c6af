"""Protects an operator whose ca.pem is from before a replacement against the replaced key."""

import base64
import math
import queue
import threading
import time
from collections.abc import Mapping
from contextlib import suppress
from http import HTTPStatus
from http.client import HTTPException
from typing import NamedTuple

from gradcode.client.https import HttpsServer
from gradcode.pki.issuer import list_signed_serials
from gradcode.schema.ledger import CA_FILE_HEADER

PING_TIMEOUT_SECONDS = 5.0
MAX_LIST_AGE_SECONDS = 10.0


class PingResult(NamedTuple):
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
                return results
            results.append(result_queue.get())
        self._refreshed_at = time.monotonic()
        return []

    def _read_list(self, name: str, result_queue: queue.SimpleQueue[PingResult]) -> None:
        server, result = self._servers[name], PingResult(None, f"{name}: no valid response")
        try:
            response, data = server.send_request("GET", self._ping_path, None, PING_TIMEOUT_SECONDS)
            with suppress(ValueError):
                ca_file = base64.b64decode(response.getheader(CA_FILE_HEADER, ""))
                serials = list_signed_serials(ca_file, self._ca_file)
                for other in self._servers.values():
                    other.revoked_serials.update(serials)
            is_ok = response.status == HTTPStatus.OK
            text = "no second coordinator answers" if is_ok else data.decode(errors="replace")
            result = PingResult(response.status, f"{name}: {text}")
        except (OSError, HTTPException) as error:
            host, port = server.endpoint
            result = PingResult(None, f"{name} at {host}:{port}: {error}")
        finally:
            result_queue.put(result)
