"""Workers that join late, are revoked, are incompatible or send oversized frames."""

import socket
from contextlib import suppress

import psutil
import pytest
from cluster.cluster_fixtures import SMALL_CODE

from gradcode.pki.credentials import Credentials
from gradcode.transport.frames import PREFIX, FrameLimits

long = pytest.mark.long
MIB = 1 << 20

MAX_PATH_LENGTH = 12  # The updates that a join may need after its snapshot.


def test_revoked_and_incompatible_workers_are_dismissed_but_not_called_liars(start_job):
    fault = {"kind": "incompatible", "workers": ["worker-0"]}
    job = start_job(fault, workers=6, settings=SMALL_CODE)
    assert "different bits" in job.wait_for_state("worker-0", "incompatible").detail
    job.cluster.wait_for_exit("worker-0")
    assert "incompatible" in job.read_log("worker-0")
    job.cluster.add_worker()
    job.wait_for_version(3)
    job.client.revoke("worker-1")
    job.cluster.wait_for_exit("worker-1")
    job.cluster.start_node("worker-1")
    job.cluster.wait_for_exit("worker-1")
    assert job.read_log("worker-1").count("this worker is revoked") >= 2
    job.wait_for_more_versions()
    assert job.finish()[-1].metrics.worker_count <= 5


@long
def test_groups_follow_a_fleet_that_grows_and_shrinks(start_job):
    def wait_for_groups(expected):
        job.wait_until(lambda s: {n.group for n in s.nodes if n.state != "gone"} == expected)
        job.wait_for_more_versions()

    job = start_job(workers=4, settings=SMALL_CODE | {"coding.group_size": 4, "coding.shards": 6})
    wait_for_groups({0})
    names = [job.cluster.add_worker() for _ in range(4)]
    wait_for_groups({0, 1})
    for name in names:
        job.cluster.kill(name)
    wait_for_groups({0})
    job.finish()


@long
def test_100_workers_join_at_once(start_job):
    job = start_job(workers=16)
    leader = psutil.Process(job.cluster.get_pid(job.wait_for_version(10).leader))
    initial_bytes = leader.memory_info().rss
    for _ in range(100):
        job.cluster.add_worker()
    samples = []

    def have_all_joined(status):
        samples.append(leader.memory_info().rss)
        return sum(node.state in ("active", "slow", "probation") for node in status.nodes) == 116

    job.wait_until(have_all_joined)
    job.wait_for_more_versions()
    # Less than one copy of the weights for each new worker.
    assert max(samples) - initial_bytes < 100 * 4 * job.spec.inputs.parameter_count
    job.finish()


@long
def test_late_replacement_downloads_no_history_and_shows_its_phase(start_job, tmp_path):
    gate_file = tmp_path / "gate"
    job = start_job(
        {"kind": "faulty_relay", "step": 200, "count": 1, "behavior": "withhold_downloads"},
        workers=4,
        relays=1,
        settings=SMALL_CODE,
        arguments={"gate_file": str(gate_file)},
        preload_modules=["cluster.preload_sync_gate"],
    )
    job.wait_for_version(200)
    gate_file.touch()
    name = job.cluster.add_worker()
    job.wait_for_state(name, "joining")
    process = psutil.Process(job.cluster.get_pid(name))
    first_version, initial_bytes = job.client.get_status().saved_version, process.io_counters()
    sync_gate_file = gate_file.rename(job.cluster.directory / "sync-gate")
    job.wait_for_state(name, "syncing")
    sync_gate_file.unlink()
    job.wait_for_state(name, "active")
    read_bytes = process.io_counters().read_chars - initial_bytes.read_chars
    update_count = job.client.get_status().saved_version - first_version + 2 * MAX_PATH_LENGTH
    parameter_count = job.spec.inputs.parameter_count
    assert update_count < 200
    assert 4 * parameter_count < read_bytes < (8 + 0.6 * update_count) * parameter_count + MIB
    job.finish()


@long
def test_model_larger_than_the_frame_limit_is_sent_in_chunks(start_job):
    job = start_job(workers=4, settings=SMALL_CODE | {"model.parameters": 36_000_000})
    assert 4 * job.spec.inputs.parameter_count > 2 * FrameLimits().max_payload_size
    job.wait_for_version(2)
    job.wait_for_state(job.cluster.add_worker(), "active")
    job.wait_for_more_versions(2)
    job.finish()


@pytest.mark.long
def test_frame_that_claims_a_huge_length_closes_the_connection(start_job):
    job = start_job(workers=5, settings=SMALL_CODE)
    leader_name = job.wait_for_version(3).leader
    job.cluster.kill("worker-0")
    credentials = Credentials.load(job.cluster.get_credentials_directory("worker-0"))
    address = credentials.cluster.get_coordinator(leader_name)
    leader = psutil.Process(job.cluster.get_pid(leader_name))
    initial_bytes = leader.memory_info().vms
    for sizes in [(1, 2**32 - 1), (2**32 - 1, 0)]:
        with (
            socket.create_connection((address.host, address.node_port), timeout=30) as plain,
            credentials.create_client_context().wrap_socket(
                plain, server_hostname=leader_name
            ) as connection,
            suppress(ConnectionResetError),
        ):
            connection.sendall(PREFIX.pack(*sizes) + b"\x90")
            while connection.recv(4096):
                pass
    assert leader.memory_info().vms - initial_bytes < 1024 * MIB
    assert job.wait_for_more_versions().leader == leader_name
    job.finish()
