"""Each comparison of the commit transaction, with a real etcd cluster."""

from msgspec.structs import replace
from storage.replica_cluster import STREAM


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
