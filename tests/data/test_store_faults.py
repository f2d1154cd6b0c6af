"""A store's fault exits 1, which is retried, and never 2. Renewed credentials are used."""

import base64
import errno
import logging
import os
import subprocess
import sys
from contextlib import suppress
from io import BytesIO
from pathlib import Path
from types import SimpleNamespace

import fsspec
import pytest
from cli.cli_fixtures import create_command
from data.data_fixtures import build_rows, create_spec, export_model, run_command, write_table
from fsspec.implementations.memory import MemoryFile
from mock_store import PASSWORD, USER, serve_directory

from gradcode.cli.main import main
from gradcode.client.provenance import Provenance
from gradcode.client.submission import create_job_record, read_warm_start_provenance
from gradcode.dataset.reader import find_dataset
from gradcode.errors import StoreUnavailable
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.redaction import redact_log_records
from gradcode.schema.records import Exclusion
from gradcode.storage.run_directory import write_json
from gradcode.stores import blobs
from gradcode.tables import table_files


@pytest.fixture
def bucket(tmp_path):
    bucket = tmp_path / "bucket"
    run_command("prepare", write_table(bucket / "table.parquet", build_rows()), bucket / "dataset")
    return bucket


@pytest.fixture
def store(bucket, monkeypatch):
    import s3fs

    with serve_directory(bucket.parent) as store:
        for name, value in (store.get_s3_environment() | {"AWS_MAX_ATTEMPTS": "1"}).items():
            monkeypatch.setenv(name, value)
        s3fs.S3FileSystem.clear_instance_cache()
        yield store
        s3fs.S3FileSystem.clear_instance_cache()


@pytest.mark.parametrize(
    ("scheme", "status", "code"),
    [
        ("http", 401, None),
        ("http", 403, None),
        ("s3", 403, "InvalidAccessKeyId"),
        pytest.param("http", 503, None, marks=pytest.mark.long),
        *(
            pytest.param("s3", *response, marks=pytest.mark.long)
            for response in [
                (403, "AccessDenied"),
                (403, "RequestTimeTooSkewed"),
                (400, "ExpiredToken"),
                (503, None),
            ]
        ),
    ],
)
def test_commands_fail_without_blaming_their_input(tmp_path, bucket, store, scheme, status, code):
    export_model(create_spec(tmp_path / "run", bucket / "dataset"), bucket / "model", 0)
    digest = find_dataset(str(bucket / "dataset")).digest
    root, output = "s3://bucket" if scheme == "s3" else f"{store.url}/bucket", tmp_path / "out.csv"
    store.outage_status, store.outage_code = status, code
    for arguments in [
        ["prepare", bucket / "table.parquet", f"{root}/dataset", "--append"],
        ["prepare", f"{root}/table.parquet", bucket / "dataset", "--append"],
        ["prepare", f"{root}/", bucket / "dataset", "--append"],
        ["prepare", bucket / "table.parquet", f"{root}/new"],
        ["predict", f"{root}/model", "--data", bucket / "dataset", "--output", output],
        ["predict", bucket / "model", "--data", f"{root}/dataset", "--output", output],
        ["predict", bucket / "model", "--data", f"{root}/dataset@{digest}", "--output", output],
    ]:
        assert main(list(map(str, arguments))) == 1, arguments


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
@pytest.mark.parametrize("error", [OSError("connection lost"), RuntimeError("status 500")])
def test_store_that_fails_within_a_table(tmp_path, monkeypatch, capsys, suffix, error):
    location = f"memory://{tmp_path.name}/table{suffix}"
    fsspec.filesystem("memory").put(write_table(tmp_path / f"t{suffix}", build_rows()), location)

    sizes = []

    def fail_after_first_read(file, size=-1):
        sizes.append(size)
        if len(sizes) > 1:
            raise error
        return BytesIO.read(file, size)

    monkeypatch.setattr(MemoryFile, "read", fail_after_first_read)
    assert main(["prepare", location, str(tmp_path / "out")]) == 1
    assert str(error) in capsys.readouterr().err


@pytest.mark.parametrize("number", [errno.EACCES, errno.EIO, errno.ESTALE])
def test_local_disk_that_fails(tmp_path, bucket, monkeypatch, number):
    def fail_to_read(*_):
        raise OSError(number, os.strerror(number))

    monkeypatch.setattr(table_files, "iterate_parquet_splits", fail_to_read)
    assert main(["prepare", str(bucket / "table.parquet"), str(tmp_path / "out")]) == 1


def test_renewed_credentials_are_used(tmp_path, bucket, store, monkeypatch):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(path := tmp_path / "credentials"))
    monkeypatch.setattr(blobs, "MIN_RENEWAL_INTERVAL_SECONDS", 0)

    def renew_key(key):
        path.write_text(f"[default]\naws_access_key_id = {key}\naws_secret_access_key = secret\n")
        store.access_key = key

    renew_key("first")
    dataset = find_dataset("s3://bucket/dataset")
    renew_key("second")
    assert dataset.list_series_ids() == ["a", "b"]
    renew_key("third")
    blobs.write_file("s3://bucket", "file", b"content")
    assert (bucket / "file").read_bytes() == b"content"


@pytest.mark.long
def test_retries_of_a_library_print_no_password(tmp_path):
    with serve_directory(tmp_path, requires_password=True) as store:
        store.outage_status = 503
        code = "import sys; from gradcode.dataset.reader import find_dataset as f; f(sys.argv[1])"
        prepare = ["-m", "gradcode", "prepare", f"{store.url}/table.csv", tmp_path / "out"]
        for arguments in (["-c", code, store.url], prepare):
            result = subprocess.run([sys.executable, *arguments], capture_output=True, text=True)
            assert result.returncode == 1 and "503" in result.stderr
            assert PASSWORD not in result.stderr
            assert base64.b64encode(f"{USER}:{PASSWORD}".encode()).decode() not in result.stderr


@pytest.mark.parametrize(
    "template",
    [
        "http://user:{}@host/a",
        "<CIMultiDictProxy('Host': 'host', 'Authorization': 'Basic {}', 'Accept': '*/*')>",
        "{{'X-Amz-Security-Token': b'{}'}}",
        "GET / HTTP/1.1\r\nproxy-authorization: Bearer {}\r\n",
        "BasicAuth(login='user', password='{}')",
    ],
)
def test_records_of_any_logger_are_redacted(caplog, template):
    redact_log_records()
    text, logger = template.format(PASSWORD), logging.getLogger("library.module")
    logger.warning("failed: %r", OSError(text))
    logger.warning("failed", exc_info=OSError(text))
    assert PASSWORD not in caplog.text
    assert caplog.text.count("***") == 2


@pytest.mark.long
@pytest.mark.parametrize("fault", ["key", "dataset", "job"])
def test_night_keeps_a_valid_table_that_it_cannot_append(tmp_path, bucket, store, fault):
    table = Path(write_table(tmp_path / "state/incoming/day.csv", build_rows(days=[60])))
    content = table.read_bytes()
    (tmp_path / "job.toml").write_text("unknown_key = 1" if fault == "job" else "")
    store.outage_status, store.outage_code = 403, "SignatureDoesNotMatch"
    dataset = {"key": "s3://bucket/dataset", "dataset": tmp_path / "absent"}.get(
        fault, bucket / "dataset"
    )
    options = [f"--dataset={dataset}", f"--state-dir={tmp_path / 'state'}", "--attempts=1"]
    with LocalCluster(tmp_path / "cluster", 1) as cluster:
        options.append(f"--cluster={cluster.run.credentials}")
        command = [*create_command("night"), tmp_path / "job.toml", *options]
        result = subprocess.run(command, capture_output=True, text=True)
    assert {"key": "append 1,", "dataset": "append 2,", "job": "unknown key"}[
        fault
    ] in result.stderr
    # A claimed table waits in a directory of its own, where no delivery can overwrite it.
    (waiting_table,) = (tmp_path / "state").rglob(table.name)
    assert waiting_table.is_relative_to(table.parent) and waiting_table.read_bytes() == content


@pytest.mark.parametrize(("read_seconds", "expected_read_count"), [(0.1, 3), (8, 1)])
def test_only_a_quick_failure_of_a_read_is_retried(monkeypatch, read_seconds, expected_read_count):
    reads = []

    def fail_read(*arguments):
        reads.append(arguments)
        raise OSError("503")

    clock = SimpleNamespace(monotonic=lambda: len(reads) * read_seconds, sleep=lambda _: None)
    monkeypatch.setattr(blobs, "time", clock)
    monkeypatch.setattr(blobs, "call_store", fail_read)
    with pytest.raises(OSError, match="503"):
        blobs.open_blob_reader("http://127.0.0.1/dataset")("0" * 64)
    assert len(reads) == expected_read_count


@pytest.mark.parametrize(
    ("status", "missing_status"),
    [
        (None, 404),
        (401, 404),
        (403, 404),
        (403, 403),
        (None, 403),
    ],
)
def test_warm_start_inherits_the_exclusions_or_fails(
    tmp_path, bucket, store, status, missing_status
):
    store.missing_status = missing_status
    export_model(create_spec(tmp_path / "old", bucket / "dataset"), bucket / "model", 0)
    exclusions = (Exclusion("worker-0", "job", 1, "lied", "digest"),)
    write_json(bucket / "model/provenance.json", Provenance("job", 1, "", exclusions, {}))

    def set_provenance_status():
        is_provenance = store.requested_paths[-1].endswith("/provenance.json")
        store.outage_status = status if is_provenance else None

    store.on_request = set_provenance_status
    model = {"warm_start": f"{store.url}/bucket/model"}
    spec = create_spec(tmp_path / "new", bucket / "dataset", model=model)
    with suppress(*[StoreUnavailable] if status else []):
        job = create_job_record(spec, 4, None, read_warm_start_provenance(spec.config))
        assert job.inherited_exclusions == exclusions
