"""TCP proxies between replica processes, which add latency, limit rates and partition them."""

import asyncio
import time
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial

import psutil
from storage.replica_cluster import LISTEN_HOST, wait_until

PROXY_HOST = "127.0.0.2"
SEGMENT_SIZE = 1 << 16  # Connections share a limited rate in units of this many bytes.
BURST_S = 0.01


class ProxyNetwork:
    def __init__(self, cluster, round_trip_s):
        self.cut_links = []  # Sets of two replica indices.
        self._egress_rates = {}  # Bytes per second, by replica index.
        self._egress_idle_at = {}  # The end of the last transmission, by replica index.
        self._lookup_lock = asyncio.Lock()
        self._cluster = cluster
        self._sources = {}  # Replica index by client address.
        self._delay_s = round_trip_s / 2

    @asynccontextmanager
    async def serve(self):
        async with AsyncExitStack() as stack:
            for index, address in enumerate(self._cluster.addresses):
                for port in address.storage_port, address.etcd_client_port, address.etcd_peer_port:
                    handler = partial(self._forward_connection, index, port)
                    stack.callback((await asyncio.start_server(handler, PROXY_HOST, port)).close)
            stack.callback(asyncio.create_task(self._track_sources()).cancel)
            yield self

    def _find_sources(self):
        sources = {}
        for index, process in list(self._cluster.processes.items()):
            with suppress(psutil.Error):
                supervisor = psutil.Process(process.pid)
                for candidate in supervisor, *supervisor.children():
                    sources |= {item.laddr: index for item in candidate.net_connections("tcp4")}
        return sources

    async def _track_sources(self):
        while True:
            await wait_until(lambda: self.cut_links)
            self._sources |= await asyncio.to_thread(self._find_sources)
            await asyncio.sleep(0.2)

    async def cut(self, links):
        self._sources |= await asyncio.to_thread(self._find_sources)
        self.cut_links = links

    async def limit_egress(self, rates):
        """Limit the total rate of each replica index in rates, in bytes per second."""
        self._sources |= await asyncio.to_thread(self._find_sources)
        self._egress_rates = rates

    def _get_read_size(self, sender):
        return SEGMENT_SIZE if self._sources.get(sender, sender) in self._egress_rates else 1 << 20

    async def _wait_for_egress(self, sender, size):
        """sender is a replica index or a client address."""
        if isinstance(sender, tuple) and sender not in self._sources:
            async with self._lookup_lock:
                if sender not in self._sources:
                    self._sources |= {sender: None} | await asyncio.to_thread(self._find_sources)
        index = self._sources.get(sender, sender)
        if rate := self._egress_rates.get(index):
            started_at = max(self._egress_idle_at.get(index, 0), time.monotonic() - BURST_S)
            self._egress_idle_at[index] = started_at + size / rate
            await asyncio.sleep(self._egress_idle_at[index] - time.monotonic())

    def _is_open(self, client_address, index):
        source = self._sources.get(client_address)
        return not self.cut_links or (source is not None and {source, index} not in self.cut_links)

    async def _forward_bytes(self, is_open, sender, reader, writer):
        """A cut link holds the bytes back, as TCP retransmission does."""
        queue = asyncio.Queue()

        async def deliver():
            while True:
                due_at, data = await queue.get()
                await asyncio.sleep(due_at - time.monotonic())
                await wait_until(is_open)
                if not data or writer.is_closing():
                    return writer.close()
                writer.write(data)

        delivery = asyncio.create_task(deliver())
        with suppress(OSError):
            while data := await reader.read(self._get_read_size(sender)):
                if self._egress_rates:
                    await self._wait_for_egress(sender, len(data))
                queue.put_nowait((time.monotonic() + self._delay_s, data))
        queue.put_nowait((0, b""))
        await delivery

    async def _forward_connection(self, index, port, client_reader, client_writer):
        client_address = client_writer.get_extra_info("peername")
        with suppress(OSError, asyncio.CancelledError):
            reader, writer = await asyncio.open_connection(LISTEN_HOST, port)
            is_open = partial(self._is_open, client_address, index)
            await asyncio.gather(
                self._forward_bytes(is_open, client_address, client_reader, writer),
                self._forward_bytes(is_open, index, reader, client_writer),
            )
        client_writer.close()
