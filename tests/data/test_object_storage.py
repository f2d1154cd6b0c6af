"""Tables, datasets and exports on a real S3-compatible server behind a link with latency.

Needs `weed` (SeaweedFS; for example from conda-forge) on PATH.
"""

import json
import os
import shutil
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress

import fsspec
import numpy as np
import pytest
from data.data_fixtures import (
    build_rows,
    create_spec,
    export_model,
    open_task,
    read_csv,
    run_command,
    write_table,
)
from data.test_commits import append_day, check_concurrent_appends
from data.test_replaced_responses import check_replaced_responses, serve_fault_proxy

from gradcode.dataset.reader import find_dataset, read_pointer
from gradcode.errors import InputError
from gradcode.nodes.ports import reserve_ports
from gradcode.stores.blobs import open_input_reader

pytestmark = [
    pytest.mark.long,
    pytest.mark.skipif(not shutil.which("weed"), reason="weed (SeaweedFS) is not on PATH"),
]
LATENCY_SECONDS = 0.03
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"


class DelayingProxy(socketserver.ThreadingTCPServer):
    """Forwards connections to upstream_port, delays each request and counts the GETs."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, upstream_port):
        super().__init__(("127.0.0.1", 0), None)
        self.upstream_port = upstream_port
        self.get_count = 0

    def finish_request(self, request, client_address):
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.upstream_port)) as peer:
            threading.Thread(target=self._forward, args=(peer, request), daemon=True).start()
            self._forward(request, peer)

    def _forward(self, source, destination):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError):
            while data := source.recv(1 << 20):
                if data.startswith((b"GET /", b"PUT /", b"HEAD /", b"POST /")):
                    self.get_count += data.startswith(b"GET")
                    time.sleep(LATENCY_SECONDS)
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)


def wait_until_writable(process):
    while process.poll() is None:
        with suppress(OSError):
            filesystem = fsspec.filesystem("s3")
            filesystem.makedirs("freight", exist_ok=True)
            filesystem.pipe_file("freight/probe", b"1")
            return
        time.sleep(0.1)
    pytest.fail(f"weed exited with status {process.returncode}")


@pytest.fixture(scope="module")
def proxy(tmp_path_factory):
    directory = tmp_path_factory.mktemp("s3")
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [f"{a}.port{b}" for a in ("s3", "master", "volume", "filer") for b in ("", ".grpc")]
    command = ["weed", "server", "-ip=127.0.0.1", "-dir=.", "-s3", "-s3.config=s3.json"]
    command += ["-s3.port.iceberg=0", "-master.peers=none", "-master.volumeSizeLimitMB=256"]
    command += ["-volume.max=32", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]
    with ExitStack() as stack:
        ports = dict(zip(names, stack.enter_context(reserve_ports()), strict=False))
        command += [f"-{name}={port}" for name, port in ports.items()]
        log = stack.enter_context((directory / "weed.log").open("wb"))
        process = stack.enter_context(subprocess.Popen(command, cwd=directory, stderr=log))
        stack.callback(process.send_signal, signal.SIGKILL)
        server = stack.enter_context(DelayingProxy(ports["s3.port"]))
        threading.Thread(target=server.serve_forever).start()
        stack.callback(server.shutdown)
        environment = stack.enter_context(pytest.MonkeyPatch.context())
        for name, value in {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_address[1]}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_EC2_METADATA_DISABLED": "true",
        }.items():
            environment.setenv(name, value)
        stack.callback(fsspec.get_filesystem_class("s3").clear_instance_cache)
        wait_until_port_accepts(process, ports["s3.port"])
        wait_until_writable(process)
        yield server


def wait_until_port_accepts(process, port):
    while process.poll() is None:
        with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.1)


def prepare_remote_dataset(directory, name):
    table = directory / "history.parquet"
    run_command("generate", table, "--series", 10_000)
    fsspec.filesystem("s3").put_file(table, f"freight/{name}-tables/history.parquet")
    run_command("prepare", f"s3://freight/{name}-tables", f"s3://freight/{name}")
    return table


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the pooled baseline's sample spans every group"
)
def test_new_job_reads_few_blobs(proxy, tmp_path):
    prepare_remote_dataset(tmp_path, "sampled")
    proxy.get_count = 0
    create_spec(tmp_path / "remote", "s3://freight/sampled")
    assert proxy.get_count <= 50


def test_training_reads_blocks_lazily_and_matches_local_data(proxy, tmp_path):
    table = prepare_remote_dataset(tmp_path, "dataset")
    options = {"shard_count": 2, "training": {"batch_size": 1024}}
    local_spec = create_spec(tmp_path / "local", table, **options)
    proxy.get_count = 0
    create_spec(tmp_path / "unpooled", "s3://freight/dataset", revision=6, **options)
    assert proxy.get_count <= 50  # A sample of the panels gives the size of the table.
    spec = create_spec(tmp_path / "remote", "s3://freight/dataset", **options)
    run_command("prepare", table, dataset := tmp_path / "dataset")
    assert spec.inputs.manifest == create_spec(tmp_path / "job", dataset, **options).inputs.manifest
    proxy.get_count = 0
    task, local_task = open_task(spec), open_task(local_spec)
    assert proxy.get_count <= 4
    durations = []
    for version in range(1, 21):
        task = open_task(spec)  # With empty caches.
        proxy.get_count, start = 0, time.perf_counter()
        batch = task.load_batch(version, 0)
        durations.append(time.perf_counter() - start)
        assert proxy.get_count <= 32  # Of about 600 blobs.
        np.testing.assert_array_equal(batch.features, local_task.load_batch(version, 0).features)
    print(f"load_batch: median {np.median(durations):.3f} s, max {max(durations):.3f} s")

    export_model(spec, tmp_path / "model")
    fsspec.filesystem("s3").put(str(tmp_path / "model"), "freight/model", recursive=True)
    run_command("predict", tmp_path / "model", "--data", table, "--output", tmp_path / "a.csv")
    remote_arguments = ("s3://freight/model", "--data", "s3://freight/dataset")
    run_command("predict", *remote_arguments, "--output", tmp_path / "b.csv")
    assert read_csv(tmp_path / "a.csv") == read_csv(tmp_path / "b.csv")


def test_append_prune_and_damage(proxy, tmp_path):
    location, filesystem = "s3://freight/small", fsspec.filesystem("s3")
    for seed, options in enumerate([(), ("--append", "--prune")]):
        run_command("generate", tmp_path / "history.csv", "--series", 70, "--seed", seed)
        filesystem.put_file(tmp_path / "history.csv", "freight/history.csv")
        run_command("prepare", "s3://freight/history.csv", location, *options)
    digests = find_dataset(location).list_blobs()
    names = [path.rpartition("/")[2] for path in filesystem.ls(f"{location}/blobs", refresh=True)]
    assert sorted(names) == sorted([*digests, *read_pointer(location).time_summary])

    read_blob = open_input_reader(create_spec(tmp_path, location).inputs)
    filesystem.pipe_file(f"{location}/blobs/{digests[-1]}", b"changed")
    with pytest.raises(OSError, match="does not match its digest"):
        read_blob(digests[-1])
    with pytest.raises(FileNotFoundError):
        read_blob("0" * 64)
    with pytest.raises(InputError, match="does not exist"):
        create_spec(tmp_path, "s3://freight/absent.csv")


def test_commit_is_conditional(proxy, tmp_path, monkeypatch):
    location = "s3://freight/concurrent"
    run_command("prepare", write_table(tmp_path / "old.csv", build_rows()), location)
    check_concurrent_appends(tmp_path, monkeypatch, location)
    for stage in ("--scan=1/1", "--write=1/1", "--commit=1"):
        append_day(tmp_path, location, "e", stage)
    assert find_dataset(location).list_series_ids() == list("abcde")


@pytest.mark.parametrize("fault", ["cached", "truncated", 202, 204, 206, 303, 304])
def test_append_survives_the_replacement_of_any_response(proxy, tmp_path, monkeypatch, fault):
    other_client = fsspec.filesystem("s3", skip_instance_cache=True)
    monkeypatch.setattr(sys.modules[__name__], "LATENCY_SECONDS", 0)
    with serve_fault_proxy(proxy.upstream_port) as fault_proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", fault_proxy.url)
        monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
        other_client.clear_instance_cache()
        try:
            check_replaced_responses(
                tmp_path, fault_proxy, f"s3://freight/{fault}", fault, is_table_remote=fault == 206
            )
        finally:
            other_client.clear_instance_cache()


def test_one_process_reads_the_files_that_another_adds_or_replaces(proxy, tmp_path):
    other_client = fsspec.filesystem("s3", skip_instance_cache=True)
    for name, day_count, expected_count in (("a", 10, 10), ("b", 10, 20), ("a", 30, 40)):
        table = write_table(tmp_path / "table.csv", build_rows(name, range(day_count)))
        other_client.put_file(table, f"freight/growing/{name}.csv")
        run_command("prepare", "s3://freight/growing", tmp_path / "out")
        assert find_dataset(str(tmp_path / "out")).manifest.target_count == expected_count
    other_client.put_file(table, "freight/sibling/a.csv")
    run_command("prepare", "s3://freight/sibling", tmp_path / "out")
