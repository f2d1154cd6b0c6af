"""From revision 4, a large shard draws its batch from one stored group and reuses the blocks."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data.data_fixtures import create_spec, prepare_table
from msgspec.structs import replace

from gradcode.common.hashing import compute_digest
from gradcode.dataset.reader import Dataset, find_dataset
from gradcode.dataset.windows import WindowReader, concatenate_windows, get_shard_series
from gradcode.stores.blobs import open_blob_reader

SERIES_COUNT, DAY_COUNT, FIRST_INDEX = 8192, 300, 19_000
CONTEXT_LENGTH, HORIZON = 56, 14
HOLDOUT = range(DAY_COUNT - 4 * HORIZON, DAY_COUNT - HORIZON)


def compute_targets(series, days):
    """Every seventh series begins late, and every eleventh lacks a range of days."""
    is_absent = (days < 60 * (series % 7 == 0)) | (days >= DAY_COUNT)
    is_absent |= (series % 11 == 0) & (days >= 100) & (days < 140)
    return np.where(is_absent, np.nan, 1000 * series + days)


@pytest.fixture(scope="module")
def spec(tmp_path_factory):
    directory = tmp_path_factory.mktemp("groups")
    series, days = np.divmod(np.arange(SERIES_COUNT * DAY_COUNT), DAY_COUNT)
    columns = {
        "unique_id": pa.array([f"{index:05}" for index in range(SERIES_COUNT)]).take(series),
        "ds": pa.array((FIRST_INDEX + days).astype(np.int32), pa.date32()),
        "y": compute_targets(series, days),
    }
    pq.write_table(pa.table(columns), directory / "table.parquet")
    prepare_table(directory / "table.parquet", directory / "dataset")
    options = {"model": {"parameters": 500_000}, "training": {"batch_size": 32 * 272}}
    return create_spec(directory / "run", directory / "dataset", shard_count=32, **options)


def open_reader(spec, digests):
    location = spec.inputs.dataset_location
    read_blob = open_blob_reader(location)
    dataset = Dataset(find_dataset(location).digest, lambda d: digests.append(d) or read_blob(d))
    digests.clear()
    return WindowReader(dataset, CONTEXT_LENGTH, HORIZON)


def test_windows_have_the_stored_values_and_cover_the_shard(spec):
    reader, spec = open_reader(spec, []), replace(spec, shards_per_group=8)
    windows = concatenate_windows([reader.sample_batch(spec, v, 3) for v in range(1, 81)])
    assert len(windows.series) == 80 * spec.get_sample_count(3)
    origins = windows.origins - FIRST_INDEX
    days = origins[:, None] + np.arange(-CONTEXT_LENGTH, HORIZON)
    expected = compute_targets(windows.series[:, None], days)
    is_hidden = (days >= HOLDOUT.start) & (origins < HOLDOUT.start)[:, None]
    expected[is_hidden] = np.nan
    np.testing.assert_array_equal(np.hstack([windows.history, windows.targets]), expected)
    assert windows.ids == [f"{index:05}" for index in windows.series]
    assert set(windows.series.tolist()) == set(get_shard_series(SERIES_COUNT, 3, 8))
    assert set(origins.tolist()) == set(range(1, DAY_COUNT)) - set(HOLDOUT)


def test_batch_does_not_depend_on_earlier_batches(spec):
    reader = open_reader(spec, [])
    batches = [reader.sample_batch(spec, version, 5) for version in range(1, 9)]
    assert len({batch.history.tobytes() for batch in batches}) == len(batches)
    for version, batch in enumerate(batches, 1):
        expected = open_reader(spec, []).sample_batch(spec, version, 5)
        np.testing.assert_array_equal(batch.history, expected.history)


def test_consecutive_versions_share_their_blocks(spec):
    for shard in range(8):
        digests = []
        reader, first_version = open_reader(spec, digests), 40 - shard
        batches = [reader.sample_batch(spec, first_version + step, shard) for step in range(4)]
        assert len(set(concatenate_windows(batches).origins // 256)) == 1
        assert len(digests) <= 32  # Of about 400 blobs.


def test_revision_3_keeps_its_batches(spec):
    windows = open_reader(spec, []).sample_batch(replace(spec, revision=3), 7, 2)
    assert (
        compute_digest(np.array([windows.series, windows.origins]).data)[:16] == "eaef5c32ede0a61a"
    )
