"""Starts and kills the etcd process of one replica."""

import asyncio
import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import Literal

from gradcode.common.atomic_files import write_atomically
from gradcode.common.child_processes import add_parent_death_signal
from gradcode.pki.credentials import Credentials
from gradcode.schema.cluster import CoordinatorAddress
from gradcode.storage.files import FileStore, create_directory

ETCD_DIRECTORY = "etcd"
WAL_DIRECTORY = f"{ETCD_DIRECTORY}/data/member/wal"
MAX_LOG_SIZE = 16 << 20
MAX_CAUSE_LENGTH = 400
EXIT_PREFIX = "etcd exited with"
_FATAL_LINE = re.compile(r'"level":"(fatal|panic)"|^panic:|^fatal error:|^flag provided')
_FIXED_OPTIONS = {
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    "heartbeat-interval": 50,
    "election-timeout": 750,
    "pre-vote": "true",
    # The check delays a replacement by 5 s. Only a member that is already gone is removed.
    "strict-reconfig-check": "false",
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "1m",
    "snapshot-count": 5000,
    "max-snapshots": 2,
    "max-wals": 2,
    "max-request-bytes": 4 << 20,
    "logger": "zap",
    "log-level": "error",  # etcd 3.4 logs a warning for every request to the gateway.
}
_ENVIRONMENT = {
    "GOMAXPROCS": "4",
    # The certificate authenticates a peer; its source address may differ behind NAT.
    "ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION": "true",
}


def format_url(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def get_peer_url(address: CoordinatorAddress) -> str:
    return format_url(address.host, address.etcd_peer_port)


def read_etcd_identity(data_directory: Path) -> str:
    """Return a value that no file-level copy preserves, or "" without an etcd directory."""
    try:
        status = (data_directory / ETCD_DIRECTORY / "sentinel").stat()
    except FileNotFoundError:
        return ""
    return f"{status.st_ino}-{status.st_ctime_ns}"


def delete_member_directory(data_directory: Path) -> None:
    (data_directory / ETCD_DIRECTORY / "sentinel").unlink(missing_ok=True)
    if (data_directory / ETCD_DIRECTORY).exists():
        shutil.rmtree(data_directory / ETCD_DIRECTORY)


class EtcdProcess:
    def __init__(
        self, executable: Path, credentials: Credentials, data_directory: Path, listen_ip: str
    ) -> None:
        self.log_path = data_directory / "etcd.log"
        self._executable = executable
        self._credentials = credentials
        self._data_directory = data_directory
        self._directory = data_directory / ETCD_DIRECTORY
        self._listen_ip = listen_ip
        self._initial_cluster = ",".join(
            f"{member.name}={get_peer_url(member)}" for member in credentials.cluster.coordinators
        )
        self._peers_path = self._directory / "peers"
        self._log_offset = 0  # Where the output of the latest process starts.
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def can_resume(self) -> bool:
        """Return whether a member exists, and was created for the current peer addresses."""
        if self._peers_path.exists() and self._peers_path.read_text() != self._initial_cluster:
            return False
        return any((self._data_directory / WAL_DIRECTORY).glob("*.wal"))

    def describe_exit(self) -> str:
        """Return the exit status of the process and its last error, or "" unless it has exited."""
        if self._process is None or (status := self._process.poll()) is None:
            return ""
        output = self.log_path.read_bytes()[self._log_offset :] if self.log_path.exists() else b""
        lines = output.decode(errors="replace").strip().splitlines()
        errors = [line for line in lines if _FATAL_LINE.search(line)] or lines[-1:]
        cause = re.sub(r'"(ts|caller|stacktrace)":"(\\.|[^"])*",?', "", errors[0]) if errors else ""
        ending = f"signal {-status}" if status < 0 else f"status {status}"
        return f"{EXIT_PREFIX} {ending}: {cause[:MAX_CAUSE_LENGTH] or 'no output'}"

    def create_member_directory(self) -> None:
        create_directory(self._directory)
        FileStore(self._data_directory).write_atomically(self._directory / "sentinel", [])

    def limit_log_size(self) -> None:
        if self.log_path.exists() and self.log_path.stat().st_size > MAX_LOG_SIZE:
            os.truncate(self.log_path, 0)
            self._log_offset = 0

    def start(self, generation: str, cluster_state: Literal["new", "existing"]) -> None:
        credentials = self._credentials
        address = credentials.cluster.get_coordinator(credentials.identity.name)
        options = _FIXED_OPTIONS | {
            "name": address.name,
            "data-dir": self._directory / "data",
            "listen-client-urls": format_url(self._listen_ip, address.etcd_client_port),
            "advertise-client-urls": format_url(address.host, address.etcd_client_port),
            "listen-peer-urls": format_url(self._listen_ip, address.etcd_peer_port),
            "initial-advertise-peer-urls": get_peer_url(address),
            "initial-cluster": self._initial_cluster,
            "initial-cluster-token": generation,
            "initial-cluster-state": cluster_state,
        }
        for prefix in ("", "peer-"):
            options[prefix + "trusted-ca-file"] = credentials.etcd_ca_path
            options[prefix + "cert-file"] = credentials.etcd_certificate_path
            options[prefix + "key-file"] = credentials.etcd_key_path
        arguments = (f"--{key}={value}" for key, value in options.items())
        command = add_parent_death_signal([str(self._executable), *arguments])
        if not self._peers_path.exists():
            write_atomically(self._peers_path, self._initial_cluster.encode())
        with self.log_path.open("ab") as log_file:
            self._log_offset = log_file.tell()
            self._process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=_ENVIRONMENT,
                start_new_session=True,  # A terminal's SIGINT must not precede the resignation.
            )

    async def kill(self) -> None:
        """Send SIGKILL, which is safe for etcd. SIGTERM can take seconds without a quorum."""
        if self._process is not None:
            self._process.kill()
            await asyncio.to_thread(self._process.wait)
            self._process = None
