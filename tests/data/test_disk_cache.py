import fcntl
import os
from concurrent.futures import ThreadPoolExecutor
from random import Random
from types import SimpleNamespace

import pytest

from gradcode.common.hashing import compute_digest
from gradcode.errors import InputError
from gradcode.stores import disk_cache
from gradcode.stores.disk_cache import BUCKET_COUNT, DiskCache, open_block_cache

BLOB_SIZE = 4096


@pytest.fixture(autouse=True)
def disk_usage(monkeypatch):
    usage = SimpleNamespace(total=100 * 10**9, free=50 * 10**9)
    monkeypatch.setattr(disk_cache.shutil, "disk_usage", lambda _: usage)
    return usage


def create_blobs(count, digest_prefix=""):
    random, blobs = Random(0), {}
    while len(blobs) < count:
        data = random.randbytes(BLOB_SIZE)
        if (digest := compute_digest(data)).startswith(digest_prefix):
            blobs[digest] = data
    return blobs


def test_concurrent_writers_stay_within_the_shared_capacity(tmp_path):
    capacity, blobs = 2 * BUCKET_COUNT * BLOB_SIZE, create_blobs(1200)

    def add_blobs(offset):
        cache = DiskCache(tmp_path, capacity)
        for digest in list(blobs)[offset::3]:
            cache.add_blob(digest, blobs[digest])

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(add_blobs, range(3)))
    paths, reader = list(tmp_path.glob("*/[0-9a-f]*")), DiskCache(tmp_path, capacity)
    assert capacity / 3 < sum(path.stat().st_size for path in paths) <= capacity
    assert all(reader.read_blob(path.name) == blobs[path.name] for path in paths)


def test_least_recently_used_blob_is_evicted(tmp_path):
    cache, blobs = DiskCache(tmp_path, 3 * BUCKET_COUNT * BLOB_SIZE), create_blobs(4, "00")
    digests = list(blobs)
    for age, digest in enumerate(digests[:3]):
        cache.add_blob(digest, blobs[digest])
        os.utime(tmp_path / "00" / digest, (age, age))
    assert cache.read_blob(digests[0])
    cache.add_blob(digests[3], blobs[digests[3]])
    assert [digest for digest in digests if cache.read_blob(digest)] == digests[::3]


def test_corrupt_file_is_a_miss_and_is_replaced(tmp_path):
    cache, ((digest, data),) = DiskCache(tmp_path), create_blobs(1).items()
    cache.add_blob(digest, data)
    (tmp_path / digest[:2] / digest).write_bytes(data[:-1])
    assert cache.read_blob(digest) is None
    cache.add_blob(digest, data)
    assert cache.read_blob(digest) == data


@pytest.mark.parametrize("fault", ["locked", "unwritable", "disk_full", "disabled"])
def test_unusable_cache_only_causes_misses(tmp_path, monkeypatch, fault):
    ((digest, data),) = create_blobs(1, "00").items()
    (tmp_path / "00").mkdir()
    lock_path = tmp_path / "00" / disk_cache.SIZE_FILE
    cache = DiskCache(
        lock_path if fault == "unwritable" else tmp_path, 0 if fault == "disabled" else None
    )
    with lock_path.open("wb") as file:
        if fault == "locked":
            fcntl.flock(file, fcntl.LOCK_EX)
        if fault == "disk_full":
            monkeypatch.setattr(disk_cache, "MIN_FREE_BYTES", 2**62)
        cache.add_blob(digest, data)
    assert cache.read_blob(digest) is None


@pytest.mark.parametrize("text", ["-1", "nan", "10GB"])
def test_invalid_size_is_refused(monkeypatch, text):
    monkeypatch.setenv(disk_cache.SIZE_VARIABLE, text)
    with pytest.raises(InputError, match=disk_cache.SIZE_VARIABLE):
        open_block_cache()


def test_cache_yields_its_space_before_a_kubelet_would_evict(tmp_path, disk_usage):
    cache, blobs = DiskCache(tmp_path), create_blobs(4, "00")
    *digests, last_digest = blobs
    for digest in digests:
        cache.add_blob(digest, blobs[digest])
    assert all(map(cache.read_blob, digests))
    disk_usage.free = 19 * 10**9
    cache.add_blob(last_digest, blobs[last_digest])
    assert not any(map(cache.read_blob, blobs))


@pytest.mark.parametrize(
    ("is_pod", "file_system", "size", "is_cached"),
    [
        (False, "ext4", "", True),
        (True, "ext4", "", False),
        (False, "tmpfs", "", False),
        (True, "tmpfs", "1", True),
    ],
)
def test_pod_or_memory_needs_an_explicit_size(
    tmp_path, monkeypatch, is_pod, file_system, size, is_cached
):
    types = {"/": "ext4", str(tmp_path): file_system}
    mounts = [SimpleNamespace(mountpoint=path, fstype=name) for path, name in types.items()]
    monkeypatch.setattr(disk_cache.psutil, "disk_partitions", lambda all: mounts)
    monkeypatch.setenv(disk_cache.DIRECTORY_VARIABLE, str(tmp_path / "blocks"))
    monkeypatch.setenv(disk_cache.SIZE_VARIABLE, size)
    monkeypatch.setenv("KUBERNETES_SERVICE_HOST", "127.0.0.1")
    if not is_pod:
        monkeypatch.delenv("KUBERNETES_SERVICE_HOST")
    cache, ((digest, data),) = open_block_cache(), create_blobs(1).items()
    cache.add_blob(digest, data)
    assert cache.read_blob(digest) == (data if is_cached else None)
