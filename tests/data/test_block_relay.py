"""BlockClient and BlockServer, with mock links between them."""

import asyncio
from collections import Counter
from unittest.mock import Mock

import pytest
from mock_store import serve_directory

from gradcode.common.hashing import compute_digest
from gradcode.data.blobs import write_blob
from gradcode.nodes.relay.block_server import MAX_PENDING_REQUESTS, BlockServer
from gradcode.nodes.worker import block_client
from gradcode.nodes.worker.block_client import BlockClient
from gradcode.schema.job import CONTROL_BITS, MIN_BUDGETED_PARAMETERS

DATA = b"block"
DIGEST = compute_digest(DATA)


def fetch_repeatedly(reply, fetch_count, relay_name="worker-0/relay", relay_site="north"):
    """Return the results and the charged sizes. With reply None, the relay never answers."""
    link, charged_sizes = Mock(peer_site=relay_site), []
    link.name = relay_name
    client = BlockClient("north", lambda: [link], charged_sizes.append)
    client.reset_quota(int(8.5 * MIN_BUDGETED_PARAMETERS / 8))
    if reply is not None:
        link.send.side_effect = lambda sent: client.handle_reply(relay_name, sent.digest, reply)

    async def fetch_blobs():
        return [await client.fetch_blob(DIGEST) for _ in range(fetch_count)]

    return asyncio.run(fetch_blobs()), charged_sizes


def test_requests_of_the_smallest_model_take_an_eighth_of_the_control_reserve():
    results, charged_sizes = fetch_repeatedly(DATA, 10)
    assert results == [DATA] * 8 + [None] * 2
    assert 0 < sum(charged_sizes) <= CONTROL_BITS * MIN_BUDGETED_PARAMETERS / 8 / 8


@pytest.mark.parametrize("reply", [b"other", b"", None], ids=["corrupt", "denied", "silent"])
def test_relay_is_avoided_after_a_failure(reply, monkeypatch):
    monkeypatch.setattr(block_client, "TIMEOUT_SECONDS", 0.01)
    results, charged_sizes = fetch_repeatedly(reply, 3)
    assert (results, len(charged_sizes)) == ([None] * 3, 1)


@pytest.mark.parametrize(
    ("name", "site"), [("relay-0", "north"), ("worker-0/relay", "south"), ("worker-0/relay", None)]
)
def test_dedicated_remote_or_disconnected_relay_gets_no_request(name, site):
    assert fetch_repeatedly(DATA, 1, name, site) == ([None], [])


def serve_requests(location, *request_batches):
    """Return the payloads for batches of concurrent (connection, digest), None for a denial."""

    async def collect_payloads():
        replies, payloads = asyncio.Queue(), []
        server = BlockServer(
            location, lambda _, blob, data: replies.put_nowait(data if blob.found else None)
        )
        for requests in request_batches:
            for request in requests:
                server.handle_request(*request)
            payloads += [await replies.get() for _ in requests]
        server.close()
        return payloads

    return asyncio.run(collect_payloads())


def test_concurrent_and_later_requests_share_one_read(tmp_path):
    write_blob(str(tmp_path), DATA)
    with serve_directory(tmp_path) as store:
        requests = [(Mock(), DIGEST) for _ in range(11)]
        assert serve_requests(store.url, requests, requests) == [DATA] * 22
    assert store.requested_paths == [f"/blobs/{DIGEST}"]


def test_only_blobs_of_the_dataset_are_served(tmp_path):
    write_blob(str(tmp_path / "other"), DATA)
    with serve_directory(tmp_path) as store:
        requests = [(Mock(), digest) for digest in (DIGEST, f"../../other/blobs/{DIGEST}", "")]
        assert serve_requests(f"{store.url}/dataset", requests) == [None] * 3
    assert store.requested_paths == [f"/dataset/blobs/{DIGEST}"]


def test_pending_requests_are_limited_for_each_worker(tmp_path):
    write_blob(str(tmp_path), DATA)
    requests = [(Mock(), DIGEST)] * (MAX_PENDING_REQUESTS + 2) + [(Mock(), DIGEST)]
    payloads = serve_requests(str(tmp_path), requests)
    assert Counter(payloads) == {DATA: MAX_PENDING_REQUESTS + 1, None: 2}
