"""Resource limits, IPv6 and the version."""

import errno
import os
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest
from cli.cli_fixtures import WORKER_COUNT, create_command, start_command, wait_until
from polling import is_listening

import gradcode
from gradcode import Client
from gradcode.common import limits
from gradcode.nodes.ports import reserve_ports
from gradcode.storage.mark import MarkFile

GB = 10**9
VERSION_2 = {
    "cgroup": "0::/pod/container\n",
    "mountinfo": "1 0 0:1 / ROOT/v2 rw shared:4 - cgroup2 cgroup2 rw\n",
    "v2/pod/container/cpu.max": "max 100000\n",
    "v2/pod/container/memory.max": "max\n",
    "v2/pod/container/memory.current": f"{GB}\n",
    "v2/pod/container/memory.stat": "anon 1\n",
    "v2/pod/cpu.max": "250000 100000\n",
    "v2/pod/memory.max": f"{8 * GB}\n",
    "v2/pod/memory.current": f"{7 * GB}\n",
    "v2/pod/memory.stat": f"file {5 * GB}\nactive_file {GB}\ninactive_file {3 * GB}\n",
}
VERSION_1 = {
    "cgroup": "4:memory:/docker/a\n2:cpu,cpuacct:/docker/a\n0::/\n",
    "mountinfo": "1 0 0:1 /docker/a ROOT/cpu ro - cgroup cgroup rw,cpu,cpuacct\n"
    "2 0 0:2 /docker/a ROOT/memory ro - cgroup cgroup rw,memory\n"
    "3 0 0:3 / /tmp rw - tmpfs  rw\n",
    "cpu/cpu.cfs_quota_us": "50000\n",
    "cpu/cpu.cfs_period_us": "100000\n",
    "memory/memory.limit_in_bytes": f"{4 * GB}\n",
    "memory/memory.usage_in_bytes": f"{3 * GB}\n",
    "memory/memory.stat": f"inactive_file 0\ntotal_inactive_file {GB}\n",
}
UNLIMITED = {"cpu/cpu.cfs_quota_us": "-1\n", "memory/memory.limit_in_bytes": f"{2**63 - 4096}\n"}


@pytest.mark.parametrize(
    ("files", "core_count", "memory_size"),
    [
        (VERSION_2, 3, 5 * GB),
        (VERSION_2 | {"v2/pod/container/memory.high": f"{3 * GB}\n"}, 3, 2 * GB),
        (VERSION_1, 1, 2 * GB),
        (VERSION_1 | UNLIMITED, 64, 500 * GB),
        ({"mountinfo": ""}, 64, 500 * GB),
    ],
)
def test_control_groups_limit_cores_and_memory(
    tmp_path, monkeypatch, files, core_count, memory_size
):
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text.replace("ROOT", str(tmp_path)))
    monkeypatch.setattr(limits, "PROCESS_DIRECTORY", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    monkeypatch.setattr("psutil.virtual_memory", lambda: SimpleNamespace(available=500 * GB))
    assert (limits.get_core_count(), limits.get_available_memory()) == (core_count, memory_size)


def raise_no_space(*_, **__):
    raise OSError(errno.ENOSPC, "No space left on device")


def test_full_shared_memory_is_named(job_file, tmp_path, monkeypatch, call_main):
    monkeypatch.setattr("multiprocessing.synchronize.SemLock.__init__", raise_no_space)
    output = call_main("prepare", job_file.with_name("history.csv"), tmp_path, expected_status=1)
    assert "No space left on device: '/dev/shm'" in output.err


def test_full_mark_directory_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "posix_fallocate", raise_no_space)
    with pytest.raises(OSError, match=f"No space left on device: '{tmp_path}/gradcode-"):
        MarkFile(tmp_path, "owner", tmp_path)
    assert not list(tmp_path.iterdir())


def test_version_depends_on_the_source_and_not_on_its_location(tmp_path, call_main):
    ignore = shutil.ignore_patterns("*.so", "__pycache__")
    shutil.copytree(Path(gradcode.__file__).parent, tmp_path / "gradcode", ignore=ignore)

    def read_version():
        command = [sys.executable, "-m", "gradcode", "--version"]
        return subprocess.check_output(command, cwd=tmp_path, text=True)

    expected = call_main("--version").out
    assert read_version() == expected
    with (tmp_path / "gradcode" / "_native" / "kernels.c").open("a") as file:
        file.write("\n")
    assert read_version() != expected


@pytest.mark.long
@pytest.mark.parametrize(
    ("limit", "cause"), [("-n 64", "file descriptor limit"), ("-v 4000000", "cannot allocate")]
)
def test_train_exits_if_a_limit_keeps_etcd_from_starting(job_file, tmp_path, limit, cause):
    command = create_command(
        "train", job_file, f"--workers={WORKER_COUNT}", "--output-dir", tmp_path
    )
    command = ["bash", "-c", f'ulimit {limit} && exec "$@"', "bash", *command]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1
    last_line = result.stderr.splitlines()[-1]
    assert f"`ulimit {limit}`" in last_line and cause in last_line


@pytest.mark.long
def test_cluster_with_ipv6_addresses_needs_no_listen_option(job_file, tmp_path, call_main):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("needs the IPv6 loopback address")
    option, names = (
        f"--cluster={tmp_path}",
        [f"worker-{index}" for index in range(WORKER_COUNT - 1)],
    )
    with ExitStack() as stack:
        ports = stack.enter_context(reserve_ports())
        call_main("init", tmp_path, *(f"--coordinator=east=[::1]:{port}" for port in ports[:18:6]))
        call_main("enroll", *names, "--site=east", option)
        for index in range(3):
            options = [f"--data-dir={tmp_path}/data-{index}", "--bootstrap", "--threads=1"]
            stack.enter_context(
                start_command("coordinator", tmp_path / f"coordinator-{index}", *options)
            )
        stack.enter_context(start_command("enroll-server", option, f"--port={ports[18]}"))
        client = Client(tmp_path, timeout=120)
        client.get_status()
        wait_until(lambda: is_listening(ports[18], "::1"))
        token_options = [
            f"--server=[::1]:{ports[18]}",
            "--site=east",
            "--count=1",
            "--network=::1/128",
        ]
        (tmp_path / "token").write_text(call_main("token", option, *token_options).out)
        call_main("enroll", "--token", tmp_path / "token", "--output-dir", tmp_path / "new")
        for name in [*names, "new"]:
            stack.enter_context(
                start_command("worker", tmp_path / name, "--threads=1", "--relay-port=0")
            )
        wait_until(
            lambda: sum(node.role == "relay" for node in client.get_status().nodes) == WORKER_COUNT
        )
        call_main("submit", job_file, option, "--steps=5", "--wait")
        assert client.get_latest_version().metrics.worker_count == WORKER_COUNT
