"""What a job's timeline and its report say after a sequence of statuses."""

from itertools import pairwise

import pytest
from monitoring.monitoring_fixtures import create_coordinators, create_records, create_status
from msgspec.structs import replace

from gradcode.jobs.timeline import Timeline, TimelineEntry
from gradcode.monitoring.charts import create_history_charts
from gradcode.monitoring.history import History
from gradcode.monitoring.observer import JobObserver
from gradcode.monitoring.outcome import assess_outcome, list_problems
from gradcode.monitoring.report import render_page
from gradcode.schema.profile import PathSegment, StepProfile
from gradcode.schema.quality import QualityVerdict
from gradcode.schema.status import ClusterStatus, Event, NodeStatus

JOB = create_status(16, 0).job


def create_live_status(version, names=("a", "b"), states=("leader", "follower"), **changes):
    nodes = [NodeStatus(name, "worker", "site", "active", 0) for name in names]
    status = ClusterStatus("coordinator-0", 1, JOB, version, "computing", steps_per_hour=3600)
    return replace(status, nodes=nodes, coordinators=create_coordinators(*states), **changes)


def replay_entries(entries):
    timeline = Timeline()
    for entry in entries:
        timeline.apply_entry(entry)
    return timeline


def test_new_leader_keeps_events_and_departed_workers():
    status = create_live_status(1, "abc")
    status.nodes[0].state = "gone"
    entry = JobObserver(Timeline(), 0).observe_status(status, [Event(0, "gone", 1, "a left")], 0)

    observer = JobObserver(replay_entries([entry]), 100)
    for now in (100, 111):  # Worker b has died together with the first leader.
        status = create_live_status(now, "c")
        observer.observe_status(status, [], now)
    status = observer.extend_status(status, 111)
    assert [node.state for node in status.nodes] == ["gone", "gone", "active"]
    assert list_problems(status, History()) == ["Disconnected at some time (2): a, b"]


@pytest.mark.parametrize("ended_at", [109.9, 110.1])
def test_worker_that_died_with_the_leader_is_reported_whenever_the_job_ends(ended_at):
    entry = JobObserver(Timeline(), 0).observe_status(create_live_status(1), [], 0)
    observer = JobObserver(replay_entries([entry]), 100)
    for now in (100, 109.7):
        observer.observe_status(create_live_status(int(now), "a"), [], now)
    status = create_live_status(120, "a", job=replace(JOB, state="finished"))
    observer.observe_status(status, [], ended_at)
    status = observer.extend_status(status, ended_at)
    assert list_problems(status, History()) == ["Disconnected at some time (1): b"]


def test_silent_worker_is_an_incident_and_keeps_its_state_after_the_job():
    observer, status = JobObserver(Timeline(), 0), create_live_status(1)
    status.nodes[0].state, status.nodes[0].detail = "probation", "it is silent"
    status.nodes[1].state = "slow"
    observer.observe_status(status, [Event(0, "slow", 1, "b is slow: 3x")], 0)
    status = create_live_status(2, job=replace(JOB, state="finished"))
    observer.observe_status(status, [], 1)
    status = observer.extend_status(status, 1)
    assert [node.state for node in status.nodes] == ["probation", "slow"]
    assert [(item.name, item.count, item.last_reason) for item in status.incidents] == [
        ("b", 1, "is slow: 3x"),
        ("a", 1, "is on probation: it is silent"),
    ]


def test_unchanged_status_and_transient_node_states_store_nothing():
    observer, status = JobObserver(Timeline(), 0), create_live_status(2)
    observer.observe_status(create_live_status(1), [], 0)
    status.nodes[0].state, status.nodes[1].shard_seconds = "syncing", 0.1
    assert observer.observe_status(status, [], 1) == TimelineEntry()


def test_worker_that_leaves_after_the_job_is_not_recorded():
    observer, job = JobObserver(Timeline(), 0), replace(JOB, state="finished")
    observer.observe_status(create_live_status(1), [], 0)
    observer.observe_status(create_live_status(2, job=job), [], 1)
    assert observer.observe_status(create_live_status(2, "a", job=job), [], 60) == TimelineEntry()


def test_stalled_job_has_no_rate_and_its_reason_is_recorded():
    observer = JobObserver(Timeline(), 0)
    status = create_live_status(7, projected_finish=500)
    for now in (0, 4):
        observer.observe_status(status, [], now)
    assert observer.extend_status(status, 4).steps_per_hour == 3600
    observer.observe_status(status, [], 6)
    status = replace(status, waiting=True, activity="the store is unavailable")
    observer.observe_status(status, [], 30)
    shown = observer.extend_status(status, 30)
    assert (shown.steps_per_hour, shown.projected_finish, shown.stalled_seconds) == (0, None, 30)

    observer.observe_status(status := create_live_status(8), [], 40)
    shown = observer.extend_status(status, 40)
    assert (shown.steps_per_hour, shown.stalled_seconds) == (3600, None)
    assert list_problems(shown, History()) == [
        "Stalled after version 7: the store is unavailable; saving resumed after 40 s"
    ]


def test_stalled_first_step_is_not_shown_as_a_wait_for_workers():
    observer = JobObserver(Timeline(), 0)
    status = create_live_status(0, waiting=True, activity="waiting for workers: 1 of 2 have joined")
    for now in (0, 20):
        observer.observe_status(status, [], now)
    observer.observe_status(status := create_live_status(0), [], 30)
    shown = observer.extend_status(status, 30)
    assert (shown.activity, shown.stalled_seconds) == ("computing", 30)


def test_reason_of_a_stall_is_shown_as_an_earlier_one_once_the_step_runs():
    observer = JobObserver(Timeline(), 0)
    status = create_live_status(0, waiting=True, activity="group 0 has 0 workers")
    for now in (0, 20):
        observer.observe_status(status, [], now)
    observer.observe_status(status := create_live_status(0), [], 30)
    activity = observer.extend_status(status, 30).activity
    assert activity == "computing (earlier: group 0 has 0 workers)"


def test_coordinator_fault_is_recorded_once_and_only_if_it_lasts():
    entries, observer = [], JobObserver(Timeline(), 0)
    states = "FUFFUUUUUUUUUUUF"
    for now, letter in enumerate(states):
        if now == 9:  # A failover.
            observer = JobObserver(replay_entries(entries), now)
        state = {"F": "follower", "U": "unreachable"}[letter]
        status = create_live_status(now, states=("leader", state))
        entries.append(observer.observe_status(status, [], now))
    status = observer.extend_status(status, now)
    assert [(event.time, event.message) for event in status.events] == [
        (7, "coordinator-1 is unreachable"),
        (15, "coordinator-1 is healthy again"),
    ]
    expected = ["Coordinator fault at version 7, since resolved: coordinator-1 is unreachable"]
    assert list_problems(status, History()) == expected


def test_frequent_events_do_not_displace_rare_ones():
    events = [Event(0, "exclusion", 1, "a lied")]
    for version in range(1000):
        events += [Event(1, "refusal", version, "late"), Event(1, "slow", version, "b takes 3x")]
    status = replay_entries([TimelineEntry(events)]).extend_status(create_live_status(1000))
    assert status.events[0].kind == "exclusion" and len(status.events) < 50
    assert status.event_counts == {"exclusion": 1, "refusal": 1000, "slow": 1000}
    (incident,) = status.incidents
    assert (incident.name, incident.count, incident.last_reason) == ("b", 1000, "takes 3x")


@pytest.mark.parametrize(
    ("state", "result", "expected_decision"),
    [
        ("finished", "passed", "ship"),
        ("finished", "failed", "hold"),
        ("finished", "off", "unchecked"),
        ("finished", None, "unchecked"),
        ("deadline", "passed", "hold"),
        ("stopped", "passed", "hold"),
        ("failed", "passed", "hold"),
    ],
)
def test_only_a_finished_job_that_passed_the_gate_may_ship(state, result, expected_decision):
    verdict = result and QualityVerdict(result, "reason")
    status = create_live_status(9, job=replace(JOB, state=state), quality_gate=verdict)
    assert assess_outcome(status).decision == expected_decision


def test_problems_count_leader_changes_and_ignore_inherited_exclusions():
    records = [replace(record, term=1 + record.version // 3) for record in create_records(4)]
    exclusions = create_status(16, 4, job_id="earlier").exclusions
    (problem,) = list_problems(create_live_status(4, exclusions=exclusions), History(records))
    assert problem.startswith("Leader changes or restarts: 1;")


def test_job_that_ends_before_its_first_observation_keeps_its_nodes():
    status = create_live_status(1, job=replace(JOB, state="failed"))
    entry = JobObserver(Timeline(), 0).observe_status(status, [Event(0, "failed", 1, "NaN")], 0)
    assert [node.name for node in entry.nodes] == ["a", "b"]


def test_deadline_warning_lasts_through_a_stall_and_a_failover():
    job, observer = replace(JOB, deadline=400), JobObserver(Timeline(), 0)
    status = create_live_status(7, job=job, projected_finish=500)
    entries = [observer.observe_status(status, [], now) for now in (0, 30)]
    shown = observer.extend_status(status, 30)
    assert (shown.stalled_seconds, shown.is_deadline_at_risk) == (30, True)
    assert 'id="deadline-warning"' in render_page(shown, History(), served_by="coordinator-0")

    observer, status = JobObserver(replay_entries(entries), 40), create_live_status(7, job=job)
    observer.observe_status(status, [], 40)
    assert observer.extend_status(status, 40).is_deadline_at_risk
    status = create_live_status(9, job=job, projected_finish=300)
    assert not observer.extend_status(status, 41).is_deadline_at_risk


def observe_first_node(observer, state, now, job=JOB):
    status = create_live_status(now, job=job)
    status.nodes[0].state = state
    entry = observer.observe_status(status, [], now)
    return entry, observer.extend_status(status, now).nodes[0].state


def test_worker_that_failed_before_a_failover_and_does_not_return_hangs():
    entry, _ = observe_first_node(JobObserver(Timeline(), 0), "probation", 0)
    observer = JobObserver(replay_entries([entry]), 100)
    states = [observe_first_node(observer, "syncing", now)[1] for now in (100, 105, 111)]
    assert states == ["probation", "probation", "hung"]
    assert observe_first_node(observer, "active", 112, replace(JOB, state="finished"))[1] == "hung"


def test_worker_that_was_shown_as_hung_just_before_the_end_is_stored_as_hung():
    observer, ended_status = JobObserver(Timeline(), 0), create_live_status(2)
    entries = [observer.observe_status(create_live_status(1), [], 0)]
    observer.add_sample(StepProfile(), ["a"])
    assert observer.extend_status(create_live_status(1), 0.2).nodes[0].state == "hung"
    ended_status.job = replace(JOB, state="stopped")
    entries.append(observer.observe_status(ended_status, [], 0.5))
    assert replay_entries(entries).nodes["a"].state == "hung"


def test_worker_that_never_takes_part_is_not_called_active():
    observer = JobObserver(Timeline(), 0)
    states = [observe_first_node(observer, "joining", now)[1] for now in (0, 30)]
    states.append(observe_first_node(observer, "active", 31, replace(JOB, state="finished"))[1])
    assert states == ["joining"] * 3


def test_worker_hangs_while_it_is_silent():
    observer, states = JobObserver(Timeline(), 0), []
    for now, silent_names in enumerate([[], ["a"], []]):
        observer.add_sample(StepProfile(), silent_names)
        states.append(observe_first_node(observer, "active", now)[1])
    assert states == ["active", "hung", "active"]
    status = observer.extend_status(create_live_status(5), 5)
    assert list_problems(status, History()) == ["Hung at some time (1): a"]


def test_each_later_submission_is_a_resume():
    entries = []
    for now, submitted_at in (0, 1), (10, 1), (20, 15), (30, 25):
        status = create_live_status(now, job=replace(JOB, submitted_at=submitted_at))
        entries.append(JobObserver(replay_entries(entries), now).observe_status(status, [], now))
    events = replay_entries(entries).extend_status(status).events
    assert [(event.kind, event.time) for event in events] == [("resume", 15), ("resume", 25)]


def test_profile_of_the_job_survives_a_failover():
    entries, sample = [], StepProfile(2, (PathSegment("save", "", 3.0),))
    for now in (0, 100):
        observer = JobObserver(replay_entries(entries), now)
        observer.add_sample(sample, [])
        entries.append(observer.observe_status(create_live_status(now), [], now))
    status = observer.extend_status(create_live_status(100), 100)
    assert status.job_profile == StepProfile(4, (PathSegment("save", "", 6.0),))
    assert status.recent_profile == sample


def test_status_does_not_grow_with_the_names_that_have_passed():
    observer, gone_nodes, sizes = JobObserver(Timeline(), 0), [], []
    for now in range(30):
        names = [f"worker-{now:02}-{index:03}" for index in range(300)]
        gone_nodes += [NodeStatus(name, "worker", "site", "gone") for name in names]
        status = create_live_status(now)
        status.nodes += gone_nodes
        events = [Event(now, "gone", now, f"{name} has disconnected") for name in names]
        entry = observer.observe_status(status, events, now)
        assert len(entry.nodes) <= 302
        shown = observer.extend_status(status, now)
        sizes.append((len(shown.nodes), len(shown.incidents), len(shown.events)))
    assert sizes[15] == sizes[-1] == (1026, 4096, 40)
    assert names[-1] in {node.name for node in shown.nodes}


def test_chart_of_the_critical_path_shows_when_saves_were_slow_in_bounded_memory():
    entries = []
    for version in range(10, 5001, 10):
        save_seconds = 2 * max(version - 3000, 0)
        segments = PathSegment("compute", "", version), PathSegment("save", "", save_seconds)
        entries.append(TimelineEntry(profile=StepProfile(version, segments, last_version=version)))
    history = replay_entries(entries).extend_status(create_live_status(5000)).path_history
    assert len(history) == 48
    assert max(last.version - first.version for first, last in pairwise(history)) < 250
    chart = create_history_charts(History(create_records(5000)), None, history)[2]
    assert [label for label, *_ in chart.paths] == ["compute", "save"]
    heights = {label: y for y, label in chart.y_ticks}
    points = [tuple(map(float, p.split(","))) for p in chart.paths[1][2][1:-2].split()][:96]
    assert (points[0][1], points[-1][1]) == (heights["1"], heights["3"])
