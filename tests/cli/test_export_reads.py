"""With training.deadline, neither the export nor the exit waits for the dataset's store."""

import threading
import time
from functools import partial
from types import SimpleNamespace

import pytest
from cli.store_fixtures import serve_dataset

from gradcode.cli.verdict import preload_export_task
from gradcode.client.submission import create_job_record
from gradcode.jobs.blobs import read_job_blob
from gradcode.schema.job import create_job_spec
from gradcode.tasks.registry import create_task, prepare_new_inputs


@pytest.fixture
def remote_job(tmp_path, monkeypatch):
    """Yield the store, the job, and a reader of its blobs."""
    with serve_dataset(tmp_path, monkeypatch, 300, 200) as (store, config):
        (work_directory := tmp_path / "inputs").mkdir()
        spec = create_job_spec("job", config, prepare_new_inputs(config, work_directory, False), 8)
        job = create_job_record(spec, 8, time.time() + 3600, None)
        yield store, job, partial(read_job_blob, {}.__getitem__, spec.inputs)


def list_new_readers(earlier_threads):
    threads = set(threading.enumerate()) - earlier_threads
    return [thread for thread in threads if "read_validation_inputs" in thread.name]


def test_the_validation_of_an_export_reads_nothing_after_the_training(remote_job):
    store, job, read_blob = remote_job
    client = SimpleNamespace(open_input_reader=lambda *_: read_blob)
    weights = (reference := create_task(job.spec, read_blob)).create_weights() / 2
    expected = reference.evaluate(weights)

    earlier_threads = set(threading.enumerate())
    with preload_export_task(client, job) as task:
        for thread in list_new_readers(earlier_threads):
            thread.join()
    store.requested_paths.clear()
    assert task.evaluate(weights) == expected
    assert store.requested_paths == []


def test_no_thread_that_delays_the_exit_waits_for_a_hung_store(remote_job):
    _, job, read_blob = remote_job
    weights = (reference := create_task(job.spec, read_blob)).create_weights() / 2
    expected = reference.evaluate(weights)
    job_digests, is_hung, has_recovered = set(), threading.Event(), threading.Event()
    create_task(job.spec, lambda digest: job_digests.add(digest) or read_blob(digest))

    def read_or_hang(digest):
        if digest not in job_digests:
            is_hung.set()
            has_recovered.wait()
        return read_blob(digest)

    client = SimpleNamespace(open_input_reader=lambda *_: read_or_hang)
    earlier_threads = set(threading.enumerate())
    try:
        with preload_export_task(client, job) as task:
            assert is_hung.wait(60)
            (reader,) = list_new_readers(earlier_threads)
        reader.join(20)  # It joins its own thread pools, as the interpreter's exit would.
        assert not reader.is_alive()
    finally:
        has_recovered.set()
    assert task.evaluate(weights) == expected
