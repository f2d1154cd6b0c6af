"""A coordinator's deferred slices use all of its cores, and yield to its own slices."""

import asyncio
import threading
import weakref
from functools import partial
from unittest.mock import Mock

import pytest

from gradcode.nodes.coordinator import owner_environment

THREAD_COUNT, TIMEOUT_SECONDS = 4, 30


@pytest.fixture
def runner():
    with asyncio.Runner() as runner:
        yield runner


@pytest.fixture
def environment(runner, monkeypatch):
    async def create_environment():
        return owner_environment.CoordinatorEnvironment(Mock(), Mock(), {})

    monkeypatch.setattr(owner_environment, "get_thread_count", lambda: THREAD_COUNT)
    environment = runner.run(create_environment())
    yield environment
    environment.close()


def occupy_threads(environment):
    """Return a semaphore, each release of which frees one thread."""
    barrier, releases = threading.Barrier(THREAD_COUNT + 1), threading.Semaphore(0)

    def block_thread():
        barrier.wait(TIMEOUT_SECONDS)
        assert releases.acquire(timeout=TIMEOUT_SECONDS)

    for _ in range(THREAD_COUNT):
        environment.submit("deferred_optimizer", block_thread, lambda _: None)
    barrier.wait(TIMEOUT_SECONDS)
    return releases


def test_own_slices_overtake_the_deferred_ones_that_wait_for_a_thread(runner, environment):
    releases, results = occupy_threads(environment), asyncio.Queue()
    for index, executor in enumerate(["deferred_optimizer", "optimizer"] * 2):
        environment.submit(executor, partial(int, index), results.put_nowait)
    releases.release()
    assert [runner.run(results.get()) for _ in range(4)] == [1, 3, 0, 2]
    releases.release(THREAD_COUNT)


def test_an_exception_of_a_deferred_task_fails_the_environment(runner, environment):
    environment.submit("deferred_optimizer", partial(int, "x"), print)
    with pytest.raises(ValueError, match="invalid literal"):
        runner.get_loop().run_until_complete(environment.failure)


def test_close_releases_the_queued_tasks(environment):
    releases, reference = occupy_threads(environment), weakref.ref(function := partial(int))
    environment.submit("deferred_optimizer", function, print)
    del function
    environment.close()
    assert reference() is None
    releases.release(THREAD_COUNT)
