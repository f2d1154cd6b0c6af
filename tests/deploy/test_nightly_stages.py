"""The decisions of deploy/nightly.py, with scripted commands in place of a cluster."""

import importlib.util
import json
import os
import shutil
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from storage.test_retention_policy import create_job

from gradcode.cli.main import main
from gradcode.errors import InputError

SCRIPT = Path(__file__).parents[2] / "deploy" / "nightly.py"


class ScriptedNights:
    def __init__(self, directory, monkeypatch):
        spec = importlib.util.spec_from_file_location("nightly", SCRIPT)
        self.module, self._monkeypatch = importlib.util.module_from_spec(spec), monkeypatch
        spec.loader.exec_module(self.module)
        self.state, self.incoming = directory / "state", directory / "state" / "incoming"
        self.incoming.mkdir(parents=True)
        self.job_file = directory / "job.toml"
        self.job_file.touch()
        self.appended, self.submissions, self.on_append = [], [], lambda: 0
        self.metrics, self.refuses_resume, self.export_time = {}, False, None
        self.verifications, self.verification_status = [], 0
        self.predict_arguments = []
        self.client = Mock(**{"list_jobs.return_value": []})
        self.module.Client, self.module.run_command = lambda _: self.client, self._run_command

    def _run_command(self, command, *arguments, on_line=None):
        if command == "prepare":
            text = arguments[0].read_text()
            if not (status := self.on_append()):
                self.appended.append(text)
            return status or 0
        if command == "predict":
            self.predict_arguments = list(map(str, arguments))
            shutil.copy(arguments[0] / "weights", arguments[arguments.index("--output") + 1])
            return 0
        if "--verify-only" in arguments:
            self.verifications.append(list(map(str, arguments)))
            return self.verification_status
        self.submissions.append(list(map(str, arguments)))
        if self.refuses_resume and "--resume" in arguments:
            return 2
        if on_line:
            on_line("Submitted job own\n")
        output = arguments[arguments.index("--output-dir") + 1]
        (output / "model").mkdir(exist_ok=True)
        (output / "model" / "weights").write_text(str(len(self.submissions)))
        os.utime(output / "model" / "weights", self.export_time and (self.export_time,) * 2)
        summary = {"decision": self._decision, "saved_version": 10**6, "problems": []}
        (output / "summary.json").write_text(json.dumps(summary | self.metrics))
        return 3 if self._decision == "hold" else 0

    def run_night(self, day, *options, decision="ship"):
        self._decision = decision
        arguments = [str(self.job_file), "--cluster=c", "--dataset=d", "--attempts=1", *options]
        arguments += [f"--state-dir={self.state}", f"--night=2030-01-0{day}"]
        self._monkeypatch.setattr(sys, "argv", ["nightly", *arguments])
        return self.module.Night(self.module.parse_options()).run_stages()

    def deliver_table(self, name, text):
        (self.incoming / ".partial").write_text(text)
        (self.incoming / ".partial").rename(self.incoming / name)

    def read_published_models(self):
        return [(self.state / name).read_text() for name in ("current/weights", "forecast.csv")]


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
    nights.on_append = (nights.incoming / "b").unlink
    assert (nights.run_night(1), nights.appended) == (0, ["a"])
    nights.on_append = lambda: 0
    nights.deliver_table("c", "c")
    (nights.state / "appended" / "2030-01-02").touch()
    assert (nights.run_night(2), nights.read_published_models()) == (1, ["2", "2"])


@pytest.mark.parametrize("option", ["--deadline=1h", "--set=training.deadline=1h"])
def test_all_runs_of_a_night_share_one_deadline(nights, option):
    for _ in range(2):
        nights.run_night(1, option)
    first, second = (arguments[-1] for arguments in nights.submissions)
    assert first == second and first.startswith("--set=training.deadline=20")


def test_night_resumes_its_own_job_by_id(nights):
    nights.run_night(1, decision="hold")
    (name,) = (item[7:] for item in nights.submissions[0] if item.startswith("--name="))
    own = SimpleNamespace(job_id="own", name=name, state="running")
    nights.client.list_jobs.return_value = [own]
    nights.client.get_ledger().job.spec.job_id = "own"
    nights.run_night(1, decision="hold")
    assert {"--resume", "--job=own"} <= set(nights.submissions[1])
    own.state, other = "stopped", SimpleNamespace(job_id="other", name="", state="running")
    nights.client.list_jobs.return_value = [own, other]
    nights.client.get_ledger().job.spec.job_id = "other"
    assert (nights.run_night(1), len(nights.submissions)) == (1, 2)


def test_job_that_contradicts_the_dataset_rejects_no_table(nights, tmp_path):
    (table := tmp_path / "a.csv").write_text("unique_id,ds,y\na,2024-01-01,1\na,2024-01-02,1\n")
    assert main(["prepare", str(table), str(tmp_path / "d"), "--set=data.duplicates=sum"]) == 0
    nights.deliver_table("b.csv", "valid")
    nights.on_append = lambda: 2
    nights.run_night(1, f"--dataset={tmp_path / 'd'}", "--set=data.duplicates=error")
    assert (nights.incoming / "b.csv").exists()


def test_night_that_met_its_deadline_resumes_after_another_job(nights):
    nights.run_night(1, decision="hold")
    (name,) = (item[7:] for item in nights.submissions[0] if item.startswith("--name="))
    nights.client.list_jobs.return_value = [
        SimpleNamespace(job_id="own", name=name, state="deadline", saved_version=7),
        SimpleNamespace(job_id="other", name="", state="finished"),
    ]
    nights.run_night(1)
    assert {"--resume", "--job=own"} <= set(nights.submissions[1])


def test_relative_links_in_a_claimed_directory_stay_valid(nights, tmp_path):
    (tmp_path / "export").write_text("rows")
    (table := nights.incoming / "day").mkdir()
    (table / "outer").symlink_to("../../../export")
    (table / "inner").symlink_to("outer")
    texts = []

    def read_table(command, path, *_, on_line=None):
        texts.extend(file.read_text() for file in path.glob("*") if command == "prepare")
        return 1

    nights.module.run_command = read_table
    nights.run_night(1)
    assert texts == ["rows", "rows"]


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
        nights.client.list_validations.return_value = [
            SimpleNamespace(version=version, metrics={"validation_loss": loss})
            for version, loss in ((5, 2.0), (10, last_loss))
        ]
        assert (nights.run_night(2, *settings), nights.read_published_models()) == expected
    assert "--set=training.early_stopping_min_delta=0.0" in nights.submissions[-1]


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
    nights.client.list_jobs.side_effect = InputError("no coordinator answers")
    assert nights.run_night(1, "--attempts=1") != 0
    report = (nights.state / "nights" / "2030-01-01" / "report.html").read_text()
    assert "No job was submitted" in report and "malformed.csv" in report


def test_cleanup_keeps_the_warm_start_that_a_rerun_needs(nights):
    for day in (1, 2, 3):
        nights.run_night(day, "--keep-nights=1")
    assert sorted(path.name[-1] for path in (nights.state / "nights").iterdir()) == ["2", "3"]


@pytest.mark.parametrize(("reason", "expected_count"), [("has been deleted", 1), ("is unknown", 2)])
def test_deleted_job_is_not_submitted_again(nights, reason, expected_count):
    def get_ledger(job_id=None):
        if job_id:
            raise InputError(f"job {job_id} {reason}")
        return Mock()

    nights.run_night(1, decision="hold")
    nights.client.get_ledger = get_ledger
    nights.run_night(1)
    assert len(nights.submissions) == expected_count


def test_failed_job_that_cannot_be_resumed_is_replaced(nights):
    nights.run_night(1, decision="hold")
    (name,) = (item[7:] for item in nights.submissions[0] if item.startswith("--name="))
    nights.client.list_jobs.return_value = [
        SimpleNamespace(job_id="own", name=name, state="failed")
    ]
    nights.client.get_ledger().job.spec.job_id, nights.refuses_resume = "own", True
    assert nights.run_night(1) == 0
    assert "--resume" in nights.submissions[1] and "--queue" in nights.submissions[2]


@pytest.mark.parametrize(("options", "expected_status"), [([], 0), (["--set=seed=7"], 2)])
def test_finished_job_that_cannot_be_resumed_is_published(nights, options, expected_status):
    nights.run_night(1, decision="hold")
    (name,) = (item[7:] for item in nights.submissions[0] if item.startswith("--name="))
    nights.client.list_jobs.return_value = [
        SimpleNamespace(job_id="own", name=name, state="finished")
    ]
    nights.client.get_ledger().job, nights.refuses_resume = create_job("own"), True
    nights.verification_status = expected_status
    assert nights.run_night(1, *options) == expected_status
    assert (nights.state / "current").exists() == (expected_status == 0)
    assert {*options, "--job=own"} <= set(nights.verifications[0])


@pytest.mark.parametrize("expected_status", [0, 1, 2])
@pytest.mark.parametrize(
    ("state", "latest_id"), [("finished", "own"), ("finished", "other"), ("queued", "other")]
)
def test_night_exports_only_a_job_with_its_inputs(nights, state, latest_id, expected_status):
    nights.run_night(1, decision="hold")
    (name,) = (item[7:] for item in nights.submissions[0] if item.startswith("--name="))
    nights.client.list_jobs.return_value = [SimpleNamespace(job_id="own", name=name, state=state)]
    nights.client.get_ledger().job, nights.refuses_resume = create_job(latest_id), True
    nights.verification_status = expected_status
    assert nights.run_night(1, "--dataset=corrected") == expected_status
    assert (nights.state / "current").exists() == (expected_status == 0)
    assert {"corrected", "--job=own"} <= set(nights.verifications[0])


@pytest.mark.parametrize("previous_id", [None, "job-20300101-120000-0"])
@pytest.mark.parametrize("has_own_job", [False, True])
def test_night_of_an_earlier_release_ignores_other_jobs(nights, previous_id, has_own_job):
    """The job before the night's own has been deleted."""
    (directory := nights.state / "nights" / "2030-01-02").mkdir(parents=True)
    (path := directory / "start.json").write_text(json.dumps({"previous_job_id": previous_id}))
    os.utime(path, (1893542400.5,) * 2)  # 2030-01-02T00:00:00.5Z
    own_id = "job-20300102-000000-0"
    owners = {"job-20300101-000000-0": "", own_id: "operator", "job-20300103-000000-0": ""}
    nights.client.list_jobs.return_value = [
        SimpleNamespace(job_id=job_id, name="", owner=owner, state="finished")
        for job_id, owner in list(owners.items())[: 3 if has_own_job else 1]
    ]
    nights.client.get_ledger().get_job().spec.revision = 3
    assert [nights.run_night(2) for _ in range(2)] == [0, 0]
    expected_option = f"--job={own_id}" if has_own_job else "--queue"
    assert [expected_option in arguments for arguments in nights.submissions] == [True, True]


@pytest.mark.parametrize(("revision", "expected_option"), [(3, "--job=job-2"), (4, "--queue")])
def test_night_of_an_earlier_release_finds_its_resumed_job(nights, revision, expected_option):
    (directory := nights.state / "nights" / "2030-01-01").mkdir(parents=True)
    (directory / "start.json").write_text('{"previous_job_id": "job-1", "warm_start": null}')
    nights.client.list_jobs.return_value = [
        SimpleNamespace(job_id="job-1", name="", owner="", state="finished"),
        SimpleNamespace(job_id="job-2", name="", owner="operator", state="running"),
    ]
    ledger = nights.client.get_ledger()
    ledger.job.spec.job_id, ledger.get_job().spec.revision = "job-2", revision
    assert nights.run_night(1) == 0
    assert expected_option in nights.submissions[0]


OPEN_BUG = pytest.mark.xfail(strict=True, reason="a new run may have new settings, so it resumes")


@pytest.mark.parametrize("attempt_counts", [[2], pytest.param([1, 1], marks=OPEN_BUG)])
def test_retry_sends_no_resume_that_could_undo_a_stop(nights, attempt_counts):
    commands = []

    def fail_command(command, *arguments, on_line=None):
        commands.append(command)
        if command == "submit":
            (name,) = (item[7:] for item in map(str, arguments) if item.startswith("--name="))
            job = SimpleNamespace(job_id="own", name=name, state="running")
            nights.client.list_jobs.return_value = [job]
            on_line("Submitted job own\n")
        return 1

    nights.module.run_command, nights.client.get_ledger().job.spec.job_id = fail_command, "own"
    for count in attempt_counts:
        nights.run_night(1, f"--attempts={count}", "--retry-seconds=0")
    assert commands == ["submit", "wait"]
