"""Nights that an earlier release began, and the digests that name their jobs."""

import json
from types import SimpleNamespace

import pytest
from night.scripted_nights import ScriptedNights

from gradcode.client.submission import merge_stored_config
from gradcode.job_file import load_job_settings
from gradcode.night.decisions import compute_settings_digest
from gradcode.schema.config import JobConfig

URL_ARGUMENT = 'model.arguments={url="https://store.invalid/a?signature=1"}'
# The settings_digest that release 0.4.0 stored for each of these overrides.
STORED_DIGESTS = {
    "seed=7": "e2a7928545323ab19d645da68fbed7781ec3f40f4db85c4b8394b2597fc68a0e",
    "data.overlap=add": "30203b68b2c125b9288bcfbc57dff6525555f4dd54753a7b4f80155961f8c12c",
    URL_ARGUMENT: "c427094e4c184ca653ee7441f9a3610048c4128392d50b4c6582befe3285436f",
}


@pytest.fixture
def nights(tmp_path, monkeypatch):
    return ScriptedNights(tmp_path, monkeypatch)


def write_record(nights, record):
    (directory := nights.state / "nights" / "2030-01-01").mkdir(parents=True)
    (directory / "start.json").write_text(json.dumps({"warm_start": None, **record}))


@pytest.mark.parametrize("setting", ["overlap=add", "last_complete=day", "max_gap_days=400"])
def test_resume_accepts_a_key_of_appends(setting):
    spec = SimpleNamespace(config=JobConfig(), job_id="job")
    job = SimpleNamespace(spec=spec, probe_checks=["check"], deadline=None)
    settings = load_job_settings(None, [f"data.{setting}"])
    assert merge_stored_config(job, settings).data == settings.config.data


def test_key_of_appends_does_not_replace_the_job(nights):
    nights.start_job("running")
    assert nights.run_night(1, "--set=data.overlap=add") == 0
    assert nights.actions == ["submit", "wait"]


@pytest.mark.parametrize("override", STORED_DIGESTS)
def test_night_of_release_0_4_0_keeps_its_job(nights, override):
    record = {"job_id": "own", "job_name": "nightly-stored"}
    write_record(nights, record | {"settings_digest": STORED_DIGESTS[override]})
    nights.cluster.add_job("own", "running", "nightly-stored", JobConfig())
    assert nights.run_night(1, f"--set={override}", "--set=data.last_complete=day") == 0
    assert nights.actions == ["resume"]
    record = json.loads((nights.state / "nights/2030-01-01/start.json").read_text())
    assert record["settings_digest"] == STORED_DIGESTS[override]


@pytest.mark.parametrize("overrides", [[], ["--set=data.overlap=replace"]])
def test_night_of_release_0_4_0_keeps_its_job_without_its_overlap_rule(nights, overrides):
    record = {"job_id": "own", "job_name": "nightly-stored"}
    write_record(nights, record | {"settings_digest": STORED_DIGESTS["data.overlap=add"]})
    nights.cluster.add_job("own", "running", "nightly-stored", JobConfig())
    assert nights.run_night(1, *overrides) == 0
    assert nights.actions == ["resume"]


def test_retrain_replaces_a_job_whose_stored_digest_ignores_it(nights):
    record = {"job_id": "own", "job_name": "nightly-stored"}
    write_record(nights, record | {"settings_digest": STORED_DIGESTS[URL_ARGUMENT]})
    nights.cluster.add_job("own", "finished", "nightly-stored", JobConfig())
    for _ in range(2):
        assert nights.run_night(1, f"--set={URL_ARGUMENT}", "--retrain") == 0
    assert nights.actions == ["submit", "submit"]


def test_digest_covers_the_settings_after_a_url_but_not_its_secrets():
    def compute_digest(*overrides, retraining_count=0):
        return compute_settings_digest(load_job_settings(None, overrides), retraining_count)

    digest = compute_digest(URL_ARGUMENT)
    assert digest == compute_digest(URL_ARGUMENT.replace("=1", "=2"))
    assert digest != compute_digest(URL_ARGUMENT, retraining_count=1)
    assert compute_digest(URL_ARGUMENT, "seed=1") != compute_digest(URL_ARGUMENT, "seed=2")


@pytest.mark.parametrize("options", [[], ["--retrain"]])
@pytest.mark.parametrize("record", [{"previous_job_id": "job-1"}, {"job_name": "nightly-stored"}])
def test_replaced_job_of_nightly_py_is_stopped(nights, record, options):
    write_record(nights, record)
    nights.cluster.add_job("job-2", "running", record.get("job_name", ""), JobConfig(), revision=3)
    nights.verification_status = 2
    assert nights.run_night(1, *options) == 0
    assert [job.state for job in nights.cluster.jobs] == ["stopped", "finished"]
