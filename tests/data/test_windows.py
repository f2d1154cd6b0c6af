"""Shards, sampling, the validation split and the block cache."""

import threading

import numpy as np
import pytest
from data.data_fixtures import FIRST_DATE, build_rows, create_spec, write_csv

from gradcode.dataset import reader as dataset_module
from gradcode.dataset.reader import Dataset
from gradcode.dataset.windows import WindowReader, concatenate_windows, get_shard_series
from gradcode.ingest.sources import resolve_dataset
from gradcode.schema.config import DataConfig
from gradcode.stores.blobs import open_blob_reader
from gradcode.stores.cache import BoundedCache

DAY_COUNT, CONTEXT_LENGTH, HORIZON = 600, 56, 14
FIRST_INDEX = np.datetime64(FIRST_DATE).astype(int)


@pytest.fixture(scope="module")
def location(tmp_path_factory):
    directory = tmp_path_factory.mktemp("windows")
    rows = build_rows([f"lane-{index:03d}" for index in range(150)], range(DAY_COUNT))
    resolve_dataset(DataConfig(str(write_csv(directory / "table.csv", rows))), directory)
    return directory


def open_reader(location, digests=None):
    read_blob = open_blob_reader(str(location))

    def record_read(digest):
        if digests is not None:
            digests.append(digest)
        return read_blob(digest)

    digest = dataset_module.find_dataset(str(location)).digest
    return WindowReader(Dataset(digest, record_read), CONTEXT_LENGTH, HORIZON)


def check_values(windows, last_day):
    days = (windows.origins - FIRST_INDEX)[:, None] + np.arange(-CONTEXT_LENGTH, HORIZON)
    expected = np.where(
        (days >= 0) & (days <= last_day), 1000 * windows.series[:, None] + days, np.nan
    )
    np.testing.assert_array_equal(np.hstack([windows.history, windows.targets]), expected)


@pytest.mark.parametrize(("series_count", "shard_count"), [(1000, 10), (150, 48), (3, 1000)])
def test_shards_cover_every_series_evenly(series_count, shard_count):
    shards = [get_shard_series(series_count, shard, shard_count) for shard in range(shard_count)]
    counts = np.bincount([index for series in shards for index in series])
    assert len(counts) == series_count
    assert counts.min() >= max(counts.max() - 1, 1)
    assert max(map(len, shards)) - min(map(len, shards)) <= 1


def test_revision_1_never_trains_on_the_last_horizon(location):
    reader = open_reader(location)
    parts = [reader.sample_windows(range(50, 140), 300, seed) for seed in range(60)]
    windows = concatenate_windows(parts)
    assert len(windows.series) == 300 * 60
    check_values(windows, last_day=DAY_COUNT - HORIZON - 1)
    assert set(windows.series.tolist()) == set(range(50, 140))
    assert set((windows.origins - FIRST_INDEX).tolist()) == set(range(1, DAY_COUNT - HORIZON))


def test_revision_1_validates_on_the_last_horizon(location):
    parts = open_reader(location).iterate_validation_windows(revision=1)
    windows = concatenate_windows([part for _, part in parts])
    assert windows.series.tolist() == list(range(150))
    assert (windows.origins == FIRST_INDEX + DAY_COUNT - HORIZON).all()
    check_values(windows, last_day=DAY_COUNT - 1)


@pytest.mark.parametrize("fixed_batches", [False, True])
def test_batch_depends_on_seed_version_and_shard(location, tmp_path, fixed_batches):
    def sample_origins(seed, version, shard):
        spec = create_spec(tmp_path, location, seed=seed, training={"fixed_batches": fixed_batches})
        return open_reader(location).sample_batch(spec, version, shard).origins.tolist()

    origins = sample_origins(0, 1, 0)
    assert origins == sample_origins(0, 1, 0)
    assert origins != sample_origins(1, 1, 0)
    assert origins != sample_origins(0, 1, 1)
    assert (origins == sample_origins(0, 2, 0)) == fixed_batches


def test_small_batch_reads_few_blobs(location):
    read_counts = []
    for seed in range(20):
        digests = []
        open_reader(location, digests).sample_windows(range(150), 68, seed)
        assert len(set(digests)) == len(digests)
        read_counts.append(len(digests))
    # Of 14 blobs: the manifest, a page, a series list, a header and two long blocks. A draw near
    # the last target also reads the short blocks.
    assert np.median(read_counts) <= 6
    assert 5 <= min(read_counts) <= max(read_counts) <= 11


def test_prefetch_loads_keys_concurrently():
    barrier = threading.Barrier(3, timeout=60)
    cache = BoundedCache(lambda key: barrier.wait(), capacity=3)
    cache.prefetch_keys("abca")
    assert sorted(map(cache.get_value, "abc")) == [0, 1, 2]


def test_cache_evicts_beyond_its_size():
    keys = []
    cache = BoundedCache(lambda key: keys.append(key) or key, capacity=4, get_size=len)
    for key in ("aa", "bb", "aa", "c", "aa", "bb", "larger", "larger"):
        assert cache.get_value(key) == key
    assert keys == ["aa", "bb", "c", "bb", "larger"]
