"""A whole cluster as processes on this machine."""

import shutil
import signal as signals
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import psutil
from msgspec.structs import replace

from gradcode.client import Client
from gradcode.common.atomic_files import write_atomically
from gradcode.common.parallel import get_core_count
from gradcode.errors import GradcodeError, InputError
from gradcode.nodes.factory import list_fleet_names, run_role
from gradcode.nodes.fork_server import ForkServer
from gradcode.nodes.ports import LOOPBACK, reserve_ports
from gradcode.pki.authority import (
    AUTHORITY_DIRECTORY,
    OPERATOR_NAME,
    Authority,
    create_cluster,
)
from gradcode.pki.credentials import CERTIFICATE_FILE, CLUSTER_FILE, read_cluster_config
from gradcode.pki.revocation_file import AUTHORITY_REVOCATION_FILE
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.storage.etcd_binary import find_etcd
from gradcode.storage.etcd_process import ETCD_DIRECTORY
from gradcode.storage.files import FileStore
from gradcode.storage.mark import DEFAULT_MARK_DIRECTORY, MarkFile
from gradcode.storage.offline import OfflineLog
from gradcode.storage.run_directory import COORDINATOR_NAMES, RunDirectory, write_json

if TYPE_CHECKING:
    from gradcode.testing.faults import FaultFile

# Workers saturate every core, while coordinators and etcd must answer within their timeouts.
NICENESS = {"coordinator": 0, "relay": 5, "worker": 19}
PORTS_PER_COORDINATOR = 6
EXIT_TIMEOUT_SECONDS = 10.0
POLL_SECONDS = 0.01


class LocalCluster:
    """Runs three coordinators, relays and workers on loopback inside a `with` block.

    Saved versions persist in directory; ports and the nodes' keys are new on each entry.
    It is the nodes' working directory. With hosted_relays, each worker also runs a relay.
    faults makes the nodes that it selects slow or dishonest. Its kills and pauses are applied by
    testing.injector.inject_faults. devices has the `--device` of workers and coordinators, by name.
    Methods may be called from several threads.
    """

    def __init__(
        self,
        directory: str | Path | RunDirectory,
        worker_count: int,
        relay_count: int = 0,
        site_count: int = 1,
        faults: "FaultFile | None" = None,
        failure_timeout: float | None = 10.0,
        *,
        hosted_relays: bool = False,
        etcd_path: str | None = None,
        preload_modules: Sequence[str] = (),
        devices: Mapping[str, str] | None = None,
    ) -> None:
        self.run = directory if isinstance(directory, RunDirectory) else RunDirectory(directory)
        self.directory = self.run.path
        self._initial_counts = {"relay": relay_count, "worker": worker_count}
        self._site_count = site_count
        self._has_hosted_relays = hosted_relays
        self._faults, self._devices = faults, devices or {}
        self._failure_timeout = failure_timeout
        self._etcd_path = etcd_path
        self._modules = ["gradcode.nodes.factory", *preload_modules]
        if faults is not None:
            fleet = {role: list_fleet_names(role, n) for role, n in self._initial_counts.items()}
            hosted = [name + HOSTED_RELAY_SUFFIX for name in fleet["worker"] if hosted_relays]
            faults.check_fleet(fleet | {"coordinator": list(COORDINATOR_NAMES)}, hosted)
            self._modules.append("gradcode.testing.faulty_nodes")
        self._worker_thread_count = max(1, get_core_count() // max(worker_count, 1))
        self._lock = threading.RLock()

    def __enter__(self) -> "LocalCluster":
        self._roles = dict.fromkeys(COORDINATOR_NAMES, "coordinator")
        self._processes: dict[str, psutil.Process] = {}
        with ExitStack() as stack:
            stack.enter_context(self.run.hold_lock())
            self.run.logs.mkdir(exist_ok=True)
            self._etcd_path = str(find_etcd(self._etcd_path))
            self._create_credentials(stack.enter_context(reserve_ports()))
            self._delete_volatile_state()
            stack.callback(self._delete_volatile_state)
            assert self.run.lock_descriptor is not None
            self._fork_server = ForkServer(
                self._modules,
                self.directory,
                self.run.get_log_file("fork-server"),
                [self.run.lock_descriptor],
            )
            stack.callback(self._stop_nodes)
            for name in COORDINATOR_NAMES:
                self._start_process(name, bootstrap=True)  # Ignored if a replica holds data.
            for role, count in self._initial_counts.items():
                for index in range(count):
                    self._start_process(self._enroll_node(role, index))
            self._write_processes_file()
            self.client = Client(self.directory)
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        self._exit_stack.close()

    def names(self, role: str) -> list[str]:
        """Return the name of every node of role, running or not."""
        with self._lock:
            return [name for name, node_role in self._roles.items() if node_role == role]

    def get_pid(self, name: str) -> int:
        return self._processes[name].pid

    def is_running(self, name: str) -> bool:
        return name in self._processes and _is_running(self._processes[name])

    def get_data_directory(self, name: str) -> Path:
        return self.run.replicas / name

    def get_credentials_directory(self, name: str) -> Path:
        return self.run.credentials / name

    def get_status_url(self, name: str) -> str:
        return f"http://{LOOPBACK}:{self._authority.cluster.get_coordinator(name).status_port}/"

    def kill(self, name: str, signal: int = signals.SIGKILL) -> None:
        """Send signal to the node's process, unless it has exited."""
        process = self._processes[name]
        # Once psutil has seen a process exit, send_signal no longer checks for a reuse of its pid.
        if process.is_running():
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal)

    def wait_for_exit(self, name: str) -> None:
        if not _wait_for_exit([self._processes[name]]):
            raise GradcodeError(f"{name} still runs after {EXIT_TIMEOUT_SECONDS} s")

    def wait_for_snapshot(self, job_id: str, version: int, timeout: float) -> None:
        """Return once any coordinator has a snapshot of version, or after timeout seconds."""
        stores = [FileStore(self.get_data_directory(name)) for name in COORDINATOR_NAMES]
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline and not any(
            index >= version for store in stores for index, _ in store.list_snapshots(job_id)
        ):
            time.sleep(POLL_SECONDS)

    def start_node(self, name: str) -> None:
        """Start a node again under its old name, once its previous process has exited."""
        self.wait_for_exit(name)
        with self._lock:
            self._start_process(name)
            self._write_processes_file()

    def add_worker(self) -> str:
        """Enroll and start one more worker, and return its name."""
        with self._lock:
            name = self._enroll_node("worker", len(self.names("worker")))
            self._start_process(name)
            self._write_processes_file()
        return name

    def _get_host(self, name: str) -> str:
        return LOOPBACK

    def _get_site(self, index: int) -> str:
        return f"site-{index % self._site_count}"

    def _create_credentials(self, ports: range) -> None:
        addresses = [
            CoordinatorAddress(
                name,
                self._get_site(index),
                self._get_host(name),
                *ports[index * PORTS_PER_COORDINATOR :][:PORTS_PER_COORDINATOR],
            )
            for index, name in enumerate(COORDINATOR_NAMES)
        ]
        directory = self.run.credentials / AUTHORITY_DIRECTORY
        marker, data_directories = self.run.credentials_marker, self.run.list_data_directories()
        cluster_ids = set(marker.read_text().split()) if marker.exists() else set()
        if data_directories:
            cluster_ids = OfflineLog(data_directories).list_cluster_ids()
        elif not (cluster_ids and directory.exists()):
            # hold_lock refuses credentials without the marker, so any here are unfinished ones.
            write_atomically(marker, b"")
            for path in directory.glob("issued/*"):
                (self.run.credentials / path.name / CERTIFICATE_FILE).unlink(missing_ok=True)
            shutil.rmtree(directory, ignore_errors=True)
            self._authority = create_cluster(self.run.credentials, addresses)
            write_atomically(marker, self._authority.cluster.cluster_id.encode())
            return
        # The replicas belong to the cluster id. Ports and sites are those of this entry.
        cluster = replace(read_cluster_config(directory), coordinators=tuple(addresses))
        if cluster_ids - {cluster.cluster_id}:
            raise InputError(f"{self.run.credentials} belongs to another cluster than the run's")
        write_atomically(directory / CLUSTER_FILE, msgspec.toml.encode(cluster))
        self._authority = Authority(directory)
        self._authority.release_names()
        self._enroll_name(OPERATOR_NAME, "operator", "none", LOOPBACK)
        for address in addresses:
            self._enroll_name(address.name, "coordinator", address.site, address.host)

    def _delete_volatile_state(self) -> None:
        """Delete the high-water marks, as a reboot does, and the etcd members.

        The replicas then recover on their new ports from the highest record of all three,
        wherever the directory was copied from.
        """
        for name in COORDINATOR_NAMES:
            owner = f"{name} of cluster {self._authority.cluster.cluster_id}"
            mark = MarkFile(DEFAULT_MARK_DIRECTORY, owner, self.get_data_directory(name).resolve())
            mark.close()
            mark.path.unlink()
            shutil.rmtree(self.get_data_directory(name) / ETCD_DIRECTORY, ignore_errors=True)

    def _enroll_name(self, name: str, role: str, site: str, host: str) -> None:
        self._authority.enroll(name, role, site, host, self.get_credentials_directory(name))

    def _enroll_node(self, role: str, index: int) -> str:
        name = f"{role}-{index}"
        self._enroll_name(name, role, self._get_site(index), host=name)  # Each is its own host.
        self._roles[name] = role
        return name

    def _get_options(self, name: str, bootstrap: bool) -> dict[str, Any]:
        host, device = self._get_host(name), self._devices.get(name, "cpu")
        relay_options = {"listen_host": host, "advertise_host": host}
        if self._roles[name] == "worker":
            hosted_options = relay_options if self._has_hosted_relays else None
            return {
                "thread_count": self._worker_thread_count,
                "device": device,
                "relay": hosted_options,
            }
        if self._roles[name] == "relay":
            return relay_options
        return {
            "data_directory": self.get_data_directory(name),
            "bootstrap": bootstrap,
            "authority_file": self._authority.directory / AUTHORITY_REVOCATION_FILE,
            "listen_host": host,
            "etcd_path": self._etcd_path,
            "device": device,
            "failure_timeout": self._failure_timeout,
        }

    def _start_process(self, name: str, bootstrap: bool = False) -> None:
        role = self._roles[name]
        function = partial(
            run_role,
            role,
            self.get_credentials_directory(name),
            self._get_options(name, bootstrap),
        )
        if self._faults is not None and role != "coordinator":
            fleet_names = list_fleet_names(role, self._initial_counts[role])
            function = partial(function, self._faults, fleet_names)
        pid = self._fork_server.start_process(function, self.run.get_log_file(name), NICENESS[role])
        try:
            self._processes[name] = psutil.Process(pid)
        except psutil.NoSuchProcess:
            raise GradcodeError(f"{name} exited; see {self.run.get_log_file(name)}") from None

    def _write_processes_file(self) -> None:
        rows = [
            {"role": self._roles[name], "name": name, "pid": process.pid}
            for name, process in self._processes.items()
        ]
        write_json(self.run.processes_file, rows)

    def _stop_nodes(self) -> None:
        """Kill every node at once: a saved version is durable, so none needs a clean exit."""
        with self._lock:
            processes = list(self._processes.values())
            parent_names = self._processes if self._has_hosted_relays else COORDINATOR_NAMES
            for name in filter(self.is_running, parent_names):
                with suppress(psutil.NoSuchProcess):
                    processes += self._processes[name].children(recursive=True)
            try:
                # The fork server reaps the nodes. If it exited first, they would be left as
                # zombies under a process 1 that reaps late or never, as in many containers.
                for name in self._processes:
                    self.kill(name)
                _wait_for_exit(processes)
            finally:
                self._fork_server.close()
            self.run.processes_file.unlink(missing_ok=True)


def _is_running(process: psutil.Process) -> bool:
    try:
        # The main thread of a killed process can be a zombie while others hold its sockets.
        is_zombie = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
        return process.is_running() and not is_zombie
    except psutil.NoSuchProcess:
        return False


def _wait_for_exit(processes: list[psutil.Process]) -> bool:
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while processes := [process for process in processes if _is_running(process)]:
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_SECONDS)
    return True
