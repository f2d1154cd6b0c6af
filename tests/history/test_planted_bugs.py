"""The checker reports the promise that a planted bug breaks."""

import signal
import time

import pytest
from history import planted_bugs as bugs
from history.recorded_run import RecordedRun

from gradcode.client.https import CONNECT_TIMEOUT_SECONDS
from gradcode.protocol.health.probation import Offense
from gradcode.storage.run_directory import COORDINATOR_NAMES
from gradcode.testing.history.checks import MAX_DISPUTE_VERSION_COUNT

LIAR = {"kind": "lie", "step": 2, "count": 1}
LYING_RELAY = {"kind": "faulty_relay", "step": 2, "count": 1, "behavior": "wrong_sum"}


def pause_follower(run, pause_count=5):
    """The readers' requests wait in the sockets of a follower whose log falls behind."""
    follower = min(set(COORDINATOR_NAMES) - {run.get_leader()})
    for _ in range(pause_count):
        run.cluster.kill(follower, signal.SIGSTOP)
        run.wait_for_versions()
        time.sleep(1.1 * CONNECT_TIMEOUT_SECONDS)  # Every waiting request is now a new one.
        run.cluster.kill(follower, signal.SIGCONT)
        run.wait_for_replicas()


def has_signed_lie(status):
    reason, _ = Offense.CONTRADICTED.value
    return bool(status.exclusions) or any(node.detail == reason for node in status.nodes)


@pytest.mark.parametrize(
    ("planted_bugs", "expected_promises"),
    [
        pytest.param(
            [bugs.skip_payload_fsync, bugs.cache_ledger, bugs.skip_fingerprint_check],
            ["P1", "P2", "P3", "P7"],
            id="three_bugs",
        ),
        pytest.param([], [], id="no_bug"),
        *(
            pytest.param([bug], promises, id=bug.__name__)
            for bug, promises in [
                (bugs.skip_payload_fsync, ["P1"]),
                (bugs.skip_record_fsync, ["P1"]),
                (bugs.read_local_head, ["P2"]),
                (bugs.cache_ledger, ["P2"]),
                (bugs.skip_fingerprint_check, ["P3", "P7"]),
                (bugs.convict_nobody, ["P5"]),
                (bugs.exceed_budget_by_one_message, ["P6"]),
                (bugs.push_updates_five_times, ["P6"]),
                (bugs.exclude_one_honest_signer, ["P8"]),
                (bugs.skip_audit, ["P9"]),
            ]
        ),
    ],
)
@pytest.mark.long
def test_checker_reports_planted_bug(tmp_path, planted_bugs, expected_promises):
    needs_dispute = planted_bugs in ([bugs.convict_nobody], [bugs.exclude_one_honest_signer])
    if bugs.push_updates_five_times in planted_bugs:  # Only a worker's relay has a budget.
        run = RecordedRun(tmp_path, 12, None, [LIAR], bugs=planted_bugs)
    else:
        run = RecordedRun(tmp_path, 12, 3, [LIAR, LYING_RELAY], bugs=planted_bugs)
    with run.record_job():
        if needs_dispute:
            run.wait_until("a signed lie", lambda: has_signed_lie(run.cluster.client.get_status()))
        run.wait_for_versions(MAX_DISPUTE_VERSION_COUNT + 10)
        if bugs.read_local_head in planted_bugs or not planted_bugs:
            pause_follower(run)
        run.cut_power(COORDINATOR_NAMES)
    assert run.check_promises().list_violated() == expected_promises
