"""Measure the transport between two processes: frame rate, throughput and memory."""

import argparse
import asyncio
import multiprocessing
import os
import resource
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import psutil

from gradcode.nodes.runtime import run_node
from gradcode.pki.authority import create_cluster
from gradcode.pki.credentials import Credentials
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.transport.connection import FrameLimits, connect, listen

HOST, NAME = "127.0.0.1", "server"
LIMITS = FrameLimits(max_frames_per_second=1e9)


class CountingHandler:
    """Sends frames_per_round frames at once, and more when the peer has answered each."""

    def __init__(self, options, payload, is_server):
        self.options, self.payload, self.is_server = options, payload, is_server
        self.frame_counts, self.finished_count, self.finished = {}, 0, asyncio.Event()

    def handle_open(self, connection):
        self.frame_counts[connection] = 0
        if self.is_server and len(self.frame_counts) == self.options.connections:
            self.start_time, self.start_cpu_time = time.perf_counter(), time.process_time()
            for item in self.frame_counts:
                item.send(0)

    def handle_frame(self, connection, index, payload, wire_size):
        if not self.is_server:
            for offset in range(self.options.frames_per_round):
                connection.send(index + offset, self.payload)
            return
        assert payload[-8:] == self.payload[-8:]
        self.frame_counts[connection] = frame_count = self.frame_counts[connection] + 1
        if frame_count == self.options.rounds * self.options.frames_per_round:
            connection.close()
        elif frame_count % self.options.frames_per_round == 0:
            connection.send(frame_count)

    def handle_close(self, connection):
        self.finished_count += 1
        if self.finished_count == self.options.connections:
            self.finished.set()


async def run_client(directory, port, options, payload):
    credentials, handler = Credentials.load(directory), CountingHandler(options, payload, False)
    arguments = (credentials, HOST, port, NAME, int, handler, LIMITS, 60)
    await asyncio.gather(*(connect(*arguments) for _ in range(options.connections)))
    await handler.finished.wait()


def start_client(*arguments):
    run_node(SimpleNamespace(run=lambda: run_client(*arguments)))


async def run_server(directory, options):
    payload = os.urandom(options.payload_size)
    handler = CountingHandler(options, payload, True)
    async with await listen(Credentials.load(directory), HOST, 0, int, handler, LIMITS) as server:
        start_rss, start_cpu_time = psutil.Process().memory_info().rss, time.process_time()
        client = multiprocessing.get_context("spawn").Process(
            target=start_client, args=(directory, server.port, options, payload)
        )
        client.start()
        await handler.finished.wait()
    seconds = time.perf_counter() - handler.start_time
    cpu_seconds = time.process_time() - handler.start_cpu_time
    peak_rss = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    frame_count = sum(handler.frame_counts.values())
    client.join()
    print(
        f"{frame_count / seconds:.0f} frames/s, {frame_count * len(payload) / seconds / 1e9:.2f} "
        f"GB/s; receiver: {cpu_seconds / frame_count * 1e6:.1f} us a frame, "
        f"{(handler.start_cpu_time - start_cpu_time) / options.connections * 1e3:.2f} ms and "
        f"{(peak_rss - start_rss) / options.connections / 1024:.0f} KiB a connection"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--connections", type=int, default=1000)
    parser.add_argument("--payload-size", type=int, default=0)
    parser.add_argument("--frames-per-round", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=50)
    options = parser.parse_args()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    with tempfile.TemporaryDirectory() as directory:
        create_cluster(directory, [CoordinatorAddress(NAME, "site", HOST, *range(1, 7))])
        run_node(SimpleNamespace(run=lambda: run_server(Path(directory) / NAME, options)))


if __name__ == "__main__":
    main()
