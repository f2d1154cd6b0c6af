"""coding.routing = "merged" on real processes."""

import signal

import pytest
from cluster.cluster_fixtures import SMALL_CODE, count_events, count_refusals

pytestmark = pytest.mark.long

SETTINGS = SMALL_CODE | {"coding.routing": "merged", "coding.group_size": 4}
ALL_RELAYS = [f"relay-{index}" for index in range(4)]


def start_merged_job(start_job, behavior=None, names=(), **options):
    faults = [{"kind": "faulty_relay", "step": 3, "relays": names, "behavior": behavior}]
    options = {"workers": 8, "relays": 4, "sites": 2} | options
    return start_job(*(faults if behavior else ()), settings=SETTINGS, **options)


@pytest.mark.parametrize(
    "options", [{}, {"relays": 0, "hosted_relays": True}], ids=["dedicated", "hosted"]
)
def test_relays_merge_the_sums_of_both_sites(start_job, tmp_path, monkeypatch, options):
    """Hedges add bytes on a busy machine, so protocol/test_merges.py compares the traffic."""
    path = tmp_path / "terms.log"
    path.touch()
    monkeypatch.setenv("TERM_LOG_FILE", str(path))
    modules = ["cluster.preload_term_log", "cluster.preload_forwarded_updates"]
    job = start_merged_job(start_job, preload_modules=modules, **options)
    slice_count = 4 if options else 2  # One for each relay of a site.
    expected = {f"{index} 2" for index in range(slice_count)}
    expected |= {"handle_offer", "handle_root_slice"}
    job.wait_until(lambda _: expected <= set(path.read_text().splitlines()))
    job.wait_for_more_versions()
    job.finish()


def test_only_roots_that_keep_sending_wrong_merged_sums_go_on_probation(start_job):
    job = start_merged_job(start_job, "wrong_merge", ["relay-0", "relay-1"])
    reason = "a merged sum that it took part in was wrong"

    def list_blamed_names(status):
        return [node.name for node in status.nodes if node.detail == reason]

    assert set(job.wait_until(list_blamed_names)) <= {"relay-0", "relay-1"}
    records = job.finish()
    assert count_events(records)["corrections"] > 0
    assert count_refusals(records) == 0


def test_lying_root_and_lying_child_lose_their_duty_for_their_own_sums(start_job):
    job = start_merged_job(start_job, "wrong_sum", ["relay-0", "relay-1"])
    for name in ("relay-0", "relay-1"):
        job.wait_for_probation(name, "it sent a wrong sum")
    job.wait_for_more_versions()
    job.finish()


def test_wrong_message_is_traced_through_hosted_relays(start_job):
    """No relay lies, and no spare sender can contradict the wrong message before it is summed."""
    lie = {"kind": "lie", "step": 3, "workers": ["worker-0"], "target": "message"}
    settings = SETTINGS | {"coding.spare_senders": 0}
    job = start_job(lie, workers=8, relays=0, sites=2, hosted_relays=True, settings=settings)
    job.wait_for_exclusions(["worker-0"])
    job.wait_for_more_versions()
    job.finish(["worker-0"])


@pytest.mark.parametrize("behavior", ["withhold_merge", "withhold_merge_input"])
def test_a_withheld_merge_falls_back_to_direct_sums(start_job, behavior):
    job = start_merged_job(start_job, behavior, ALL_RELAYS)
    job.wait_for_version(15)
    records = job.finish()
    assert count_events(records)["unmerged_slices"] > 0
    assert count_refusals(records) == 0


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_job_continues_without_a_root_and_a_child(start_job, number):
    job = start_merged_job(start_job, failure_timeout=None)
    job.wait_for_version(3)
    for name in ("relay-0", "relay-2"):
        job.cluster.kill(name, number)
    # Incidents, unlike states, are not replaced by "hung" after 10 s.
    expected = {("relay-0", "gone"), ("relay-0", "probation")}
    job.wait_until(lambda status: expected & {(item.name, item.kind) for item in status.incidents})
    job.wait_for_more_versions()
    for name in ("relay-0", "relay-2"):
        if number == signal.SIGKILL:
            job.cluster.start_node(name)
        job.cluster.kill(name, signal.SIGCONT)
    job.wait_for_state("relay-0", "active")
    job.wait_for_more_versions()
    job.finish()
