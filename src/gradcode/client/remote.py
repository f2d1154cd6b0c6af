"""Requests to the operator API of a running cluster."""

import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http import HTTPStatus
from http.client import HTTPException
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from gradcode.client.https import HttpsServer
from gradcode.client.server_trust import ServerTrust
from gradcode.common.hashing import Buffer, compute_digest
from gradcode.errors import GradcodeError, InputError, StoreUnavailable
from gradcode.pki.credentials import CA_FILE, CLUSTER_FILE, Credentials
from gradcode.pki.position_file import PositionFile
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.schema.job import JobSpec
from gradcode.schema.ledger import (
    DIGEST_PAGE_SIZE,
    LEADER_HEADER,
    RESERVE_RELEASE_PATH,
    JobListing,
    Ledger,
)
from gradcode.schema.position import POSITION_HEADER, decode_position, encode_position
from gradcode.schema.records import ValidationRecord, VersionRecord
from gradcode.schema.status import ClusterStatus, CoordinatorStatus

if TYPE_CHECKING:
    from gradcode.schema.task import FloatArray

PING_PATH = "/v1/ping"
PROBE_TIMEOUT_SECONDS = 2.0
READ_TIMEOUT_SECONDS = 5.0
TRANSFER_TIMEOUT_SECONDS = 60.0
RESTORE_TIMEOUT_SECONDS = 3600.0
MIN_RELEASE_INTERVAL_SECONDS = 10.0


class ClusterUnavailable(GradcodeError):
    """No coordinator could serve a request. A write may or may not have taken effect."""


class RevocationsMissing(ClusterUnavailable):
    """After a recovery with data loss, the cluster waits for the authority's revocations."""


def _read_cluster_files(credentials_directory: Path) -> list[bytes] | None:
    with suppress(OSError):
        return [(credentials_directory / name).read_bytes() for name in (CLUSTER_FILE, CA_FILE)]
    return None


class RemoteCluster:
    """Each request tries every coordinator at most once, the last responsive one first."""

    def __init__(self, credentials_directory: Path) -> None:
        self._cluster_files = _read_cluster_files(credentials_directory)
        self.credentials = Credentials.load(credentials_directory)
        if (role := self.credentials.identity.role) != "operator":
            raise InputError(
                f"{credentials_directory} holds credentials of the role {role}, not operator"
            )
        self._preferred_name = ""
        self._release_requested_at = -math.inf
        self._position_file = PositionFile(self.credentials)
        context = self.credentials.client_context
        self._servers = {
            address.name: HttpsServer(
                (address.host, address.api_port), context, address.name, PING_PATH
            )
            for address in self.credentials.cluster.coordinators
        }
        ca_file = (self.credentials.directory / CA_FILE).read_bytes()
        self._trust = ServerTrust(self._servers, ca_file, PING_PATH)

    def has_outdated_credentials(self) -> bool:
        return _read_cluster_files(self.credentials.directory) not in (None, self._cluster_files)

    def get_status(self) -> ClusterStatus:
        return msgspec.msgpack.decode(self.send_request("GET", "/v1/status"), type=ClusterStatus)

    def read_job_status(self, job_id: str) -> ClusterStatus:
        data = self.send_request("GET", f"/v1/jobs/{job_id}/status", None, TRANSFER_TIMEOUT_SECONDS)
        return msgspec.msgpack.decode(data, type=ClusterStatus)

    def probe_coordinators(self) -> list[CoordinatorStatus]:
        def probe_coordinator(address: CoordinatorAddress) -> CoordinatorStatus:
            item = CoordinatorStatus(address.name, address.site, "unreachable")
            with suppress(OSError, HTTPException):
                server = self._servers[address.name]
                response, _ = server.send_request("GET", PING_PATH, None, PROBE_TIMEOUT_SECONDS)
                is_ready = response.status != HTTPStatus.SERVICE_UNAVAILABLE
                is_ready |= LEADER_HEADER in response.headers  # It lacks only a quorum.
                item.state = "leaderless" if is_ready else "recovering"
            return item

        with ThreadPoolExecutor(len(self._servers)) as executor:
            return list(executor.map(probe_coordinator, self.credentials.cluster.coordinators))

    def read_ledger(self, job_id: str | None) -> Ledger:
        path = f"/v1/ledger?job={job_id}" if job_id else "/v1/ledger"
        return msgspec.msgpack.decode(self.send_request("GET", path), type=Ledger)

    def list_jobs(self) -> list[JobListing]:
        data = self.send_request("GET", "/v1/jobs", None, TRANSFER_TIMEOUT_SECONDS)
        return msgspec.msgpack.decode(data, type=list[JobListing])

    def read_records(self, job_id: str, first: int, last: int, wait: bool) -> list[VersionRecord]:
        path = f"/v1/jobs/{job_id}/versions?first={first}&last={last}" + "&wait" * wait
        return msgspec.msgpack.decode(self.send_request("GET", path), type=list[VersionRecord])

    def read_validations(self, job_id: str) -> list[ValidationRecord]:
        data = self.send_request("GET", f"/v1/jobs/{job_id}/validations")
        return msgspec.msgpack.decode(data, type=list[ValidationRecord])

    def read_weights(self, spec: JobSpec, version: int) -> "FloatArray":
        import numpy as np

        path = f"/v1/jobs/{spec.job_id}/weights?version={version}"
        return np.frombuffer(self.send_request("GET", path, None, RESTORE_TIMEOUT_SECONDS), "<f4")

    def read_blob(self, digest: str) -> Buffer:
        data = self.send_request("GET", f"/v1/blobs/{digest}", None, TRANSFER_TIMEOUT_SECONDS)
        if compute_digest(data) != digest:
            raise GradcodeError(f"the coordinators' blob {digest} does not match its digest")
        return data

    def list_stored_blobs(self, digests: list[str]) -> dict[str, set[str]]:
        """Return, for each coordinator that answers, those of digests that it stores."""
        stored: dict[str, set[str]] = {name: set() for name in self._servers}
        for start in range(0, len(digests), DIGEST_PAGE_SIZE):
            body = msgspec.msgpack.encode(digests[start : start + DIGEST_PAGE_SIZE])
            for name in list(stored):
                data = self._post_once(name, "/v1/blobs/stored", body)
                if data is None:
                    del stored[name]
                else:
                    stored[name] |= msgspec.msgpack.decode(data, type=set[str])
        return stored

    def try_store_blob(self, name: str, data: Buffer) -> bool:
        """Return whether the coordinator name has made data durable on a majority."""
        return self._post_once(name, "/v1/blobs", data) is not None

    def request_reserve_release(self, is_for_read: bool) -> None:
        """Send the request to each coordinator, without waiting for a frozen one."""
        if time.monotonic() - self._release_requested_at >= MIN_RELEASE_INTERVAL_SECONDS:
            self._release_requested_at = time.monotonic()
            for name in self._servers:
                arguments = (name, RESERVE_RELEASE_PATH + "?read" * is_for_read, b"")
                threading.Thread(target=self._post_once, args=arguments, daemon=True).start()

    def _post_once(self, name: str, path: str, body: Buffer) -> bytes | None:
        """Return the response's body, or None if the coordinator name did not serve the request."""
        try:
            response, data = self._servers[name].send_request(
                "POST", path, body, READ_TIMEOUT_SECONDS
            )
        except (OSError, HTTPException):
            return None
        return data if response.status == HTTPStatus.OK else None

    def send_request(
        self,
        method: str,
        path: str,
        body: Buffer | None = None,
        timeout: float = READ_TIMEOUT_SECONDS,
    ) -> bytes:
        """Return the response's body. Raise KeyError if the resource does not exist."""
        if results := self._trust.refresh_lists():
            for result in results:
                if result.status == HTTPStatus.FORBIDDEN:
                    raise GradcodeError(result.cause)
            raise _create_outage_error([result.cause for result in results])
        pending = {address.name: address for address in self.credentials.cluster.coordinators}
        name, causes, position = self._preferred_name, [], self._position_file.refresh_position()
        headers = {POSITION_HEADER: encode_position(position)} if position else {}
        while pending:
            address = pending.pop(name if name in pending else next(iter(pending)))
            try:
                response, data = self._servers[address.name].send_request(
                    method, path, body, timeout, headers
                )
            except (OSError, HTTPException) as error:
                causes.append(f"{address.name} at {address.host}:{address.api_port}: {error}")
                continue
            if response.status == HTTPStatus.OK:
                self._preferred_name = address.name
                if position := decode_position(response.getheader(POSITION_HEADER, "")):
                    self._position_file.advance_position(position)
                return data
            message = data.decode(errors="replace")
            _raise_unless_transient(response.status, message)
            causes.append(f"{address.name}: {message}")
            name = response.getheader(LEADER_HEADER, "")
        raise _create_outage_error(causes)


def _create_outage_error(causes: list[str]) -> ClusterUnavailable:
    return ClusterUnavailable(f"the cluster is unavailable ({'; '.join(sorted(causes))})")


def _raise_unless_transient(status: int, message: str) -> None:
    if status in (HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE):
        raise InputError(message)
    if status == HTTPStatus.NOT_FOUND:
        raise KeyError(message)
    if status == HTTPStatus.PRECONDITION_REQUIRED:
        raise RevocationsMissing(message)
    if status == HTTPStatus.BAD_GATEWAY:
        raise StoreUnavailable(message)
    if status not in (HTTPStatus.MISDIRECTED_REQUEST, HTTPStatus.SERVICE_UNAVAILABLE):
        raise GradcodeError(message)
