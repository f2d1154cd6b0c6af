"""The commands of docs/deployment.md, with one process in place of each machine."""

import json
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from cli.cli_fixtures import WORKER_COUNT, read_json, run_command, start_command, wait_until
from polling import is_listening

from gradcode import Client
from gradcode.cli.main import main
from gradcode.client.https import HttpsServer
from gradcode.client.remote import RemoteCluster
from gradcode.common.hashing import compute_digest
from gradcode.errors import GradcodeError
from gradcode.job_file import load_job_config
from gradcode.nodes.ports import LOOPBACK, reserve_ports
from gradcode.pki.credentials import Credentials
from gradcode.schema.ledger import LEADER_HEADER

LISTEN_OPTION = f"--listen-host={LOOPBACK}"


def count_workers(client):
    nodes = client.get_status().nodes
    return sum(node.role == "worker" and node.state != "gone" for node in nodes)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    option = f"--cluster={directory}"
    with ExitStack() as stack:
        ports = stack.enter_context(reserve_ports())
        addresses = [f"--coordinator=east={LOOPBACK}:{port}" for port in ports[:18:6]]
        assert main(["init", str(directory), *addresses]) == 0
        names = [f"worker-{index}" for index in range(WORKER_COUNT)]
        assert main(["enroll", *names, "--site=east", option]) == 0
        for index in range(3):
            options = [f"--data-dir={directory}/data-{index}", "--bootstrap", LISTEN_OPTION]
            credentials = directory / f"coordinator-{index}"
            stack.enter_context(start_command("coordinator", credentials, "--threads=1", *options))
        for name in names:
            stack.enter_context(start_command("worker", directory / name, "--threads=1"))
        client = Client(directory, timeout=120)
        wait_until(lambda: count_workers(client) == WORKER_COUNT)
        yield SimpleNamespace(directory=directory, option=option, client=client, port=ports[18])


def request_status(credentials, address):
    endpoint, context = (address.host, address.api_port), credentials.client_context
    return HttpsServer(endpoint, context, address.name).send_request("GET", "/v1/status", None, 60)[
        0
    ]


def test_nodes_outlive_jobs(cluster, job_file, tmp_path, call_main):
    client = cluster.client
    submit = ["submit", job_file, cluster.option]
    call_main(*submit, "--steps=3", "--wait", "--output-dir", tmp_path)
    summary = read_json(tmp_path / "summary.json")
    assert (summary["saved_version"], summary["worker_count"]) == (3, WORKER_COUNT)
    assert (tmp_path / "report.html").exists()
    call_main(*submit, "--steps=5", "--wait", "--resume")
    assert client.get_latest_version(summary["job_id"]).version == 5

    job = client.submit(load_job_config(job_file, ["training.steps=100000"]))
    assert next(client.watch_versions(first=3)).model_digest == summary["model_digest"]
    assert job.spec.job_id in call_main(*submit, expected_status=2).err
    assert "stopped" in call_main("stop", cluster.option).out
    assert list(client.watch_versions()) == client.list_versions()

    export = ["--output-dir", tmp_path / "again", "--job", summary["job_id"], "--version=3"]
    exported = json.loads(call_main("export", cluster.directory, "--json", *export).out)
    assert exported["model_digest"] == summary["model_digest"]
    leader_data = cluster.directory / client.get_status().leader.replace("coordinator", "data")
    call_main("replay", leader_data, "--job", summary["job_id"])


def test_only_missing_blobs_are_uploaded(cluster):
    """storage/test_missing_blobs.py covers corrupt copies, which the scrubber may repair here."""
    blobs = {compute_digest(data): data for data in (b"a", b"b", b"c", b"d")}
    digests, client = list(blobs), cluster.client
    assert client.store_missing_blobs(digests[:3], blobs.get) == 3
    assert client.store_missing_blobs(digests, blobs.get) == 1
    remote = RemoteCluster(cluster.directory / "operator")
    wait_until(lambda: list(remote.list_stored_blobs(digests).values()) == [set(digests)] * 3)
    assert client.store_missing_blobs(digests, blobs.get) == 0
    assert {digest: client.read_blob(digest) for digest in digests} == blobs


def test_followers_name_the_leader(cluster):
    credentials = Credentials.load(cluster.directory / "operator")

    def do_responses_agree():
        leader = cluster.client.get_status().leader
        responses = [request_status(credentials, item) for item in credentials.cluster.coordinators]
        actual = sorted((item.status, item.getheader(LEADER_HEADER, "")) for item in responses)
        return actual == [(200, ""), (421, leader), (421, leader)]

    wait_until(do_responses_agree)


@pytest.mark.parametrize("name", ["worker-0", "coordinator-0"])
def test_api_refuses_other_roles(cluster, name):
    credentials = Credentials.load(cluster.directory / name)
    statuses = [
        request_status(credentials, item).status for item in credentials.cluster.coordinators
    ]
    assert statuses == [403] * 3


def test_api_refuses_a_revoked_operator(cluster, call_main):
    call_main("enroll", "analyst", "--role=operator", cluster.option)
    analyst = Client(cluster.directory / "analyst")
    assert analyst.get_status().leader
    assert "analist" in call_main("revoke", "analist", cluster.option, expected_status=2).err
    call_main("revoke", "analyst", cluster.option)
    with pytest.raises(GradcodeError, match="revoked"):
        analyst.get_status()
    enroll = ["enroll", "analyst", "--role=operator", cluster.option]
    assert "is revoked" in call_main(*enroll, expected_status=2).err
    (cluster.directory / "authority" / "revocations.jsonl").unlink()
    assert "is revoked" in call_main(*enroll, expected_status=2).err


def test_machine_enrolls_with_a_token_until_it_is_revoked(cluster, tmp_path, call_main):
    options = [f"--server={LOOPBACK}:{cluster.port}", "--site=east", "--count=1", cluster.option]
    (tmp_path / "token").write_text(call_main("token", *options).out)
    shared_options = ["--count=2", "--per-address=2"]
    cluster_config = (cluster.directory / "operator" / "cluster.toml").read_text()
    enroll = ["enroll", "--token", tmp_path / "token", "--output-dir"]
    with start_command("enroll-server", cluster.option, LISTEN_OPTION, f"--port={cluster.port}"):
        wait_until(lambda: is_listening(cluster.port))
        assert "worker-127-0-0-1" in call_main(*enroll, tmp_path / "first").out
        assert (tmp_path / "first").stat().st_mode & 0o777 == 0o700
        (tmp_path / "first").chmod(0o755)
        (tmp_path / "first" / "cluster.toml").write_text(cluster_config.replace("east", "old"))
        call_main(*enroll, tmp_path / "first")
        assert (tmp_path / "first").stat().st_mode & 0o777 == 0o700
        assert (tmp_path / "first" / "cluster.toml").read_text() == cluster_config

        (tmp_path / "shared").write_text(call_main("token", *options, *shared_options).out)
        for name in ("a", "b"):
            call_main("enroll", "--token", tmp_path / "shared", "--output-dir", tmp_path / name)
        first, second = (Credentials.load(tmp_path / name).identity for name in ("a", "b"))
        assert first.name != second.name and first.host == second.host

        call_main(*enroll, tmp_path / "reinstalled")
        assert "replaced" in run_command("worker", tmp_path / "first", expected_status=1).stderr
        with start_command("worker", tmp_path / "reinstalled"):
            wait_until(lambda: count_workers(cluster.client) == WORKER_COUNT + 1)
            call_main("revoke", "worker-127-0-0-1", cluster.option)
        assert "revoked" in call_main(*enroll, tmp_path / "second", expected_status=2).err
    call_main(*enroll, tmp_path / "first")  # Existing credentials need no server.


def test_enrolling_a_name_again_dismisses_its_old_key(cluster, tmp_path, call_main):
    for name in ("old", "new"):
        call_main("enroll", "twice", "--site=east", "--output-dir", tmp_path / name, cluster.option)
    assert "replaced" in run_command("worker", tmp_path / "old", expected_status=1).stderr


def test_node_command_refuses_credentials_of_another_role(cluster):
    result = run_command("relay", cluster.directory / "worker-0", expected_status=2)
    assert "role is worker, not relay" in result.stderr


def test_failed_gate_exits_3_still_exports_and_is_stored(cluster, job_file, tmp_path, call_main):
    settings = ["--set=training.quality_gate=true", "--set=training.learning_rate=1"]
    options = [cluster.option, "--steps=3", "--wait", "--output-dir", tmp_path, *settings]
    call_main("submit", job_file, *options, expected_status=3)
    verdict = read_json(tmp_path / "model" / "provenance.json")["quality_gate"]
    assert verdict["result"] == read_json(tmp_path / "summary.json")["quality_gate"] == "failed"
    wait_until(lambda: cluster.client.get_status().quality_gate is not None)
    assert cluster.client.get_ledger().job.quality_gate.reason == verdict["reason"]
