"""Up to max_liars lying workers are excluded, nobody else is, and the model does not change."""

from typing import get_args

import pytest
from cluster.cluster_fixtures import SMALL_CODE, count_events, list_workers

from gradcode.client.verification import verify_directory
from gradcode.testing.faults import GradientBehavior

PROVABLE_LIES = [
    *({"behavior": behavior} for behavior in get_args(GradientBehavior)),
    *({"behavior": name} for name in ("equivocate", "stale_message", "garbage", "false_objection")),
    {"target": "message"},
    {"target": "fingerprint"},
    {"behavior": "non_finite", "target": "fingerprint"},
    {"probability": 0.3},
    {"behavior": "weight_decay", "strategy": "answer_first"},
    {"abandon": True},
]
QUICK_LIES = [
    {"target": "message"},
    {"target": "fingerprint"},
    *({"behavior": behavior} for behavior in ("non_finite", "false_objection", "half_batch")),
]


def describe_lie(lie):
    return "-".join(f"{key}={value}" for key, value in lie.items())


def test_two_paused_and_two_lying_workers_do_not_change_the_model(start_job):
    paused, liars = list_workers(0, 1), list_workers(2, 3)
    job = start_job(
        {"kind": "pause", "step": 2, "workers": paused},
        {"kind": "lie", "step": 6, "workers": liars, "behavior": "off_by_one"},
        failure_timeout=None,
    )
    job.wait_for_exclusions(liars)
    # Its state may already be "hung", but the incident stays.
    job.wait_until(lambda s: (paused[0], "probation") in {(i.name, i.kind) for i in s.incidents})
    job.wait_for_more_versions()
    job.finish(liars)
    assert verify_directory(job.cluster.directory, 1, None, None, lambda _: None).violations == []


@pytest.mark.parametrize(
    ("lies", "trusted_audits"),
    [
        pytest.param(QUICK_LIES, False, id="some"),
        pytest.param(PROVABLE_LIES, False, marks=pytest.mark.long, id="all"),
        pytest.param(PROVABLE_LIES, True, marks=pytest.mark.long, id="all_with_trusted_audits"),
    ],
)
def test_several_kinds_of_liar_are_excluded_in_one_run(start_job, lies, trusted_audits):
    liars = list_workers(*range(len(lies)))
    faults = [
        {"kind": "lie", "step": 2 + 2 * index, "workers": [liars[index]], **lie}
        for index, lie in enumerate(lies)
    ]
    settings = {"coding.trusted_audits": trusted_audits}
    job = start_job(*faults, workers=len(liars) + 8, settings=settings)
    job.wait_for_exclusions(liars)
    job.wait_for_more_versions()
    job.finish(liars)


@pytest.mark.long
@pytest.mark.parametrize("lie", PROVABLE_LIES, ids=describe_lie)
@pytest.mark.parametrize("options", [{}, {"relays": 2}], ids=["direct", "relayed"])
def test_two_liars_are_excluded(start_job, lie, options):
    liars = list_workers(3, 4)
    job = start_job({"kind": "lie", "step": 2, "workers": liars, **lie}, workers=10, **options)
    job.wait_for_exclusions(liars)
    job.wait_for_more_versions()
    job.finish(liars)


@pytest.mark.long
def test_replayed_messages_are_dropped_and_are_not_evidence(start_job):
    job = start_job(
        {"kind": "lie", "step": 2, "workers": list_workers(0, 1), "behavior": "replay"}, workers=8
    )
    job.wait_for_state("worker-0", "probation")
    job.wait_for_more_versions()
    assert count_events(job.finish())["convictions"] == 0


@pytest.mark.long
def test_crashed_worker_rejoins_and_liar_does_not_even_after_failover(start_job):
    crashed, liar = list_workers(0, 1)
    job = start_job(
        {"kind": "lie", "step": 1, "until_step": 30, "workers": [liar]},
        workers=6,
        settings=SMALL_CODE,
    )
    job.wait_for_exclusions([liar])
    (exclusion,) = job.client.get_ledger().exclusions
    evidence = job.client.read_evidence(exclusion)
    assert liar in str(evidence)
    job.cluster.kill(crashed)
    job.wait_for_state(crashed, "gone")
    job.cluster.kill(job.wait_for_version(31).leader)
    job.wait_for_more_versions()
    for name in (crashed, liar):
        job.cluster.start_node(name)
    job.wait_for_state(crashed, "active")
    job.cluster.wait_for_exit(liar)
    assert job.read_log(liar).count("this worker is excluded") >= 2
    assert job.client.get_ledger().exclusions == (exclusion,)
    assert job.client.read_evidence(exclusion) == evidence
    job.wait_for_more_versions()
    job.finish([liar])
