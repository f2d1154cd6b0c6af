"""Attacks and lost reports cost time, but the saved versions are those of a run without them."""

import pytest
from history import attacks
from history.recorded_run import RecordedRun

from gradcode.client import Client
from gradcode.client.verification import verify_directory

pytestmark = pytest.mark.long


def create_relay_fault(behavior, count):
    return {"kind": "faulty_relay", "step": 2, "count": count, "behavior": behavior}


def check_run(run, allowed_violations=()):
    with run.record_job():
        run.wait_for_versions(8)
    assert run.stall is None
    report = run.check_promises()
    assert [
        promise for promise in report.list_violated() if promise not in allowed_violations
    ] == []
    assert report.figures["corrections of job"] > 0
    assert verify_directory(run.cluster.directory, 1, None, None, lambda _: None).violations == []
    return report


def test_errors_that_cancel_between_groups_do_not_enter_the_references(tmp_path):
    settings = ["compression.reference=diana", "coding.group_size=8", "coding.spare_senders=0"]
    run = RecordedRun(tmp_path, 16, settings=settings, bugs=[attacks.cancel_errors_between_groups])
    # The liars record no lie, because they follow no fault file.
    assert len(check_run(run, allowed_violations=["P8"]).figures["excluded"]) == 4


def test_relay_that_claims_the_lanes_of_others_does_not_stop_the_job(tmp_path):
    options = {"sites": 2, "settings": ["coding.group_size=8"], "bugs": [attacks.claim_both_lanes]}
    check_run(RecordedRun(tmp_path, 16, 4, [create_relay_fault("withhold_sum", 1)], **options))


def test_relays_that_support_each_others_accusation_do_not_stop_the_job(tmp_path):
    fault = create_relay_fault("wrong_sum", 2)
    check_run(RecordedRun(tmp_path, 12, 4, [fault], bugs=[attacks.repeat_one_accusation]))


def test_slices_whose_report_is_lost_move_to_the_leader(tmp_path):
    run = RecordedRun(tmp_path, 12, 3, bugs=[attacks.share_slices, attacks.lose_owner_reports])
    with run.record_job():
        run.wait_for_versions(attacks.LOSSY_VERSIONS.stop)
    assert run.check_promises().list_violated() == []
    records = Client(run.cluster.directory).list_versions()
    lossy = [record.metrics for record in records if record.version in attacks.LOSSY_VERSIONS]
    assert any("moved_slices" in metrics.event_counts for metrics in lossy)
