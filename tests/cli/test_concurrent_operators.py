"""Repeated requests, and waits whose job another operator changes, on one real cluster."""

import json
import os
import subprocess
import threading
import time
from datetime import date, timedelta
from importlib.util import find_spec
from unittest.mock import Mock

import pytest
from cli.cli_fixtures import WORKER_COUNT, create_command, read_json, wait_until
from cli.store_fixtures import serve_dataset
from msgspec.structs import replace

from gradcode import Client
from gradcode.client import ClusterUnavailable
from gradcode.client.remote import RemoteCluster
from gradcode.client.results import collect_results
from gradcode.client.submission import prepare_remote_job, prepare_resumed_spec
from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.nodes.local_cluster import LocalCluster
from gradcode.schema.records import Exclusion
from gradcode.storage.run_directory import RunDirectory
from gradcode.tasks import registry, task_process
from gradcode.tasks.forecaster.task import ForecastTask

pytestmark = pytest.mark.long
ENDLESS = 1_000_000
LINEAR_FACTORY = """
from torch import nn
from gradcode.torch import mask_loss

def create_model(history):
    windows = history.create_windows()
    model = nn.Linear(windows.context_length, history.horizon)
    return model, mask_loss(nn.L1Loss(reduction="none")), windows
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), WORKER_COUNT) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    yield (client := Client(cluster.run.credentials, timeout=120))
    client.stop()


@pytest.fixture
def prepare_job(client, job_file):
    def prepare(step_count, **options):
        config = load_job_config(job_file, [f"training.steps={step_count}"])
        return prepare_remote_job(client, config, WORKER_COUNT, **options)

    return prepare


@pytest.fixture
def wait_arguments(client, job_file, tmp_path):
    options = [f"--cluster={client.directory}", f"--workers={WORKER_COUNT}"]
    return ["submit", job_file, *options, "--wait", f"--output-dir={tmp_path}"]


def lose_response(monkeypatch, path_part, interleave):
    """Drop the first final response to a matching write, and call interleave before the retry."""
    send_request = RemoteCluster.send_request

    def send_and_fail(remote, method, path, *arguments):
        data = send_request(remote, method, path, *arguments)
        if method != "POST" or path_part not in path or data == b"\xc0":  # MessagePack's nil.
            return data
        monkeypatch.setattr(RemoteCluster, "send_request", send_request)
        interleave()
        raise ClusterUnavailable("the response was lost")

    monkeypatch.setattr(RemoteCluster, "send_request", send_and_fail)


def test_repeated_submission_does_not_undo_a_stop(client, prepare_job, monkeypatch):
    job = prepare_job(ENDLESS)
    lose_response(monkeypatch, "/v1/jobs", client.stop)
    client.submit(job)
    assert client.get_ledger().job.state == "stopped"


def test_resume_of_a_night_does_not_undo_a_stop(
    client, prepare_job, job_file, call_main, monkeypatch
):
    def prepare_and_stop(*arguments):
        job = prepare_remote_job(*arguments)
        client.stop()
        return job

    client.submit(prepare_job(ENDLESS))
    arguments = ["submit", job_file, f"--cluster={client.directory}", "--resume", "--keep-stop"]
    call_main(*arguments, f"--steps={ENDLESS + 1}")
    monkeypatch.setattr("gradcode.cli.submit.prepare_remote_job", prepare_and_stop)
    assert "has stopped it" in call_main(*arguments, f"--steps={ENDLESS}", expected_status=2).err
    job = client.get_ledger().get_job()
    assert (job.state, job.target_version) == ("stopped", ENDLESS + 1)


def test_calls_with_one_submission_id_return_one_job(client, job_file):
    config = load_job_config(job_file, ["training.steps=1"])
    job_ids = set()
    for queue in (True, True, False):
        job = client.submit(config, WORKER_COUNT, queue=queue, submission_id="night-1")
        job_ids.add(job.spec.job_id)
        assert len(list(client.watch_versions(job_id=job.spec.job_id))) == len(job_ids) == 1


def test_repeated_submission_id_returns_the_running_job(client, job_file):
    config = load_job_config(job_file, [f"training.steps={ENDLESS}"])
    first, second = (client.submit(config, WORKER_COUNT, submission_id="night-2") for _ in range(2))
    assert first.spec.job_id == second.spec.job_id


def test_repeated_submission_id_returns_its_job_while_the_next_one_runs(client, job_file):
    config, endless_config = (
        load_job_config(job_file, [f"training.steps={count}"]) for count in (1, ENDLESS)
    )
    job_id = client.submit(config, WORKER_COUNT, submission_id="night/3?").spec.job_id
    list(client.watch_versions(job_id=job_id))
    client.submit(endless_config, WORKER_COUNT)
    job = client.submit(config, WORKER_COUNT, submission_id="night/3?")
    assert (job.spec.job_id, job.state) == (job_id, "finished")


def test_submission_id_that_takes_effect_during_the_preparation_returns_its_job(
    client, job_file, monkeypatch
):
    config = load_job_config(job_file, [f"training.steps={ENDLESS}"])

    def prepare_after_other_call(*arguments, **options):
        monkeypatch.undo()
        client.submit(config, WORKER_COUNT, submission_id="night-4")
        return prepare_remote_job(*arguments, **options)

    monkeypatch.setattr("gradcode.client.submission.prepare_remote_job", prepare_after_other_call)
    assert client.submit(config, WORKER_COUNT, submission_id="night-4") == client.get_ledger().job


def test_submit_returns_the_stored_record(client, job_file):
    config = load_job_config(job_file, [f"training.steps={ENDLESS}"])
    running, queued = (client.submit(config, WORKER_COUNT, queue=queue) for queue in (False, True))
    client.stop(queued.spec.job_id)
    assert (running.state, queued.state) == ("running", "queued")
    assert all(job.owner == "operator" and job.submitted_at for job in (running, queued))


def test_repeated_stop_does_not_end_a_resumed_job(client, prepare_job, monkeypatch):
    job = client.submit(prepare_job(ENDLESS))
    lose_response(monkeypatch, "/stop", lambda: client.submit(job))
    client.stop()
    assert client.get_ledger().job.state == "running"


def test_repeated_readmission_does_not_lift_a_later_exclusion(client, prepare_job, monkeypatch):
    job, evidence = prepare_job(ENDLESS), client.store_blob(b"{}")

    def exclude_worker(version):
        exclusion = Exclusion("worker-9", "job", version, "lied", evidence)
        client.submit(replace(job, inherited_exclusions=(exclusion,)))

    exclude_worker(1)
    lose_response(monkeypatch, "/readmissions", lambda: exclude_worker(2))
    client.readmit("worker-9")
    assert [item.version for item in client.get_ledger().exclusions] == [2]


def test_wait_does_not_ship_a_job_that_a_resume_has_shortened(
    client, wait_arguments, call_main, tmp_path, monkeypatch
):
    def shorten_job(*_):
        next(client.watch_versions())
        call_main("submit", f"--cluster={client.directory}", "--resume", "--steps=1")

    monkeypatch.setattr("gradcode.cli.submit._wait_for_start", shorten_job)
    call_main(*wait_arguments, f"--steps={ENDLESS}", expected_status=1)
    assert read_json(tmp_path / "summary.json")["decision"] == "hold"


def test_wait_does_not_ship_a_job_to_which_a_resume_has_added_early_stopping(
    client, wait_arguments, call_main, tmp_path, monkeypatch
):
    def add_early_stopping(*_):
        next(client.watch_versions())
        settings = [f"--set=training.early_stopping_{item}" for item in ("rounds=1", "min_delta=9")]
        call_main("submit", f"--cluster={client.directory}", "--resume", *settings)

    monkeypatch.setattr("gradcode.cli.submit._wait_for_start", add_early_stopping)
    options = f"--steps={ENDLESS}", "--set=training.validation_interval=2"
    call_main(*wait_arguments, *options, expected_status=1)
    assert read_json(tmp_path / "summary.json")["decision"] == "hold"


def test_wait_does_not_ship_a_job_that_was_extended_and_stopped(
    client, wait_arguments, call_main, tmp_path, monkeypatch
):
    def extend_job(*_):
        next(client.watch_versions())
        call_main("submit", f"--cluster={client.directory}", "--resume", f"--steps={ENDLESS}")
        client.stop()

    monkeypatch.setattr("gradcode.cli.submit._wait_for_start", extend_job)
    call_main(*wait_arguments, "--steps=1", expected_status=1)
    assert read_json(tmp_path / "summary.json")["state"] == "stopped"


def test_wait_keeps_its_gate_if_a_resume_relaxes_it(
    client, wait_arguments, call_main, tmp_path, monkeypatch
):
    def relax_gate(*_):
        next(client.watch_versions())
        settings = "--set=training.quality_gate=false", "--set=training.quality_margin=1e6"
        call_main("submit", f"--cluster={client.directory}", "--resume", *settings)

    monkeypatch.setattr("gradcode.cli.submit._wait_for_start", relax_gate)
    settings = "--set=training.quality_gate=true", "--set=training.learning_rate=3"
    call_main(*wait_arguments, "--steps=3", *settings, expected_status=3)
    assert read_json(tmp_path / "summary.json")["decision"] == "hold"


def test_wait_for_an_earlier_job_reports_its_events(client, prepare_job, call_main, tmp_path):
    job_id = client.submit(prepare_job(1)).spec.job_id
    list(client.watch_versions())
    client.submit(prepare_job(ENDLESS))
    options = [f"--job={job_id}", f"--output-dir={tmp_path}", "--notice=a table is late"]
    call_main("wait", f"--cluster={client.directory}", *options, "--notice=m\udce4rz.csv")
    assert "m\\udce4rz.csv" in (tmp_path / "report.html").read_text()
    assert "a table is late" in str(read_json(tmp_path / "summary.json")["problems"])
    assert "the job is finished" in (tmp_path / "report.html").read_text()


def test_submission_needs_no_connected_worker(client, prepare_job, monkeypatch):
    job = client.submit(prepare_job(ENDLESS))
    client.stop()
    monkeypatch.setattr("gradcode.client.submission.READY_STATES", ())
    resumed = prepare_remote_job(client, job.spec.config, None, resume=True)
    assert resumed.expected_worker_count == job.expected_worker_count
    new = prepare_remote_job(client, job.spec.config, None).spec
    assert (new.shard_count, new.code) == (job.spec.shard_count, job.spec.code)


def test_verification_compares_the_inputs_and_resumes_nothing(
    client, prepare_job, job_file, call_main, tmp_path
):
    job = client.submit(prepare_job(ENDLESS))
    client.stop()
    rows = [f"a,{date(2024, 1, 1) + timedelta(index)},{index}" for index in range(200)]
    (table := tmp_path / "other.csv").write_text("\n".join(["unique_id,ds,y", *rows]))
    arguments = ["submit", job_file, f"--cluster={client.directory}", "--resume", "--verify-only"]
    arguments.append(f"--job={job.spec.job_id}")
    call_main(*arguments)
    assert "has changed" in call_main(*arguments, f"--data={table}", expected_status=2).err
    assert "seed was" in call_main(*arguments, "--set=seed=77", expected_status=2).err
    assert client.get_ledger().get_job().state == "stopped"


def test_wait_fails_once_its_job_is_deleted(client, wait_arguments, call_main, monkeypatch):
    def delete_job(_, job):
        client.stop()
        for listing in client.list_jobs():
            client.delete_job(listing.job_id)

    monkeypatch.setattr("gradcode.cli.submit._wait_for_start", delete_job)
    options = [f"--steps={ENDLESS}", "--set=training.deadline=2m"]  # It ends a wait that hangs.
    started_at = time.monotonic()
    assert "deleted" in call_main(*wait_arguments, *options, expected_status=1).err
    assert time.monotonic() - started_at < 110


def test_export_after_the_deadline_is_held(wait_arguments, call_main, tmp_path, monkeypatch):
    export, get_time = ForecastTask.export, time.time

    def export_slowly(*arguments):
        export(*arguments)
        monkeypatch.setattr(time, "time", lambda: get_time() + 3600)

    monkeypatch.setattr(ForecastTask, "export", export_slowly)
    call_main(*wait_arguments, "--steps=2", "--set=training.deadline=1h", expected_status=3)
    summary = read_json(tmp_path / "summary.json")
    assert (summary["state"], summary["decision"]) == ("deadline", "hold")


@pytest.mark.skipif(not find_spec("torch"), reason="it needs PyTorch")
def test_factory_of_a_job_with_a_deadline_runs_before_the_wait(
    wait_arguments, call_main, tmp_path, monkeypatch
):
    def forbid_factory(*_):
        wait_until(lambda: create_process.called, timeout=30)
        create_process.side_effect = AssertionError("the export has run the factory again")

    create_process = Mock(side_effect=task_process.TaskProcess)
    monkeypatch.setattr(task_process, "TaskProcess", create_process)

    (tmp_path / "linear.py").write_text(LINEAR_FACTORY)
    monkeypatch.setattr("gradcode.cli.submit._wait_for_start", forbid_factory)
    factory = f"--set=model.factory={tmp_path / 'linear.py'}:create_model"
    call_main(*wait_arguments, factory, "--steps=1", "--set=training.deadline=1h")
    assert read_json(tmp_path / "model" / "provenance.json")["version"] == 1


def test_results_survive_a_closed_output_and_a_refused_resume(wait_arguments, call_main, tmp_path):
    read_end, write_end = os.pipe()
    with subprocess.Popen(
        create_command(*wait_arguments, "--steps=2"), stdout=write_end
    ) as process:
        os.close(write_end)
        os.read(read_end, 1)
        os.close(read_end)
    paths = [tmp_path / "summary.json", tmp_path / "report.html"]
    summary, report = expected = [path.read_text() for path in paths]
    assert json.loads(summary)["decision"] == "unchecked" and "Do not ship" not in report
    assert process.returncode == 0
    # The client refuses the first, and the leader the second.
    for options in (
        ["--set=seed=1"],
        [f"--steps={10**12}", f"--set=storage.keep_versions={10**12}"],
    ):
        call_main(*wait_arguments, "--resume", *options, expected_status=2)
        assert [path.read_text() for path in paths] == expected


def test_job_before_a_deleted_one_is_the_default(client, prepare_job, call_main):
    earlier_id = client.submit(prepare_job(2)).spec.job_id
    records = list(client.watch_versions())
    deleted = client.submit(prepare_job(ENDLESS))
    client.stop()
    client.delete_job(deleted.spec.job_id)
    assert client.list_versions() == records
    with pytest.raises(InputError, match="has been deleted"):
        client.submit(deleted)  # A resume that was prepared before the deletion.
    call_main("submit", f"--cluster={client.directory}", "--resume", "--steps=3", "--wait")
    assert client.get_ledger(earlier_id).saved_version == 3


def test_resume_of_a_job_that_is_deleted_meanwhile_names_the_deletion(
    client, prepare_job, tmp_path, monkeypatch
):
    spec = client.submit(prepare_job(ENDLESS)).spec
    client.stop()
    client.delete_job(spec.job_id)
    monkeypatch.setattr(client, "read_blob", Mock(side_effect=KeyError))  # They have been pruned.
    stored = replace(spec, inputs=replace(spec.inputs, location=str(tmp_path / "removed")))
    with pytest.raises(InputError, match="has been deleted"):
        prepare_resumed_spec(client, stored, spec.config, tmp_path)


def test_record_that_exceeds_a_log_entry_is_refused(client, prepare_job):
    job = prepare_job(2)
    model = replace(job.spec.config.model, arguments={"lanes": "x" * 2**20})
    spec = replace(job.spec, config=replace(job.spec.config, model=model))
    with pytest.raises(InputError, match="the job's record has"):
        Client(client.directory).submit(replace(job, spec=spec))


def test_requests_outlast_a_slow_load_and_an_export_needs_no_store(client, tmp_path, monkeypatch):
    with serve_dataset(tmp_path, monkeypatch, 8, 200, ["training.steps=2"]) as (store, config):
        cancelled, job = (prepare_remote_job(client, config, WORKER_COUNT) for _ in range(2))
        is_loading, is_answering = threading.Event(), threading.Event()
        store.on_request = lambda: is_loading.set() or is_answering.wait()
        send_request = RemoteCluster.send_request

        def answer_after_a_response(*arguments):
            data = send_request(*arguments)
            is_answering.set()
            return data

        monkeypatch.setattr("gradcode.client.base.TRANSFER_TIMEOUT_SECONDS", 20)
        try:
            client.submit(cancelled, queue=True)
            assert is_loading.wait(120)
            Client(client.directory, timeout=15).stop(cancelled.spec.job_id)
            monkeypatch.setattr(RemoteCluster, "send_request", answer_after_a_response)
            Client(client.directory, timeout=15).submit(job)
        finally:
            is_answering.set()
        wait_until(lambda: client.get_ledger().job.quality_gate)
        assert [item.state for item in client.list_jobs()[-2:]] == ["cancelled", "finished"]
        assert not client.get_ledger(cancelled.spec.job_id).job.needs_verdict
        store.outage_status = 503
        assert client.export(tmp_path / "model", 1).version == 1


def test_export_with_a_deadline_does_not_wait_for_a_silent_store(client, tmp_path, monkeypatch):
    with serve_dataset(tmp_path, monkeypatch, 8, 200, ["training.steps=1"]) as (store, config):
        client.submit(config, WORKER_COUNT)
        wait_until(lambda: client.get_ledger().job.quality_gate)
        ledger, is_answering = client.get_ledger(), threading.Event()
        store.on_request = is_answering.wait
        job = replace(ledger.job, deadline=time.time(), export_deadline=time.time() + 1)
        ledger = replace(ledger, job=replace(job, quality_gate=None))

        def create_task(spec, read_blob):
            """The validation of a large dataset reads blobs that the export archive lacks."""
            monkeypatch.setattr(ForecastTask, "evaluate", lambda *_: read_blob("0" * 64))
            return registry.create_task(spec, read_blob)

        monkeypatch.setattr("gradcode.client.export.create_task", create_task)
        monkeypatch.setattr(client, "list_validations", lambda _: [])
        try:
            job, _ = collect_results(client, ledger, client.get_status(), RunDirectory(tmp_path), 1)
        finally:
            is_answering.set()
    assert "that training.deadline leaves" in job.quality_gate.reason
    assert read_json(tmp_path / "model" / "provenance.json")["version"] == 1
