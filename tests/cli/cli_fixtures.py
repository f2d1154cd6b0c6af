"""Functions that run the command as a user does."""

import json
import subprocess
import sys
import time
from contextlib import contextmanager

import psutil

SMALL_JOB = """
[model]
parameters = 20000
[training]
batch_size = 64
[coding]
max_stragglers = 1
max_liars = 1
[storage]
snapshot_interval = 4
"""
WORKER_COUNT = 4


def create_command(*arguments):
    return [sys.executable, "-m", "gradcode", *map(str, arguments)]


def run_command(*arguments, expected_status=0):
    result = subprocess.run(create_command(*arguments), capture_output=True, text=True)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


@contextmanager
def start_command(*arguments):
    with subprocess.Popen(create_command(*arguments)) as process:
        try:
            yield process
        finally:
            process.kill()


def read_json(path):
    return json.loads(path.read_text())


def wait_until(condition, timeout=120):
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.02)
    return value


def has_exited(process):
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True
