"""`enroll-server` as a process, with a soft limit on open files as under systemd."""

import socket
import subprocess
from contextlib import ExitStack, contextmanager
from unittest.mock import Mock

from cli.cli_fixtures import create_command, wait_until
from polling import is_listening

from gradcode import Client
from gradcode.client.https import HttpsServer
from gradcode.enrollment.messages import PUBLIC_FILES_PATH, SERVER_NAME
from gradcode.nodes.ports import LOOPBACK, reserve_ports
from gradcode.pki.authority import MERGE_LOCK_DIRECTORY
from gradcode.pki.credentials import Credentials
from gradcode.pki.files import is_directory_locked

SOFT_LIMIT = 64


@contextmanager
def run_server(tmp_path, call_main):
    with reserve_ports() as ports, ExitStack() as stack:
        addresses = (f"--coordinator=east={LOOPBACK}:{port}" for port in ports[:18:6])
        call_main("init", tmp_path, *addresses)
        options = [f"--cluster={tmp_path}", f"--listen-host={LOOPBACK}", f"--port={ports[18]}"]
        command = ["prlimit", f"--nofile={SOFT_LIMIT}:", *create_command("enroll-server", *options)]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: is_listening(ports[18]))
        yield ports[18]


def test_client_leaves_the_merge_to_a_running_server(tmp_path, call_main, monkeypatch):
    monkeypatch.setattr(Client, "_merge_revocations", merge := Mock())
    with run_server(tmp_path, call_main):
        wait_until(lambda: is_directory_locked(tmp_path / "authority" / MERGE_LOCK_DIRECTORY))
        Client(tmp_path)._handle_first_reply()
        assert not merge.called
    Client(tmp_path)._handle_first_reply()
    assert merge.called


def test_server_answers_beyond_its_soft_limit_on_open_files(tmp_path, call_main):
    with run_server(tmp_path, call_main) as port, ExitStack() as stack:
        for _ in range(SOFT_LIMIT):
            stack.enter_context(socket.create_connection((LOOPBACK, port)))
        context = Credentials.load(tmp_path / "operator").client_context
        server = HttpsServer((LOOPBACK, port), context, SERVER_NAME)
        assert server.send_request("GET", PUBLIC_FILES_PATH, None, 60)[0].status == 200
