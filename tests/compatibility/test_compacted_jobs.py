"""Jobs of earlier releases resume after retention, although the table reader has changed."""

import asyncio
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from compatibility.test_stored_state import digests  # noqa: F401

from gradcode import Client
from gradcode.errors import InputError, UnsupportedTableError
from gradcode.job_file import replace_values
from gradcode.jobs.blobs import read_job_blob
from gradcode.jobs.inputs import list_export_inputs, list_training_inputs
from gradcode.nodes.coordinator.retention import Retention
from gradcode.tasks.resume import prepare_resumed_inputs

pytestmark = [
    pytest.mark.usefixtures("digests"),
    pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0"]),
]


class StoredJob:
    """The job of a run, with only the blobs that its coordinators hold."""

    def __init__(self, run="table"):
        self.record = Client(run).get_ledger().get_job()
        self.spec = self.record.spec
        read_blob = Client(run).open_input_reader(self.spec)
        self.blobs = {key: read_blob(key) for key in list_training_inputs(self.spec, read_blob)}
        self.input_digests = set(self.blobs)
        Path(run).rename("moved-run")

    def read_blob(self, digest):
        return read_job_blob(self.blobs.__getitem__, self.spec.inputs, digest)

    def keep_blobs(self, kept_digests):
        self.blobs = {key: data for key, data in self.blobs.items() if key in kept_digests}

    def compact(self):
        replica = Mock(apply_pin_policy=AsyncMock())
        retention = Retention(replica, Path())
        retention._index.list_undeleted_jobs = lambda: [self.record]
        retention._open_reader = lambda _: self.read_blob
        Path("tmp").mkdir(exist_ok=True)
        retention._load_export_inputs(self.spec, self.read_blob)
        asyncio.run(retention._delete_inputs({self.spec.job_id}))
        self.keep_blobs(replica.apply_pin_policy.await_args.args[0].kept_digests)

    def check_resume(self, data_path):
        config = replace_values(self.spec.config, {"data.path": data_path})
        prepare_resumed_inputs(self.spec, config, Path("work"), self.read_blob)
        assert self.input_digests <= {path.name for path in Path("work/blobs").iterdir()}

    def compact_as_earlier_release(self):
        self.keep_blobs(list_export_inputs(self.spec, self.read_blob, Path()))


@pytest.fixture
def refuse_tables(monkeypatch):
    error = UnsupportedTableError("the table is ambiguous")
    monkeypatch.setattr("gradcode.ingest.prepare.prepare_dataset", Mock(side_effect=error))


def test_compacted_job_resumes_on_a_table_that_is_refused_now(refuse_tables):
    (job := StoredJob()).compact()
    job.check_resume("history.csv")


def test_job_that_its_release_has_compacted_resumes_on_its_table():
    (job := StoredJob()).compact_as_earlier_release()
    job.compact()
    job.check_resume("history.csv")


def test_job_that_its_release_has_compacted_resumes_on_a_dataset_of_that_release(refuse_tables):
    (job := StoredJob()).compact_as_earlier_release()
    job.compact()
    with pytest.raises(InputError, match=r"is ambiguous.*`gradcode prepare`.*--data"):
        job.check_resume("history.csv")
    job.check_resume("dataset")
