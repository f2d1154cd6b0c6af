"""Measure what ten enrolled identities cost a job by flooding the ports of its nodes.

The script starts its own cluster on loopback, and floods only that cluster's ports: from the same
address as the honest nodes, with valid and invalid frames, before and after the revocation.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import random
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import psutil
import uvloop
from msgspec import Raw, inspect

from gradcode.ingest.synthetic import generate_history, write_history
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.nodes.ports import LOOPBACK, reserve_ports
from gradcode.nodes.probe import RELEASE_DIGEST
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials
from gradcode.protocol.channels import CoordinatorInput, RelayInput
from gradcode.protocol.messages import PROTOCOL_VERSION, Hello
from gradcode.schema.job import create_job_spec
from gradcode.schema.records import JobRecord
from gradcode.tasks.registry import prepare_inputs
from gradcode.transport.connection import FrameLimits, connect, listen

ATTACKER_NAMES = [f"attacker-{index}" for index in range(10)]
PAYLOAD = bytes(4 << 20)
PAYLOAD_SIZES = [0, 0, 0, 100, 30_000, 500_000, len(PAYLOAD)]
LIMITS = FrameLimits(max_header_size=16 << 20, max_frames_per_second=1e6)
RETRY_SECONDS, BURST_SECONDS = 0.01, 1.0
REQUESTS = [
    b"GET / HTTP/1.1\r\nHost: a\r\n\r\n",
    b"GET /metrics HTTP/1.1\r\nHost: a\r\n\r\n",
    b"GET /v1/status HTTP/1.1\r\nHost: a\r\n\r\n",
    b"POST /v1/enroll HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\n{}",
    bytes(range(256)),
]


def generate_value(schema, generator, max_length):
    """Return a random value of a msgspec type."""

    def generate_item(item_schema):
        return generate_value(item_schema, generator, 2)

    match schema:
        case inspect.StructType():
            return schema.cls(
                **{f.name: generate_value(f.type, generator, max_length) for f in schema.fields}
            )
        case inspect.UnionType():
            return generate_value(generator.choice(schema.types), generator, max_length)
        case inspect.TupleType():
            return tuple(map(generate_item, schema.item_types))
        case inspect.CollectionType():
            length = min(max_length, schema.max_length or max_length)
            return tuple(generate_item(schema.item_type) for _ in range(length))
        case inspect.DictType():
            return {generate_item(schema.key_type): generate_item(schema.value_type)}
        case inspect.LiteralType():
            return generator.choice(schema.values)
        case inspect.EnumType():
            return generator.choice(list(schema.cls))
        case inspect.StrType():
            return generator.randbytes(min(schema.max_length or 64, 64) // 2).hex()
        case inspect.BytesType():
            return generator.randbytes(min(schema.max_length or 64, generator.choice([16, 32, 64])))
        case inspect.IntType() | inspect.FloatType():
            return (schema.ge or 0) + generator.randrange(4)
        case inspect.BoolType():
            return generator.random() < 0.5
        case inspect.NoneType() | inspect.AnyType():
            return None
    raise TypeError(f"cannot generate a value of {schema}")


class Sink:
    def handle_open(self, connection):
        pass

    def handle_frame(self, *frame):
        pass

    def handle_close(self, connection):
        pass


async def flood_with_frames(credentials, port, server, message_type, hello, is_valid):
    """Repeat one message after another. A type that the server refuses is not tried again."""
    generator = random.Random(f"{credentials.identity.name} {port} {hello} {is_valid}")
    schemas = [item for item in inspect.type_info(message_type).types if item.cls is not Hello]
    while schemas:
        with suppress(OSError):
            connection = await connect(credentials, LOOPBACK, port, server, Raw, Sink(), LIMITS, 30)
            connection.send(hello)
            accepted_count = 0
            while not connection.is_closed:
                schema = generator.choice(schemas)
                message = generate_value(schema, generator, generator.choice([1, 1, 30]))
                payload = memoryview(PAYLOAD)[: generator.choice(PAYLOAD_SIZES)]
                stop_time = time.monotonic() + BURST_SECONDS
                while time.monotonic() < stop_time and not connection.is_closed:
                    for _ in range(1 + min(500, 200_000 // (len(payload) + 1))):
                        connection.send(message if is_valid else Raw(b"\xc1"), payload)
                    await connection.flush()
                    await asyncio.sleep(RETRY_SECONDS)
                accepted_count += not connection.is_closed
            if accepted_count and len(schemas) > 1:
                schemas.remove(schema)
        await asyncio.sleep(RETRY_SECONDS)


async def flood_with_requests(credentials, port, uses_tls):
    context = credentials.create_client_context() if uses_tls else None
    if context:
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for request in itertools.cycle(REQUESTS):
        with suppress(OSError):
            reader, writer = await asyncio.open_connection(LOOPBACK, port, ssl=context)
            with closing(writer):
                async with asyncio.timeout(BURST_SECONDS):
                    while True:
                        writer.write(20 * request)
                        if not await reader.read(1 << 20):
                            break
        await asyncio.sleep(RETRY_SECONDS)


async def run_attacker(credentials, relays, enrollment_port):
    listener = await listen(credentials, LOOPBACK, 0, Raw, Sink(), LIMITS)
    worker_hello = Hello(PROTOCOL_VERSION, release=RELEASE_DIGEST)
    relay_hello = Hello(PROTOCOL_VERSION, LOOPBACK, listener.port, RELEASE_DIGEST)
    floods = [flood_with_requests(credentials, enrollment_port, True)]
    for address in credentials.cluster.coordinators:
        target = (credentials, address.node_port, address.name, CoordinatorInput)
        floods += [flood_with_frames(*target, hello, True) for hello in (worker_hello, relay_hello)]
        floods.append(flood_with_frames(*target, Raw(b"\xc0"), False))
        for port in (address.api_port, address.storage_port, address.status_port):
            floods.append(flood_with_requests(credentials, port, port != address.status_port))
    for port, public_key in relays:
        target = (credentials, port, public_key, RelayInput, worker_hello)
        floods.append(flood_with_frames(*target, True))
    await asyncio.gather(*floods)


def run_attackers(cores, is_started, directories, *arguments):
    async def run_all():
        await asyncio.gather(*(run_attacker(Credentials.load(d), *arguments) for d in directories))

    os.sched_setaffinity(0, cores)
    is_started.set()
    uvloop.run(run_all())


def list_relays(cluster):
    """Return the port and the public key of each relay of the cluster."""
    return [
        (
            item.laddr.port,
            Credentials.load(cluster.get_credentials_directory(name)).identity.public_key,
        )
        for name in cluster.names("worker") + cluster.names("relay")
        for item in psutil.Process(cluster.get_pid(name)).net_connections("tcp")
        if item.status == psutil.CONN_LISTEN
    ]


@contextmanager
def start_flood(cluster, cores):
    """Enroll the attackers and run them on cores, with an enrollment server as a further target."""
    authority = Authority.load(cluster.run.credentials)
    directories = [cluster.directory / "attackers" / name for name in ATTACKER_NAMES]
    for directory in directories:
        authority.enroll(directory.name, "worker", "site-0", directory.name, directory)
    with ExitStack() as stack:
        port = stack.enter_context(reserve_ports())[0]
        command = [sys.executable, "-m", "gradcode", "enroll-server", f"--port={port}"]
        options = [f"--cluster={cluster.run.credentials}", f"--listen-host={LOOPBACK}"]
        server = stack.enter_context(subprocess.Popen(command + options, stderr=subprocess.DEVNULL))
        stack.callback(server.kill)
        context = multiprocessing.get_context("spawn")
        is_started = context.Event()
        arguments = (cores, is_started, directories, list_relays(cluster), port)
        process = context.Process(target=run_attackers, args=arguments)
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
        while not is_started.wait(0.1):
            assert process.is_alive()
        yield process


class Phase(NamedTuple):
    versions_per_second: float
    peak_bytes: list[int]  # The RSS of each coordinator.
    cpu_percents: list[float]
    median_step_seconds: float
    rerouted_slice_count: int


def observe_cluster(cluster, seconds):
    processes = [psutil.Process(cluster.get_pid(name)) for name in cluster.names("coordinator")]
    peak_bytes, started_at = [0] * len(processes), time.time()
    for process in processes:
        process.cpu_percent()
    while time.time() < started_at + seconds:
        peak_bytes = [
            max(p.memory_info().rss, peak) for p, peak in zip(processes, peak_bytes, strict=True)
        ]
        time.sleep(0.1)
    cpu_percents = [process.cpu_percent() for process in processes]
    metrics = [record.metrics for record in cluster.client.list_versions()]
    metrics = [item for item in metrics if 0 <= item.saved_at - started_at < seconds]
    step_seconds = [b.saved_at - a.saved_at for a, b in itertools.pairwise(metrics)]
    return Phase(
        len(metrics) / seconds,
        peak_bytes,
        cpu_percents,
        statistics.median(step_seconds or [seconds]),
        sum(item.event_counts.get("rerouted_slices", 0) for item in metrics),
    )


def submit_job(cluster, directory, worker_count, parameter_count):
    write_history(directory / "history.parquet", generate_history(40, 200, 0))
    settings = [f"model.parameters={parameter_count}", "training.batch_size=128"]
    settings += ["training.steps=1000000", f'data.path="{directory / "history.parquet"}"']
    config = load_job_config(None, settings)
    inputs = prepare_inputs(config, cluster.directory / "inputs")
    spec = create_job_spec("job", config, inputs, worker_count)
    cluster.client.submit(JobRecord(spec, config.training.steps, worker_count))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--parameters", type=int, default=2_000_000)
    parser.add_argument("--seconds", type=float, default=20, help="the length of each phase")
    options = parser.parse_args()
    *cluster_cores, attacker_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cluster_cores)
    phases = {}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "run", options.workers, hosted_relays=True) as cluster,
    ):
        submit_job(cluster, Path(directory), options.workers, options.parameters)
        while cluster.client.get_status().saved_version < 30:
            time.sleep(0.2)
        phases["clean before"] = observe_cluster(cluster, options.seconds)
        with start_flood(cluster, [attacker_core]) as attackers:
            generator = psutil.Process(attackers.pid)
            generator.cpu_percent()
            phases["flood"] = observe_cluster(cluster, options.seconds)
            for name in ATTACKER_NAMES:
                cluster.client.revoke(name)
            phases["revoked flood"] = observe_cluster(cluster, options.seconds)
            assert attackers.is_alive()
            print(f"load generator: {generator.cpu_percent():.0f}% of a core that no node uses")
        phases["clean after"] = observe_cluster(cluster, options.seconds)
    for name, phase in phases.items():
        print(
            f"{name}: {phase.versions_per_second:.2f} versions/s, "
            f"median step {phase.median_step_seconds * 1000:.0f} ms, "
            f"{phase.rerouted_slice_count} rerouted slices; coordinators: "
            f"{[size // 10**6 for size in phase.peak_bytes]} MB, {phase.cpu_percents}% CPU"
        )
    clean_rate = (phases["clean before"][0] + phases["clean after"][0]) / 2
    for name in ("flood", "revoked flood"):
        rate, peak_bytes, *_ = phases[name]
        growth = max(a - b for a, b in zip(peak_bytes, phases["clean before"][1], strict=True))
        print(
            f"{name}: {1 - rate / clean_rate:.0%} of the rate lost, {growth / 1e6:.0f} MB of growth"
        )


if __name__ == "__main__":
    main()
