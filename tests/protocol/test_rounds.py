"""Each test is named after a rule of the first, patch and terminal rounds."""

from itertools import combinations

import numpy as np
import pytest
from protocol.protocol_fixtures import create_attempt

from gradcode.protocol.decoder import SignedPart, SliceDecoder, decode_group_sum
from gradcode.protocol.encoding import encode_part
from gradcode.protocol.group.rounds import GroupRounds
from gradcode.protocol.messages import LEADER, Encode, Part
from gradcode.training.numerics import QuantizedShard


class Group:
    """A group after its cut, in which the first copy_count holders contribute each shard."""

    def __init__(self, **options):
        attempt = self.attempt = create_attempt(**options)
        self.rounds, self.decoder = GroupRounds(attempt, 0), SliceDecoder()
        shape = (attempt.spec.shard_count, attempt.layout.padded_length)
        self.vectors = np.random.default_rng(0).integers(-15, 16, shape, np.int16)
        self.rounds.start(attempt.environment.now)
        for shard, holders in enumerate(attempt.placements[0].holders):
            for member in holders[: attempt.spec.code.copy_count]:
                attempt.finished[shard][member] = None
                self.rounds.handle_progress(member, shard, attempt.environment.now)

    @property
    def kinds(self):
        return [header.kind for header in self.rounds.list_headers()]

    def answer_orders(self, silent_names=()):
        """Return the orders, by worker."""
        attempt = self.attempt
        frames = attempt.environment.take_frames()
        orders = {name: message for name, message in frames if isinstance(message, Encode)}
        for name, order in orders.items():
            if name not in silent_names:
                shards = [QuantizedShard(self.vectors[shard], None) for shard in order.shards]
                coefficients = np.frombuffer(order.coefficients, np.uint16).reshape(len(shards), -1)
                payload = encode_part(
                    attempt.layout, shards, coefficients, order.prime, attempt.slices[0]
                )
                header = Part(order.step_id, order.round_id, 0, b"")
                identity = attempt.fleet.workers[name].identity
                self.decoder.add_part(SignedPart(identity, header, b""), payload)
                assert self.rounds.record_arrival(order.round_id, 0, name, attempt.environment.now)
        return orders

    def hedge(self, seconds=30):
        self.attempt.environment.now += seconds
        self.rounds.hedge({0: {}}, self.attempt.environment.now)

    def is_decoded(self):
        inputs = self.decoder.take_inputs(self.rounds.list_headers())
        if inputs is not None:
            total, _ = decode_group_sum(inputs, self.attempt.layout.padded_length, 2)
            np.testing.assert_array_equal(total, self.vectors.sum(axis=0))
        return inputs is not None


def test_copies_beyond_the_stripe_count_make_a_late_message_an_erasure():
    group = Group()
    group.answer_orders({"w3"})
    group.hedge()
    assert group.is_decoded()
    assert group.kinds == ["first"]


def test_no_hedge_starts_before_the_timeout():
    group = Group()
    group.answer_orders({"w3", "w4"})
    group.hedge(seconds=1)
    assert group.kinds == ["first"]


@pytest.mark.parametrize("silent_names", list(combinations(("w0", "w1", "w2", "w5"), 2)))
def test_a_patch_replaces_a_late_message_at_half_the_length(silent_names):
    group = Group()
    group.answer_orders(silent_names)
    first_bytes = max(group.attempt.used_bytes.values())
    assert not group.is_decoded()
    group.hedge()
    assert group.answer_orders().keys().isdisjoint(silent_names)
    assert group.kinds == ["first", "patch"]
    assert group.is_decoded()
    assert max(group.attempt.used_bytes.values()) == pytest.approx(1.5 * first_bytes, rel=0.01)


def test_a_patch_never_spends_the_reserve_for_the_terminal_message():
    group = Group(bit_budget=6.3)
    group.answer_orders({"w0", "w1"})
    group.hedge()
    assert group.kinds == ["first", "terminal"]


def test_the_terminal_round_survives_max_stragglers_plus_max_liars_workers():
    group, silent_names = Group(), set()
    for name in ("w0 w1", "w2", "w3"):  # They fall silent one after another.
        silent_names.update(name.split())
        group.answer_orders(silent_names)
        if "terminal" not in group.kinds:
            group.hedge()
    group.answer_orders(silent_names)
    assert group.kinds[-1] == "terminal"
    assert group.is_decoded()
    assert max(group.attempt.used_bytes.values()) <= group.attempt.spec.byte_budget


def test_the_terminal_round_goes_from_all_holders_straight_to_the_leader():
    group = Group(bit_budget=6.3)
    group.answer_orders({"w0", "w1"})
    group.rounds.routes[0] = "relay-0"
    group.hedge()
    orders = group.answer_orders()
    assert {(len(order.shards), order.routes[0]) for order in orders.values()} == {(8, LEADER)}


def test_beyond_the_terminal_round_the_group_is_blocked_and_nothing_is_decoded():
    group, silent_names = Group(), {f"w{index}" for index in range(5)}
    for _ in range(4):
        group.answer_orders(silent_names)
        group.hedge()
    assert group.rounds.is_blocked
    assert not group.is_decoded()


def test_a_repeated_or_unordered_part_is_not_counted():
    group = Group(worker_count=16)
    round_id = group.answer_orders()["w0"].round_id
    for arrival in [(round_id, 0, "w0"), (round_id, 0, "w15"), (round_id, 1, "w0"), (b"", 0, "w0")]:
        assert not group.rounds.record_arrival(*arrival, 0.0)


def test_the_static_schedule_waits_for_max_liars_parity_messages():
    group = Group(schedule="static")
    (header,) = group.rounds.list_headers()
    assert (header.dimension, header.parity_count) == (2, 2)
    group.answer_orders({"w0", "w1", "w2", "w3", "w4"})
    assert not group.is_decoded()
