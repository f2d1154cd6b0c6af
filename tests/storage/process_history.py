"""Runs replica_process.py, records its events, and checks them against P1 and P2."""

import asyncio
import json
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
from storage.replica_cluster import ALL, STREAM, wait_until

from gradcode.storage.offline import OfflineLog


def list_others(index):
    return [other for other in ALL if other != index]


class ProcessHistory:
    def __init__(self, cluster, blob_sizes=()):
        self._blob_sizes = blob_sizes
        self.cluster = cluster
        self.events = []
        self._readers = {}

    async def start(self, *indices):
        cluster = self.cluster
        for index in indices:
            with (cluster.directory / f"replica-{index}.log").open("a") as log_file:
                cluster.processes[index] = await asyncio.create_subprocess_exec(
                    *cluster.get_command_prefix(index),
                    sys.executable,
                    Path(__file__).with_name("replica_process.py"),
                    cluster.get_credentials_directory(index),
                    cluster.get_data_directory(index),
                    cluster.get_mark_directory(index),
                    cluster.get_listen_host(index),
                    *map(str, self._blob_sizes),
                    stdout=asyncio.subprocess.PIPE,
                    stderr=log_file,
                )
            self._readers[index] = asyncio.create_task(self._record_events(index))

    async def _record_events(self, index):
        async for line in self.cluster.processes[index].stdout:
            self.events.append(json.loads(line) | {"replica": index})

    def list_etcd_processes(self, index):
        return psutil.Process(self.cluster.processes[index].pid).children()

    def send_signal(self, index, number):
        self.cluster.processes[index].send_signal(number)

    async def kill(self, *indices):
        """Send SIGKILL to the supervisors only, and wait until their etcd processes are dead."""

        def is_dead(process):
            with suppress(psutil.NoSuchProcess):
                return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
            return True

        children = [child for index in indices for child in self.list_etcd_processes(index)]
        for index in indices:
            self.send_signal(index, signal.SIGKILL)
        for index in indices:
            await self._readers[index]
        await wait_until(lambda: all(map(is_dead, children)))

    def list_events(self, *kinds):
        return [event for event in self.events if event["kind"] in kinds]

    async def wait_for_event(self, kind, replicas=ALL):
        """Return the first matching event whose operation starts after this call."""
        now, position = time.monotonic(), len(self.events)

        def find_event():
            for event in self.events[position:]:
                if event["kind"] == kind and event["replica"] in replicas and event["start"] > now:
                    return event

        await wait_until(find_event)
        return find_event()

    async def wait_until_healthy(self):
        """Return the index of the leader."""
        await asyncio.gather(*(self.wait_for_event("read", [index]) for index in ALL))
        return (await self.wait_for_event("save"))["replica"]

    async def check_history(self):
        await self.wait_until_healthy()
        await self.kill(*ALL)
        directories = [self.cluster.get_data_directory(index) for index in ALL]
        log = OfflineLog(directories)
        digests = ["", *(entry.digest for entry in log.read_entries(STREAM))]
        observations = self.list_events("save", "read")
        for event in observations:
            assert digests[event["index"]] == event["digest"], f"{event} was replaced"
        last_index = max(event["index"] for event in observations)
        lengths = [len(OfflineLog([path]).read_entries(STREAM)) for path in directories]
        assert sorted(lengths)[1] >= last_index, "a saved entry is not on a majority"
        assert log.find_corrupt_copies(STREAM) == []

        finished, highest_index = sorted(observations, key=lambda event: -event["end"]), 0
        for event in sorted(observations, key=lambda event: event["start"]):
            while finished and finished[-1]["end"] < event["start"]:
                highest_index = max(highest_index, finished.pop()["index"])
            assert event["index"] >= highest_index + (event["kind"] == "save"), f"{event} is stale"

        terms = [event["term"] for event in self.list_events("lead")]
        assert len(set(terms)) == len(terms)
        for lead in self.list_events("lead"):
            notes = [note for note in self.list_events("note") if note["end"] < lead["start"]]
            assert lead["note"] >= max((note["index"] for note in notes), default=0)
