"""How updates and snapshots reach the workers."""

from collections import Counter
from dataclasses import replace
from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import (
    WITH_RELAYS,
    finish_simulation,
    list_probation_names,
    list_refusals,
    record_frames,
    record_offenses,
    run_schedule,
    run_until_planned,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.coordinator import COORDINATOR_NAMES

from gradcode.common.hashing import compute_digest, compute_short_digest
from gradcode.protocol.buffers import BlobCache
from gradcode.protocol.health.probation import Offense
from gradcode.protocol.messages import (
    LEADER,
    Blob,
    BlobRequest,
    SyncReply,
    SyncRequest,
    UpdateSlice,
)
from gradcode.protocol.relay.blobs import BlobServer
from gradcode.protocol.relay.core import RelayCore
from gradcode.protocol.worker.fetcher import MIN_LEADER_TIMEOUT_SECONDS, Fetcher
from gradcode.protocol.worker.weights import EARLY_FETCH_RELAY_COUNT
from gradcode.testing.faults import RelayFault

LONG_RUN = replace(WITH_RELAYS, segment_count=2, relay_count=2, step_count=40)


def test_without_faults_every_update_is_pushed_once_and_nothing_is_requested():
    simulation = Simulation(WITH_RELAYS)
    frames = record_frames(simulation)
    finish_simulation(simulation)
    pushes = [f for f in select_frames(frames, UpdateSlice) if f.message.version == 3]
    assert Counter(frame.receiver for frame in pushes) == (
        dict.fromkeys(WITH_RELAYS.relay_names, 1) | dict.fromkeys(WITH_RELAYS.worker_names, 4)
    )
    assert select_frames(frames, BlobRequest | SyncRequest) == []


@pytest.mark.parametrize("is_served", [True, False])
def test_a_joining_worker_gets_its_snapshot_from_workers_unless_they_send_other_bytes(is_served):
    simulation = Simulation(LONG_RUN)
    simulation.run_until_saved(20)
    for name in () if is_served else LONG_RUN.worker_names:
        worker = simulation.clients[name]
        worker.core.serve_snapshot = lambda relay, request, send=worker.send: send(
            relay, Blob(request.digests[0]), b"other"
        )
    frames, name = record_frames(simulation), simulation.add_worker().name
    commits = finish_simulation(simulation).history.commits
    (reply,) = select_frames(frames, SyncReply)
    assert (reply.receiver, bool(reply.message.snapshot_id)) == (name, True)
    digest = reply.message.snapshot_digests.hex()
    senders = {
        frame.sender for frame in select_frames(frames, Blob) if frame.message.digest == digest
    }
    assert senders.isdisjoint(COORDINATOR_NAMES) == is_served
    assert name in set().union(*commits[-1].signers)


@pytest.mark.parametrize(("version_count", "needs_snapshot"), [(5, False), (20, True)])
def test_a_worker_that_was_cut_off_needs_a_snapshot_only_after_many_versions(
    version_count, needs_snapshot
):
    simulation = Simulation(replace(LONG_RUN, step_count=version_count + 20))
    simulation.run_until_saved(2)
    worker, frames = simulation.clients["worker-0"], record_frames(simulation)
    worker.is_offline = True
    worker.drop_connections()
    simulation.run_until_saved(2 + version_count)
    worker.is_offline = False
    commits = finish_simulation(simulation).history.commits
    replies = [frame.message for frame in select_frames(frames, SyncReply)]
    assert [bool(reply.snapshot_id) for reply in replies] == [needs_snapshot]
    assert worker.name in set().union(*commits[-1].signers)


@pytest.mark.parametrize("behavior", ["withhold_downloads", "corrupt_downloads"])
def test_a_relay_that_spoils_its_updates_loses_its_duty_and_blames_no_worker(behavior):
    fault = RelayFault(step=2, relays=("relay-1",), behavior=behavior)
    simulation = run_schedule(replace(WITH_RELAYS, step_count=8, behaviors=(fault,)))
    assert (list_probation_names(simulation), list_refusals(simulation)) == (["relay-1"], [])


@pytest.mark.parametrize("is_withheld", [False, True])
def test_the_last_slice_is_fetched_early_and_only_a_withheld_push_is_penalized(
    monkeypatch, is_withheld
):
    monkeypatch.setattr("gradcode.protocol.worker.weights.MIN_LARGE_UPDATE_BYTES", 0)
    monkeypatch.setattr("gradcode.protocol.worker.weights.EARLY_FETCH_FRACTION", 1 / 8)
    monkeypatch.setattr("gradcode.protocol.worker.weights.GRACE_SLACKS", 1000)
    schedule = replace(WITH_RELAYS, segment_count=8, relay_count=8, shard_seconds=1.0)
    simulation = Simulation(schedule)
    run_until_planned(simulation, 2)
    relay, held_frames = simulation.clients["relay-1"], []
    send, offenses, frames = relay.send, record_offenses(simulation), record_frames(simulation)
    relay.send = lambda *f: held_frames.append(f) if isinstance(f[1], UpdateSlice) else send(*f)
    step = run_until_planned(simulation, 3)
    stores = [simulation.clients[name].core.store for name in schedule.worker_names]
    simulation.run_until(
        lambda: all(step.attempt.plan.context.parent_id in s.weights for s in stores)
    )
    requests = [f for f in select_frames(frames, BlobRequest) if f.sender in schedule.worker_names]
    assert len({frame.receiver for frame in requests}) == EARLY_FETCH_RELAY_COUNT
    assert step in simulation.leader.core.pipeline.steps and not step.attempt.event_counts["copies"]
    relay.send = send
    for frame in () if is_withheld else held_frames:
        send(*frame)
    finish_simulation(simulation)
    assert offenses == ({"relay-1": [Offense.LATE_UPDATE]} if is_withheld else {})


def test_cache_of_small_blobs_drops_the_least_recently_used_beyond_max_count():
    cache = BlobCache(capacity=1 << 20, max_count=2)
    for digest in "abac":
        cache.add_blob(digest, b"x")
    assert [digest for digest in "abc" if cache.get_blob(digest)] == ["a", "c"]


def test_a_relay_drops_fetched_slices_at_the_second_expiry_and_keeps_inputs():
    environment, replies = Mock(get_time=lambda: 0.0), []
    server = BlobServer(environment, [LEADER], Mock(), lambda *reply: replies.append(reply[2]))
    blobs = {compute_short_digest(b"slice").hex(): b"slice", compute_digest(b"input"): b"input"}
    for digest, data in blobs.items():
        server.handle_request("worker-0", BlobRequest((digest,)))
        server.handle_blob(Blob(digest), data, is_from_worker=False)
    for expected_replies in [b"slice", b"input"], [b"input"]:
        server.expire_downloads()
        replies.clear()
        server.handle_request("worker-0", BlobRequest(tuple(blobs)))
        assert replies == expected_replies


def test_a_joining_worker_asks_for_another_snapshot_once_the_leader_denies_a_piece():
    simulation = Simulation(LONG_RUN)
    simulation.run_until_saved(20)
    for name in LONG_RUN.worker_names:
        worker = simulation.clients[name]
        worker.core.serve_snapshot = lambda relay, request, send=worker.send: send(
            relay, Blob(request.digests[0], found=False)
        )
    frames, name = record_frames(simulation), simulation.add_worker().name
    simulation.run_until(lambda: frames and isinstance(frames[-1].message, SyncReply))
    simulation.leader.core.pipeline.weights._snapshots.clear()  # As after a failover.
    commits = finish_simulation(simulation).history.commits
    assert len(select_frames(frames, SyncReply)) == 2
    assert name in set().union(*commits[-1].signers)


def test_a_relay_queues_at_most_two_updates_for_a_stalled_worker():
    queue, environment = [], Mock()
    environment.send = lambda name, header, payload: queue.append(header)

    def cancel_frames(is_obsolete):
        queue[:] = [header for header in queue if not is_obsolete(header)]

    environment.cancel_frames = cancel_frames
    core = RelayCore(environment, LONG_RUN.create_spec(), lambda sites: ["worker-0"])
    for version in range(1, 10):
        core.push_update(UpdateSlice(version, ("site-0",)), b"slice")
    assert [header.version for header in queue] == [8, 9]


def test_a_relay_that_floods_a_worker_with_slices_displaces_only_its_own():
    simulation = Simulation(WITH_RELAYS)
    simulation.run_until_saved(1)
    store = simulation.clients["worker-0"].core.store
    update_size = sum(simulation.job.numerics.chunk_sizes)
    store.handle_push("relay-1", b"slice")
    for index in range(1000):
        store.handle_push("relay-0", index.to_bytes(update_size // 4))
    assert b"slice" in store._pushes["relay-1"].values()
    assert sum(map(len, store._pushes["relay-0"].values())) <= 2 * update_size
    finish_simulation(simulation)


@pytest.fixture
def pending_fetch():
    """A fetcher whose request has timed out at its only relay, and has gone to the leader."""
    environment, sources, blobs = Mock(get_time=lambda: 0.0), [], []
    environment.submit = lambda executor, function, callback: callback(function())
    fetcher = Fetcher(environment, lambda source, request: sources.append(source))
    fetcher.relays = ["relay-0"]
    fetcher.request_blob(compute_short_digest(b"slice").hex(), blobs.append, timeout=0.1)
    for now in range(int(MIN_LEADER_TIMEOUT_SECONDS)):
        environment.get_time = lambda now=now: now
        fetcher.handle_tick()
    return fetcher, sources, blobs


def test_an_unanswered_request_to_the_leader_is_repeated_only_in_a_new_session(pending_fetch):
    fetcher, sources, blobs = pending_fetch
    assert (sources, blobs) == (["relay-0", LEADER], [])
    fetcher.repeat_requests()
    fetcher.handle_tick()
    assert sources == ["relay-0", LEADER, LEADER]


@pytest.mark.parametrize(("payload", "expected_blobs"), [(b"slice", [b"slice"]), (b"other", [])])
def test_the_late_reply_of_a_relay_is_used_if_it_is_right(pending_fetch, payload, expected_blobs):
    fetcher, sources, blobs = pending_fetch
    fetcher.handle_blob("relay-0", Blob(compute_short_digest(b"slice").hex()), payload)
    fetcher.handle_tick()
    assert (sources, blobs) == (["relay-0", LEADER], expected_blobs)


def test_a_stale_sync_reply_whose_base_is_unknown_gives_no_weights():
    simulation = Simulation(LONG_RUN)
    simulation.run_until_saved(10)
    worker = simulation.add_worker()
    worker.filters.append(lambda message: isinstance(message, SyncRequest))
    simulation.run_until(lambda: worker.core and worker.core.steps)
    plans = list(simulation.history.plans.values())
    worker.core.store.handle_sync_reply(SyncReply(tuple(plan.update for plan in plans[-3:])))
    simulation.run_until_saved(15)
    assert worker.core.store.weights.keys() <= {simulation.initial.weights_id}
    worker.filters.clear()
    finish_simulation(simulation)
