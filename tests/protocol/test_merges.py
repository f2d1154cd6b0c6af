"""coding.routing = "merged": a root relay adds the sites' sums of each slice."""

from collections import Counter, defaultdict
from dataclasses import replace

import msgspec
import pytest
from protocol.protocol_fixtures import (
    RecordingEnvironment,
    count_recoveries,
    create_identity,
    finish_simulation,
    get_excluded_names,
    list_events,
    run_schedule,
)
from simulation.adversary.attack import Attack
from simulation.adversary.checker import list_violations
from simulation.adversary.forgery import ForgerySimulation
from simulation.adversary.tactics import Tactic
from simulation.cluster import Simulation
from simulation.schedule import Fault, Schedule

from gradcode.compression.layout import Layout
from gradcode.protocol.leader.fleet import Fleet
from gradcode.protocol.messages import MergedSum, RelayPlan, SliceSum
from gradcode.protocol.relay import merger
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import Lie, RelayFault

CODING = CodingConfig(audits=1, trusted_audits=False, routing="merged")
# Relays 0, 1 and 2 have slice 0, whose root is one of them; relays 3, 4 and 5 have slice 1.
MERGED = Schedule(
    coding=CODING, group_count=3, group_size=5, shards_per_group=2, site_count=3, relay_count=6
)


def record_frames(simulation):
    """Return a list that receives the sender, receiver, header and payload size of each frame."""
    frames, record_send = [], simulation.history.record_send

    def record_frame(sender, receiver, message, payload):
        frames.append((sender.name, receiver.name, message, len(payload)))
        record_send(sender, receiver, message, payload)

    simulation.history.record_send = record_frame
    return frames


@pytest.fixture(scope="module")
def clean_frames():
    simulation = Simulation(MERGED)
    frames = record_frames(simulation)
    assert count_recoveries(finish_simulation(simulation), "unmerged_slices") == 0
    return frames


@pytest.fixture(scope="module")
def roles(clean_frames):
    """The names of the root of slice 0 and of one of its children."""
    plans = (message for _, _, message, _ in clean_frames if isinstance(message, RelayPlan))
    order = next(p.merges[0] for p in plans if 0 in p.merges and p.merges[0].children)
    return {"root": order.root.name, "child": order.children[0]}


@pytest.fixture
def penalties(monkeypatch):
    weights, add_penalty = defaultdict(float), Fleet.add_penalty

    def record_penalty(fleet, name, now, weight, reason):
        weights[name] += weight
        add_penalty(fleet, name, now, weight, reason)

    monkeypatch.setattr(Fleet, "add_penalty", record_penalty)
    return weights


def run_with_fault(name, behavior):
    return run_schedule(replace(MERGED, behaviors=(RelayFault(relays=(name,), behavior=behavior),)))


def test_the_leader_receives_one_payload_for_each_slice(clean_frames):
    payloads = Counter(
        (type(message), message.step_id, message.slice_index)
        for _, receiver, message, size in clean_frames
        if receiver.startswith("coordinator") and isinstance(message, SliceSum | MergedSum) and size
    )
    assert {key[0] for key in payloads} == {MergedSum}
    assert list(payloads.values()) == [1] * 2 * MERGED.step_count


def test_relays_that_reach_no_root_send_direct_sums_without_penalty(monkeypatch, penalties):
    create_relay_core = Simulation.create_relay_core

    def create_isolated_core(simulation, process):
        core = create_relay_core(simulation, process)
        core.merger.is_root_down = lambda name: name != process.name
        return core

    monkeypatch.setattr(Simulation, "create_relay_core", create_isolated_core)
    assert count_recoveries(run_schedule(MERGED), "unmerged_slices") == 2 * MERGED.step_count
    assert not penalties


def test_every_relay_is_the_root_of_equally_many_slices(monkeypatch):
    simulation = Simulation(replace(MERGED, relay_count=9, segment_count=9, step_count=1))
    monkeypatch.setattr(simulation.leader.core.pipeline.planner, "choose_slice_count", lambda *_: 9)
    frames = record_frames(simulation)
    finish_simulation(simulation)
    roots = [sender for sender, _, message, _ in frames if isinstance(message, MergedSum)]
    assert sorted(roots) == simulation.schedule.relay_names


def test_one_site_sends_the_same_frames_as_with_site_routing():
    runs = []
    for routing in ("merged", "site"):
        coding = msgspec.structs.replace(CODING, routing=routing)
        simulation = Simulation(replace(MERGED, coding=coding, site_count=1, step_count=1))
        frames = record_frames(simulation)
        finish_simulation(simulation)
        runs.append([(sender, receiver, type(m), size) for sender, receiver, m, size in frames])
    assert runs[0] == runs[1]


@pytest.mark.parametrize(
    ("role", "behavior"), [("root", "wrong_merge"), ("root", "wrong_sum"), ("child", "wrong_sum")]
)
def test_only_the_relay_that_signed_a_false_sum_is_excluded(roles, penalties, role, behavior):
    simulation = run_with_fault(roles[role], behavior)
    assert get_excluded_names(simulation) == set(penalties) | {roles[role]} == {roles[role]}
    reason = simulation.storage.control.exclusions[roles[role]].reason
    assert ("not the sum of its inputs" in reason) == (behavior == "wrong_merge")


@pytest.mark.parametrize(
    ("role", "behavior"), [("root", "withhold_merge"), ("child", "withhold_merge_input")]
)
def test_withholding_costs_a_penalty_and_no_resend(roles, penalties, role, behavior):
    simulation = run_with_fault(roles[role], behavior)
    assert set(penalties) == {roles["root"], roles[role]}
    assert count_recoveries(simulation, "unmerged_slices") == MERGED.step_count
    assert count_recoveries(simulation, "resend") == 0
    assert not get_excluded_names(simulation) and not list_events(simulation, "refusal")


@pytest.mark.parametrize("role", ["root", "child"])
@pytest.mark.parametrize("kind", ["leave", "pause"])
def test_a_lost_relay_causes_no_refusal(roles, role, kind):
    fault = Fault(kind, 2, "encode", (roles[role],), seconds=30)
    simulation = run_schedule(replace(MERGED, faults=(fault,)))
    assert count_recoveries(simulation, "unmerged_slices") > 0
    assert list_events(simulation, "refusal") == []


def test_a_lying_worker_costs_no_relay_a_penalty(penalties):
    lie = Lie(workers=("worker-0",), target="message")
    simulation = run_schedule(replace(MERGED, behaviors=(lie,)))
    assert get_excluded_names(simulation) == {"worker-0"}
    assert penalties.keys().isdisjoint(MERGED.relay_names)


@pytest.mark.parametrize(("role", "merge_tactic"), [("root", "frames"), ("child", "equivocates")])
def test_a_mismatched_input_is_attributed_by_its_signature(roles, penalties, role, merge_tactic):
    tactics = tuple(merge_tactic if name == roles[role] else "" for name in MERGED.relay_names)
    attack = Attack(MERGED, (Tactic("unit"),), colluder_count=1, merge_tactics=tactics)
    simulation = ForgerySimulation(attack)
    simulation.run_until()
    assert list(list_violations(simulation, simulation.evidence)) == []
    assert set(penalties) == {roles[role]}
    assert count_recoveries(simulation, "corrections") == 0


@pytest.mark.parametrize("merge_tactic", ["swaps", "ignores_requests"])
def test_a_child_that_shields_a_lying_root_goes_on_probation(roles, merge_tactic):
    by_name = {roles["root"]: "forges", roles["child"]: merge_tactic}
    tactics = tuple(by_name.get(name, "") for name in MERGED.relay_names)
    attack = Attack(MERGED, (Tactic("unit"),), colluder_count=1, merge_tactics=tactics, seconds=99)
    simulation = ForgerySimulation(attack)
    simulation.run_until()
    assert list(list_violations(simulation, simulation.evidence)) == []
    assert list_events(simulation, "probation")[0].startswith(roles["child"])


def test_inputs_of_unknown_steps_occupy_bounded_memory(monkeypatch):
    monkeypatch.setattr(merger, "MAX_EARLY_BYTES", 1000)
    layout = Layout(MERGED.create_spec().inputs.regions)
    root = merger.SumMerger(RecordingEnvironment(), layout, None)
    for index in range(50):
        header = SliceSum(bytes([index]), 0, (0,), (), b"", b"")
        root.handle_input(create_identity(f"relay-{index}"), header, bytes(300))
    assert len(root._early_inputs) == 3
    root.handle_plan(RelayPlan(b"step", 1, {}, (b"step",), 1))
    assert not root._early_inputs
