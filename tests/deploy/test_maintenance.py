"""The procedures under "Upgrade" and "Replace a coordinator" in docs/deployment.md."""

import json
import os
import shutil
import socket
import ssl
import subprocess
import sys
import tarfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path
from unittest.mock import patch

import pytest
from cli.cli_fixtures import SMALL_JOB, WORKER_COUNT, create_command, wait_until

from gradcode import Client
from gradcode.cli.main import main
from gradcode.nodes.ports import LOOPBACK, reserve_ports
from gradcode.pki.credentials import Credentials
from gradcode.release import VERSION

FIRST_RELEASE_COMMIT, SECOND_RELEASE_COMMIT = "a492e4f", "17e14fc"
REPOSITORY = Path(__file__).parents[2]
COORDINATORS = [f"coordinator-{index}" for index in range(3)]
WORKERS = [f"worker-{index}" for index in range(WORKER_COUNT)]


class Deployment:
    """One process per machine, each with its own copy of its credentials."""

    def __init__(self, directory, ports):
        self.directory, self.ports = directory, ports
        self.cluster, self.job = directory / "cluster", directory / "job.toml"
        self.environment = os.environ | {"GRADCODE_CLUSTER": str(self.cluster)}
        self.program = create_command()
        self._processes = {}

    def run_command(self, *arguments):
        subprocess.run([*self.program, *arguments], env=self.environment, check=True)

    def submit_job(self, *options):
        self.run_command(
            "submit", self.job, "--steps=100000", f"--workers={WORKER_COUNT}", *options
        )

    def create_cluster(self):
        addresses = [f"--coordinator=east={LOOPBACK}:{port}" for port in self.ports[:18:6]]
        self.run_command("init", self.cluster, *addresses)
        self.run_command("enroll", *WORKERS, "--site=east")
        self.run_command("generate", self.directory / "history.csv", "--series=8", "--days=200")
        self.job.write_text(SMALL_JOB + '[data]\npath = "history.csv"\n')
        self.start_nodes(bootstrap=True)
        self.submit_job()

    def start_nodes(self, bootstrap=False):
        for name in COORDINATORS + WORKERS:
            credentials = self.directory / f"{name}-credentials"
            shutil.copytree(self.cluster / name, credentials, dirs_exist_ok=True)
            arguments = [name.partition("-")[0], credentials, "--threads=1"]
            if name in COORDINATORS:
                host = Credentials.load(credentials).identity.host
                arguments += [f"--data-dir={self.directory / name}", f"--listen-host={host}"]
                arguments += ["--bootstrap"] * bootstrap
            command = [*self.program, *arguments]
            self._processes[name] = subprocess.Popen(command, env=self.environment)

    def stop_nodes(self, names=None):
        for name in names or list(self._processes):
            process = self._processes.pop(name)
            process.terminate()
            process.wait()

    def wait_for_versions(self, count):
        """Return all records once count more versions are saved."""
        client = Client(self.cluster, timeout=120)
        target = client.get_ledger().saved_version + count
        wait_until(lambda: client.get_ledger().saved_version >= target)
        return client.list_versions()

    def check_job_continues(self, earlier_records):
        records = self.wait_for_versions(3)
        assert records[: len(earlier_records)] == earlier_records
        assert not Client(self.cluster).get_ledger().exclusions
        return records


@pytest.fixture
def deployment(tmp_path):
    with reserve_ports() as ports, ExitStack() as stack:
        deployment = Deployment(tmp_path, ports)
        deployment.environment.setdefault("PYTHONPATH", "")
        stack.callback(deployment.stop_nodes)
        yield deployment


def extract_commit(commit, directory):
    if subprocess.call(["git", "archive", f"--output={directory}.tar", commit], cwd=REPOSITORY):
        pytest.skip(f"needs a clone with commit {commit}")
    with tarfile.open(f"{directory}.tar") as archive:
        archive.extractall(directory, filter="data")


def install_wheel(environment_directory, source_directory):
    pip = environment_directory / "bin" / "pip"
    subprocess.run([pip, "wheel", "--quiet", "--no-deps", "."], cwd=source_directory, check=True)
    subprocess.run(
        [pip, "install", "--quiet", *source_directory.glob("gradcode-*.whl")], check=True
    )


def build_first_release(directory):
    """Return the PYTHONPATH of the first release, built from this repository's history."""
    extract_commit(FIRST_RELEASE_COMMIT, directory)
    command = [sys.executable, "setup.py", "-q", "build_ext", "--inplace"]
    subprocess.run(command, cwd=directory, check=True)
    return str(directory / "src")


def perform_handshake(client_directory, server_directory):
    """Raise ssl.SSLError unless each side accepts the other's certificate."""
    server = Credentials.load(server_directory)
    client_context = Credentials.load(client_directory).client_context
    client_socket, server_socket = socket.socketpair()
    with ThreadPoolExecutor(1) as executor:
        wrap_socket = server.create_server_context().wrap_socket
        accepted = executor.submit(wrap_socket, server_socket, server_side=True)
        with client_context.wrap_socket(client_socket, server_hostname=server.identity.name):
            accepted.result().close()


def test_replaced_keys_are_refused_by_servers_and_clients(tmp_path):
    cluster, option = tmp_path / "cluster", f"--cluster={tmp_path / 'cluster'}"
    assert main(["init", str(cluster), *[f"--coordinator=east={LOOPBACK}"] * 3]) == 0
    assert main(["enroll", "worker-0", "--site=east", option]) == 0
    for name in COORDINATORS[:2]:
        shutil.copytree(cluster / name, tmp_path / name)
        assert main(["replace-coordinator", name, option, "--offline"]) == 0
    for name in COORDINATORS[:2]:
        perform_handshake(cluster / "worker-0", cluster / name)
        perform_handshake(cluster / name, cluster / "coordinator-2")
        with pytest.raises(ssl.SSLError, match="revoked"):
            perform_handshake(cluster / "worker-0", tmp_path / name)
        with pytest.raises(ssl.SSLError, match="revoked"):
            perform_handshake(tmp_path / name, cluster / "coordinator-2")
    directories = [*(cluster / name for name in COORDINATORS), tmp_path / "coordinator-1"]
    *new_roots, old_root = [(path / "etcd-ca.pem").read_text() for path in directories]
    assert len(set(new_roots)) == 1 and old_root not in new_roots


@pytest.mark.long
def test_interrupted_replacement_is_completed_by_the_same_command(tmp_path, monkeypatch):
    """The command is interrupted before each of its renames in turn."""
    monkeypatch.setattr(
        "gradcode.client.authority_sync.AuthorityClient.fetch_revocations", lambda *_: None
    )
    monkeypatch.setattr(os, "fsync", lambda _: None)
    original, replace_file = tmp_path / "original", os.replace
    assert main(["init", str(original), *[f"--coordinator=east={LOOPBACK}"] * 3]) == 0

    def replace_or_interrupt(*paths):
        if next(rename_counter) >= rename_count:
            raise SystemExit
        replace_file(*paths)

    for rename_count in count():
        cluster, rename_counter = shutil.copytree(original, tmp_path / str(rename_count)), count()
        arguments = ["replace-coordinator", "coordinator-0", f"--cluster={cluster}", "--offline"]
        with patch("os.replace", replace_or_interrupt), suppress(SystemExit):
            assert main(arguments) == 0 and rename_count > 0
            break
        assert main(arguments) == 0
        for name in ("operator", *COORDINATORS[1:]):
            perform_handshake(cluster / name, cluster / "coordinator-0")
        with pytest.raises(ssl.SSLError, match="revoked"):
            perform_handshake(cluster / "operator", original / "coordinator-0")
        assert len({(cluster / name / "etcd-ca.pem").read_text() for name in COORDINATORS}) == 1


@pytest.mark.long
@pytest.mark.timeout(600)
def test_job_survives_an_upgrade_and_the_replacement_of_coordinators(deployment, tmp_path):
    current_path = deployment.environment["PYTHONPATH"]
    deployment.environment["PYTHONPATH"] = build_first_release(tmp_path / "release")
    deployment.create_cluster()
    records = deployment.wait_for_versions(6)

    deployment.stop_nodes()
    deployment.environment["PYTHONPATH"] = current_path
    deployment.start_nodes()
    records = deployment.check_job_continues(records)

    new_address = f"--address=west=127.0.0.2:{deployment.ports[0]}"
    deployment.run_command("replace-coordinator", "coordinator-0", new_address)
    deployment.stop_nodes()
    shutil.rmtree(tmp_path / "coordinator-0")
    deployment.start_nodes()
    records = deployment.check_job_continues(records)

    deployment.run_command("replace-coordinator", "coordinator-1")
    deployment.stop_nodes()
    deployment.start_nodes()
    records = deployment.check_job_continues(records)
    # The two replaced coordinators are a majority by themselves.
    deployment.stop_nodes(["coordinator-2"])
    records = deployment.check_job_continues(records)
    deployment.run_command("stop")
    command = create_command("replay", tmp_path / "coordinator-0", "--json")
    result = subprocess.run(command, stdout=subprocess.PIPE)
    report = json.loads(result.stdout)
    assert result.returncode == bool(report["violations"])
    assert report["first_version"] == 1 and report["last_version"] >= records[-1].version
    # The first release's int16 products can exceed the error bound, with or without an upgrade.
    assert all("integers were reproduced exactly" in text for text in report["violations"])


@pytest.mark.long
@pytest.mark.timeout(900)
def test_upgrade_with_pip_continues_a_running_job_of_the_previous_release(deployment, tmp_path):
    old, new, environment = tmp_path / "old", tmp_path / "new", tmp_path / "venv"
    extract_commit(SECOND_RELEASE_COMMIT, old)
    shutil.copytree(
        REPOSITORY / "src", new / "src", ignore=shutil.ignore_patterns("*.so", "*-info")
    )
    for name in ("pyproject.toml", "setup.py", "README.md"):
        shutil.copy(REPOSITORY / name, new)
    subprocess.run([sys.executable, "-m", "venv", environment], check=True)
    install_wheel(environment, old)
    deployment.program = [environment / "bin" / "gradcode"]
    deployment.environment["PYTHONPATH"] = ""
    deployment.create_cluster()
    records = deployment.wait_for_versions(6)
    deployment.stop_nodes()
    saved_version = (
        Client(tmp_path / "coordinator-0", single_replica=True).get_ledger().saved_version
    )
    last_version = saved_version + 10
    reference = [f"--output-dir={tmp_path / 'reference'}", f"--steps={last_version}"]
    reference += [f"--workers={WORKER_COUNT}", "--set=training.quality_gate=false"]
    deployment.run_command("train", deployment.job, *reference)

    install_wheel(environment, new)
    output = subprocess.check_output([*deployment.program, "--version"], text=True)
    assert output == f"gradcode {VERSION}\n" and list(new.glob(f"gradcode-{VERSION}-*.whl"))
    deployment.start_nodes()
    deployment.submit_job("--resume")
    deployment.wait_for_versions(10)
    records = deployment.check_job_continues(records)
    # The job has 0.2.0's mixed precision, so it continues in float32. The replay checks both parts.
    switch_version = (
        Client(deployment.cluster, timeout=120).get_ledger().job.spec.first_float32_version
    )
    assert saved_version <= switch_version <= last_version
    for expected in Client(tmp_path / "reference").list_versions():
        is_equal = records[expected.version - 1].model_digest == expected.model_digest
        assert is_equal == (expected.version < switch_version)
    deployment.run_command("stop")
    deployment.run_command("replay", tmp_path / "coordinator-0")
    deployment.submit_job("--steps=3", "--queue", "--wait")
