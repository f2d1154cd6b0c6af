"""A cancelled write leaves no coroutine behind, whose warning can become a traceback in the log."""

import asyncio
import gc
import warnings
from unittest.mock import Mock

from gradcode.storage.majority import MajorityWriter


def test_write_that_is_cancelled_before_its_tasks_start_leaves_no_coroutine():
    async def write_locally(*_):
        pass

    async def cancel_write():
        writer = MajorityWriter(Mock(), [], Mock(advance_log=write_locally), Mock())
        task = asyncio.create_task(writer.write_entry(Mock(), Mock()))
        asyncio.get_running_loop().call_soon(task.cancel)
        await asyncio.wait([task])
        assert task.cancelled()

    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        asyncio.run(cancel_write())
        gc.collect()
    assert [item for item in caught if "write_locally" in str(item.message)] == []
