"""What one coordinator lacks or cannot read is no answer for the cluster."""

from types import SimpleNamespace

import pytest
from aiohttp import web
from storage.replica_cluster import STREAM, create_payload, wait_until

from gradcode.jobs.reader import HistoryError, apply_entry
from gradcode.nodes.coordinator.api import OperatorApi
from gradcode.nodes.coordinator.retention import Retention
from gradcode.storage.entry import Entry, Unavailable

pytestmark = pytest.mark.long


async def test_minority_does_not_deny_a_stored_blob(cluster):
    await cluster.bootstrap(0)
    await cluster.stop(2)
    digest = await cluster[0].store_blob(b"input")
    await cluster.stop(0, 1)
    await cluster.start(2)
    api = OperatorApi(SimpleNamespace(replica=cluster[2], revocations=None))
    with pytest.raises(web.HTTPServiceUnavailable):
        await api._map_errors(SimpleNamespace(match_info={"digest": digest}), api._get_blob)
    entry = Entry(STREAM, 1, "", b"", (digest,))
    with pytest.raises(web.HTTPServiceUnavailable):
        await api._map_errors(None, lambda _: apply_entry(None, cluster[2], None, entry))


async def test_unreadable_database_makes_the_job_list_unavailable(cluster, tmp_path):
    with pytest.raises(Unavailable, match="cannot read"):
        await Retention(cluster.create_replica(0), tmp_path / "unreadable").list_jobs()


async def test_version_that_only_the_peers_keep_is_served(cluster):
    await cluster.bootstrap(6)
    for index, snapshot_index in enumerate((5, 2, 3)):
        await cluster[index].write_snapshot(STREAM, snapshot_index, [b"%d" % snapshot_index])
        await cluster[index].prune_blobs(STREAM, 7)
    await wait_until(lambda: len(cluster[0]._service.copier.list_sources()) == 2)
    retention = Retention(cluster[0], cluster.get_data_directory(0))
    with pytest.raises(HistoryError, match="can be exported is 2"):
        await retention.check_version_is_kept(STREAM, 1)
    assert await cluster[0].read_snapshot(STREAM, 2) == (2, b"2")
    assert await cluster[0].read_blob(cluster.saved[2].blobs[0]) == create_payload(3)
