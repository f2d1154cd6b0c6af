"""With training.deadline, the export does not wait for the dataset's store."""

import threading
import time
from functools import partial
from types import SimpleNamespace

from cli.store_fixtures import serve_dataset

from gradcode.cli.verdict import preload_export_task
from gradcode.client.submission import create_job_record
from gradcode.jobs.blobs import read_job_blob
from gradcode.schema.job import create_job_spec
from gradcode.tasks.registry import create_task, prepare_new_inputs


def test_the_validation_of_an_export_reads_nothing_after_the_training(tmp_path, monkeypatch):
    with serve_dataset(tmp_path, monkeypatch, 300, 200) as (store, config):
        (work_directory := tmp_path / "inputs").mkdir()
        spec = create_job_spec("job", config, prepare_new_inputs(config, work_directory, False), 8)
        read_blob = partial(read_job_blob, {}.__getitem__, spec.inputs)
        client = SimpleNamespace(open_input_reader=lambda *_: read_blob)
        weights = (reference := create_task(spec, read_blob)).create_weights() / 2
        expected = reference.evaluate(weights)

        earlier_threads = set(threading.enumerate())
        task = preload_export_task(client, create_job_record(spec, 8, time.time() + 3600, None))
        for thread in set(threading.enumerate()) - earlier_threads:
            if "read_validation_inputs" in thread.name:
                thread.join()
        store.requested_paths.clear()
        assert task.evaluate(weights) == expected
        assert store.requested_paths == []
