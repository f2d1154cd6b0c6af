"""Which requests may resume a job after others have run."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from numerics_fixtures import REGIONS, create_spec

from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.jobs.queue import find_earlier_job
from gradcode.nodes.coordinator.retention import Retention
from gradcode.schema.job import create_job_spec
from gradcode.schema.records import ControlState, JobRecord
from gradcode.stores.blobs import open_input_reader
from gradcode.tasks.registry import prepare_inputs


def test_only_an_explicit_request_resumes_a_valid_earlier_job():
    old, new = (
        JobRecord(replace(create_spec(REGIONS), job_id=job_id), 1, 1, state="stopped")
        for job_id in ("old", "new")
    )
    control, request = ControlState(new), replace(old, previous_job_id="new")
    assert find_earlier_job(control, {"old": old}, request) is old
    assert find_earlier_job(control, {"old": old}, old) is None  # A repeated first submission.
    with pytest.raises(InputError, match="never started"):
        find_earlier_job(control, {}, request)
    with pytest.raises(InputError, match="version 3 is wrong"):
        invalid = replace(old, invalid_version=3, message="version 3 is wrong")
        find_earlier_job(control, {"old": invalid}, request)


def test_export_inputs_are_listed_anew_after_a_resume_has_moved_the_dataset(job_file, tmp_path):
    config = load_job_config(job_file)
    spec = create_job_spec("job", config, prepare_inputs(config, tmp_path / "tmp"), 4)
    retention, read_blob = Retention(Mock(), tmp_path), open_input_reader(spec.inputs)
    remote_spec = replace(spec, inputs=replace(spec.inputs, dataset_location="memory://dataset"))
    remote_digests = retention._load_export_inputs(remote_spec, read_blob)
    assert retention._load_export_inputs(spec, read_blob) > remote_digests
