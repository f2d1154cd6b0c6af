"""The size of the control log under churn."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
from msgspec.structs import replace
from storage.test_retention_policy import create_job
from transport.endpoints import run_on_uvloop

from gradcode.nodes.coordinator.control_log import ControlLog, KeyGenerations
from gradcode.schema.records import CONTROL_STREAM, KEY_STREAM, ControlState


async def test_replaced_workers_add_no_entry_and_their_groups_survive_a_failover(cluster):
    leadership = await cluster.bootstrap(entry_count=0)
    state = ControlState(create_job("a"), groups={"worker-0": 3})
    await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(state))  # As 0.2.0 did.
    log = ControlLog(cluster[0], leadership)
    assert await log.read_state() == state
    for first in range(50):
        state = replace(state, groups={f"worker-{n}": n % 30 for n in range(first, first + 480)})
        await log.write_state(state, [])
    assert cluster[0].get_local_head(CONTROL_STREAM).index == 2
    state = replace(state, revoked=("worker-1",))
    await log.write_state(state, [])
    assert b"worker-100" not in cluster[0].get_local_head(CONTROL_STREAM).body

    await cluster.stop(0)
    leadership = await cluster[1].campaign()
    assert await ControlLog(cluster[1], leadership).read_state() == state
    other_state = ControlState(create_job("b"))
    await leadership.append(CONTROL_STREAM, msgspec.msgpack.encode(other_state))
    assert await ControlLog(cluster[1], leadership).read_state() == other_state


async def test_enrollments_add_a_bounded_number_of_bytes_each(cluster):
    leadership = await cluster.bootstrap(entry_count=0)
    log, follower = ControlLog(cluster[0], leadership), KeyGenerations(cluster[1])
    generations, count = {}, 150
    for index in range(count):
        generations = generations | {f"worker-{index % 40}": index}
        await log.write_state(ControlState(key_generations=generations), [])
        if index % 50 == 7 or index == count - 1:
            await cluster[1].wait_for_entry(KEY_STREAM, index + 1)
            await follower.read_changes()
            assert follower.by_name == generations
    assert cluster[0].get_local_head(CONTROL_STREAM).index == 1
    entries = await cluster[0].read_entries(KEY_STREAM, 1, count)
    assert sum(len(entry.body) for entry in entries) < 70 * count

    await cluster.stop(0)
    leadership = await cluster[2].campaign()
    assert (await ControlLog(cluster[2], leadership).read_state()).key_generations == generations


async def test_names_beyond_the_size_of_an_entry_are_stored(cluster):
    leadership = await cluster.bootstrap(entry_count=0)
    log, generations = ControlLog(cluster[0], leadership), {}
    for name_count in (17_000, 34_000):  # All names, and then only changes.
        generations = {f"worker-{index:056}": index % 3 for index in range(name_count)}
        await log.write_state(ControlState(key_generations=generations), [])
    assert (await ControlLog(cluster[0], leadership).read_state()).key_generations == generations


@run_on_uvloop
async def test_term_that_ends_between_key_entries_loses_no_name(monkeypatch):
    monkeypatch.setattr("gradcode.nodes.coordinator.control_log.MAX_GENERATIONS_SIZE", 16)
    entries, generations = [], {}
    replica = Mock(get_local_head=lambda _: entries[-1] if entries else None)
    replica.read_entries = AsyncMock(side_effect=lambda _, first, last: entries[first - 1 : last])
    writer = KeyGenerations(replica)
    for index in range(30):
        generations = generations | {f"worker-{index % 5}": index}
        for entry in writer.create_entries(generations):
            body = msgspec.msgpack.encode(entry)
            entries.append(SimpleNamespace(stream=KEY_STREAM, index=len(entries) + 1, body=body))
            await (reader := KeyGenerations(replica)).read_changes()
            assert all(reader.by_name[name] >= value for name, value in writer.by_name.items())
        await writer.read_changes()
        assert reader.by_name == writer.by_name == generations
    assert len(entries) > 30
