"""The choice of the etcd executable, and the report of its crashes."""

import os
import subprocess
import sys

import pytest
from storage.replica_cluster import ALL, wait_until

from gradcode.errors import GradcodeError, InputError
from gradcode.storage.etcd_binary import PINNED_VERSION, find_etcd


def write_fake_etcd(path, version_output, body="exit 1"):
    path.write_text(f'#!/bin/sh\n[ "$1" = --version ] && echo "{version_output}" && exit\n{body}\n')
    path.chmod(0o755)
    return str(path)


@pytest.mark.parametrize(
    "version", ["3.3.27", "3.4.15", "3.5.0", "3.5.2", "3.5.5", "3.6.0", "3.10.1", "unknown"]
)
def test_unsupported_version_is_refused(tmp_path, version):
    with pytest.raises(InputError, match=version):
        find_etcd(write_fake_etcd(tmp_path / "etcd", f"etcd Version: {version}"))


@pytest.mark.xfail(strict=True, raises=InputError, reason="no test has run with etcd 3.6")
def test_current_release_series_is_accepted(tmp_path):
    assert find_etcd(write_fake_etcd(tmp_path / "etcd", "etcd Version: 3.6.15")).name == "etcd"


def test_only_a_supported_version_on_path_is_preferred_to_the_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "etcd"))  # Not a directory.
    write_fake_etcd(tmp_path / "etcd", "etcd Version: 3.5.21")
    assert find_etcd(None) == tmp_path / "etcd"
    write_fake_etcd(tmp_path / "etcd", "etcd Version: 3.3.0")
    with pytest.raises(GradcodeError, match="XDG_CACHE_HOME"):
        find_etcd(None)


@pytest.mark.long
def test_installation_writes_only_to_the_cache_directory_of_gradcode(tmp_path):
    code = "from gradcode.storage.etcd_binary import find_etcd; print(find_etcd(None))"
    environment = os.environ | {"PATH": "", "HOME": str(tmp_path), "XDG_CACHE_HOME": str(tmp_path)}
    executable = subprocess.check_output([sys.executable, "-c", code], env=environment, text=True)
    assert os.listdir(tmp_path) == ["gradcode"]
    assert PINNED_VERSION in subprocess.check_output([executable.strip(), "--version"], text=True)


async def test_state_explains_a_crash_loop(cluster, tmp_path):
    body = f'exec {find_etcd(None)} "$@" --cert-file={tmp_path}/absent.pem'
    etcd_path = write_fake_etcd(tmp_path / "etcd", "etcd Version: 3.5.6", body)
    for index in ALL:
        cluster.replicas[index] = cluster.create_replica(index, True, etcd_path=etcd_path)
        await cluster[index].start()
    await wait_until(lambda: "absent.pem: no such file" in cluster[0].state)
    assert "etcd exited with status 1" in cluster[0].state
    assert "etcd.log" in cluster[0].state


@pytest.mark.long
async def test_replica_with_an_older_etcd_makes_its_peers_found_a_new_cluster(cluster, monkeypatch):
    await cluster.bootstrap()
    generation = cluster.get_state(0).generation
    monkeypatch.setattr("gradcode.storage.membership.read_version", lambda _: "2.9.0")
    await cluster.replace_disk(2)
    await wait_until(lambda: len({cluster.get_state(index).generation for index in ALL}) == 1)
    assert cluster.get_state(0).generation != generation
    await cluster.append(await cluster[2].campaign())
    await cluster.check_saved_entries(2)
