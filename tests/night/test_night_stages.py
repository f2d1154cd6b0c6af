"""The decisions of `gradcode night`, with scripted commands in place of a cluster."""

import json
import os
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from night.scripted_nights import ScriptedNights

from gradcode.cli.main import main
from gradcode.errors import InputError
from gradcode.night.training import LocalTraining
from gradcode.schema.config import JobConfig


@pytest.fixture
def nights(tmp_path, monkeypatch):
    return ScriptedNights(tmp_path, monkeypatch)


def test_only_a_model_that_passed_the_gate_is_published(nights):
    assert [nights.run_night(1), nights.run_night(2, decision="unchecked")] == [0, 3]
    assert nights.read_published_models() == ["1", "1"]
    assert "--set=training.quality_gate=true" in nights.submissions[0]


def test_forecast_gets_the_covariate_tables_of_the_job(nights):
    nights.job_file.write_text('[data]\ncovariate_paths = ["calendar.csv"]')
    assert nights.run_night(1, setting := "--set=data.future_defaults={x=0}") == 0
    assert nights.predict_arguments[4:7] == ["--job", str(nights.job_file), setting]


def test_rerun_replaces_the_published_model_only_if_it_ships(nights):
    assert [nights.run_night(1), nights.run_night(1, decision="hold")] == [0, 3]
    assert nights.read_published_models() == ["1", "1"]
    assert [nights.run_night(1), nights.run_night(1, decision="hold")] == [0, 3]
    assert nights.read_published_models() == ["3", "3"]


def test_rerun_of_an_earlier_night_keeps_the_newer_model(nights):
    assert [nights.run_night(day) for day in (1, 2, 1)] == [0, 0, 0]
    assert nights.read_published_models() == ["2", "2"]


def test_night_of_current_stays_if_nights_is_a_link(nights, tmp_path):
    (tmp_path / "disk").mkdir()
    (nights.state / "nights").symlink_to(tmp_path / "disk")
    for day, decision in enumerate(["ship", "hold", "hold"], 1):
        nights.run_night(day, "--keep-nights=1", decision=decision)
    assert sorted(path.name[-1] for path in (tmp_path / "disk").iterdir()) == ["1", "3"]


@pytest.mark.parametrize("first_status", [0, 1])
def test_table_that_is_delivered_again_during_its_append_is_read(nights, first_status):
    nights.deliver_table("a.csv", "first")
    nights.on_append = lambda: nights.deliver_table("a.csv", "second") or first_status
    nights.run_night(1)
    nights.on_append = lambda: 0
    nights.run_night(2)
    assert nights.appended == ["first", "second"]
    assert sorted(path.read_text() for path in nights.state.glob("appended/*/*")) == nights.appended


def test_table_of_an_interrupted_night_is_appended_first(nights, tmp_path):
    (tmp_path / "linked").write_text("first")
    (nights.incoming / "b.csv").symlink_to("../../linked")
    nights.on_append = Mock(side_effect=[KeyboardInterrupt, 0, 0])
    with pytest.raises(KeyboardInterrupt):
        nights.run_night(1)
    nights.deliver_table("a.csv", "second")
    assert (nights.run_night(1), nights.appended) == (0, ["first", "second"])


def test_file_error_skips_no_later_stage(nights):
    for name in "ab":
        nights.deliver_table(name, name)
    nights.on_append = lambda: next(nights.incoming.rglob("b")).unlink()
    assert (nights.run_night(1), nights.appended) == (0, ["a"])
    nights.on_append = lambda: 0
    nights.deliver_table("c", "c")
    (nights.state / "appended" / "2030-01-02").touch()
    assert (nights.run_night(2), nights.read_published_models()) == (1, ["2", "2"])


@pytest.mark.parametrize("option", ["--deadline=1h", "--set=training.deadline=1h"])
def test_all_runs_of_a_night_share_one_deadline(nights, option):
    for _ in range(2):
        nights.run_night(1, option, "--retrain")
    first, second = (job.spec.config.training.deadline for job in nights.cluster.jobs)
    assert first == second and first.startswith("20")


def test_night_resumes_its_own_job_by_id(nights):
    own = nights.start_job("running")
    nights.run_night(1, "--set=training.steps=300", decision="hold")
    assert {"--resume", f"--job={own.job_id}"} <= set(nights.submissions[1])
    own.state = "stopped"
    nights.cluster.add_job("other", "running")
    assert (nights.run_night(1), len(nights.submissions)) == (1, 2)
    assert (nights.run_night(1, "--retrain"), nights.actions[2:]) == (0, ["submit"])


def test_job_that_contradicts_the_dataset_rejects_no_table(nights, tmp_path):
    (table := tmp_path / "a.csv").write_text("unique_id,ds,y\na,2024-01-01,1\na,2024-01-02,1\n")
    assert main(["prepare", str(table), str(tmp_path / "d"), "--set=data.duplicates=sum"]) == 0
    nights.deliver_table("b.csv", "valid")
    nights.on_append = lambda: 2
    nights.run_night(1, f"--dataset={tmp_path / 'd'}", "--set=data.duplicates=error")
    assert [path.read_text() for path in nights.incoming.rglob("b.csv")] == ["valid"]


def test_night_that_met_its_deadline_resumes_after_another_job(nights):
    own = nights.start_job("deadline", "--deadline=1h")
    other = nights.cluster.add_job("other", "running")
    assert (nights.run_night(1, "--deadline=2h"), nights.actions) == (1, ["submit"])
    other.state = "finished"
    assert nights.run_night(1, "--deadline=2h") == 0
    assert {"--resume", f"--job={own.job_id}"} <= set(nights.submissions[1])


def test_relative_links_in_a_claimed_directory_stay_valid(nights, tmp_path):
    (tmp_path / "export").write_text("rows")
    (table := nights.incoming / "day").mkdir()
    (table / "outer").symlink_to("../../../export")
    (table / "inner").symlink_to("outer")
    nights.read_table = lambda path: [file.read_text() for file in path.glob("*")]
    nights.run_night(1)
    assert nights.appended == [["rows", "rows"]]


def test_only_an_interrupted_night_is_marked_as_unfinished(nights):
    nights.deliver_table("a.csv", "rows")
    nights.on_append = Mock(side_effect=[KeyboardInterrupt, 0])
    with pytest.raises(KeyboardInterrupt):
        nights.run_night(1)
    assert (nights.state / "unfinished").exists()
    assert nights.run_night(1, decision="hold") == 3
    assert not (nights.state / "unfinished").exists()


def test_model_that_passed_only_another_operators_margin_is_not_published(nights):
    nights.run_night(1)
    nights.metrics = {"validation_wape": 0.5, "seasonal_naive_wape": 0.2}
    assert (nights.run_night(2), nights.read_published_models()) == (3, ["1", "1"])
    assert nights.run_night(2, "--set=training.quality_margin=2") == 0


def test_model_that_another_operators_early_stopping_has_shortened_is_not_published(nights):
    nights.run_night(1)
    nights.metrics = {"saved_version": 10, "job_id": "own"}
    assert (nights.run_night(2), nights.read_published_models()) == (3, ["1", "1"])
    settings = "--set=training.validation_interval=5", "--set=training.early_stopping_rounds=1"
    for last_loss, expected in ((1.0, (3, ["1", "1"])), (3.0, (0, ["4", "4"]))):
        nights.cluster.validations = [
            SimpleNamespace(version=version, metrics={"validation_loss": loss})
            for version, loss in ((5, 2.0), (10, last_loss))
        ]
        assert (nights.run_night(2, *settings), nights.read_published_models()) == expected
    assert "--set=training.early_stopping_min_delta=0.0" in nights.submissions[2]


@pytest.mark.parametrize(
    ("export_time", "expected_status"), [(2 * 10**9 - 1, 0), (2 * 10**9 + 1, 3)]
)
def test_model_is_published_only_before_the_nights_deadline(nights, export_time, expected_status):
    """The commands succeed, as after another operator has extended the job's deadline."""
    nights.export_time = export_time
    assert nights.run_night(1, "--deadline=2033-05-18T03:33:20+00:00") == expected_status
    assert (nights.state / "current").exists() == (expected_status == 0)


def test_summary_and_report_say_why_the_night_holds_a_model(nights):
    nights.metrics = {"saved_version": 10, "job_id": "own"}
    assert nights.run_night(1) == 3
    directory = nights.state / "nights" / "2030-01-01"
    summary = json.loads((directory / "summary.json").read_text())
    assert summary["decision"] == "hold" and "ended at version 10 of" in summary["problems"][0]
    assert "ended at version 10 of" in (directory / "report.html").read_text()


def test_report_of_a_held_model_keeps_the_problems_of_its_summary(nights):
    problems = ["Not in the dataset: malformed.csv", "Excluded for lying: worker-1"]
    nights.metrics = {"saved_version": 10, "job_id": "own", "problems": problems}
    assert nights.run_night(1) == 3
    report = (nights.state / "nights" / "2030-01-01" / "report.html").read_text()
    assert all(f"<li>{problem}</li>" in report for problem in problems)


def test_report_of_a_night_without_a_job_names_its_rejected_tables(nights):
    (rejected := nights.state / "rejected" / "2030-01-01").mkdir(parents=True)
    (rejected / "malformed.csv").touch()
    nights.cluster.error = InputError("no coordinator answers")
    assert nights.run_night(1, "--attempts=1") != 0
    report = (nights.state / "nights" / "2030-01-01" / "report.html").read_text()
    assert "No job was submitted" in report and "malformed.csv" in report


def test_cleanup_keeps_the_warm_start_that_a_rerun_needs(nights):
    for day in (1, 2, 3):
        nights.run_night(day, "--keep-nights=1")
    assert sorted(path.name[-1] for path in (nights.state / "nights").iterdir()) == ["2", "3"]


@pytest.mark.parametrize(("is_deleted", "expected_count"), [(True, 1), (False, 2)])
def test_deleted_job_is_not_submitted_again(nights, is_deleted, expected_count):
    own = nights.start_job("finished")
    nights.cluster.jobs, nights.cluster.deleted_ids = [], {own.job_id} if is_deleted else set()
    nights.run_night(1)
    assert len(nights.submissions) == expected_count


def test_failed_job_that_cannot_be_resumed_is_replaced(nights):
    nights.start_job("failed")
    nights.refuses_resume = True
    assert (nights.run_night(1), nights.actions) == (0, ["submit", "resume", "submit"])


def test_finished_job_that_cannot_be_resumed_is_published(nights):
    own = nights.start_job("finished")
    nights.refuses_resume = True
    assert nights.run_night(1, "--set=training.quality_margin=0.2") == 0
    assert nights.actions == ["submit", "resume", "wait"]
    assert f"--job={own.job_id}" in nights.verifications[0]


@pytest.mark.parametrize(
    ("verification_status", "expected_actions"), [(0, ["wait"]), (1, []), (2, ["submit"])]
)
@pytest.mark.parametrize(
    ("state", "is_latest"), [("finished", True), ("finished", False), ("queued", False)]
)
def test_night_exports_only_a_job_with_its_inputs(
    nights, state, is_latest, verification_status, expected_actions
):
    own = nights.start_job(state)
    if not is_latest:
        nights.cluster.add_job("other", "finished")
    nights.verification_status = verification_status
    assert nights.run_night(1, "--dataset=corrected") == (0 if expected_actions else 1)
    assert (nights.state / "current").exists() == bool(expected_actions)
    assert nights.actions[1:] == expected_actions
    assert {"corrected", f"--job={own.job_id}"} <= set(nights.verifications[0])


def test_job_is_identified_by_the_night_the_dataset_and_the_settings(nights):
    for options in ([], ["--set=training.steps=9"], ["--set=seed=7"], []):
        nights.run_night(1, *options)
    nights.dataset_digest = "corrected"
    assert [nights.run_night(day) for day in (1, 2)] == [0, 0]
    assert nights.actions == ["submit", "resume", "submit", "resume", "submit", "submit"]
    assert len({job.name for job in nights.cluster.jobs}) == 4


def test_lost_record_does_not_train_the_night_twice(nights):
    nights.start_job("finished")
    (nights.state / "nights/2030-01-01/start.json").unlink()
    assert (nights.run_night(1), nights.actions) == (0, ["submit", "wait"])


def test_rows_that_arrive_during_an_interruption_do_not_restart_the_training(nights):
    nights.start_job("running")
    nights.dataset_digest = "grown"
    assert (nights.run_night(1), nights.actions) == (0, ["submit", "wait"])


def test_job_with_new_settings_stops_the_one_that_it_replaces(nights):
    nights.start_job("running")
    assert nights.run_night(1, "--set=seed=7") == 0
    assert [job.state for job in nights.cluster.jobs] == ["stopped", "finished"]


def test_replacement_of_a_failed_job_is_found_without_a_record(nights):
    failed = nights.start_job("failed")
    nights.cluster.add_job("replacement", "queued", failed.name, failed.spec.config)
    assert nights.run_night(1) == 0 and "--job=replacement" in nights.submissions[1]


def test_night_without_a_cluster_does_not_resume_a_stopped_job(nights, monkeypatch):
    monkeypatch.setattr("gradcode.night.runner.ClusterTraining", LocalTraining)
    nights.cluster.add_job("own", "stopped")
    assert (nights.run_night(1), nights.actions) == (1, [])


def test_no_run_changes_an_export(nights):
    for decision in ("ship", "hold", "ship"):
        nights.run_night(1, decision=decision)
    paths = nights.state.glob("nights/*/model*/weights")
    weights = {path.parent.name: path.read_text() for path in paths}
    assert weights == {"model": "1", "model-2": "2", "model-3": "3"}


@pytest.mark.parametrize("option", ["--set=unknown=1", "--deadline=2020-01-01", "--group-by=a"])
def test_bad_option_changes_nothing(nights, option):
    nights.deliver_table("a.csv", "rows")
    with pytest.raises(InputError):
        nights.run_night(1, option)
    assert sorted(path.name for path in nights.state.rglob("*")) == ["a.csv", "incoming"]


@pytest.mark.parametrize("attempt_counts", [[2], [1, 1]])
def test_retry_sends_no_resume_that_could_undo_a_stop(nights, attempt_counts):
    nights.final_state = "running"
    for count in attempt_counts:
        nights.run_night(1, f"--attempts={count}")
    assert nights.actions == ["submit", "wait"]


def test_night_continues_a_directory_of_nightly_py(nights):
    """Release 0.3.0 has published night 1 from a rerun's copy, and was killed in night 2."""
    (model := nights.state / "nights/2030-01-01/published-model").mkdir(parents=True)
    (nights.state / "current").symlink_to("nights/2030-01-01/published-model")
    (directory := nights.state / "nights/2030-01-02").mkdir()
    record = {"job_name": "nightly-2030-01-02-a1b2c3", "warm_start": str(model), "started_at": 1.5}
    record |= {"deadline": 4e9, "deadline_text": "06:00", "job_id": "own"}
    (directory / "start.json").write_text(json.dumps(record))
    own = nights.cluster.add_job("own", "running", record["job_name"], JobConfig())
    nights.final_state = "running"
    assert nights.run_night(2, "--deadline=06:00") == 1
    nights.final_state = "finished"
    assert (nights.run_night(2, "--deadline=06:00"), nights.actions) == (0, ["resume", "wait"])
    assert own.spec.config.model.warm_start == str(model)
    assert own.spec.config.training.deadline.startswith("2096")
    assert (nights.state / "current").resolve() == directory / "model"


@pytest.mark.parametrize("previous_id", [None, "job-20300101-120000-0"])
@pytest.mark.parametrize("has_own_job", [False, True])
def test_night_of_an_earlier_release_ignores_other_jobs(nights, previous_id, has_own_job):
    """The job before the night's own has been deleted."""
    (directory := nights.state / "nights" / "2030-01-02").mkdir(parents=True)
    (path := directory / "start.json").write_text(json.dumps({"previous_job_id": previous_id}))
    os.utime(path, (1893542400.5,) * 2)  # 2030-01-02T00:00:00.5Z
    own_id = "job-20300102-000000-0"
    job_ids = ["job-20300101-000000-0", own_id, "job-20300103-000000-0"]
    for job_id in job_ids[: 3 if has_own_job else 1]:
        nights.cluster.add_job(job_id, "finished", config=JobConfig(), revision=3)
    assert [nights.run_night(2) for _ in range(2)] == [0, 0]
    assert (f"--job={own_id}" if has_own_job else "--queue") in nights.submissions[0]
    assert f"--job={own_id if has_own_job else 'own-1'}" in nights.submissions[1]


@pytest.mark.parametrize(("revision", "expected_option"), [(3, "--job=job-2"), (4, "--queue")])
def test_night_of_an_earlier_release_finds_its_resumed_job(nights, revision, expected_option):
    (directory := nights.state / "nights" / "2030-01-01").mkdir(parents=True)
    (directory / "start.json").write_text('{"previous_job_id": "job-1", "warm_start": null}')
    nights.cluster.add_job("job-1", "finished", config=JobConfig(), revision=3)
    nights.cluster.add_job("job-2", "running", config=JobConfig(), revision=revision)
    assert nights.run_night(1) == 0
    assert expected_option in nights.submissions[0]
