"""Concurrent linearizable reads share transactions, and none returns a stale value."""

import asyncio

import pytest
from storage.replica_cluster import STREAM, wait_until

from gradcode.storage.entry import Unavailable
from gradcode.storage.shared_reads import MAX_CONCURRENT_READ_COUNT, SharedReader

CALLER_COUNT = 200


class ManualReads:
    """Each read waits until the test completes its item of futures."""

    def __init__(self):
        self.futures = []
        self._reader = SharedReader(self._start_read)

    def _start_read(self):
        self.futures.append(asyncio.get_running_loop().create_future())
        return self.futures[-1]

    async def start_callers(self, count):
        tasks = [asyncio.create_task(self._reader.read_value()) for _ in range(count)]
        await asyncio.sleep(0)
        return tasks


def run_scenario(scenario):
    asyncio.run(asyncio.wait_for(scenario(ManualReads()), 30))


def test_waiting_callers_share_a_read_that_started_after_their_calls():
    async def check_results(reads):
        first_callers = await reads.start_callers(MAX_CONCURRENT_READ_COUNT)
        waiting_callers = await reads.start_callers(CALLER_COUNT)
        assert len(reads.futures) == MAX_CONCURRENT_READ_COUNT
        reads.futures[0].set_result("first")
        await wait_until(lambda: len(reads.futures) == MAX_CONCURRENT_READ_COUNT + 1)
        [late_caller] = await reads.start_callers(1)
        reads.futures[-1].set_result("second")
        assert await asyncio.gather(*waiting_callers) == ["second"] * CALLER_COUNT
        await wait_until(lambda: len(reads.futures) == MAX_CONCURRENT_READ_COUNT + 2)
        reads.futures[-1].set_result("third")
        assert (await first_callers[0], await late_caller) == ("first", "third")

    run_scenario(check_results)


@pytest.mark.parametrize("error_type", [Unavailable, asyncio.CancelledError])
def test_failed_read_does_not_fail_the_waiting_callers(error_type):
    async def check_results(reads):
        failing_caller, *_ = await reads.start_callers(MAX_CONCURRENT_READ_COUNT)
        waiting_callers = await reads.start_callers(2)
        if error_type is Unavailable:
            reads.futures[0].set_exception(Unavailable("no quorum"))
        else:
            failing_caller.cancel()
        with pytest.raises(error_type):
            await failing_caller
        await wait_until(lambda: len(reads.futures) > MAX_CONCURRENT_READ_COUNT)
        reads.futures[-1].set_result(None)
        assert await asyncio.gather(*waiting_callers) == [None, None]

    run_scenario(check_results)


async def test_burst_of_read_head_calls_needs_few_transactions(cluster, monkeypatch):
    await cluster.bootstrap()
    service = cluster[0]._service
    ledger = service.membership.get_ready_ledger()
    refresh_ledger, refreshing_tasks = ledger.refresh, set()

    async def record_refresh():
        refreshing_tasks.add(asyncio.current_task())
        await refresh_ledger()

    async def run_burst():
        tasks = [asyncio.create_task(service.read_head(STREAM)) for _ in range(CALLER_COUNT)]
        return tasks, await asyncio.gather(*tasks, return_exceptions=True)

    monkeypatch.setattr(ledger, "refresh", record_refresh)
    tasks, heads = await cluster[0]._bridge.run(run_burst())
    assert 0 < len(refreshing_tasks.intersection(tasks)) <= 2 * MAX_CONCURRENT_READ_COUNT
    assert heads == [cluster.saved[-1]] * CALLER_COUNT
