"""A worker that has missed several updates."""

from itertools import pairwise
from unittest.mock import Mock

import pytest

from gradcode.common.hashing import compute_short_digest
from gradcode.protocol.messages import LEADER, Blob, SyncReply, UpdateManifest
from gradcode.protocol.worker.fetcher import Fetcher
from gradcode.protocol.worker.weights import MAX_PREFETCH_BYTES, WeightStore


@pytest.mark.parametrize("reply_order", [1, -1])
@pytest.mark.parametrize(
    ("update_size", "expected_counts"),
    [(100, [9]), (MAX_PREFETCH_BYTES // 2, [3] * 3), (MAX_PREFETCH_BYTES + 1, [1] * 9)],
)
def test_missed_updates_are_requested_together_within_a_memory_limit(
    update_size, expected_counts, reply_order
):
    weights_ids, requests, tasks = [str(version) for version in range(11)], [], []
    slices = [weights_id.encode() for weights_id in weights_ids[1:]]
    slices_by_digest = {compute_short_digest(data).hex(): data for data in slices}
    updates = [
        UpdateManifest(weights_id, parent_id, (0, 1), compute_short_digest(weights_id.encode()))
        for parent_id, weights_id in pairwise(weights_ids)
    ]
    environment = Mock(get_time=lambda: 0.0, submit=lambda _, *task: tasks.append(task))
    fetcher = Fetcher(environment, lambda _, request: requests.extend(request.digests))
    optimizer = Mock(chunk_sizes=[update_size])
    store = WeightStore(environment, optimizer, fetcher, "worker-0", Mock(), Mock())
    store.weights["0"] = Mock()
    store.handle_sync_reply(SyncReply(tuple(updates)))
    store.handle_push(LEADER, slices[-1])
    store.set_plans([Mock(update=None, context=Mock(parent_id="10"), slack_seconds=1.0)])

    request_counts = []  # Of each round trip.
    while digests := requests[::reply_order]:
        request_counts.append(len(digests))
        requests.clear()
        for digest in digests:
            fetcher.handle_blob(LEADER, Blob(digest), slices_by_digest[digest])
        while tasks:
            function, callback = tasks.pop(0)
            callback(function())
    assert request_counts == expected_counts
    assert [call.args[1] for call in optimizer.apply_reversibly.call_args_list] == slices
    assert not (store.is_busy or fetcher.is_busy or store._prefetched)
