"""Starts each machine's node, and records the machine's load."""

import csv
import json
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil

from gradcode.pki.authority import Authority

GRADCODE = (sys.executable, "-m", "gradcode")
SAMPLE_SECONDS = 2


class Machine(NamedTuple):
    name: str
    site: str
    host: str

    @property
    def is_coordinator(self):
        return self.name.startswith("coordinator-")


def read_machines(path):
    """Each row has a name (coordinator-0 to -2, or worker-N), a site and a host."""
    with open(path, newline="") as file:
        return [Machine(*row) for row in csv.reader(file)]


def create_credentials(machines, directory, port):
    coordinators = sorted(machine for machine in machines if machine.is_coordinator)
    options = [f"--coordinator={item.site}={item.host}:{port}" for item in coordinators]
    subprocess.run([*GRADCODE, "init", directory, *options], check=True)
    authority = Authority.load(directory)
    for name, site, host in set(machines) - set(coordinators):
        authority.enroll(name, "worker", site, host, directory / name)


def run_node(machine, credentials, options, load_path):
    """Run the node until it exits, and append a sample to load_path every SAMPLE_SECONDS."""
    role = "coordinator" if machine.is_coordinator else "worker"
    command = [*GRADCODE, role, str(credentials / machine.name), *options]
    node = psutil.Popen(command)
    with Path(load_path).open("a", buffering=1) as file:
        psutil.cpu_times_percent()
        while node.poll() is None:
            time.sleep(SAMPLE_SECONDS)
            with suppress(psutil.Error):  # A process has just exited.
                print(json.dumps(sample_load(role, node)), file=file)
    return node.returncode


def sample_load(role, node):
    cpu = psutil.cpu_times_percent()
    size = sum(process.memory_info().rss for process in (node, *node.children(recursive=True)))
    busy_percent = 100 - cpu.idle - cpu.iowait - cpu.steal
    return [round(time.time()), role, round(busy_percent), round(cpu.steal), size >> 20]
