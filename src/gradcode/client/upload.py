"""Uploads the blobs that a cluster lacks (measured in journal/design/user-trial.md)."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

from gradcode.client.remote import RemoteCluster
from gradcode.common.hashing import Buffer

UPLOAD_THREAD_COUNT = 12


def upload_missing_blobs(
    cluster: RemoteCluster,
    digests: Iterable[str],
    read_blob: Callable[[str], Buffer],
    store_with_failover: Callable[[Buffer], object],
    check_size: Callable[[int], object] | None = None,
) -> int:
    """Store each blob that is not yet on a majority of coordinators, and return their count.

    check_size gets their total size first, and raises an error to prevent the upload.
    """
    unique_digests = sorted(set(digests))
    stored = cluster.list_stored_blobs(unique_digests)
    majority = len(cluster.credentials.cluster.coordinators) // 2 + 1
    missing_digests = [
        digest
        for digest in unique_digests
        if sum(digest in stored_digests for stored_digests in stored.values()) < majority
    ]
    names, failed_names = list(stored), set[str]()

    def upload_blob(index: int, digest: str) -> None:
        # The coordinator that receives a blob does most of the work, so they take turns.
        data = read_blob(digest)
        if available_names := [name for name in names if name not in failed_names]:
            name = available_names[index % len(available_names)]
            if cluster.try_store_blob(name, data):
                return
            failed_names.add(name)
        store_with_failover(data)

    executor = ThreadPoolExecutor(UPLOAD_THREAD_COUNT)
    try:
        if check_size:
            sizes = executor.map(lambda key: memoryview(read_blob(key)).nbytes, missing_digests)
            check_size(sum(sizes))
        list(executor.map(upload_blob, range(len(missing_digests)), missing_digests))
    finally:
        executor.shutdown(cancel_futures=True)
    return len(missing_digests)
