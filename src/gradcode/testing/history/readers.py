"""Readers that call every coordinator concurrently and record each response."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from random import Random

from msgspec.structs import replace

from gradcode.client import Client, ClusterUnavailable
from gradcode.client.remote import READ_TIMEOUT_SECONDS, RemoteCluster
from gradcode.common.hashing import Buffer
from gradcode.errors import GradcodeError, InputError
from gradcode.schema.records import Exclusion, VersionRecord
from gradcode.testing.history.rows import (
    Excluded,
    Failure,
    HistoryWriter,
    Operation,
    Read,
    Row,
    describe_version,
)

LIST_LENGTH = 20
MAX_TIMEOUT_SECONDS = 20.0
WEIGHTS_INTERVAL_FACTOR = 300  # Restoring weights costs a coordinator far more than a read.


class _BoundedCluster(RemoteCluster):
    """A request to a machine that has lost power must not outlast the recording."""

    def send_request(
        self,
        method: str,
        path: str,
        body: Buffer | None = None,
        timeout: float = READ_TIMEOUT_SECONDS,
    ) -> bytes:
        return super().send_request(method, path, body, min(timeout, MAX_TIMEOUT_SECONDS))


class PinnedClient(Client):
    """Calls only the coordinator name and does not retry. An empty name allows all three."""

    def __init__(self, credentials_directory: Path, name: str) -> None:
        super().__init__(credentials_directory, timeout=0)
        if self._remote is None:
            raise InputError(f"{credentials_directory} holds no operator's credentials")
        self.name = name
        self.remote = self._remote = _BoundedCluster(self._remote.credentials.directory)
        credentials = self.remote.credentials
        if name:
            address = credentials.cluster.get_coordinator(name)
            credentials.cluster = replace(credentials.cluster, coordinators=(address,))


class ReadRecorder:
    def __init__(self, writer: HistoryWriter) -> None:
        self._writer = writer
        self._lock = threading.Lock()
        self._written: set[tuple[str, str]] = set()
        self._random = Random(0)
        self._job_id = ""  # Of the latest ledger.
        self._highest: dict[str, int] = {}  # By job_id: the highest version in any response.
        self._watched: dict[str, int] = {}

    def read_ledger(self, client: PinnedClient, invoked_at: int) -> None:
        ledger = client.get_ledger()
        job_id = self._job_id = ledger.job.spec.job_id if ledger.job else ""
        read = self._create_read("ledger", client, invoked_at, ledger.saved_version, True)
        self._write_read(job_id, read, [ledger.head] if ledger.head else [], ledger.exclusions)

    def read_status(self, client: PinnedClient, invoked_at: int) -> None:
        status = client.get_status()
        read = self._create_read("status", client, invoked_at, status.saved_version, True)
        self._write_read(status.job.spec.job_id if status.job else "", read, [], status.exclusions)

    def list_versions(self, client: PinnedClient, invoked_at: int) -> None:
        """Read the newest versions again, or a random range of older ones."""
        job_id = self._job_id
        if not (highest := self._highest.get(job_id, 0)):
            return
        is_latest = self._random.random() < 0.5
        first = max(1, highest - 2) if is_latest else self._random.randint(1, highest)
        last = None if is_latest else min(highest, first + LIST_LENGTH)
        records = client.list_versions(first, last, job_id)
        version = records[-1].version if records else 0
        read = self._create_read("list", client, invoked_at, version, is_latest)
        self._check_sequence(read, records, first, last or highest)
        self._write_read(job_id, read, records)

    def watch_versions(self, client: PinnedClient, invoked_at: int) -> None:
        """Send the request that Client.watch_versions repeats."""
        if job_id := self._job_id:
            first = self._watched.get(job_id, 0) + 1
            if records := client.remote.read_records(job_id, first, 2**62, wait=True):
                self._watched[job_id] = records[-1].version
                read = self._create_read("watch", client, invoked_at, records[-1].version, True)
                self._check_sequence(read, records, first, first)
                self._write_read(job_id, read, records)

    def read_weights(self, client: PinnedClient, invoked_at: int) -> None:
        """The client raises unless the weights match the digest in the version's record."""
        job_id = self._job_id
        if version := self._highest.get(job_id, 0):
            client.read_weights(version, job_id)
            self._write_read(job_id, self._create_read("weights", client, invoked_at, version), [])

    def _create_read(
        self,
        operation: Operation,
        client: PinnedClient,
        invoked_at: int,
        version: int,
        is_latest: bool = False,
    ) -> Read:
        return Read(operation, client.name, invoked_at, self._writer.get_time(), version, is_latest)

    def _check_sequence(
        self, read: Read, records: list[VersionRecord], first: int, min_last: int
    ) -> None:
        versions = [record.version for record in records]
        if versions != list(range(first, max(min_last + 1, first + len(records)))):
            message = f"{read} returned versions {versions}; expected {first} to {min_last} or more"
            self._writer.write_rows([Failure("P2", message)])

    def _write_read(
        self,
        job_id: str,
        read: Read,
        records: list[VersionRecord],
        exclusions: Sequence[Exclusion] | None = None,
    ) -> None:
        """A record or an exclusion is written only the first time that it is received."""
        rows: dict[str, Row] = {row.record_digest: row for row in map(describe_version, records)}
        rows |= {item.name: Excluded(item.name, item.reason) for item in exclusions or ()}
        read.exclusion_count = None if exclusions is None else len(exclusions)
        with self._lock:
            new_rows = [row for key, row in rows.items() if (job_id, key) not in self._written]
            self._written.update((job_id, key) for key in rows)
            self._highest[job_id] = max(self._highest.get(job_id, 0), read.version)
            self._writer.write_rows([*new_rows, read], job_id)


@contextmanager
def record_readers(
    credentials_directory: Path, output_directory: Path, interval_seconds: float
) -> Iterator[None]:
    """Read in background threads until the block ends. Each waits interval_seconds per call."""
    any_client = PinnedClient(credentials_directory, "")
    names = [address.name for address in any_client.remote.credentials.cluster.coordinators]
    writer, stop = HistoryWriter(output_directory, "reader", "operator"), threading.Event()
    recorder = ReadRecorder(writer)

    def repeat_call(
        call: Callable[[PinnedClient, int], None], client: PinnedClient, factor: int
    ) -> None:
        while not stop.wait(factor * interval_seconds):
            try:
                call(client, writer.get_time())
            except ClusterUnavailable:
                continue
            except (GradcodeError, KeyError) as error:
                message = f"{call.__name__} on {client.name or 'the cluster'} failed: {error}"
                writer.write_rows([Failure("P1", message)])

    readers = [
        (call, PinnedClient(credentials_directory, name), factor)
        for name in names
        for call, factor in [
            (recorder.read_ledger, 1),
            (recorder.read_status, 1),
            (recorder.list_versions, 5),
        ]
    ]
    readers += [(recorder.watch_versions, any_client, 1)]
    readers += [(recorder.read_weights, any_client, WEIGHTS_INTERVAL_FACTOR)]
    with closing(writer), ThreadPoolExecutor(len(readers), "reader") as executor:
        futures = [executor.submit(repeat_call, *reader) for reader in readers]
        try:
            yield
        finally:
            stop.set()
        for future in futures:
            future.result()
