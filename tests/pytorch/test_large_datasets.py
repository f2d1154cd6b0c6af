"""Parquet files and IterableDatasets, of which a process holds only a part."""

import itertools
import os
import random
import shutil
from collections import Counter
from functools import partial
from importlib.util import find_spec

import mock_store
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
import torch
from mock_store import serve_directory
from msgspec.structs import replace
from safetensors.torch import load_file
from torch_jobs import load_task, prepare_job, train_job

from gradcode import Client
from gradcode.errors import GradcodeError, InputError, StoreUnavailable
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.stores import blobs
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.pytorch import parquet
from gradcode.tasks.pytorch.resume import describe_torch_change
from gradcode.tasks.pytorch.streams import StreamReader
from gradcode.tasks.registry import create_local_task, prepare_inputs
from gradcode.torch import ParquetDataset
from gradcode.training import chain
from gradcode.training.numerics import Numerics

FACTORY = """
import itertools, os, torch
from torch.utils.data import DataLoader, IterableDataset, random_split
from gradcode.torch import ParquetDataset

class Stream(IterableDataset):
    def __init__(self, rows=range(500), noise=0):
        self.rows, self.noise = rows, noise
    def __iter__(self):
        return ((torch.ones(2) * row / 500 + self.noise * torch.rand(2), torch.ones(1)) for row in self.rows)

class GeneratingDataset:
    def __init__(self, seed):
        self.generator = torch.Generator().manual_seed(seed)
    def __len__(self):
        return 10
    def __getitem__(self, index):
        return torch.rand(2, generator=self.generator), torch.ones(1)

class SplitStream(Stream):
    def shard(self, num_shards, index):
        return SplitStream(self.rows[index::num_shards], self.noise)
    def skip(self, n):
        return SplitStream(self.rows[n:], self.noise)

def open_optional_rows(path):
    try:
        return ParquetDataset(path)
    except FileNotFoundError:
        return None

def create_model(path):
    rows = ParquetDataset(path, ["x", "y"], lambda batch: (batch["x"], batch["y"][:, None]))
    return torch.nn.Linear(2, 1), torch.nn.MSELoss(), {datasets}
"""  # noqa: E501


def write_rows(directory, group_sizes=(100, 400, 1500), row_count=3000):
    """Write one file for each of group_sizes, with consecutive ids and y = x[0] - x[1]."""
    directory.mkdir(exist_ok=True)
    for index, group_size in enumerate(group_sizes):
        values = np.random.default_rng(index).normal(size=(row_count, 2))
        columns = {
            "id": np.arange(row_count) + index * row_count,
            "x": pa.FixedSizeListArray.from_arrays(values.reshape(-1), 2),
            "y": values[:, 0] - values[:, 1],
        }
        pyarrow.parquet.write_table(pa.table(columns), directory / f"{index}.parquet", group_size)
    (directory / "_SUCCESS").touch()
    return directory


def prepare_datasets(directory, datasets, **training):
    (file := directory / "model.py").write_text(FACTORY.format(datasets=datasets))
    arguments, training = (
        {"path": str(write_rows(directory / "rows"))},
        {"batch_size": 65} | training,
    )
    return prepare_job(directory / "job", "create_model", arguments, file=file, training=training)


def read_ids(reader, version, shard, sample_count=50):
    return reader.read_shard(0, version, shard, sample_count)["id"].to_pylist()


def test_rows_do_not_depend_on_earlier_reads(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet, "DECODED_ROW_COUNT", 64)
    keys = [(version, shard) for version in range(1, 20) for shard in range(3)]
    reader = ParquetDataset(write_rows(tmp_path)).reader
    expected = {key: read_ids(reader, *key) for key in keys}
    assert len({tuple(ids) for ids in expected.values()}) == len(keys)
    monkeypatch.setattr(parquet, "MAX_IDLE_STEPS", 0)
    monkeypatch.setattr(parquet, "DECODED_ROW_COUNT", 1000)
    random.Random(0).shuffle(keys)
    reader = ParquetDataset(f"file://{tmp_path}").reader
    assert {key: read_ids(reader, *key) for key in keys} == expected


def test_rows_of_small_and_large_groups_are_equally_likely(tmp_path):
    reader = ParquetDataset(write_rows(tmp_path)).reader
    ids = [row for version in range(30) for row in read_ids(reader, version, 0, 9000)]
    shares = np.array(list(Counter(row // 1500 for row in ids).values())) / len(ids)
    assert len(set(ids)) > 8900 and shares == pytest.approx([1 / 6] * 6, abs=0.04)


def test_next_row_group_is_read_before_a_step_needs_it(tmp_path, monkeypatch):
    reader, groups = ParquetDataset(write_rows(tmp_path, [500] * 3)).reader, []
    read_rows = reader._read_rows
    monkeypatch.setattr(reader, "_read_rows", lambda *x: groups.append(x[0]) or read_rows(*x))
    for version in range(1, 30):
        read_ids(reader, version, 0)
        reader._prefetcher.submit(int).result()
        assert len(groups) == version // 10 + 1 + (version > 1)


def test_parquet_job_trains_and_validates_every_row(tmp_path):
    datasets = "DataLoader(rows, 32, shuffle=True), rows"
    spec = prepare_datasets(tmp_path, datasets, steps=60, learning_rate=0.1)
    task, weights = train_job(spec, tmp_path / "export")
    assert task.evaluate(weights)["validation_loss"] < 0.01
    targets = pyarrow.parquet.read_table(tmp_path / "rows")["y"].to_numpy()
    assert task.evaluate(0 * weights)["validation_loss"] == pytest.approx(np.mean(targets**2))


def test_changed_files_stop_a_read_a_load_and_a_resume(tmp_path):
    task = load_task(spec := prepare_datasets(tmp_path, "rows"))
    assert describe_torch_change(spec, None, open_input_reader(spec.inputs)) is None
    write_rows(tmp_path / "rows", row_count=3001)
    with pytest.raises(InputError, match="has changed since the job started"):
        task.load_batch(1, 0)
    with pytest.raises(GradcodeError, match="when the job was prepared"):
        load_task(spec).load_batch(1, 0)
    assert "other files" in describe_torch_change(spec, None, open_input_reader(spec.inputs))


def test_new_file_stops_training_but_not_the_export(tmp_path):
    spec = prepare_datasets(tmp_path, "rows, rows")
    shutil.copy(tmp_path / "rows/0.parquet", tmp_path / "rows/3.parquet")
    task = load_task(spec)
    task.export(weights := task.create_weights(), tmp_path / "export")
    assert load_file(tmp_path / "export/model.safetensors")["bias"] == weights[2]
    with pytest.raises(GradcodeError, match="when the job was prepared"):
        task.load_batch(1, 0)


@pytest.mark.parametrize("change", ["other_type", "partial_file", "no_directory"])
def test_unusable_files_stop_training_but_not_the_export(tmp_path, change):
    spec = prepare_datasets(tmp_path, "DataLoader(rows, 32, shuffle=True), rows")
    if change == "other_type":
        pyarrow.parquet.write_table(pa.table({"x": [1], "y": [1]}), tmp_path / "rows/3.parquet")
    elif change == "partial_file":
        (tmp_path / "rows/3.parquet").write_bytes(b"PAR1" + bytes(100))
    else:
        shutil.rmtree(tmp_path / "rows")
    task = load_task(spec)
    task.export(weights := task.create_weights(), tmp_path / "export")
    assert load_file(tmp_path / "export/model.safetensors")["bias"] == weights[2]
    with pytest.raises((InputError, FileNotFoundError), match="rows"):
        task.load_batch(1, 0)


def test_factory_may_catch_the_error_of_an_absent_file(tmp_path):
    task = load_task(prepare_datasets(tmp_path, "rows, open_optional_rows(path + '-absent')"))
    assert task.load_batch(1, 0).sample_count == 33


VALIDATED_DATASETS = "rows, ParquetDataset(path + '-validation', ['x', 'y'], rows.transform)"


def test_new_validation_file_stops_a_resume_and_a_validation(tmp_path):
    directory = write_rows(tmp_path / "rows-validation")
    spec = prepare_datasets(tmp_path, VALIDATED_DATASETS)
    os.utime(directory / "0.parquet", (1, 1))
    assert describe_change(spec) is None
    shutil.copy(directory / "0.parquet", directory / "3.parquet")
    assert "validation dataset has other files" in str(describe_change(spec))
    task = load_task(spec)
    task.export(weights := task.create_weights(), tmp_path / "export")
    with pytest.raises(GradcodeError, match=r"validation dataset .* has other files"):
        task.evaluate(weights)


@pytest.mark.parametrize("scan_timeout", [60, 0])
def test_rewritten_validation_file_stops_a_resume_and_a_validation(tmp_path, scan_timeout):
    directory = write_rows(tmp_path / "rows-validation")
    task = load_task(spec := prepare_scanned_job(tmp_path, scan_timeout, None, VALIDATED_DATASETS))
    task.evaluate(weights := task.create_weights())
    assert describe_change(spec) is None
    swap_labels(directory / "1.parquet")
    assert "other samples" in str(describe_change(spec))
    with pytest.raises(InputError, match=r"1\.parquet has (changed|the mtime)"):
        task.evaluate(weights)


@pytest.mark.parametrize("is_unseeded", [False, True])
def test_changed_validation_tensor_stops_a_resume_unless_it_always_differs(tmp_path, is_unseeded):
    (file := tmp_path / "rows.txt").write_text("1")
    value = "int.from_bytes(os.urandom(6))" if is_unseeded else "int(open(path + '.txt').read())"
    spec = prepare_datasets(tmp_path, f"rows, [(torch.ones(2), torch.ones(1) * {value})]")
    assert describe_change(spec) is None
    file.write_text("2")
    assert (describe_change(spec) is None) == is_unseeded


@pytest.mark.parametrize(
    "validation",
    [
        "DataLoader([(torch.ones(n, 2), torch.ones(n, 1) * {}) for n in (1, 2)], 1)",
        "Stream(range({}, 500))",
        "GeneratingDataset({})",
    ],
)
def test_resume_compares_the_batches_that_a_validation_reads(tmp_path, validation):
    (file := tmp_path / "rows.txt").write_text("1")
    spec = prepare_datasets(
        tmp_path, "rows, " + validation.format("int(open(path + '.txt').read())")
    )
    assert describe_change(spec) is None
    file.write_text("2")
    assert "validation dataset has other samples" in str(describe_change(spec))


def test_validation_stream_may_wrap_an_iterator(tmp_path):
    specs = [prepare_datasets(tmp_path, f"rows, Stream({x}(range(500)))") for x in ("iter", "list")]
    actual, expected = (task.evaluate(task.create_weights()) for task in map(load_task, specs))
    assert actual == expected


def test_validation_set_may_list_a_file_that_is_not_shipped(tmp_path):
    (tmp_path / "README").touch()
    names = "os.listdir(os.path.dirname(__file__))"
    spec = prepare_datasets(
        tmp_path, f"rows, [(torch.ones(2), torch.ones(1) * ('README' in {names}))]"
    )
    assert describe_change(spec) is None


def test_failed_read_of_a_block_is_no_change_of_the_data(tmp_path, monkeypatch):
    def fail_read(*_):
        raise StoreUnavailable("status 503")

    spec = prepare_scanned_job(tmp_path, 60)
    monkeypatch.setattr(parquet, "_read_block_digest", fail_read)
    for function in (partial(describe_change, spec), partial(prepare_datasets, tmp_path, "rows")):
        with pytest.raises(StoreUnavailable, match="status 503"):
            function()


def swap_labels(path):
    """Rewrite the file with the same sizes and statistics, and so with the same footer."""
    table, digest = pyarrow.parquet.read_table(path), ParquetDataset(path).reader.digest
    data, labels = path.read_bytes(), table["y"].to_numpy()
    first, second = labels[:2].tobytes(), labels[1::-1].tobytes()
    path.write_bytes(data.replace(first, second))
    assert ParquetDataset(path).reader.digest == digest
    assert pyarrow.parquet.read_table(path)["y"] != table["y"]


def prepare_scanned_job(directory, scan_timeout, location=None, datasets="rows"):
    spec = prepare_datasets(directory, datasets)
    if location:
        model = replace(spec.config.model, arguments={"path": location})
        spec = replace(spec, config=replace(spec.config, model=model))
    inputs = prepare_inputs(spec.config, directory / "scanned", scan_timeout=scan_timeout)
    return replace(spec, inputs=inputs)


def describe_change(spec):
    return describe_torch_change(spec, None, open_input_reader(spec.inputs))


def read_all_rows(task):
    return count_rows(task._source.dataset.reader)


@pytest.mark.parametrize("scan_timeout", [60, 0])
def test_rewritten_file_with_an_equal_footer_stops_a_resume(tmp_path, scan_timeout):
    assert describe_change(spec := prepare_scanned_job(tmp_path, scan_timeout)) is None
    swap_labels(tmp_path / "rows/1.parquet")
    assert "other samples" in str(describe_change(spec))


@pytest.mark.parametrize("scan_timeout", [60, 0])
def test_rewritten_file_with_an_equal_footer_stops_a_read(tmp_path, monkeypatch, scan_timeout):
    monkeypatch.setattr(parquet, "SCAN_BLOCK_BYTES", 4096)
    task = load_task(prepare_scanned_job(tmp_path, scan_timeout))
    assert read_all_rows(task) == 9000
    swap_labels(tmp_path / "rows/1.parquet")
    with pytest.raises(InputError, match=r"1\.parquet has (changed|the mtime)"):
        read_all_rows(task)


@pytest.mark.parametrize("scan_timeout", [60, 0])
def test_node_reads_its_own_copy_with_another_modification_time(tmp_path, scan_timeout):
    spec = prepare_scanned_job(tmp_path, scan_timeout)
    os.utime(tmp_path / "rows/1.parquet", (1, 1))
    assert read_all_rows(load_task(spec)) == 9000


def test_equal_bytes_with_a_new_modification_time_stop_no_read_and_no_resume(tmp_path):
    task = load_task(spec := prepare_scanned_job(tmp_path, 60))
    os.utime(tmp_path / "rows/1.parquet", (1, 1))
    assert read_all_rows(task) == 9000 and describe_change(spec) is None


@pytest.mark.parametrize("scan_timeout", [60, 0])
def test_object_that_was_rewritten_before_the_load_stops_a_read(tmp_path, store, scan_timeout):
    spec = prepare_scanned_job(tmp_path, scan_timeout, "s3://bucket/0.parquet")
    assert read_all_rows(load_task(spec)) == 500
    swap_labels(tmp_path / "bucket/0.parquet")
    with pytest.raises(InputError, match=r"0\.parquet has (changed|the ETag)"):
        read_all_rows(load_task(spec))


@pytest.fixture
def store(tmp_path, monkeypatch):
    s3fs = pytest.importorskip("s3fs")
    write_rows(tmp_path / "bucket", [100], 500)
    with serve_directory(tmp_path) as store:
        for name, value in (store.get_s3_environment() | {"AWS_MAX_ATTEMPTS": "1"}).items():
            monkeypatch.setenv(name, value)
        s3fs.S3FileSystem.clear_instance_cache()
        yield store
        s3fs.S3FileSystem.clear_instance_cache()


def count_rows(reader):
    return sum(map(len, reader.iterate_rows(100)))


def test_read_uses_renewed_credentials(tmp_path, store, monkeypatch):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path := tmp_path / "credentials"))
    monkeypatch.setattr(blobs, "MIN_RENEWAL_INTERVAL_SECONDS", 0)

    def renew_key(key):
        path.write_text(f"[default]\naws_access_key_id = {key}\naws_secret_access_key = secret\n")
        store.access_key = key

    renew_key("first")
    reader = ParquetDataset("s3://bucket/0.parquet").reader
    renew_key("second")
    assert count_rows(reader) == 500


def test_read_ignores_the_etag_of_an_earlier_listing(store):
    reader = ParquetDataset("s3://bucket/0.parquet").reader
    filesystem, path = blobs.open_location("s3://bucket/0.parquet")
    filesystem.dircache["bucket"] = [filesystem.info(path) | {"ETag": '"of the first upload"'}]
    assert count_rows(reader) == 500


def test_outage_of_an_http_server_is_no_missing_file(tmp_path):
    with serve_directory(write_rows(tmp_path, [100], 500)) as server:
        reader = ParquetDataset(url := f"{server.url}/0.parquet").reader
        server.outage_status = 503
        for read in (partial(count_rows, reader), partial(ParquetDataset, url)):
            with pytest.raises(StoreUnavailable, match="503"):
                read()
        server.outage_status = None
        assert count_rows(reader) == 500
        with pytest.raises(FileNotFoundError):
            ParquetDataset(f"{server.url}/1.parquet")


def test_maintenance_page_is_an_outage(tmp_path, monkeypatch):
    """Only the requests without a range reach the backend that is in maintenance."""
    respond = mock_store._Handler._respond

    def respond_with_page(handler, status, *arguments, **options):
        if status != 200:
            return respond(handler, status, *arguments, **options)
        handler.send_response(200)
        handler.send_header("Content-Type", "text/html")
        handler.send_header("Content-Length", "100")
        handler.end_headers()
        handler.wfile.write(b" " * 100 * (handler.command != "HEAD"))

    with serve_directory(write_rows(tmp_path, [100], 500)) as server:
        reader = ParquetDataset(f"{server.url}/0.parquet").reader
        monkeypatch.setattr(mock_store._Handler, "_respond", respond_with_page)
        with pytest.raises(StoreUnavailable, match="text/html"):
            count_rows(reader)


def test_columns_become_tensors_or_lists(tmp_path):
    columns = {"a": [1.5, None], "b": [1, 2], "c": ["x", None], "d": [[1], [2, 3]], "e": [1, None]}
    pyarrow.parquet.write_table(pa.table(columns), path := tmp_path / "rows.parquet")
    dataset = ParquetDataset(path, list("abcd"))
    batch = dataset.collate_rows(rows := next(dataset.reader.iterate_rows(9)), None)
    assert batch["a"].dtype is torch.float32 and batch["a"].isnan().tolist() == [False, True]
    assert [batch["b"].tolist(), batch["c"], batch["d"]] == [columns[name] for name in "bcd"]
    assert dataset.collate_rows(rows, lambda samples: samples[1]["d"]) == [2, 3]
    with pytest.raises(InputError, match="column 'e': it has a null"):
        dataset.collate_rows(next(ParquetDataset(path).reader.iterate_rows(9)), None)
    with pytest.raises(InputError, match=r"rows\.parquet has no column 'f'"):
        ParquetDataset(path, ["f"])
    (tmp_path / "other.csv").write_text("a,b\n1,2\n")
    with pytest.raises(InputError, match=r"other\.csv is not a Parquet file"):
        ParquetDataset(tmp_path)


@pytest.mark.parametrize(
    ("datasets", "message"),
    [
        ("random_split(rows, [0.9, 0.1])[0]", "put the validation rows in other files"),
        ("DataLoader(rows, 4, sampler=[1, 2])", "takes no sampler"),
        ("Stream()", "use gradcode.torch.ParquetDataset"),
        ("SplitStream(noise=1)", "other samples after skip"),
    ],
)
def test_unsupported_dataset_is_refused_with_advice(tmp_path, datasets, message):
    with pytest.raises(InputError, match=message):
        prepare_datasets(tmp_path, datasets)


def test_stream_job_trains_and_validates(tmp_path):
    spec = prepare_datasets(
        tmp_path, "DataLoader(SplitStream(), 8), Stream()", steps=40, learning_rate=0.1
    )
    task, weights = train_job(spec, tmp_path / "export")
    assert (
        task.evaluate(weights)["validation_loss"]
        < 0.1 * task.evaluate(0 * weights)["validation_loss"]
    )


@pytest.mark.skipif(not find_spec("datasets"), reason="needs datasets")
@pytest.mark.parametrize("split_count", [1, 2, 3])
def test_stream_gives_each_sample_once_an_epoch_from_any_position(split_count):
    import datasets

    stream = datasets.Dataset.from_dict({"id": range(54)}).to_iterable_dataset(split_count)
    keys, counts = [(version, shard) for version in range(1, 13) for shard in range(3)], [4, 4, 4]
    reader = StreamReader(stream)
    expected = {key: reader.read_shard(*key, counts) for key in keys}
    ids = Counter(sample["id"] for samples in expected.values() for sample in samples)
    assert len(ids) == 54 and max(ids.values()) <= 4
    assert {key: StreamReader(stream).read_shard(*key, counts) for key in keys} == expected


@pytest.mark.parametrize("skipped_count", [0, 40])
def test_stream_of_uneven_files_gives_the_batches_of_a_data_loader(skipped_count):
    """The method shard of such a stream splits by file, and moves below skip."""
    datasets = pytest.importorskip("datasets")

    def generate_rows(ranges):
        yield from ({"id": row} for bounds in ranges for row in range(*bounds))

    ranges = [(0, 90), (90, 95), (95, 150), (150, 200)]
    stream = datasets.IterableDataset.from_generator(generate_rows, gen_kwargs={"ranges": ranges})
    reader = StreamReader(stream.skip(skipped_count) if skipped_count else stream)
    keys = [(version, shard) for version in range(1, 41) for shard in range(4)]
    ids = [sample["id"] for key in keys for sample in reader.read_shard(*key, [3, 3, 2, 2])]
    assert ids == ([*range(skipped_count, 200)] * 3)[:400]


def test_shard_that_skips_the_end_of_a_stream_does_not_read_it_again():
    class Stream(list):
        read_count = 0

        def skip(self, count):
            return itertools.islice(self, count, None)

        def __iter__(self):
            for sample in super().__iter__():
                self.read_count += 1
                yield sample

    reader = StreamReader(stream := Stream(range(95)))
    samples = [reader.read_shard(version, 0, [2, 8]) for version in range(1, 12)]
    assert samples[-2:] == [[90, 91], [5, 6]] and stream.read_count == 102


def test_stored_job_keeps_the_splits_of_its_stream(tmp_path):
    spec = prepare_datasets(tmp_path, "SplitStream()")
    for revision, expected in [(5, range(1, 65, 2)), (6, range(33, 65))]:
        inputs = prepare_inputs(spec.config, tmp_path / str(revision), revision)
        batch = load_task(replace(spec, revision=revision, inputs=inputs)).load_batch(1, 1)
        assert (500 * batch.values[0][:, 0]).round().tolist() == [*expected]


PLATEAU_FACTORY = """
import torch
from gradcode.torch import ParquetDataset, Training

def open_optional_rows(path):
    try:
        return ParquetDataset(path)
    except FileNotFoundError:
        return None

def create_model(path):
    rows, opposite_rows = (
        ParquetDataset(path, transform=lambda batch, sign=sign: (batch["x"], sign * batch["y"][:, None]))
        for sign in (1, -1)
    )
    model = torch.nn.Linear(2, 1)
    optimizer = torch.optim.SGD(model.parameters(), 0.02)
    scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, patience=0, cooldown=9)
    torch.nn.init.zeros_(model.weight), torch.nn.init.zeros_(model.bias)
    return Training(model, torch.nn.MSELoss(), rows, opposite_rows, scheduler=scheduler)
"""  # noqa: E501


@pytest.mark.long
@pytest.mark.timeout(600)
def test_parquet_job_with_a_rate_reduction_has_the_clean_digests_after_a_failover(tmp_path):
    """Every step moves the model away from the validation targets."""
    (tmp_path / "model.py").write_text(PLATEAU_FACTORY)
    (job_file := tmp_path / "job.toml").write_text(
        'model.factory = "model.py:create_model"\n'
        f'model.arguments.path = "{write_rows(tmp_path / "rows", [100], 500)}"\n'
        "training = { batch_size = 64, steps = 20, validation_interval = 4 }\n"
        "coding = { max_stragglers = 1, max_liars = 1 }\n"
    )
    with LocalCluster(tmp_path / "run", 4) as cluster:
        client = Client(cluster.directory, timeout=300)
        client.submit(load_job_config(job_file), 4)
        next(client.watch_versions(9))
        cluster.kill(client.get_status().leader)
        records, spec = list(client.watch_versions()), client.get_ledger().get_job().spec
        task, numerics = create_local_task(spec, client.open_input_reader(spec)), Numerics(spec)
        checkpoint = chain.create_checkpoint(numerics, task)
    assert spec.rate_reductions == (12,) and len(records) == 20
    for record in records:
        payload = chain.compute_step(numerics, task, checkpoint).payload
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
        assert checkpoint.weights_id == record.weights_id
