"""An owner sends a slice of a large update once, to the root that has merged its terms."""

from collections import Counter
from dataclasses import replace
from unittest.mock import Mock

import pytest
from protocol.protocol_fixtures import (
    THREE_SITES,
    finish_simulation,
    record_frames,
    record_offenses,
    select_frames,
)
from simulation.cluster import Simulation
from simulation.coordinator import COORDINATOR_NAMES

from gradcode.common.hashing import compute_short_digest
from gradcode.protocol.messages import BlobRequest, UpdateOffer, UpdateSlice
from gradcode.protocol.relay.forwarding import MAX_UNANNOUNCED_COUNT, ForwardedSlices
from gradcode.schema.config import CodingConfig

CODING = CodingConfig(trusted_audits=False, routing="merged")
MERGED = replace(THREE_SITES, coding=CODING, group_size=7, relay_count=36, segment_count=12)
MERGED = replace(MERGED, shard_seconds=1.0, step_count=5)


@pytest.fixture(autouse=True)
def large_update(monkeypatch):
    monkeypatch.setattr("gradcode.protocol.owner.core.MIN_LARGE_UPDATE_BYTES", 0)
    monkeypatch.setattr("gradcode.protocol.owner.core.DIRECT_PUSH_COUNT", 1)
    monkeypatch.setattr("gradcode.protocol.worker.weights.MIN_LARGE_UPDATE_BYTES", 0)


def list_pushes(frames, version):
    return [f for f in select_frames(frames, UpdateSlice) if f.message.version == version]


def test_an_owner_sends_each_slice_once_except_its_last():
    simulation = Simulation(MERGED)
    frames = record_frames(simulation)
    finish_simulation(simulation)
    pushes = list_pushes(frames, 3)
    senders = Counter(frame.sender for frame in pushes if frame.sender in COORDINATOR_NAMES)
    assert senders == dict.fromkeys(COORDINATOR_NAMES, 3 + 3)
    assert Counter(frame.receiver for frame in pushes) == (
        dict.fromkeys(MERGED.relay_names, 1) | dict.fromkeys(MERGED.worker_names, 12)
    )


@pytest.mark.parametrize("is_withheld", [False, True])
def test_children_request_what_their_roots_spoil_and_are_not_penalized(is_withheld):
    simulation = Simulation(MERGED)
    for relay in map(simulation.clients.get, MERGED.relay_names):

        def send_frame(name, message, payload=b"", send=relay.send):
            if not (isinstance(message, UpdateSlice) and name in MERGED.relay_names):
                send(name, message, payload)
            elif not is_withheld:
                send(name, message, bytes(payload)[::-1])

        relay.send = send_frame
    frames, offenses = record_frames(simulation), record_offenses(simulation)
    finish_simulation(simulation)
    pushes = [frame for frame in list_pushes(frames, 3) if frame.receiver in MERGED.worker_names]
    assert (len(pushes), len({frame.payload for frame in pushes})) == (12 * 21, 12)
    assert offenses == {}


def test_a_slice_may_overtake_its_offer_and_an_offer_may_follow_the_next_plan():
    send, push_update = Mock(), Mock()
    slices = ForwardedSlices(send, push_update)
    payloads = [bytes([index]) for index in range(MAX_UNANNOUNCED_COUNT + 1)]
    digests = [compute_short_digest(payload).hex() for payload in payloads]
    for payload in payloads:
        slices.handle_root_slice(payload)
    slices.handle_plan(2)
    for digest in digests:
        slices.handle_offer("owner", UpdateOffer(1, ("site",), digest))
    assert [call.args[1] for call in push_update.call_args_list] == payloads[1:]
    send.assert_called_once_with("owner", BlobRequest((digests[0],)))
