from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from gradcode.cli.progress import format_progress
from gradcode.cli.verdict import judge_results
from gradcode.client import export
from gradcode.client.summary import compute_summary
from gradcode.errors import GradcodeError, InputError
from gradcode.job_file import load_job_config
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.schema.ledger import Ledger
from gradcode.schema.records import JobRecord, StepMetrics, VersionRecord
from gradcode.schema.status import ClusterStatus, NodeStatus


def create_job(overrides=(), state="finished"):
    inputs = JobInputs("manifest", (Region("weights", 50_000),), "")
    spec = create_job_spec("job", load_job_config(None, overrides), inputs, 16)
    return JobRecord(spec, 200, 16, state=state)


def create_record(version, saved_at, ingress_bytes=100, refused_count=0):
    metrics = StepMetrics(saved_at, 1.0, refused_count, 16, 4.0, version, ingress_bytes, 7, {}, {})
    return VersionRecord(version, 1, f"digest-{version}", "id", 0.1, metrics)


@pytest.mark.parametrize(
    ("gate", "version", "wape", "state", "expected_status"),
    [
        (None, 199, 0.6, "finished", 0),
        (None, 200, 0.6, "finished", 3),
        (None, 200, float("nan"), "finished", 3),
        (None, 200, 0.5, "finished", 0),
        ("true", 5, 0.6, "finished", 3),
        ("true", 5, None, "finished", 0),
        ("false", 200, 0.6, "finished", 0),
        ("false", 5, 0.1, "deadline", 3),
        (None, 5, 0.1, "stopped", 1),
    ],
)
def test_exit_status(gate, version, wape, state, expected_status):
    job = create_job([f"training.quality_gate={gate}"] if gate else [], state)
    summary = {"saved_version": version, "validation_wape": wape, "seasonal_naive_wape": 0.5}
    assert judge_results(job, summary) == expected_status


def test_summary_measures_the_intervals_between_versions():
    records = [create_record(11, 100, 9999), create_record(12, 101), create_record(13, 104, 300, 2)]
    summary = compute_summary(Ledger(create_job(), records[-1]), records, 16, {})
    assert (summary["saved_version"], summary["model_digest"]) == (13, "digest-13")
    assert summary["steps_per_hour"] == 1800
    assert (summary["step_seconds_p50"], summary["step_seconds_max"]) == (2, 3)
    assert (summary["refused_steps"], summary["bits_per_parameter_max"]) == (2, 13)
    assert summary["coordinator_ingress_bytes_per_step"] == 200


def test_summary_adds_the_joining_bytes_of_all_versions():
    records = [create_record(1, 100), create_record(2, 101)]
    records = [replace(item, metrics=replace(item.metrics, joining_bytes=300)) for item in records]
    summary = compute_summary(Ledger(create_job(), records[-1]), records, 16, {})
    assert summary["joining_bytes"] == 600


@pytest.mark.parametrize("record_count", [0, 1])
def test_summary_without_an_interval_has_no_rate(record_count):
    records = [create_record(1, 100)][:record_count]
    summary = compute_summary(Ledger(create_job(), *records), records, 16, {})
    assert (summary["saved_version"], summary["steps_per_hour"]) == (record_count, None)


def test_progress_shows_figures_or_the_reason_for_waiting():
    nodes = [NodeStatus("worker-0", "worker", "site-0", "slow")]
    status = ClusterStatus("", 1, create_job(), 7, "Group 0 lacks 1 worker.", False, 0.25, 1234.0)
    status = msgspec.structs.replace(status, nodes=nodes, bits_per_parameter=4.05)
    expected = "version 7/200 | loss 0.25 | 1,234 steps/h | 4.05 bits | 1 slow | 0 excluded"
    assert format_progress(status) == expected
    status.waiting = True
    assert format_progress(status) == "version 7/200 | Group 0 lacks 1 worker."


def test_versions_that_a_late_conflict_proved_wrong_are_not_exportable():
    job = msgspec.structs.replace(create_job(state="failed"), invalid_version=3)
    ledger = Ledger(job, create_record(4, 100))
    assert ledger.check_exportable(2) == 2
    for version in (3, 4, None):
        with pytest.raises(GradcodeError, match="versions from 3 on are invalid"):
            ledger.check_exportable(version)


@pytest.mark.parametrize("failing_method", ["list_validations", "get_ledger"])
def test_export_of_a_job_that_is_deleted_meanwhile_gets_no_verdict(monkeypatch, failing_method):
    client = Mock(list_validations=Mock(return_value=[]))
    getattr(client, failing_method).side_effect = InputError("job job has been deleted")
    monkeypatch.setattr(export, "compute_validation_metrics", Mock(side_effect=KeyError("block")))
    with pytest.raises(InputError, match="has been deleted"):
        export.judge_version(client, Ledger(create_job(), create_record(200, 0)), 200, None, None)
