"""After `revoke` returns, no coordinator serves that identity, through faults and restores."""

import asyncio
import re
import shutil
import signal
from collections import Counter
from contextlib import closing
from http.client import HTTPException
from unittest.mock import Mock, patch

import pytest
import uvloop
from cli.cli_fixtures import wait_until
from transport.endpoints import Recorder

from gradcode import Client
from gradcode.client.authority_sync import AuthorityClient
from gradcode.client.https import HttpsServer
from gradcode.nodes.coordinator.api import OperatorApi
from gradcode.nodes.links import COORDINATOR_LIMITS
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials
from gradcode.protocol.channels import CoordinatorOutput
from gradcode.protocol.messages import PROTOCOL_VERSION, Dismissal, Hello
from gradcode.storage.run_directory import COORDINATOR_NAMES
from gradcode.transport.connection import connect

pytestmark = pytest.mark.long
TIMEOUT_SECONDS = 120
PATH_VALUES = {"job_id": "job", "name": "valid", "digest": "0" * 64}
# 421 and 503 only send the client to another coordinator, and 428 to the authority.
REFUSAL_STATUSES = {403, 421, 428, 503}


def list_routes():
    routes = OperatorApi(Mock()).create_application().router.routes()
    return [
        (route.method, re.sub(r"{(\w+)}", lambda m: PATH_VALUES[m[1]], route.resource.canonical))
        for route in routes
        if route.method != "HEAD"
    ]


class RevocationRun:
    """A cluster whose operator `valid` is on another machine than the authority."""

    def __init__(self, cluster, directory):
        self.cluster, self._directory = cluster, directory
        get_options = cluster._get_options  # Restarted coordinators cannot read the authority.
        cluster._get_options = lambda *args: get_options(*args) | {"authority_file": None}
        self.client = Client(self.enroll_name("valid", "operator"), timeout=TIMEOUT_SECONDS)

    def enroll_name(self, name, role):
        directory = self._directory / "machines" / name
        Authority.load(self.cluster.run.credentials).enroll(name, role, "site", name, directory)
        return directory

    def load_credentials(self, name):
        return Credentials.load(self._directory / "machines" / name)

    def send_request(self, name, coordinator, method="GET", path="/v1/ledger"):
        """Return the status, or None if the connection fails."""
        credentials = self.load_credentials(name)
        address = credentials.cluster.get_coordinator(coordinator)
        endpoint = (address.host, address.api_port)
        server = HttpsServer(endpoint, credentials.client_context, coordinator)
        try:
            return server.send_request(method, path, None, TIMEOUT_SECONDS)[0].status
        except (OSError, HTTPException):
            return None

    def check_routes(self, name, coordinators=COORDINATOR_NAMES):
        """Wait for an answer to each route of each coordinator, and require a refusal."""
        statuses = Counter(
            wait_until(lambda item=item, route=route: self.send_request(name, item, *route))
            for route in list_routes()
            for item in coordinators
        )
        assert statuses and statuses.keys() <= REFUSAL_STATUSES

    def wait_for_status(self, name, status):
        for item in COORDINATOR_NAMES:
            wait_until(lambda item=item: self.send_request(name, item) == status)

    def is_worker_dismissed(self, name, coordinator):
        credentials, recorder = self.load_credentials(name), Recorder()
        address = credentials.cluster.get_coordinator(coordinator)

        async def receive_first_frame():
            server = (address.host, address.node_port, coordinator, CoordinatorOutput)
            arguments = (recorder, COORDINATOR_LIMITS, TIMEOUT_SECONDS)
            with closing(await connect(credentials, *server, *arguments)) as connection:
                connection.send(Hello(PROTOCOL_VERSION))
                return (await asyncio.wait_for(recorder.frames.get(), TIMEOUT_SECONDS))[0]

        return isinstance(uvloop.run(receive_first_frame()), Dismissal)

    def stop_coordinators(self):
        for name in COORDINATOR_NAMES:
            self.cluster.kill(name)
        for name in COORDINATOR_NAMES:
            self.cluster.wait_for_exit(name)

    def start_coordinators(self, **options):
        """options are those of the first coordinator."""
        cluster, get_options = self.cluster, self.cluster._get_options
        with patch.object(cluster, "_get_options", lambda *args: get_options(*args) | options):
            cluster.start_node(COORDINATOR_NAMES[0])
        for name in COORDINATOR_NAMES[1:]:
            cluster.start_node(name)

    def back_up_disks(self):
        self.wait_for_status("valid", 200)
        self.stop_coordinators()
        ignore = shutil.ignore_patterns("etcd")
        shutil.copytree(self.cluster.run.replicas, self._directory / "backup", ignore=ignore)
        self.start_coordinators()

    def restore_disks(self):
        self.cluster.run.replicas.rename(self._directory / "lost")
        (self._directory / "backup").rename(self.cluster.run.replicas)
        self.cluster._delete_volatile_state()  # A reboot, after which no mark shows the restore.

    def delete_positions(self):
        """Without them, as after an upgrade, the restored cluster starts by itself."""
        for path in list(self._directory.glob("**/position-*.txt")):
            path.unlink()
        self.client = Client(self.client.directory, self.client.timeout)

    def count_copies(self, text):
        """Return how many coordinators have a revocation record with text in their own file."""
        paths = self.cluster.run.credentials.glob("*/revocations-*.jsonl")
        return sum(text in path.read_text() for path in paths)

    def merge_authority(self):
        Client(self.cluster.run.credentials, timeout=TIMEOUT_SECONDS).get_ledger()


@pytest.fixture
def run(tmp_path):
    with LocalCluster(tmp_path / "run", 0) as cluster:
        run = RevocationRun(cluster, tmp_path)
        run.enroll_name("leaked", "operator")
        yield run


def test_no_route_serves_a_revoked_operator_after_a_pause_or_a_restart(run):
    run.wait_for_status("leaked", 200)
    run.cluster.kill(leader := run.client.get_status().leader, signal.SIGSTOP)
    run.client.revoke("leaked")
    run.cluster.kill(leader, signal.SIGCONT)
    run.check_routes("leaked", sorted(COORDINATOR_NAMES, key=leader.__ne__))
    run.stop_coordinators()
    run.start_coordinators()
    run.wait_for_status("valid", 200)
    run.check_routes("leaked")


@pytest.mark.parametrize("accept_data_loss", [False, True])
def test_restore_lifts_no_revocation_that_the_authority_lacks(run, accept_data_loss):
    run.enroll_name("worker", "worker")
    run.back_up_disks()
    run.client.revoke("leaked")
    run.client.revoke("worker")
    wait_until(lambda: run.count_copies('"revoked_name","worker"') == 3)
    run.stop_coordinators()
    run.restore_disks()
    if not accept_data_loss:
        run.delete_positions()
    run.start_coordinators(accept_data_loss=accept_data_loss)
    run.wait_for_status("valid", 428)
    run.merge_authority()
    run.wait_for_status("valid", 200)
    run.check_routes("leaked")
    wait_until(lambda: run.client.get_ledger().revoked == ("leaked", "worker"))
    for name in COORDINATOR_NAMES:
        wait_until(lambda name=name: run.is_worker_dismissed("worker", name))


def test_restore_without_accept_data_loss_keeps_a_replaced_key_invalid(run):
    run.enroll_name("worker", "worker")
    run.back_up_disks()
    AuthorityClient(Authority.load(run.cluster.run.credentials), TIMEOUT_SECONDS).replace_key(
        "worker", 1
    )
    wait_until(lambda: run.count_copies("replaced_key") == 3)
    run.stop_coordinators()
    run.restore_disks()
    run.delete_positions()
    run.start_coordinators()
    run.merge_authority()
    assert run.is_worker_dismissed("worker", run.client.get_status().leader)


def test_leader_stores_a_revocation_that_only_a_follower_has_copied(run):
    run.wait_for_status("leaked", 200)
    follower = min(set(COORDINATOR_NAMES) - {run.client.get_status().leader})
    cluster_id = run.load_credentials("valid").cluster.cluster_id
    run.cluster.kill(follower)
    directory = run.cluster.get_credentials_directory(follower)
    (directory / f"revoked-{cluster_id}.txt").write_text("leaked\n")
    run.cluster.start_node(follower)
    run.wait_for_status("leaked", 403)
    wait_until(lambda: run.client.get_ledger().revoked == ("leaked",))
