"""A worker reaches the right weights whatever its relays push, and routes around a slow one."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from gradcode.common.hashing import compute_digest
from gradcode.nodes.chunk_feed import MAX_UPDATE_COUNT, SUBSCRIPTION_WINDOW_BYTES, ChunkFeed
from gradcode.nodes.downloads import Downloader
from gradcode.nodes.worker.update_receiver import (
    MAX_PUSH_COUNT,
    UpdateReceiver,
    get_weight_buffer_limit,
)
from gradcode.protocol.chunk_routes import list_chunk_relays, rank_chunk_relays
from gradcode.protocol.messages import BlobRequest, Subscription, UpdateChunk, UpdateManifest
from gradcode.protocol.worker.core import WorkerCore

CHUNKS = [bytes([index + 1] * 8) for index in range(6)]
MANIFEST = UpdateManifest("parent", tuple(map(compute_digest, CHUNKS)))
PARENT = np.full((6, 8), 100, np.uint8)
EXPECTED = PARENT + np.arange(1, 7, dtype=np.uint8)[:, None]
WRONG_CHUNK = bytes(8)


@pytest.fixture(autouse=True, params=[1, 4])
def set_thread_count(request, monkeypatch):
    monkeypatch.setattr("gradcode.common.parallel._thread_count", request.param)


class Source:
    """Answers every request by digest."""

    is_down = False

    def __init__(self, name, worker):
        self.name, self._worker = name, worker

    def send(self, request):
        self._worker.request_counts[self.name, type(request)] += 1
        for digest in getattr(request, "digests", ()):
            chunk = CHUNKS[MANIFEST.chunks.index(digest)]
            asyncio.get_running_loop().call_soon(self._worker.downloader.handle_blob, digest, chunk)


class Worker:
    """Chunk i is at relay i modulo 3."""

    def __init__(self):
        self.request_counts, self.applied_indexes = Counter(), []
        relays, leader = [Source(name, self) for name in "abc"], Source("leader", self)
        self.downloader = Downloader(
            lambda index: [relays[index % 3], relays[(index + 1) % 3], leader], lambda _: None
        )

    def start_update(self, may_allocate=True):
        optimizer = SimpleNamespace(
            chunk_sizes=[8] * 6,
            allocate_weights=lambda: np.zeros_like(PARENT),
            apply_chunk=self._apply_chunk,
        )
        optimizer.count_weight_buffers = lambda: 1 if may_allocate else 2
        self.receiver = UpdateReceiver(optimizer, "parent", PARENT, self.downloader, None)
        self.receiver.subscribe()

    def push_chunks(self, names):
        for index, chunk in enumerate(CHUNKS):
            if "abc"[index % 3] in names:
                self.receiver.handle_chunk("abc"[index % 3], index, chunk)

    async def complete_update(self):
        assert np.array_equal(await self.receiver.complete_update(MANIFEST, 100, 100), EXPECTED)

    def list_downloads(self):
        return {name for name, kind in self.request_counts if kind is BlobRequest}

    def _apply_chunk(self, index, chunk, parent, weights):
        self.applied_indexes.append(index)
        weights[index] = parent[index] + np.frombuffer(chunk, np.uint8)


@pytest.mark.parametrize("may_allocate", [True, False])
def test_pushed_chunks_are_applied_before_the_manifest_if_a_buffer_is_free(may_allocate):
    async def run():
        worker = Worker()
        worker.start_update(may_allocate)
        worker.receiver.handle_chunk("a", 0, WRONG_CHUNK)  # The leader then corrects it.
        worker.push_chunks("abc")
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        assert set(worker.applied_indexes) == (set(range(6)) if may_allocate else set())
        await worker.complete_update()
        assert not worker.list_downloads()

    asyncio.run(run())


@pytest.mark.parametrize("parameter_count", [1_000_000, 4_000_000, 30_000_000, 200_000_000])
def test_retained_weights_leave_one_buffer_for_the_next_update(parameter_count):
    job = SimpleNamespace(layout=SimpleNamespace(parameter_count=parameter_count))
    core = WorkerCore(None, job, "worker")
    for version in range(5):
        core.handle_weights(str(version), PARENT)
    core.release_weights()
    assert len(core.weights) + 1 == get_weight_buffer_limit(parameter_count)


def test_relay_spoils_only_its_own_chunks_and_causes_bounded_work():
    async def run():
        worker = Worker()
        worker.start_update()
        worker.push_chunks("bc")
        for value in range(50, 150):
            for index in range(-1, 8):
                worker.receiver.handle_chunk("a", index, bytes([value] * 8))
                worker.receiver.handle_chunk("a", index, bytes(9))
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        await worker.complete_update()
        assert worker.list_downloads() == {"b"}
        expected_counts = {1: 1, 2: 1, 4: 1, 5: 1} | dict.fromkeys((0, 3), MAX_PUSH_COUNT + 1)
        assert Counter(worker.applied_indexes) == expected_counts

    asyncio.run(run())


def test_relay_that_lags_behind_the_others_twice_gets_no_subscription():
    async def run():
        worker = Worker()
        for _ in range(4):
            worker.start_update()
            worker.push_chunks("ab")
            await worker.complete_update()
        assert [worker.request_counts[name, Subscription] for name in "abc"] == [1, 1, 2]
        assert worker.list_downloads() == {"a"}

    asyncio.run(run())


def test_feed_sends_a_subscriber_one_large_update_and_keeps_only_recent_ones():
    sent, chunk = [], bytes(SUBSCRIPTION_WINDOW_BYTES)
    feed = ChunkFeed(lambda name, header, _: sent.append((name, header.parent_id, header.index)))
    feed.add_chunk(UpdateChunk("0", 0), chunk)
    feed.add_subscription("stalled", Subscription("0", (0, 1)))
    feed.add_chunk(UpdateChunk("0", 1), chunk)
    feed.add_chunk(UpdateChunk("0", 2), chunk)
    for version in range(1, MAX_UPDATE_COUNT + 1):
        feed.add_chunk(UpdateChunk(str(version), 0), chunk)
    feed.add_subscription("late", Subscription("0", (0, 1)))
    assert sent == [("stalled", "0", 0), ("stalled", "0", 1)]


def test_feed_stops_sending_small_updates_to_a_stalled_subscriber():
    sizes, chunk = [], bytes(SUBSCRIPTION_WINDOW_BYTES // 8)
    feed = ChunkFeed(lambda _, __, chunk: sizes.append(len(chunk)))
    feed.add_subscription("stalled", Subscription("0", (0,)))
    for version in range(20):
        feed.add_chunk(UpdateChunk(str(version), 0), chunk)
    assert sum(sizes) == SUBSCRIPTION_WINDOW_BYTES


@pytest.mark.parametrize(("chunk_size", "expected_count"), [(1000, 1), (2**17, 4), (2**20, 60)])
def test_worker_renews_its_subscription_before_the_window_ends(chunk_size, expected_count):
    pushed_ids, requests, chunk = [], [], bytes(chunk_size)
    feed = ChunkFeed(lambda _, header, __: pushed_ids.append(header.parent_id))
    relay = Source("relay", None)
    relay.send = lambda request: feed.add_subscription("worker", request)
    downloader = Downloader(lambda _: [relay], requests.append)
    parent_ids = [str(version) for version in range(60)]
    for parent_id in parent_ids:
        downloader.subscribe(parent_id, [chunk_size])
        feed.add_chunk(UpdateChunk(parent_id, 0), chunk)
    assert pushed_ids == parent_ids
    assert len(requests) == expected_count


def test_feed_serves_workers_in_the_order_of_their_groups():
    names = []
    feed = ChunkFeed(lambda name, *_: names.append(name))
    for name in ("standby", "a", "b", "c"):
        feed.add_subscription(name, Subscription("0", (0,)))
    feed.record_group(1, ("a", "c"))
    feed.record_group(0, ("b",))
    feed.add_chunk(UpdateChunk("0", 0), b"chunk")
    assert names == ["b", "a", "c", "standby"]


@pytest.mark.parametrize("chunk_count", [16, 109])
@pytest.mark.parametrize("relay_count", [2, 5, 12, 13, 14, 15, 16, 32, 64])
def test_relays_share_the_downloads_of_an_update_evenly(chunk_count, relay_count):
    loads, worker_count = Counter(), 48
    for index in range(chunk_count):
        for seed in range(worker_count):
            source, fallback = rank_chunk_relays(index, chunk_count, relay_count, seed)
            assert source in list_chunk_relays(index, chunk_count, relay_count)
            assert fallback != source
            loads[source] += 1
    assert max(loads.values()) <= 1.2 * worker_count * chunk_count / relay_count
