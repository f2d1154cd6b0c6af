"""Three replicas with real etcd processes on loopback."""

import asyncio
import random
import shutil
from contextlib import ExitStack

from gradcode.nodes.ports import reserve_ports
from gradcode.pki.authority import create_cluster
from gradcode.pki.credentials import Credentials
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.storage.replica import Replica
from gradcode.storage.rules import RetentionRules

ALL = (0, 1, 2)
STREAM = "job"
LISTEN_HOST = "127.0.0.1"


def create_payload(index, size=2000):
    return random.Random(index).randbytes(size)


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.02)


def flip_byte(path, offset=10):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


class ReplicaCluster:
    def __init__(self, directory, advertised_host=None):
        self.directory = directory
        self.replicas = {}
        self.processes = {}
        self.saved = []
        self.rules = RetentionRules()
        self._exit_stack = ExitStack()
        ports = self._exit_stack.enter_context(reserve_ports())  # Also while a replica is down.
        self.addresses = [
            CoordinatorAddress(
                f"coordinator-{i}",
                f"site-{i}",
                advertised_host or self.get_listen_host(i),
                *ports[6 * i : 6 * i + 6],
            )
            for i in ALL
        ]
        self.authority = create_cluster(directory / "credentials", self.addresses)

    def __getitem__(self, index):
        return self.replicas[index]

    def get_listen_host(self, index):
        return LISTEN_HOST

    def get_command_prefix(self, index):
        return []

    def get_credentials_directory(self, index):
        return self.directory / "credentials" / f"coordinator-{index}"

    def get_data_directory(self, index):
        return self.directory / f"data-{index}"

    def get_mark_directory(self, index):
        directory = self.directory / f"marks-{index}"
        directory.mkdir(exist_ok=True)
        return directory

    def get_blob_path(self, index, digest):
        return self.get_data_directory(index) / "blobs" / digest

    def get_state(self, index):
        return self[index]._service.store.state

    def create_replica(self, index, bootstrap=False, **options):
        return Replica(
            Credentials.load(self.get_credentials_directory(index)),
            self.get_data_directory(index),
            bootstrap=bootstrap,
            listen_host=LISTEN_HOST,
            mark_directory=self.get_mark_directory(index),
            **options,
        )

    async def start(self, *indices, **options):
        for index in indices:
            self.replicas[index] = self.create_replica(index, **options)
            self[index].set_retention_rules(self.rules)
            await self[index].start()

    async def stop(self, *indices):
        await asyncio.gather(*(self.replicas.pop(index).stop() for index in indices))

    async def wait_until_ready(self):
        for replica in self.replicas.values():
            await replica.wait_until_ready()

    async def bootstrap(self, entry_count=3):
        """Start all three, and return the leadership of replica 0."""
        await self.start(*ALL, bootstrap=True)
        await self.wait_until_ready()
        leadership = await self[0].campaign()
        await self.append(leadership, entry_count)
        for index in ALL if entry_count else ():
            await self[index].wait_for_entry(STREAM, entry_count)
        return leadership

    async def append(self, leadership, count=1):
        for _ in range(count):
            index = len(self.saved) + 1
            entry = await leadership.append(STREAM, b"%d" % index, [create_payload(index)])
            assert entry.index == index
            self.saved.append(entry)

    async def check_saved_entries(self, index):
        """Assert that the replica's own disk holds every saved entry and its payload."""
        await self[index].wait_for_entry(STREAM, len(self.saved))
        assert await self[index].read_entries(STREAM, 1, 10**9) == self.saved
        for entry in self.saved:
            path = self.get_blob_path(index, entry.blobs[0])
            assert path.read_bytes() == create_payload(entry.index)

    def reboot_hosts(self, *indices):
        for index in indices:
            shutil.rmtree(self.get_mark_directory(index))

    def erase_disks(self, *indices):
        for index in indices:
            shutil.rmtree(self.get_data_directory(index))

    async def replace_disk(self, index):
        await self.stop(index)
        self.erase_disks(index)
        await self.start(index)
        await self.wait_until_ready()

    def back_up_disk(self, index):
        shutil.copytree(self.get_data_directory(index), self.directory / f"backup-{index}")

    def restore_disk(self, index):
        self.erase_disks(index)
        (self.directory / f"backup-{index}").rename(self.get_data_directory(index))

    async def close(self):
        for index, replica in self.replicas.items():
            print(f"replica {index}: {replica.state}")
        for process in self.processes.values():
            if process.returncode is None:
                process.kill()
            await process.wait()
        await self.stop(*self.replicas)
        self._exit_stack.close()
        for index in ALL:  # etcd preallocates 128 MB.
            shutil.rmtree(self.get_data_directory(index) / "etcd", ignore_errors=True)
            shutil.rmtree(self.directory / f"backup-{index}", ignore_errors=True)
