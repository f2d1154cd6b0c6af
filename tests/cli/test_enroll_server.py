"""`enroll-server` under the soft limit on open files that systemd gives a service."""

import socket
import subprocess
from contextlib import ExitStack

from cli.cli_fixtures import create_command, wait_until
from polling import is_listening

from gradcode.client.https import HttpsServer
from gradcode.enrollment.messages import PUBLIC_FILES_PATH, SERVER_NAME
from gradcode.nodes.ports import LOOPBACK, reserve_ports
from gradcode.pki.credentials import Credentials

SOFT_LIMIT = 64


def test_server_answers_beyond_its_soft_limit_on_open_files(tmp_path, call_main):
    with reserve_ports() as ports, ExitStack() as stack:
        addresses = (f"--coordinator=east={LOOPBACK}:{port}" for port in ports[:18:6])
        call_main("init", tmp_path, *addresses)
        options = [f"--cluster={tmp_path}", f"--listen-host={LOOPBACK}", f"--port={ports[18]}"]
        command = ["prlimit", f"--nofile={SOFT_LIMIT}:", *create_command("enroll-server", *options)]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: is_listening(ports[18]))
        for _ in range(SOFT_LIMIT):
            stack.enter_context(socket.create_connection((LOOPBACK, ports[18])))
        context = Credentials.load(tmp_path / "operator").client_context
        server = HttpsServer((LOOPBACK, ports[18]), context, SERVER_NAME)
        assert server.send_request("GET", PUBLIC_FILES_PATH, None, 60)[0].status == 200
