"""Lies and message losses that no fault file has."""

from dataclasses import replace

import numpy as np

from gradcode.compression.packing import pack_integers
from gradcode.nodes.coordinator.follower import FollowerEnvironment
from gradcode.protocol.leader import placement
from gradcode.protocol.leader.pipeline import Pipeline
from gradcode.protocol.leader.senders import Senders
from gradcode.protocol.messages import LEADER, Accusation, SumOrder, Term, Trace
from gradcode.protocol.owner.core import OwnerCore
from gradcode.protocol.relay.core import RelayCore
from gradcode.protocol.relay.sums import digest_part
from gradcode.protocol.worker.core import WorkerCore
from gradcode.testing.faulty_relay import FaultyRelayCore

ATTACKED_VERSION = 3
LOSSY_VERSIONS = range(6, 16)


def cancel_errors_between_groups():
    """The first two senders of two groups send opposite errors, so the total is right."""
    encode_slice = WorkerCore.encode_slice

    def encode_wrong_slice(core, step, order, segments, shards):
        if step.version == ATTACKED_VERSION and order.point < 2:
            values = shards[0].values.copy()
            values[0] += 5 if order.bundle[0] == 0 else -5
            shards = [replace(shards[0], stored_values=values, wide_segments={}), *shards[1:]]
        return encode_slice(core, step, order, segments, shards)

    def replace_unless_attacked(senders, *arguments, replace_senders=Senders.replace_late_senders):
        if senders._attempt.version != ATTACKED_VERSION:  # A replacement would be honest.
            replace_senders(senders, *arguments)

    WorkerCore.encode_slice = encode_wrong_slice
    Senders.replace_late_senders = replace_unless_attacked


def claim_both_lanes():
    """A faulty relay sends zeros as the sum of both lanes, also ahead of the next epoch."""
    handle_order = FaultyRelayCore.handle_order

    def handle_order_with_claims(core, order):
        handle_order(core, order)
        for task in order.tasks if core.behavior and isinstance(order, SumOrder) else ():
            zeros = pack_integers(np.zeros(core.layout.get_length(range(*task.segments)), np.int32))
            for epoch in task.epoch, task.epoch + 1:
                term = Term(order.step_id, task.slice_index, epoch, (order.lane, 1 - order.lane))
                core.environment.send(task.owner, term, zeros)

    FaultyRelayCore.handle_order = handle_order_with_claims


def repeat_one_accusation():
    """Faulty relays answer every trace of a step with the same right parts of one bundle."""
    entries = {}

    def handle_order(core, order, handle_order=FaultyRelayCore.handle_order):
        if not (core.behavior and isinstance(order, Trace)):
            return handle_order(core, order)
        if order.step_id not in entries:
            adder = next(iter(core.steps[order.step_id].sums.values())).adder
            entries[order.step_id] = tuple(map(digest_part, min(adder.used_parts.items())[1]))
        accusation = Accusation(order.step_id, (entries[order.step_id],), order.lane)
        RelayCore.send_frame(core, LEADER, accusation)

    FaultyRelayCore.handle_order = handle_order


def share_slices():
    """The followers own slices with one lane too, as they do for a large model."""
    placement.MIN_STREAMED_PARAMETER_COUNT = 0


def lose_owner_reports():
    """The followers' reports of LOSSY_VERSIONS are lost, but not their totals.

    The leader plans the first of these versions only once both followers can own its slices.
    """
    send_report, find_parent = OwnerCore._send_report, Pipeline._find_parent

    def find_parent_with_owners(pipeline):
        parent = find_parent(pipeline)
        if not isinstance(parent, str) and parent.version + 1 == LOSSY_VERSIONS.start:
            now = pipeline._environment.get_time()
            return parent if len(pipeline.planner.select_owners(parent, now)) == 3 else "owners"
        return parent

    def send_report_unless_lost(core, step):
        is_follower = isinstance(core._environment, FollowerEnvironment)
        if not (is_follower and step.plan.context.version in LOSSY_VERSIONS):
            send_report(core, step)

    OwnerCore._send_report, Pipeline._find_parent = send_report_unless_lost, find_parent_with_owners
