"""What a lie costs: corrections, repairs and the leader's recomputations."""

import asyncio
from dataclasses import replace

import numpy as np
import pytest
from protocol.protocol_fixtures import (
    DispatchedGroup,
    RecordingEnvironment,
    count_recoveries,
    finish_simulation,
    get_excluded_names,
    list_events,
)
from protocol.test_collusion import THREE_SITES
from protocol.test_evidence import LIAR, start_lie
from simulation.cluster import Simulation
from simulation.collusion import COLLUDER_COUNT, PLACEMENTS, run_collusion
from simulation.fleet import FleetModel

from gradcode.nodes.chunk_feed import ChunkFeed
from gradcode.nodes.downloads import Downloader
from gradcode.nodes.worker.weight_client import WeightClient
from gradcode.protocol.leader.disputes import FaultProof
from gradcode.protocol.messages import Plan, Progress, Subscription, UpdateChunk, UpdateManifest
from gradcode.protocol.worker.core import WorkerCore
from gradcode.training.step_builder import StepBuilder


@pytest.mark.parametrize("behavior", ["off_by_one", "sign_flip", "weight_decay"])
def test_a_copy_with_another_checksum_is_left_out_of_the_cut(behavior):
    simulation = finish_simulation(start_lie(behavior=behavior)[0])
    assert get_excluded_names(simulation) == {LIAR}
    assert count_recoveries(simulation, "false_checksums") == 1
    assert count_recoveries(simulation, "corrections") == 0
    assert count_recoveries(simulation, "recomputed_groups") == 0


def test_a_false_checksum_alone_leads_to_probation_and_not_to_an_exclusion():
    simulation = Simulation(THREE_SITES)
    simulation.clients[LIAR].core.compute_checksum = lambda shard: b"false"
    assert get_excluded_names(finish_simulation(simulation)) == set()
    assert {event.split()[0] for event in list_events(simulation, "probation")} == {LIAR}


def test_checksums_of_shards_that_were_not_dealt_outvote_no_honest_copy():
    group = DispatchedGroup(worker_count=16, shard_count=4)
    names = [name for name in group.names if 0 not in group.queues.get(name, ())]
    for name in names[:2]:
        group.send(name, Progress(group.step_ids[-1], 0, 1.0, b"false"))
    group.run_tick(group.names)
    assert (group.step.phase, group.step.attempt.dissenters) == ("uploading", {})


def test_a_group_whose_checksums_all_differ_still_finishes():
    simulation = Simulation(replace(THREE_SITES, group_count=1))
    for name in simulation.schedule.worker_names:
        simulation.clients[name].core.compute_checksum = lambda _, name=name: name[-2:].encode()
    assert list_events(finish_simulation(simulation), "refusal") == []


def test_a_sum_that_is_too_large_for_a_wraparound_is_not_repaired():
    simulation = finish_simulation(start_lie(behavior="sign_flip", target="message")[0])
    assert get_excluded_names(simulation) == {LIAR}
    assert count_recoveries(simulation, "corrections") == 1
    assert count_recoveries(simulation, "repair") == 0


def test_the_exclusion_of_every_holder_of_a_shard_causes_no_refusal():
    simulation = Simulation(replace(THREE_SITES, step_count=6))
    pipeline = simulation.leader.core.pipeline
    simulation.run_until(lambda: pipeline.steps and pipeline.steps[-1].version == 4)
    group = pipeline.steps[-1].attempt.groups[0]
    for name in group.holders[0]:
        simulation.liar_names.add(name)
        proof = FaultProof(group.by_name[name].identity, "lied", b"", b"", {})
        pipeline._adjudicator.exclude(proof, 3, "")
    assert list_events(finish_simulation(simulation), "refusal") == []


@pytest.mark.long
@pytest.mark.parametrize("placement", PLACEMENTS)
@pytest.mark.parametrize("lie", ["answer_first", "fingerprint"])
def test_ten_colluders_among_480_workers_cost_less_than_three_steps(lie, placement):
    outcome = run_collusion(FleetModel(480, step_count=10), placement, lie)
    assert (outcome.excluded_count, outcome.refusal_count) == (COLLUDER_COUNT, 0)
    assert outcome.max_seconds < 3 * outcome.median_seconds
    assert outcome.recomputed_count <= 2 * COLLUDER_COUNT


class RelayLink:
    name, is_down = "relay", False

    def __init__(self, feed):
        self._feed, self.requests = feed, []

    def send(self, request):
        self.requests.append(request)
        if isinstance(request, Subscription):
            loop = asyncio.get_running_loop()
            loop.call_soon(self._feed.add_subscription, "worker", request)


@pytest.mark.parametrize("spare_weights_count", [0, 1])
def test_a_corrected_update_is_pushed(spare_weights_count):
    asyncio.run(check_corrected_update(spare_weights_count))


async def check_corrected_update(spare_weights_count):
    simulation = Simulation(THREE_SITES)
    job, parent = simulation.job, simulation.initial
    core = WorkerCore(RecordingEnvironment(), job, "worker")
    core._spare_weights_count = spare_weights_count
    feed = ChunkFeed(lambda _, header, chunk: client.handle_chunk(RelayLink.name, header, chunk))
    link = RelayLink(feed)
    client = WeightClient(core, Downloader(lambda _: [link], lambda _: None), link.send, None)
    task = asyncio.create_task(client.run())

    async def load_parent(version, update=None):
        step_id, live = version.weights_id.encode(), (parent.weights_id.encode(),)
        plan = Plan(step_id, version.state.version + 1, version.weights_id, update, b"", 1, live)
        core.handle_message(plan)
        client.handle_plan(plan)
        while core.list_plans_without_weights() and isinstance(link.requests[-1], Subscription):
            await asyncio.sleep(0.001)
        assert all(isinstance(request, Subscription) for request in link.requests)
        assert np.array_equal(core.weights[version.weights_id], version.state.weights)

    core.handle_weights(parent.weights_id, parent.state.weights)
    await load_parent(parent)
    for value in (1, -1):  # The rejected sum, and the corrected one.
        builder = StepBuilder(
            job.numerics, parent.state, parent.weights_id, simulation.probe_scales
        )
        builder.apply_total(np.full(job.layout.padded_length, value, np.int32))
        candidate = builder.finish()
        for index, chunk in enumerate(candidate.chunks):
            feed.add_chunk(UpdateChunk(parent.weights_id, index), chunk)
        await load_parent(candidate, UpdateManifest(parent.weights_id, candidate.chunk_digests))
    task.cancel()
