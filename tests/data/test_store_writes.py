"""No interrupted write, ignored condition, denied read or prune loses a dataset's content."""

import json
from contextlib import suppress

import fsspec
import pytest
from data.data_fixtures import build_rows, read_series, run_command, write_table
from data.test_commits import append_day
from mock_store import serve_directory

from gradcode.dataset.reader import find_dataset, read_pointer
from gradcode.errors import GradcodeError, InputError, StoreUnavailable
from gradcode.stores.blob_batch import BlobBatch
from gradcode.stores.blobs import open_blob_reader, upload_file, write_blob


@pytest.fixture
def store(tmp_path, monkeypatch):
    import s3fs

    run_command("prepare", write_table(tmp_path / "old.csv", build_rows()), tmp_path / "bucket/out")
    with serve_directory(tmp_path) as store:
        for name, value in (store.get_s3_environment() | {"AWS_MAX_ATTEMPTS": "1"}).items():
            monkeypatch.setenv(name, value)
        s3fs.S3FileSystem.clear_instance_cache()
        yield store
        s3fs.S3FileSystem.clear_instance_cache()


@pytest.fixture(params=["s3", "http"])
def location(request, store):
    return "s3://bucket/out" if request.param == "s3" else f"{store.url}/bucket/out"


def test_truncated_put_leaves_the_pointer_readable(tmp_path, store, location):
    store.is_body_lost = lambda path: path.name == "dataset.json"
    with suppress(GradcodeError):
        append_day(tmp_path, location, "c")
    assert list(read_series(find_dataset(location))) == list("ab")


def test_repeated_append_rewrites_no_blob(tmp_path, location):
    def list_versions():
        statuses = {path: path.stat() for path in (tmp_path / "bucket/out/blobs").iterdir()}
        return {path: (status.st_ino, status.st_mtime_ns) for path, status in statuses.items()}

    append_day(tmp_path, location, "c")
    versions = list_versions()
    append_day(tmp_path, location, "c")
    assert versions.items() <= list_versions().items()


def test_write_repairs_a_truncated_blob(tmp_path, location):
    digest = write_blob(location, b"content")
    (tmp_path / "bucket/out/blobs" / digest).write_bytes(b"")
    write_blob(location, b"content")
    assert open_blob_reader(location)(digest) == b"content"


@pytest.mark.parametrize(("header", "suffix"), [("If-Match", ""), ("If-None-Match", "-new")])
def test_ignored_condition_needs_a_declaration(tmp_path, store, location, header, suffix):
    store.ignored_headers, location = [header], location + suffix
    old_pointer, table = read_pointer(location), write_table(tmp_path / "x.csv", build_rows("x"))
    with pytest.raises(GradcodeError, match="--single-writer"):
        run_command("prepare", table, location)
    assert read_pointer(location) == old_pointer
    run_command("prepare", table, location, "--single-writer")
    append_day(tmp_path, location, "y")
    assert find_dataset(location).list_series_ids() == ["x", "y"]


@pytest.mark.parametrize("name", ["sales[1]", "sales?", "sales*"])
def test_deletions_expand_no_wildcard(tmp_path, name):
    root, table = f"memory://{tmp_path.name}", write_table(tmp_path / "old.csv", build_rows())
    for location in (f"{root}/sales1", f"{root}/{name}"):
        run_command("prepare", table, location)
        for stage in ("--scan=1/1", "--write=1/1"):
            append_day(tmp_path, location, "c", stage)
    filesystem, old_digest = fsspec.filesystem("memory"), find_dataset(location).digest
    other_paths = filesystem.find(f"{root}/sales1")
    append_day(tmp_path, location, "c", "--commit=1", "--prune")
    assert filesystem.find(f"{root}/sales1") == other_paths
    assert not filesystem.find(f"{location}/parts")
    assert not filesystem.exists(f"{location}/blobs/{old_digest}")


def test_denied_pointer_is_not_absent(store, location):
    def deny_pointer():
        store.outage_status = 403 if store.requested_paths[-1].endswith("/dataset.json") else None

    store.missing_status, store.on_request = 403, deny_pointer
    with pytest.raises(StoreUnavailable, match=r"dataset\.json.*s3:ListBucket"):
        find_dataset(location)


def test_denied_blob_is_not_absent(store, location):
    digest, batch = write_blob(location, b"content"), BlobBatch(location, defers_sync=False)
    assert not batch.has_blob("0" * 64)
    store.outage_status = 403
    assert batch.has_blob(digest)


@pytest.mark.parametrize("first_options", [(), ("--append",)])
def test_prune_retains_the_states_of_an_earlier_release(tmp_path, first_options):
    location, table = tmp_path / "out", write_table(tmp_path / "new.csv", build_rows("c"))
    run_command("prepare", write_table(tmp_path / "old.csv", build_rows()), location)
    pointer = json.loads((location / "dataset.json").read_text())
    keys = ("format_version", "manifest", "time_summary", "conventions")  # Those of 0.2.0.
    (location / "dataset.json").write_text(json.dumps({key: pointer[key] for key in keys}))
    run_command("prepare", table, location, *first_options)
    digests = []
    for name in "def":
        append_day(tmp_path, location, name, "--prune")
        digests.append(find_dataset(str(location)).digest)
    assert list(read_series(find_dataset(f"{location}@{pointer['manifest']}"))) == list("ab")
    assert not (location / "blobs" / digests[1]).exists()
    for name, option in (("g", "--prune-all"), ("h", "--prune")):
        append_day(tmp_path, location, name, option)
        dataset, time_summary = (
            find_dataset(str(location)),
            read_pointer(str(location)).time_summary,
        )
        names = {path.name for path in (location / "blobs").iterdir()}
        assert names == {*dataset.list_blobs(), *time_summary}


def test_staged_append_over_http_succeeds_and_prune_changes_nothing(tmp_path, store):
    location = f"{store.url}/bucket/out"
    for stage in ("--scan=1/1", "--write=1/1", "--commit=1"):
        append_day(tmp_path, location, "c", stage)
    assert not list((tmp_path / "bucket/out/parts").iterdir())
    with pytest.raises(InputError, match="--prune needs a listing"):
        append_day(tmp_path, location, "d", "--prune")
    assert find_dataset(location).list_series_ids() == list("abc")


@pytest.mark.parametrize("status", [202, 206, 304])
def test_upload_needs_a_confirmation(tmp_path, store, location, status):
    upload_file(tmp_path / "old.csv", f"{location}/copy.csv")
    assert (tmp_path / "bucket/out/copy.csv").read_bytes() == (tmp_path / "old.csv").read_bytes()
    store.outage_status = status
    with pytest.raises(OSError):
        upload_file(tmp_path / "old.csv", f"{location}/other.csv")
