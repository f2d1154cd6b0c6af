"""What a lie costs: corrections and the leader's recomputations."""

from dataclasses import replace

import pytest
from protocol.protocol_fixtures import (
    ONE_GROUP,
    THREE_SITES,
    WITH_RELAYS,
    count_recoveries,
    finish_simulation,
    get_excluded_names,
    list_probation_names,
    list_refusals,
    record_frames,
    run_schedule,
    run_until_planned,
    select_frames,
)
from protocol.test_evidence import LIAR, start_lie
from simulation.adversary.attack import Attack
from simulation.adversary.forgery import ForgerySimulation
from simulation.adversary.tactics import Tactic
from simulation.cluster import Simulation
from simulation.promises import find_forged_version
from simulation.schedule import Fault

from gradcode.protocol.messages import (
    AttestationRequest,
    BlobRequest,
    Progress,
    SyncRequest,
)
from gradcode.schema.config import CodingConfig
from gradcode.testing.faults import Lie, RelayFault


@pytest.mark.parametrize("behavior", ["off_by_one", "sign_flip", "weight_decay"])
def test_a_copy_with_another_checksum_is_left_out_of_the_sum(behavior):
    simulation = finish_simulation(start_lie(behavior=behavior)[0])
    assert get_excluded_names(simulation) == {LIAR}
    assert count_recoveries(simulation, "corrections") == 0
    assert count_recoveries(simulation, "supplied_bundles") == 0


def test_a_false_checksum_alone_leads_to_probation_and_not_to_an_exclusion():
    simulation = Simulation(THREE_SITES)
    simulation.clients[LIAR].core.compute_checksum = lambda shard: b"false"
    assert get_excluded_names(finish_simulation(simulation)) == set()
    assert set(list_probation_names(simulation)) == {LIAR}


def test_checksums_of_shards_that_were_not_assigned_outvote_no_honest_copy():
    simulation = Simulation(THREE_SITES)
    step = run_until_planned(simulation, 2)
    for name in sorted(step.attempt.members.keys() - step.attempt.tasks.assigned[0])[:10]:
        simulation.leader.core.handle_message(name, Progress(step.step_id, 0, b"false"))
    finish_simulation(simulation)
    assert b"false" not in step.attempt.tasks.checksums[0].values()
    assert step.routes.epoch == 0


def test_a_group_whose_checksums_all_differ_still_finishes():
    simulation = Simulation(replace(THREE_SITES, group_count=1))
    for name in simulation.schedule.worker_names:
        simulation.clients[name].core.compute_checksum = lambda _, name=name: name[-2:].encode()
    assert list_refusals(finish_simulation(simulation)) == []


def test_a_wrong_message_is_corrected_within_its_attempt():
    simulation, step = start_lie(target="message")
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}
    assert count_recoveries(simulation, "corrections") == 1
    assert simulation.history.commits[step.version - 1].plan == step.attempt.plan


@pytest.mark.parametrize("behavior", ["sign_flip", "zero", "garbage"])
def test_a_message_that_does_not_decode_costs_no_correction_and_no_hedge(behavior):
    simulation = finish_simulation(start_lie(behavior=behavior, target="message")[0])
    assert get_excluded_names(simulation) == {LIAR}
    assert count_recoveries(simulation, "corrections") == 0
    assert count_recoveries(simulation, "replaced_senders") == 0


def test_one_relay_names_the_liars_of_several_bundles_in_one_step():
    simulation = Simulation(replace(WITH_RELAYS, relay_count=1, step_count=6))
    step = run_until_planned(simulation, 3)
    liars = {bundle.team[0].name for bundle in step.attempt.placement.list_bundles()}
    simulation.liar_names.update(liars)
    for name in liars:
        worker = simulation.clients[name]

        def encode_slice(item, *arguments, encode=worker.core.encode_slice):
            return bytes(encode(item, *arguments)) + bytes(item.plan.step_id == step.step_id)

        worker.core.encode_slice, worker.compute_factor = encode_slice, 0.5
    assert get_excluded_names(finish_simulation(simulation)) == liars
    assert len(liars) > 2


UNPROVABLE_LIE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no leader can restore a discarded candidate"
)


@pytest.mark.parametrize("keeps_lying", [True, pytest.param(False, marks=UNPROVABLE_LIE)])
def test_liar_whose_first_lie_is_about_a_discarded_candidate_is_excluded(keeps_lying):
    fault = RelayFault(step=1, relays=("relay-1",), behavior="wrong_sum_without_trace")
    behaviors = (fault, Lie(step=2, workers=(LIAR,)))
    schedule = replace(WITH_RELAYS, coding=CodingConfig(), step_count=8, behaviors=behaviors)
    simulation = Simulation(schedule)
    simulation.run_until(lambda: LIAR in list_probation_names(simulation))
    assert len(simulation.history.commits) == 1  # Version 2 still has the relay's wrong sum.
    if not keeps_lying:
        simulation.clients[LIAR].core.find_lie = lambda step: None
    assert get_excluded_names(finish_simulation(simulation)) == {LIAR}


def test_a_corrected_sum_is_checked_under_a_new_key():
    simulation, step = start_lie(target="message")
    frames = record_frames(simulation)
    finish_simulation(simulation)
    requests = (frame.message for frame in select_frames(frames, AttestationRequest))
    assert len({request.key for request in requests if request.step_id == step.step_id}) == 2


def test_the_loss_of_a_whole_team_causes_no_refusal():
    simulation = Simulation(replace(THREE_SITES, step_count=6))
    team = run_until_planned(simulation, 4).attempt.placement.list_bundles()[0].team
    simulation.inject_fault(Fault("leave", 0, "plan", tuple(member.name for member in team)))
    assert list_refusals(finish_simulation(simulation)) == []


def test_a_corrected_update_is_pushed():
    simulation, _ = start_lie(target="message")
    frames = record_frames(simulation)
    assert count_recoveries(finish_simulation(simulation), "corrections") == 1
    assert select_frames(frames, BlobRequest | SyncRequest) == []


def test_a_correction_of_one_slice_rebuilds_every_slice_of_a_clipped_update():
    fault = RelayFault(step=1, until_step=2, relays=("relay-1",), behavior="add_prime")
    simulation = run_schedule(replace(WITH_RELAYS, max_gradient_norm=1.0, behaviors=(fault,)))
    assert (count_recoveries(simulation, "corrections"), list_refusals(simulation)) == (1, [])
    commits = simulation.history.commits
    assert commits[2].plan.context.parent_id == commits[1].record.weights_id


@pytest.mark.parametrize("amplitude", [1.0, 3000.0], ids=["false_summary", "hidden_overflow"])
def test_the_result_of_a_bundle_that_the_leader_supplies_overrides_every_signer(amplitude):
    schedule = replace(ONE_GROUP, step_count=2, amplitudes={(2, 0): amplitude})
    tactic = Tactic("unit", attestation="forged", hides_overflow=True)
    simulation = ForgerySimulation(Attack(schedule, (tactic,), colluder_count=16, first_version=2))
    step = run_until_planned(simulation, 2)
    for bundle in step.attempt.placement.list_bundles():
        step.routes.supply_bundle(bundle)
    step._reopen_slices(range(len(step.attempt.slices)))
    simulation.run_until(lambda: step not in simulation.leader.core.pipeline.steps)
    assert (list_refusals(simulation), find_forged_version(simulation)) == ([], None)
    assert len(simulation.history.commits) == (2 if amplitude == 1 else 1)


def test_a_worker_that_an_unverified_step_has_outvoted_reopens_no_slice_of_the_next():
    simulation = Simulation(replace(THREE_SITES, transfer_seconds=0.05))
    simulation.clients[LIAR].core.compute_checksum = lambda shard: b"false"
    simulation.clients[LIAR].compute_factor = 0.8
    parent, child = run_until_planned(simulation, 1), run_until_planned(simulation, 2)
    finish_simulation(simulation)
    assert LIAR in child.attempt.members
    assert (parent.routes.epoch, child.routes.epoch) == (1, 0)


def test_the_leader_supplies_no_bundle_whose_liar_the_checksums_have_banned():
    """Relays have reported parity errors in two bundles of one group."""
    step = run_until_planned(Simulation(WITH_RELAYS), 2)
    first, second = step.attempt.placement.list_bundles()[:2]
    for bundle in (first, second):
        step.accusations._disputed[bundle] = {member.name for member in bundle.team[:3]}
        step.accusations._parity_shards.add(bundle.shards.start)
    assert len(step.accusations.list_contested_uploads()) == 4
    step.senders.ban_senders(first, [first.team[0].name])
    assert step.accusations.list_contested_uploads() == []
