"""What the profile of synthetic spans says. Step 5 lasts from time 10 to time 20."""

import random
from itertools import accumulate, pairwise
from typing import get_args

import pytest
from msgspec.structs import replace

from gradcode.monitoring.profile import (
    WAIT_DESCRIPTIONS,
    add_profiles,
    compute_profile,
    describe_bottlenecks,
    list_phase_shares,
    select_steps,
)
from gradcode.monitoring.trace import FLEET_PHASES, select_spans
from gradcode.schema.profile import PathSegment, PlanWait, Slowdown, StepProfile
from gradcode.schema.trace import ClusterTrace, PlanCondition, ProcessTrace, ReportedSpan

STEP = ReportedSpan("step", 5, 10, 20)
WORKER_SPANS = [("download", 4, 9, 11), ("compute", 5, 11, 13), ("upload", 5, 13, 14)]
LEADER_SPANS = [("collect", 5, 13.5, 15), ("optimize", 5, 14.5, 16)]
DATA_PATH = {"download": 1, "compute": 2, "upload": 1, "collect": 1, "optimize": 1}


def create_process(name, spans, site="east"):
    role = "coordinator" if name.startswith("coordinator") else "worker"
    raw_spans = [(*span, "")[:5] for span in spans]
    return ProcessTrace(name, role, site, select_spans(raw_spans, 0, is_summary=True))


def create_site(spans, site="east", count=5):
    return [create_process(f"{site}-{index}", spans, site) for index in range(count)]


def profile_step(leader_spans, *processes):
    leader = create_process("coordinator-0", leader_spans)
    return compute_profile(ClusterTrace(10, 0, [leader, *processes], []), [STEP])


def get_seconds(profile):
    assert profile.total_seconds == pytest.approx(10)
    return pytest.approx({share.phase: share.seconds for share in list_phase_shares(profile)})


@pytest.mark.parametrize("download_version", [4, 5])
def test_overlapping_phases_count_for_the_earliest_one(download_version):
    spans = [("download", download_version, 9, 11), *WORKER_SPANS[1:]]
    spans.append(("download", download_version + 1, 14.6, 14.9))  # For the next step.
    assert get_seconds(profile_step(LEADER_SPANS, *create_site(spans))) == DATA_PATH | {"other": 4}


def test_optimizer_that_waits_for_an_earlier_save_is_not_blamed():
    leader_spans = [LEADER_SPANS[0], ("save", 3, 9, 19), ("optimize", 5, 19, 20)]
    profile = profile_step(leader_spans, *create_site(WORKER_SPANS))
    assert get_seconds(profile) == DATA_PATH | {"save": 4}
    assert describe_bottlenecks(profile) == ["The longest phase is saving versions: 40% of 10 s"]


def test_save_in_the_background_is_not_on_the_path():
    profile = profile_step([*LEADER_SPANS, ("save", 4, 12, 18)], *create_site(WORKER_SPANS))
    assert get_seconds(profile) == DATA_PATH | {"other": 4}


def test_wait_for_verification_is_split_into_loads_audits_and_the_check():
    audit_spans = [("load", 4, 16, 18.25), ("audit", 4, 16, 19), ("load", 5, 11, 12)]
    leader_spans = [*LEADER_SPANS, ("verify", 4, 5, 20)]
    profile = profile_step(leader_spans, *create_site(WORKER_SPANS + audit_spans))
    expected = DATA_PATH | {"compute": 1, "load": 3.25, "audit": 0.75, "verify": 1}
    assert get_seconds(profile) == expected
    assert describe_bottlenecks(profile)[0].startswith("The longest phase is data loading")


def test_slowest_owner_is_named():
    follower = create_process("coordinator-1", [("collect", 5, 13.5, 15), ("optimize", 5, 14, 20)])
    profile = profile_step(LEADER_SPANS, follower, *create_site(WORKER_SPANS))
    expected = "The longest phase is the optimizer at coordinator-1: 50% of 10 s"
    assert describe_bottlenecks(profile) == [expected]


SLOW_SPANS = [("download", 4, 9, 11), ("compute", 5, 11, 17), ("upload", 5, 17, 18)]
LATE_LEADER_SPANS = [("collect", 5, 13.5, 19), ("optimize", 5, 19, 20)]
SLOW_SITE = "west is slow: computing gradients takes 6 s there, and 2 s at the other sites"


def test_path_follows_the_site_that_finishes_last():
    sites = create_site(WORKER_SPANS) + create_site(SLOW_SPANS, "west")
    assert describe_bottlenecks(profile_step(LATE_LEADER_SPANS, *sites)) == [
        "The longest phase is computing gradients at west: 60% of 10 s",
        f"{SLOW_SITE} (100% of the steps)",
    ]


def test_site_whose_shards_another_site_waits_for_is_on_the_path():
    senders = create_site([*WORKER_SPANS[:2], ("upload", 5, 17, 18)])
    profile = profile_step(LATE_LEADER_SPANS, *senders, *create_site(SLOW_SPANS[:2], "west"))
    assert profile.segments[0] == PathSegment("compute", "west", 4)


def test_slow_site_that_the_step_does_not_wait_for_is_named_but_not_on_the_path():
    sites = create_site(WORKER_SPANS) + create_site(SLOW_SPANS, "west")
    profile = profile_step(LEADER_SPANS, *sites)
    assert get_seconds(profile) == DATA_PATH | {"other": 4}
    assert describe_bottlenecks(profile)[1:] == [f"{SLOW_SITE} (100% of the steps)"]


@pytest.mark.parametrize(("leader_spans", "count"), [(LATE_LEADER_SPANS, 1), (LEADER_SPANS, 0)])
def test_late_machine_is_named_only_if_the_step_waited(leader_spans, count):
    straggler = create_process("straggler", SLOW_SPANS)
    profile = profile_step(leader_spans, straggler, *create_site(WORKER_SPANS))
    expected = ["Later than their sites in computing gradients: straggler"]
    assert describe_bottlenecks(profile)[1:] == expected * count


def create_writes(*seconds):
    names = ["", "coordinator-1", "coordinator-2"]
    return [("write", 0, 10, 10 + value, name) for name, value in zip(names, seconds, strict=True)]


@pytest.mark.parametrize(
    ("write_seconds", "is_blocking", "expected"),
    [
        ((2, 2, 2), True, {"0": "write", "1": "fsync", "2": "write"}),
        ((0.01, 2, 3), True, {"1": "fsync", "2": "write"}),
        ((2, 0.01, 0.2), True, {"0": "write"}),
        ((0.01, 2, 0.02), False, {"1": "fsync"}),
        ((0.05, 0.4, 0.5), False, {}),
        ((0.001, 0.002, 0.05), True, {}),
    ],
)
def test_slow_replicas_are_named_with_their_cause(write_seconds, is_blocking, expected):
    spans = LEADER_SPANS + create_writes(*write_seconds) + [("save", 4, 10, 20)] * is_blocking
    follower = create_process("coordinator-1", [("fsync", 0, 10.1, 11.9)])
    profile = profile_step(spans, follower, *create_site(WORKER_SPANS))
    assert {item.name[-1]: item.phase for item in profile.slowdowns} == expected


@pytest.mark.parametrize("site", ["east", "west", "its-own"])
def test_liar_changes_only_what_is_shown_about_itself(site):
    honest = create_site(WORKER_SPANS) + create_site(SLOW_SPANS, "west")
    expected = profile_step(LATE_LEADER_SPANS, *honest)
    generator = random.Random(0)

    def create_false_span():
        phase = generator.choice([*FLEET_PHASES, "step", "save", "collect", "write", "fsync"])
        start, end = sorted(generator.uniform(5, 22) for _ in range(2))
        seconds = [generator.choice([0, 1, 1e12]) for _ in range(2)]
        return ReportedSpan(phase, generator.randint(4, 6), start, end, "", 1, *seconds)

    for _ in range(100):
        liars = [
            ProcessTrace(name, role, site, [create_false_span() for _ in range(40)])
            for name, role in [("liar", "worker"), ("liar/relay", "relay")]
        ]
        profile = profile_step(LATE_LEADER_SPANS, *honest, *liars)
        assert {item.holder for item in profile.late_machines} <= {"liar"}
        assert replace(profile, late_machines=()) == expected


def test_profile_does_not_grow_with_the_names_that_have_passed():
    profile = StepProfile(late_machines=(PathSegment("upload", "straggler", 5),))
    for index in range(500):
        late_machines = (PathSegment("upload", f"worker-{index}", 1),)
        profile = add_profiles([profile, StepProfile(1, late_machines=late_machines)])
    assert (len(profile.late_machines), profile.late_machines[0].holder) == (128, "straggler")


@pytest.mark.parametrize(
    ("slow_count", "step_seconds", "is_shown"), [(400, 0.01, True), (99, 1, False), (99, 2, True)]
)
def test_slowdown_is_shown_only_if_it_lasts(slow_count, step_seconds, is_shown):
    segment = PathSegment("compute", "", 1000 * step_seconds)
    slowdown = Slowdown("site", "west", "compute", slow_count, 6, 1)
    assert len(describe_bottlenecks(StepProfile(1000, (segment,), (), (slowdown,)))) == 1 + is_shown


def test_latest_step_is_sampled_once_its_audits_have_had_time():
    spans = [("step", version, 10.0 * version, 10.0 * version + 10, "") for version in (1, 2, 3)]
    assert [step.version for step in select_steps(spans, 20, now=41)] == [2]
    assert [step.version for step in select_steps(spans, 20, now=46)] == [2, 3]


def test_late_relay_is_named_in_place_of_the_coordinator_that_awaits_it():
    leader_spans = [("collect", 5, 13.5, 19), ("term", 5, 14.5, 19, "east-2/relay")]
    profile = profile_step([*leader_spans, ("optimize", 5, 19, 20)], *create_site(WORKER_SPANS))
    assert describe_bottlenecks(profile) == [
        "The longest phase is collecting the sums: 50% of 10 s",
        "Later than their sites in collecting the sums: east-2",
    ]


def test_wait_for_sums_that_name_no_relay_is_not_put_on_the_owner():
    leader_spans = [("collect", 5, 13.5, 19), ("optimize", 5, 19, 20)]
    profile = profile_step(leader_spans, *create_site(WORKER_SPANS))
    assert describe_bottlenecks(profile) == [
        "The longest phase is collecting the sums: 50% of 10 s"
    ]


@pytest.mark.parametrize(("condition", "phase"), [("verification", "verify"), ("save", "save")])
def test_wait_of_the_next_plan_is_named_and_explains_the_rest_of_the_step(condition, phase):
    waits = [
        ("wait", 5, 8, 10, "save"),
        ("wait", 6, 10, 16, "owners"),
        ("wait", 6, 16, 20, condition),
    ]
    profile = profile_step(LEADER_SPANS + waits, *create_site(WORKER_SPANS))
    assert get_seconds(profile) == DATA_PATH | {phase: 4}
    assert profile.waits == (PlanWait(condition, 1, 4), PlanWait("owners", 0, 6))
    assert describe_bottlenecks(profile)[1].startswith(
        f"100% of the plans waited last for the {condition}"
    )


@pytest.mark.parametrize(
    ("long_versions", "omitted_versions"),
    [({0}, {0}), ({30}, {30}), ({5, 50}, {5, 50}), ({30, 40}, set()), (range(30, 60), set())],
)
def test_a_stall_is_sampled_only_if_it_recurs(long_versions, omitted_versions):
    starts = [0, *accumulate(30 if version in long_versions else 1 for version in range(60))]
    spans = [("step", version, *times, "") for version, times in enumerate(pairwise(starts))]
    versions = {step.version for step in select_steps(spans, 0, now=10**4)}
    assert set(range(60)) - versions == omitted_versions


def test_every_condition_of_a_plan_has_a_description():
    assert tuple(WAIT_DESCRIPTIONS) == get_args(PlanCondition)
