"""The configuration of a resume, and what a job inherits from its warm start."""

import shutil
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gradcode import Client
from gradcode.client import submission
from gradcode.errors import InputError
from gradcode.job_file import load_job_config, load_job_settings
from gradcode.jobs.queue import UNSTARTED_VERDICT
from gradcode.schema.job import JobInputs, Region, create_job_spec, redact_source_paths

URL = "http://reader:s3cr3t@127.0.0.1/dataset"


def create_job(*overrides, deadline=None, dataset_location=None):
    inputs = JobInputs("manifest", (Region("weights", 50_000),), "", dataset_location)
    spec = redact_source_paths(create_job_spec("job", load_job_config(None, overrides), inputs, 32))
    job = submission.create_job_record(spec, 32, deadline, None)
    return replace(job, probe_checks={"source": "digest"})


def resume_job(job, *overrides):
    return submission.merge_stored_config(job, load_job_settings(None, overrides))


def test_omitted_keys_keep_their_stored_values():
    job = create_job(
        "training.steps=100000",
        "training.quality_gate=true",
        "storage.keep_jobs=30",
        "coding.max_colluders=20",
    )
    assert resume_job(job) == job.spec.config
    assert resume_job(job, "storage.keep_jobs=2").storage.keep_jobs == 2


def test_job_that_never_started_is_refused_before_its_inputs_are_read():
    job, client = replace(create_job(), state="cancelled", quality_gate=UNSTARTED_VERDICT), Mock()
    client.get_ledger.return_value.get_job.return_value = job
    with pytest.raises(InputError, match="never started"):
        submission.prepare_remote_job(client, job.spec.config, 32, resume=True, job_id="job")
    client.open_input_reader.assert_not_called()


def test_new_colluder_limit_replaces_stored_audits():
    job = create_job("coding.audits=1")
    assert resume_job(job).coding.signer_count == 4
    assert resume_job(job, "coding.max_colluders=20").coding.signer_count == 21
    assert resume_job(replace(job, probe_checks={})).coding.signer_count == 11  # Of 0.1.0.


def test_omitted_deadline_keeps_its_time_until_that_has_passed():
    deadline = int(time.time()) + 3600
    job = create_job("training.deadline=6h", deadline=deadline)
    assert submission.resolve_deadline(resume_job(job)) == deadline
    assert resume_job(replace(job, deadline=time.time() - 1)).training.deadline is None


def test_resume_never_sends_masked_credentials():
    assert resume_job(create_job(f"data.path={URL}", dataset_location=URL)).data.path == URL
    with pytest.raises(InputError, match=r"credentials of data\.path"):
        resume_job(create_job(f"data.path={URL}.csv"))


def test_warm_start_from_a_run_directory_has_the_provenance_of_its_model(stored_run, tmp_path):
    record = Client(stored_run).export(tmp_path / "model")
    for location in (tmp_path, tmp_path / "model"):
        config = load_job_config(None, [f"model.warm_start={location}"])
        assert submission.read_warm_start_provenance(config).model_digest == record.model_digest


def test_resumed_train_submits_the_stored_deadline(stored_run, tmp_path, call_main, monkeypatch):
    (run := shutil.copytree(stored_run, tmp_path / "run")).joinpath("lock").touch()
    ledger, deadline = Client(run).get_ledger(), int(time.time()) + 3600
    ledger = replace(
        ledger, job=replace(ledger.job, deadline=deadline - 9, export_deadline=deadline)
    )
    monkeypatch.setattr("signal.signal", lambda *_: None)
    monkeypatch.setattr(Client, "get_ledger", lambda *_: ledger)
    monkeypatch.setattr("gradcode.cli.train._run_job", run_job := Mock(side_effect=InputError()))
    call_main("train", "--output-dir", run, expected_status=2)
    assert run_job.call_args.args[1].export_deadline == deadline


def test_new_keys_are_checked_against_the_stored_ones():
    rounds = "training.early_stopping_rounds=5"
    job = create_job("training.validation_interval=10", "coding.max_colluders=20")
    assert resume_job(job, rounds).training.early_stopping_rounds == 5
    with pytest.raises(InputError, match=r"requires training\.validation_interval"):
        resume_job(create_job(), rounds)
    with pytest.raises(InputError, match=r"max_colluders = 20 needs 21 signers"):
        resume_job(job, "coding.audits=1")


def test_resumed_train_skips_the_checks_of_a_new_job(stored_run, tmp_path, call_main, monkeypatch):
    (run := shutil.copytree(stored_run, tmp_path / "run")).joinpath("lock").touch()
    check = Mock(side_effect=InputError("an earlier release lacked this check"))
    monkeypatch.setattr("gradcode.ingest.sources.check_explicit_defaults", check)
    monkeypatch.setattr("signal.signal", lambda *_: None)
    options = ["train", "--steps=1", "--set=data.duplicates=error", "--output-dir"]
    call_main(*options, run)
    assert "lacked this check" in call_main(*options, tmp_path / "new", expected_status=2).err
