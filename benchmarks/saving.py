"""Measures a coordinator's share of a step: build a version, save it, and apply it on followers.

Three replicas run as processes on loopback. The leader builds versions from three packed partial
sums as fast as it can, with at most two unsaved. Its event loop measures its own delay meanwhile.
"""

import argparse
import asyncio
import multiprocessing
import resource
import tempfile
import time
from collections import deque
from contextlib import suppress
from functools import partial
from pathlib import Path
from statistics import median, quantiles

import numpy as np
import uvloop

from gradcode.common.parallel import run_in_ranges, set_thread_count
from gradcode.compression.packing import pack_integers
from gradcode.jobs.reader import apply_entry
from gradcode.nodes.coordinator import staging
from gradcode.nodes.ports import reserve_ports
from gradcode.nodes.runtime import run_node
from gradcode.pki.authority import create_cluster
from gradcode.pki.credentials import Credentials
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.storage.replica import Replica
from gradcode.training.chain import Checkpoint
from gradcode.training.numerics import Numerics
from gradcode.training.step_builder import Candidate, StepBuilder
from gradcode.verification.fingerprint import expand_key

STREAM, LOOPBACK, PROXY_HOST = "job", "127.0.0.1", "127.0.0.2"
SLICE_COUNT, SITE_COUNT, WARMUP_COUNT = 64, 3, 3
SITE_DEVIATION = 70  # The packed total then has 10 bits a parameter.


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=4_000_000)
    parser.add_argument("--versions", type=int, default=100)
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--round-trip-ms", type=float, default=0, help="added by a TCP proxy")
    parser.add_argument("--no-staging", action="store_true", help="replicate only in the save")
    parser.add_argument("--busy-ms", type=float, default=0, help="of Python on each loop, per 5 ms")
    parser.add_argument("--blob-size", type=int, default=staging.BLOB_SIZE)
    return parser.parse_args()


class Coordinator:
    def __init__(self, options: argparse.Namespace, directory: Path, index: int) -> None:
        self._options, self._index = options, index
        self._directory = directory / f"data-{index}"
        credentials = Credentials.load(directory / "credentials" / f"coordinator-{index}")
        self._replica = Replica(
            credentials,
            self._directory,
            bootstrap=True,
            listen_host=LOOPBACK,
            mark_directory=directory,
        )
        inputs = JobInputs("", (Region("dense", options.parameters),), "")
        self._numerics = Numerics(create_job_spec(STREAM, JobConfig(), inputs, 48))
        self._scales = np.full(self._numerics.layout.segment_count, 0.01, np.float32)
        self._seconds: dict[str, list[float]] = {}

    def _record_time(self, name: str, started_at: float) -> float:
        self._seconds.setdefault(name, []).append((now := time.monotonic()) - started_at)
        return now

    def _create_checkpoint(self) -> Checkpoint:
        weights = np.ones(self._options.parameters, np.float32)
        return Checkpoint(self._numerics.create_state(weights, weights), "")

    def _build_version(self, parent: Checkpoint, terms: list[list[bytes]]) -> Candidate:
        started_at, slices = time.monotonic(), self._numerics.layout.split_slices(SLICE_COUNT)
        builder = StepBuilder(self._numerics, parent.state, parent.weights_id, self._scales)
        shift = parent.state.version % len(terms[0])  # Consecutive payloads differ.

        def apply_slices(start: int, stop: int) -> None:
            for index in range(start, stop):
                builder.apply_range(slices[index], (2 * terms[index])[shift:][:SITE_COUNT])

        run_in_ranges(apply_slices, len(slices))
        candidate = builder.finish()
        started_at = self._record_time("build", started_at)
        candidate.compute_fingerprints(expand_key(bytes(32)))
        started_at = self._record_time("fingerprints", started_at)
        candidate.compute_model_digest()
        self._record_time("model digest", started_at)
        return candidate

    def _create_terms(self) -> list[list[bytes]]:
        layout, rng = self._numerics.layout, np.random.default_rng(0)
        lengths = list(map(layout.get_length, layout.split_slices(SLICE_COUNT)))
        values = rng.normal(0, SITE_DEVIATION, 2 * max(lengths)).astype(np.int32)
        return [
            [pack_integers(values[start:][:length]) for start in rng.choice(length, SITE_COUNT + 1)]
            for length in lengths
        ]

    async def _lead(self) -> None:
        terms = await asyncio.to_thread(self._create_terms)
        checkpoint = await asyncio.to_thread(self._create_checkpoint)
        leadership = await self._replica.campaign()
        stager = staging.PayloadStager(
            lambda buffers, _: asyncio.create_task(leadership.stage_blob(buffers, STREAM))
        )
        saves: deque[asyncio.Task[None]] = deque()

        async def save_version(payload: list[memoryview], previous: list[asyncio.Task]) -> None:
            started_at = time.monotonic()
            await asyncio.gather(*previous)
            digests = await asyncio.gather(*stager.stage_buffers(payload))
            commit_started_at = time.monotonic()
            await leadership.append(STREAM, b"", digests)
            self._record_time("commit", commit_started_at)
            self._record_time("from candidate to saved", started_at)

        started_at = time.monotonic()
        for version in range(self._options.versions):
            if len(saves) == 2:
                await saves.popleft()
            candidate = await asyncio.to_thread(self._build_version, checkpoint, terms)
            checkpoint = Checkpoint(candidate.state, candidate.weights_id)
            payload = candidate.encode_payload(self._scales + np.float32(version))
            if not self._options.no_staging:
                stager.stage_early(payload)
            saves.append(asyncio.create_task(save_version(payload, list(saves))))
            started_at = self._record_time("interval", started_at)
        await asyncio.gather(*saves)
        print(f"payload: {sum(map(len, payload)) / 1e6:.1f} MB")

    async def _follow(self) -> None:
        checkpoint = await asyncio.to_thread(self._create_checkpoint)
        for version in range(1, self._options.versions + 1):
            entry = await self._replica.wait_for_entry(STREAM, version)
            started_at = time.monotonic()
            checkpoint = await apply_entry(self._numerics, self._replica, checkpoint, entry)
            self._record_time("apply", started_at)

    async def _measure_loop_delay(self) -> None:
        while True:
            busy_until = time.monotonic() + self._options.busy_ms / 1000
            due_at = time.monotonic() + 0.005
            while time.monotonic() < busy_until:
                pass
            await asyncio.sleep(due_at - time.monotonic())
            if self._replica.get_local_head(STREAM):
                self._record_time("loop delay", due_at)

    async def run(self) -> None:
        set_thread_count(self._options.threads)
        staging.BLOB_SIZE = self._options.blob_size
        await self._replica.start()
        measurement = asyncio.create_task(self._measure_loop_delay())
        try:
            await (self._follow() if self._index else self._lead())
            measurement.cancel()
            await asyncio.sleep(3)  # The others may still need this replica.
        finally:
            await self._replica.stop()
        peak_size = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
        print(f"coordinator-{self._index}: peak of {peak_size / 1e9:.2f} GB")
        for name, samples in self._seconds.items():
            samples = samples[WARMUP_COUNT:]
            p99 = quantiles(samples, n=100, method="inclusive")[-1]
            print(f"  {name:24} median {1e3 * median(samples):7.1f} ms  p99 {1e3 * p99:7.1f} ms")


def run_coordinator(options: argparse.Namespace, directory: Path, index: int) -> None:
    run_node(Coordinator(options, directory, index))


async def forward_bytes(
    delay: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    loop, queue = asyncio.get_running_loop(), deque[bytes]()

    def write_oldest() -> None:
        with suppress(RuntimeError):  # The connection is closed.
            writer.write(queue.popleft())

    with suppress(OSError):
        while data := await reader.read(1 << 20):
            queue.append(data)
            loop.call_later(delay, write_oldest)
    loop.call_later(delay, writer.close)


async def serve_proxies(addresses: list[CoordinatorAddress], delay: float) -> None:
    async def forward_connection(
        port: int, client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
    ) -> None:
        try:
            reader, writer = await asyncio.open_connection(LOOPBACK, port, limit=1 << 20)
        except OSError:
            return client_writer.close()
        await asyncio.gather(
            forward_bytes(delay, client_reader, writer), forward_bytes(delay, reader, client_writer)
        )

    for address in addresses:
        for port in address.storage_port, address.etcd_client_port, address.etcd_peer_port:
            handler = partial(forward_connection, port)
            await asyncio.start_server(handler, PROXY_HOST, port, limit=1 << 20)
    await asyncio.Event().wait()


def main() -> None:
    options, context = parse_options(), multiprocessing.get_context("fork")
    with tempfile.TemporaryDirectory(prefix="saving-") as path, reserve_ports() as ports:
        host = PROXY_HOST if options.round_trip_ms else LOOPBACK
        addresses = [
            CoordinatorAddress(f"coordinator-{index}", "site", host, *ports[6 * index :][:6])
            for index in range(3)
        ]
        create_cluster(Path(path, "credentials"), addresses)
        if options.round_trip_ms:
            serve = partial(serve_proxies, addresses, options.round_trip_ms / 2000)
            context.Process(target=lambda: uvloop.run(serve()), daemon=True).start()
        processes = [
            context.Process(target=run_coordinator, args=(options, Path(path), index))
            for index in range(3)
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()


if __name__ == "__main__":
    main()
