"""Kills, pauses and restarts the processes of a local cluster as a fault file says."""

import json
import logging
import shutil
import signal
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from itertools import count
from typing import TypeVar

from gradcode.client import Client, ClusterUnavailable
from gradcode.errors import GradcodeError
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.testing.channel import DirectoryChannel
from gradcode.testing.effects import GROUPS_KEY
from gradcode.testing.faults import (
    FaultFile,
    Kill,
    KillLeader,
    LeaderFault,
    NodeFault,
    ProcessFault,
)
from gradcode.testing.victims import Groups, VictimDraw

logger = logging.getLogger(__name__)
Result = TypeVar("Result")
RETRY_SECONDS = 0.05


class _Stopped(Exception):
    pass


def inject_faults(faults: FaultFile, cluster: LocalCluster, stop: threading.Event) -> None:
    """Return once no kill, pause or restart is pending, or stop is set."""
    _Injector(faults, cluster, stop).run()


class _Injector:
    def __init__(self, faults: FaultFile, cluster: LocalCluster, stop: threading.Event) -> None:
        self._faults, self._cluster, self._stop = faults, cluster, stop
        self._client = Client(cluster.run.credentials, timeout=0)
        self._groups: Groups = {}
        self._affected: set[str] = set()  # Killed or paused, and not yet restored.
        self._lock = threading.Lock()
        self._outcomes: list[Future[None]] = []

    def run(self) -> None:
        self._start_thread(self._trigger_faults)
        for outcome in self._outcomes:  # The list grows until its earlier entries are done.
            outcome.result()

    def _start_thread(self, function: Callable[..., None], *arguments: object) -> None:
        outcome: Future[None] = Future()
        self._outcomes.append(outcome)

        def run_function() -> None:
            try:
                function(*arguments)
            except _Stopped:
                pass
            except Exception as error:
                return outcome.set_exception(error)
            outcome.set_result(None)

        # A daemon thread, because it may be blocked in a request when the cluster stops.
        threading.Thread(target=run_function, name="injector", daemon=True).start()

    def _sleep(self, seconds: float) -> None:
        if self._stop.wait(seconds):
            raise _Stopped

    def _retry(self, request: Callable[[], Result]) -> Result:
        while True:
            try:
                return request()
            except ClusterUnavailable:
                self._sleep(RETRY_SECONDS)

    def _wait_for_version(self, version: int) -> None:
        if version and not self._retry(lambda: next(self._client.watch_versions(version), None)):
            raise _Stopped  # The job has ended.

    def _trigger_faults(self) -> None:
        channel = DirectoryChannel(self._cluster.get_credentials_directory("operator"))
        shutil.rmtree(channel.directory, ignore_errors=True)
        faults = self._faults.faults
        if any(isinstance(f, NodeFault) and (f.needs_groups or f.is_group_local) for f in faults):
            self._groups = self._wait_for_groups()
            channel.propose_value(GROUPS_KEY, json.dumps(self._groups))
        for index, fault in sorted(enumerate(faults), key=lambda item: item[1].step):
            if isinstance(fault, ProcessFault | LeaderFault):
                self._wait_for_version(fault.step)
                self._start_thread(self._repeat_fault, index, fault)

    def _wait_for_groups(self) -> Groups:
        while True:
            status = self._retry(self._client.get_status)
            groups = {node.name: node.group for node in status.nodes if node.group is not None}
            if groups and not status.waiting:
                return groups
            self._sleep(RETRY_SECONDS)

    def _repeat_fault(self, index: int, fault: ProcessFault | LeaderFault) -> None:
        for occurrence in count():
            self._start_thread(self._apply_fault, fault, self._list_victims(index, occurrence))
            if fault.every_s is None:
                return
            self._sleep(fault.every_s)
            if fault.until_step:
                version = self._retry(self._client.get_ledger).saved_version
                if version >= fault.until_step:
                    return

    def _list_victims(self, index: int, occurrence: int) -> Sequence[str]:
        fault = self._faults.faults[index]
        if isinstance(fault, LeaderFault):
            return [self._retry(self._client.get_status).leader]
        draw = VictimDraw(self._faults, fault.get_role(), self._cluster.names(fault.get_role()))
        draw.set_groups(self._groups)
        return draw.list_victims(index, occurrence)

    def _apply_fault(self, fault: ProcessFault | LeaderFault, victims: Sequence[str]) -> None:
        self._sleep(0)
        with self._lock:
            victims = [name for name in victims if name not in self._affected]
            self._affected.update(victims)
        number = signal.SIGSTOP
        if isinstance(fault, Kill | KillLeader):
            number = signal.Signals[fault.signal]
        for name in victims:
            logger.info("sending %s to %s", number.name, name)
            self._cluster.kill(name, number)
        if fault.duration_s is None:
            return
        self._sleep(fault.duration_s)
        for name in victims:
            self._sleep(0)
            if number == signal.SIGSTOP:
                self._cluster.kill(name, signal.SIGCONT)
            else:
                self._restart_node(name)
        with self._lock:
            self._affected.difference_update(victims)

    def _restart_node(self, name: str) -> None:
        try:
            self._cluster.start_node(name)
        except GradcodeError:
            if not self._stop.is_set():  # Otherwise the cluster may have closed during the call.
                raise
