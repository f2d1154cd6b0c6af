"""Each comparison of the commit transaction, with a real etcd cluster."""

import msgspec
import pytest
from msgspec.structs import replace
from storage.replica_cluster import STREAM

from gradcode.storage.entry import Unavailable
from gradcode.storage.etcd_client import build_put
from gradcode.storage.ledger import RECENT_STREAM_COUNT


async def test_commit_needs_the_lease_the_previous_head_and_the_holders(cluster):
    await cluster.bootstrap(entry_count=2)
    ledger, run_in_replica = cluster[0]._service.membership.ledger, cluster[0]._bridge.run
    record, head = ledger.leader, ledger.heads[STREAM]
    entry = replace(head, index=head.index + 1, parent=head.digest)
    holder = (ledger.name, ledger.incarnation)
    for arguments in [
        (replace(record, term=record.term - 1), entry, head.digest, [holder]),  # An old leader.
        (record, entry, head.parent, [holder]),  # A delayed copy of an earlier transaction.
        (record, entry, "", [holder]),  # Likewise, of the stream's first one.
        (record, entry, head.digest, [(ledger.name, "ended")]),
    ]:
        await run_in_replica(ledger.commit_head(*arguments))
        assert ledger.heads[STREAM] == head
    await run_in_replica(ledger.commit_head(record, entry, head.digest, [holder]))
    assert ledger.heads[STREAM] == entry


async def test_head_that_does_not_match_its_digest_is_refused(cluster):
    await cluster.bootstrap(entry_count=1)
    ledger = cluster[0]._service.membership.ledger
    corrupt = msgspec.msgpack.encode(replace(head := ledger.heads[STREAM], body=b"corrupt"))
    with pytest.raises(Unavailable, match="does not match its digest"):
        await cluster[0]._bridge.run(ledger._transact([], [build_put(f"head/{STREAM}", corrupt)]))
    assert ledger.heads[STREAM] == head


async def test_mirror_is_complete_although_a_commit_loads_only_recent_heads(cluster, monkeypatch):
    leadership, streams = await cluster.bootstrap(0), [f"job-{index}" for index in range(10)]
    for stream in 2 * streams:
        entry = await leadership.append(stream, b"")
        follower_ledger = cluster[1]._service.membership.ledger
        await cluster[1]._bridge.run(follower_ledger.refresh())
        assert follower_ledger.heads[stream] == entry

    client, ranges = cluster[0]._service.membership.ledger.client, {}
    call = client.call

    async def record_ranges(method, request):
        for operation in request.get("success", [{"request_range": request}]):
            if "key" in (read := operation.get("request_range", {})):
                ranges[read["key"]] = read.get("range_end", "")
        return await call(method, request)

    with monkeypatch.context() as patch:
        patch.setattr(client, "call", record_ranges)
        await leadership.append(streams[-1], b"")
    key_count = 0
    for key, range_end in list(ranges.items()):
        reply = await cluster[0]._bridge.run(call("kv/range", {"key": key, "range_end": range_end}))
        key_count += int(reply["count"])
    assert key_count == 4 + 2 * RECENT_STREAM_COUNT  # The leader's key, and those of the replicas.
