"""A commit publishes only parts of one table, and only on the state that it read."""

import logging
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import fsspec
import pytest
from data.data_fixtures import build_rows, prepare_rows, read_series, run_command, write_table
from mock_store import serve_directory

from gradcode.dataset import pointer_file
from gradcode.dataset.reader import find_dataset
from gradcode.errors import GradcodeError, InputError
from gradcode.ingest import dataset_writer, prepare
from gradcode.ingest.prepare_options import PrepareOptions
from gradcode.stores import blobs
from gradcode.tables import parquet_files


def append_day(tmp_path, location, name, *options):
    table = write_table(tmp_path / f"{name}.csv", build_rows([name], [60]))
    run_command("prepare", table, location, "--append", *options)


def intercept_first_call(monkeypatch, owner, name, callback, is_selected=lambda *_: True):
    """Run callback before the first selected call of the function."""
    function, callbacks = getattr(owner, name), [callback]

    def call_function(*arguments, **options):
        if callbacks and is_selected(*arguments):
            callbacks.pop()()
        return function(*arguments, **options)

    monkeypatch.setattr(owner, name, call_function)


def test_concurrent_local_appends_keep_all_rows(tmp_path, monkeypatch):
    prepare_rows(tmp_path, build_rows())
    location, futures, is_blocked_or_done = tmp_path / "out", [], threading.Event()
    logger = logging.getLogger("gradcode.data")
    monkeypatch.setattr(logger, "info", lambda *_: is_blocked_or_done.set())

    def start_second_append():
        futures.append(executor.submit(append_day, tmp_path, location, "d"))
        futures[0].add_done_callback(lambda _: is_blocked_or_done.set())
        is_blocked_or_done.wait()

    def is_pointer(path, _):
        return path.name == "dataset.json"

    intercept_first_call(monkeypatch, blobs, "write_atomically", start_second_append, is_pointer)
    with ThreadPoolExecutor() as executor:
        append_day(tmp_path, location, "c")
    futures[0].result()
    assert find_dataset(str(location)).list_series_ids() == list("abcd")


@pytest.fixture
def s3_location(tmp_path, monkeypatch):
    import s3fs

    run_command("prepare", write_table(tmp_path / "old.csv", build_rows()), tmp_path / "bucket/out")
    with serve_directory(tmp_path) as store:
        for name, value in store.get_s3_environment().items():
            monkeypatch.setenv(name, value)
        s3fs.S3FileSystem.clear_instance_cache()
        yield "s3://bucket/out"
        s3fs.S3FileSystem.clear_instance_cache()


def check_concurrent_appends(tmp_path, monkeypatch, location):
    """location has the series a and b."""
    intercept_first_call(
        monkeypatch, pointer_file, "put_object", lambda: append_day(tmp_path, location, "d")
    )
    with pytest.raises(GradcodeError, match="another prepare changed"):
        append_day(tmp_path, location, "c")
    assert find_dataset(location).list_series_ids() == list("abd")
    append_day(tmp_path, location, "c")
    assert find_dataset(location).list_series_ids() == list("abcd")


def test_s3_commit_is_conditional(tmp_path, monkeypatch, s3_location):
    check_concurrent_appends(tmp_path, monkeypatch, s3_location)


def test_s3_commit_whose_response_is_lost_succeeds(tmp_path, monkeypatch, s3_location):
    filesystem = blobs.open_location(s3_location)[0]
    pipe_file = filesystem.pipe_file

    def write_twice(*arguments, **options):
        pipe_file(*arguments, **options)
        pipe_file(*arguments, **options)

    monkeypatch.setattr(filesystem, "pipe_file", write_twice)
    append_day(tmp_path, s3_location, "c")
    assert find_dataset(s3_location).list_series_ids() == list("abc")


def test_prune_fails_an_append_whose_blobs_it_deleted(tmp_path, monkeypatch):
    location, table = f"memory://{tmp_path.name}", write_table(tmp_path / "old.csv", build_rows())
    run_command("prepare", table, location)

    def prune_dataset():
        run_command("prepare", table, location, "--append", "--prune")

    intercept_first_call(monkeypatch, prepare, "write_manifest", prune_dataset)
    with pytest.raises(GradcodeError, match="another prepare changed"):
        append_day(tmp_path, location, "c")
    assert list(read_series(find_dataset(location))) == list("ab")


def test_append_waits_for_an_interrupted_prune(tmp_path, monkeypatch):
    location, delays = f"memory://{tmp_path.name}", []
    run_command("prepare", write_table(tmp_path / "old.csv", build_rows()), location)

    def interrupt_command():
        raise KeyboardInterrupt

    intercept_first_call(
        monkeypatch,
        type(fsspec.filesystem("memory")),
        "rm_file",
        interrupt_command,
        lambda _, path: "/blobs/" in path,
    )
    with pytest.raises(KeyboardInterrupt):
        append_day(tmp_path, location, "c", "--prune")
    clock = SimpleNamespace(monotonic=lambda: sum(delays), sleep=delays.append)
    monkeypatch.setattr(pointer_file, "time", clock)
    for name in "de":
        append_day(tmp_path, location, name)
        assert sum(delays) == pointer_file.PRUNE_TIMEOUT_SECONDS
    assert list(read_series(find_dataset(location))) == list("abcde")


@pytest.mark.parametrize("has_earlier_commit", [False, True])
def test_stalled_prune_loses_no_blob_of_a_later_append(tmp_path, monkeypatch, has_earlier_commit):
    location, table = f"memory://{tmp_path.name}", write_table(tmp_path / "old.csv", build_rows())
    run_command("prepare", table, location)
    append_day(tmp_path, location, "c")

    def repeat_append():
        if has_earlier_commit:
            run_command("prepare", table, location)
        append_day(tmp_path, location, "c")

    monkeypatch.setattr(pointer_file, "PRUNE_TIMEOUT_SECONDS", 0)
    intercept_first_call(monkeypatch, pointer_file, "delete_blobs", repeat_append)
    with pytest.raises(GradcodeError, match="another prepare changed"):
        run_command("prepare", table, location, "--prune")
    assert list(read_series(find_dataset(location))) == list("abc")
    append_day(tmp_path, location, "d", "--prune")
    assert list(read_series(find_dataset(location))) == list("abcd")


def test_commit_refuses_parts_that_were_pruned(tmp_path):
    digest, location = prepare_rows(tmp_path, build_rows()).digest, tmp_path / "out"
    for stage in ("--scan=1/1", "--write=1/1"):
        append_day(tmp_path, location, "c", stage)
    run_command("prepare", tmp_path / "table.csv", location, "--append", "--prune")
    with pytest.raises(InputError, match="has not finished"):
        append_day(tmp_path, location, "c", "--commit=1")
    assert find_dataset(str(location)).digest == digest
    (other_file := location / "parts/catalog.csv").touch()
    for stage in ("--scan=1/1", "--write=1/1", "--commit=1"):
        append_day(tmp_path, location, "c", stage)
    assert list(read_series(find_dataset(str(location)))) == list("abc")
    assert list(other_file.parent.iterdir()) == [other_file]


def test_stages_refuse_a_part_of_earlier_content(tmp_path):
    rows = build_rows()
    command = "prepare", write_table(tmp_path / "table.csv", rows), tmp_path / "out"
    for stage in ("--scan=1/1", "--write=1/1"):
        run_command(*command, stage)
    write_table(tmp_path / "table.csv", [(*rows[0][:2], 9), *rows[1:]])
    with pytest.raises(InputError, match="changed after its scan"):
        run_command(*command, "--write=1/1")
    run_command(*command, "--scan=1/1")
    with pytest.raises(InputError, match="--write 1/1` has not finished"):
        run_command(*command, "--commit=1")


def test_write_stage_deletes_no_blob_that_another_may_read(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet_files, "MIN_SPLIT_ROW_COUNT", 40)
    table = write_table(tmp_path / "table.parquet", build_rows("a", range(400)))
    write_tile, listings = dataset_writer.PartWriter._write_tile, []

    def write_and_list_blobs(*arguments):
        write_tile(*arguments)
        listings.append(set((tmp_path / "out/blobs").iterdir()))

    monkeypatch.setattr(dataset_writer.PartWriter, "_write_tile", write_and_list_blobs)
    monkeypatch.setattr(PrepareOptions, "choose_memory_limit", lambda _: 1000)
    for stage in ("--scan=1/1", "--write=1/1"):
        run_command("prepare", table, tmp_path / "out", stage)
    assert len(listings) > 1 and listings[-1] == set.union(*listings)


def test_file_that_is_replaced_while_it_is_read_is_an_error(tmp_path, monkeypatch):
    table = write_table(tmp_path / "table.parquet", build_rows(days=range(60)))
    new_table = Path(write_table(tmp_path / "new.parquet", build_rows(days=range(70))))
    intercept_first_call(
        monkeypatch, parquet_files, "_read_split", lambda: new_table.replace(table)
    )
    with pytest.raises(GradcodeError, match="changed while it was read"):
        run_command("prepare", table, tmp_path / "out")
    assert find_dataset(str(tmp_path / "out")) is None


def test_http_commit_is_conditional(tmp_path, monkeypatch):
    prepare_rows(tmp_path, build_rows())
    with serve_directory(tmp_path) as store:
        check_concurrent_appends(tmp_path, monkeypatch, f"{store.url}/out")


@pytest.mark.parametrize(("file_name", "expected"), [("dataset.json", "abc"), (".commit-", "abd")])
def test_commit_is_conditional_on_other_stores(tmp_path, monkeypatch, file_name, expected):
    """The second append runs just before the first one writes file_name."""
    location = f"memory://{tmp_path.name}"
    run_command("prepare", write_table(tmp_path / "old.csv", build_rows()), location)
    refused_names = []

    def try_append(name):
        try:
            append_day(tmp_path, location, name)
        except GradcodeError as error:
            assert "another prepare" in str(error) and not isinstance(error, InputError)
            refused_names.append(name)

    store = blobs.open_location(location)[0]
    intercept_first_call(
        monkeypatch, store, "pipe_file", lambda: try_append("d"), lambda path, _: file_name in path
    )
    try_append("c")
    assert find_dataset(location).list_series_ids() == list(expected)
    (name,) = refused_names
    append_day(tmp_path, location, name)
    assert find_dataset(location).list_series_ids() == list("abcd")
