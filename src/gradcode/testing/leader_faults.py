"""Faults that leave a coordinator of a local cluster alive but slow, isolated or silent.

The cluster must have PRELOAD_MODULE in its preload_modules. Each fault lasts for its `with` block.
"""

import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import psutil

from gradcode.nodes.coordinator.sessions import Sessions
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.pki.credentials import Credentials
from gradcode.storage.database import Database

PRELOAD_MODULE = "gradcode.testing.preload_leader_faults"
SYNC_DELAY_SECONDS = 0.4  # Of a disk with 20 operations a second.
PAUSE_PERIOD_SECONDS, PAUSED_FRACTION = 0.5, 0.8
BUSY_PROCESS_COUNT = 16


def _get_marker_name(fault: str, pid: int) -> str:
    return f"{fault}-{pid}"


def _is_active(fault: str) -> bool:
    """The working directory of a node is that of its cluster."""
    return os.path.exists(_get_marker_name(fault, os.getpid()))


def _delay_on_slow_disk(function: Callable[..., Any]) -> Callable[..., Any]:
    def call_late(*arguments: Any, **options: Any) -> Any:
        if _is_active("slow-disk"):
            time.sleep(SYNC_DELAY_SECONDS)
        while _is_active("hung-disk"):
            time.sleep(SYNC_DELAY_SECONDS)
        return function(*arguments, **options)

    return call_late


def patch_nodes() -> None:
    """Make the nodes that this process forks obey the marker files."""
    handle_frame = Sessions.handle_frame

    def filter_frame(sessions: Sessions, connection: Any, *arguments: Any) -> None:
        if connection.peer.role == "coordinator" or not _is_active("isolated"):
            handle_frame(sessions, connection, *arguments)

    os.fsync = _delay_on_slow_disk(os.fsync)
    setattr(Database, "_commit", _delay_on_slow_disk(Database._commit))  # noqa: B010
    setattr(Sessions, "handle_frame", filter_frame)  # noqa: B010


@contextmanager
def _create_marker(fault: str, cluster: LocalCluster, name: str) -> Iterator[None]:
    path = Path(cluster.directory, _get_marker_name(fault, cluster.get_pid(name)))
    path.touch()
    try:
        yield
    finally:
        path.unlink()


def hang_disk(cluster: LocalCluster, name: str) -> AbstractContextManager[None]:
    return _create_marker("hung-disk", cluster, name)


def _list_host_processes(cluster: LocalCluster, name: str) -> list[psutil.Process]:
    """Return the coordinator and its etcd member."""
    process = psutil.Process(cluster.get_pid(name))
    return [process, *process.children()]


@contextmanager
def _freeze_hosts(cluster: LocalCluster, names: list[str]) -> Iterator[None]:
    """Like a power loss, this closes no connection."""
    with ExitStack() as stack:
        for process in [p for name in names for p in _list_host_processes(cluster, name)]:
            process.suspend()
            stack.callback(process.resume)
        yield


def freeze_host(cluster: LocalCluster, name: str) -> AbstractContextManager[None]:
    return _freeze_hosts(cluster, [name])


def freeze_site(cluster: LocalCluster, name: str) -> AbstractContextManager[None]:
    """Freeze the coordinator, and every worker and relay at its site."""
    site = Credentials.load(cluster.get_credentials_directory(name)).identity.site
    nodes = [node.name for node in cluster.client.get_status().nodes if node.site == site]
    return _freeze_hosts(cluster, [name, *filter(cluster.is_running, nodes)])


@contextmanager
def pause_periodically(cluster: LocalCluster, name: str) -> Iterator[None]:
    is_over = threading.Event()

    def repeat_pause() -> None:
        while not is_over.wait(PAUSE_PERIOD_SECONDS * (1 - PAUSED_FRACTION)):
            with freeze_host(cluster, name):
                is_over.wait(PAUSE_PERIOD_SECONDS * PAUSED_FRACTION)

    thread = threading.Thread(target=repeat_pause)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@contextmanager
def starve_process(cluster: LocalCluster, name: str) -> Iterator[None]:
    """Move the coordinator, for good, to one core that others keep busy."""
    core = {max(os.sched_getaffinity(0))}
    with ExitStack() as stack:
        for _ in range(BUSY_PROCESS_COUNT):
            # Linux may share a core equally among sessions, not among processes.
            command = [
                sys.executable,
                "-S",
                "-c",
                f"import os\nwhile os.getppid() == {os.getpid()}: 0",
            ]
            busy_process = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(busy_process.kill)
            os.sched_setaffinity(busy_process.pid, core)
        for thread in psutil.Process(cluster.get_pid(name)).threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(thread.id, core)
        yield


LEADER_FAULTS: dict[str, Callable[[LocalCluster, str], AbstractContextManager[None]]] = {
    "power_loss": freeze_host,
    "site_loss": freeze_site,
    "isolation": partial(_create_marker, "isolated"),
    "slow_disk": partial(_create_marker, "slow-disk"),
    "pauses": pause_periodically,
    "starvation": starve_process,
}
