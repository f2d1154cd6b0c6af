"""Every promise holds in the record of a cluster whose nodes fail and lie."""

import pytest
from history.process_faults import ProcessFaults
from history.recorded_run import RecordedRun

from gradcode.storage.run_directory import COORDINATOR_NAMES

SHORT_RUN_KINDS = [
    "pause_leader",
    "kill_leader",
    "power_loss_of_all",
    "empty_disk",
    "corrupt_payload",
    "pause_workers",
    "terminate_workers",
    "kill_relay",
]
SHORT_RUN_FAULTS = [
    {"kind": "lie", "step": 3, "count": 1},
    {"kind": "collude", "step": 10, "count": 2},
    {"kind": "faulty_relay", "step": 6, "count": 1, "behavior": "add_prime"},
]
# At most max_liars liars are active at once, unless an earlier one has not been caught.
LONG_RUN_FAULTS = [
    {"kind": "slow_compute", "count": 1, "resample": True},
    {"kind": "slow_reply", "count": 1, "resample": True},
    {"kind": "lie", "step": 5, "count": 1, "behavior": "flip_bit", "probability": 0.1},
    {"kind": "lie", "step": 30, "count": 1, "behavior": "sign_flip", "target": "message"},
    {"kind": "lie", "step": 60, "count": 1, "behavior": "zero", "target": "fingerprint"},
    {"kind": "lie", "step": 90, "count": 1, "behavior": "equivocate"},
    {"kind": "lie", "step": 120, "count": 1, "behavior": "false_objection"},
    {"kind": "collude", "step": 150, "count": 2, "abandon": True},
    {"kind": "collude", "step": 180, "count": 2},
    # A group uses only the relays of its site, so each fault has a victim in every site.
    *(
        {"kind": "faulty_relay", "relays": [f"relay-{first + site}" for site in range(3)], **fault}
        for first, fault in [
            (0, {"step": 20, "behavior": "wrong_sum"}),
            (3, {"step": 50, "until_step": 70, "behavior": "silent"}),
            (3, {"step": 100, "until_step": 120, "behavior": "corrupt_downloads"}),
        ]
    ),
]


def has_traced_wrong_sum(run):
    """Only a correction logs this. No record counts it if its leader fails before the save."""
    paths = [run.cluster.run.get_log_file(name) for name in COORDINATOR_NAMES]
    return any("it sent a wrong sum" in path.read_text() for path in paths)


def run_faults(run, seed, kinds, faults_type=ProcessFaults):
    faults = faults_type(run, seed)
    with run.record_job():
        for kind in faults.random.sample(kinds, len(kinds)):
            faults.apply_fault(kind)
    report = run.check_promises()
    print(dict(report.checked_counts), report.figures)
    assert {promise: report.violations[promise][:5] for promise in report.list_violated()} == {}
    assert report.list_unchecked() == []
    assert {name.split("-")[0] for name in report.figures["excluded"]} == {"worker"}
    assert report.figures["corrections of job"] > 0 or has_traced_wrong_sum(run)
    return report


@pytest.mark.long
@pytest.mark.parametrize("trusted_audits", ["false", "true"])
def test_short_run_keeps_every_promise(tmp_path, trusted_audits):
    settings = [f"coding.trusted_audits={trusted_audits}"]
    run_faults(
        RecordedRun(tmp_path, 12, 3, SHORT_RUN_FAULTS, settings=settings), 1, SHORT_RUN_KINDS
    )


@pytest.mark.long
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_long_run_keeps_every_promise(tmp_path, seed):
    settings = ["coding.group_size=12"]
    run = RecordedRun(tmp_path, 24, 9, LONG_RUN_FAULTS, sites=3, seed=seed, settings=settings)
    run_faults(run, seed, 2 * ProcessFaults.list_kinds())


@pytest.mark.long
@pytest.mark.timeout(1800)
def test_run_with_hosted_relays_and_merged_sums_keeps_every_promise(tmp_path):
    """This is the shape of a large job: workers relay, and each coordinator owns slices."""
    settings = ["coding.routing=merged", "coding.group_size=8"]
    faults = [fault for fault in LONG_RUN_FAULTS if fault["kind"] != "faulty_relay"]
    # A worker's lie causes a correction only if a relay decodes its message rather than a spare.
    relay_fault = {"kind": "faulty_relay", "step": 20, "behavior": "wrong_sum"}
    faults.append(relay_fault | {"relays": ["worker-0/relay"]})
    run = RecordedRun(tmp_path, 24, None, faults, sites=3, seed=4, settings=settings)
    kinds = [kind for kind in ProcessFaults.list_kinds() if not kind.endswith("_relay")]
    assert 0 < run_faults(run, 4, kinds).figures["max_relay_budget_share"] <= 1
