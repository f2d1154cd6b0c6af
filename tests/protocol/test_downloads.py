"""A worker does not wait for an update that the leader no longer holds."""

import asyncio
from unittest.mock import Mock

from gradcode.nodes.downloads import Downloader
from gradcode.nodes.worker.weight_client import WeightClient
from gradcode.protocol.messages import Plan, SyncRequest, UpdateManifest


def test_an_evicted_update_is_requested_once_and_the_next_plan_is_loaded():
    evicted = Plan(b"old", 2, "second", UpdateManifest("first", ("a", "b")), b"", 1, ())
    current = Plan(b"new", 50, "latest", None, b"", 1, ())
    core = Mock(weights={"first": None})
    core.list_plans_without_weights.return_value = [evicted, current]

    async def receive_next_request():
        leader, requests = Mock(is_down=False), asyncio.Queue()
        downloader = Downloader(lambda _: [leader], lambda _: None)
        loop = asyncio.get_running_loop()
        leader.send.side_effect = lambda _: loop.call_soon(downloader.handle_blob, "a", None)
        task = asyncio.create_task(WeightClient(core, downloader, requests.put_nowait, None).run())
        request = await requests.get()
        task.cancel()
        return request, leader.send.call_count

    assert asyncio.run(receive_next_request()) == (SyncRequest("latest", ("first",)), 1)
