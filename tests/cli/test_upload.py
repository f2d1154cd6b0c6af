from types import SimpleNamespace

from gradcode.client.upload import upload_missing_blobs


def test_blobs_that_a_coordinator_fails_to_store_go_through_failover():
    digests, uploads = [f"blob-{index}" for index in range(50)], []

    def try_store_blob(name, data):
        if name == "east":
            uploads.append(data)
        return name == "east"

    # The third coordinator does not answer, and west fails every upload.
    cluster = SimpleNamespace(
        credentials=SimpleNamespace(cluster=SimpleNamespace(coordinators=range(3))),
        list_stored_blobs=lambda _: {"east": set(digests[:2]), "west": set(digests[:1])},
        try_store_blob=try_store_blob,
    )
    assert upload_missing_blobs(cluster, digests * 2, str, uploads.append) == 49
    assert sorted(uploads) == sorted(digests[1:])
