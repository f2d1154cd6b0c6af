"""Each test is named after a rule of the shard, first, patch and terminal rounds."""

from itertools import combinations

import numpy as np
import pytest
from protocol.protocol_fixtures import DispatchedGroup

from gradcode.coding import lift_residues
from gradcode.protocol.decoder import SliceDecoder, decode_inputs
from gradcode.protocol.encoding import encode_part
from gradcode.protocol.messages import LEADER, Assign, Encode, PartDigest
from gradcode.training.numerics import QuantizedShard


class Group(DispatchedGroup):
    """A group after its cut, in which every worker has done an equal share."""

    def __init__(self, **options):
        super().__init__(**options)
        self.attempt, self.rounds, self.decoder = (
            self.step.attempt,
            self.step.rounds,
            SliceDecoder(),
        )
        shape = (self.spec.shards_per_group, self.layout.padded_length)
        self.vectors = np.random.default_rng(0).integers(-15, 16, shape, np.int16)
        while self.step.phase == "computing":
            self.run_tick(self.names)

    @property
    def kinds(self):
        return [header.kind for header in self.rounds.list_headers()]

    def answer_orders(self, silent_names=()):
        """Return the orders, by worker."""
        frames = self.environment.take_frames()
        self.environment.frames = [frame for frame in frames if isinstance(frame[1], Assign)]
        orders = {name: message for name, message in frames if isinstance(message, Encode)}
        for name, order in orders.items():
            if name not in silent_names:
                shards = [QuantizedShard(self.vectors[shard], None) for shard in order.shards]
                segments = range(self.layout.segment_count)
                payload = encode_part(
                    self.layout, shards, order.coefficients, order.prime, segments
                )
                self.decoder.add_part(PartDigest(name, order.round_id, 0, b"", b""), payload)
                arrival = (order.routes[0], order.round_id, 0, name)
                assert self.rounds.record_arrival(*arrival, self.environment.now)
        return orders

    def hedge(self, seconds=30):
        self.run_tick(seconds=seconds)

    def is_decoded(self):
        inputs = self.decoder.take_inputs(self.rounds.list_headers())
        if inputs is not None:
            decoded = decode_inputs(inputs, self.layout.padded_length, 2)
            total = lift_residues(decoded.residues, self.spec.code.prime)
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
    first_bytes = max(group.attempt.received_bytes.values())
    assert not group.is_decoded()
    group.hedge()
    assert group.answer_orders().keys().isdisjoint(silent_names)
    assert group.kinds == ["first", "patch"]
    assert group.is_decoded()
    assert max(group.attempt.received_bytes.values()) == pytest.approx(1.5 * first_bytes, rel=0.01)


def test_a_patch_never_spends_the_reserve_for_the_terminal_message():
    group = Group(bit_budget=6.3)
    group.answer_orders({"w0", "w1"})
    group.hedge()
    assert group.kinds == ["first", "terminal"]


@pytest.mark.parametrize("late_count", [1, 2])
def test_late_joint_messages_need_no_terminal_round_at_a_budget_of_four_and_a_half_bits(
    late_count, monkeypatch
):
    monkeypatch.setattr("gradcode.protocol.group.step.has_spare_senders", lambda *_: False)
    group = Group(worker_count=16, shard_count=2, bit_budget=4.5, audits=None)
    (first,) = group.rounds.list_headers()
    group.answer_orders(first.workers[:late_count])
    group.hedge()
    group.answer_orders()
    assert group.is_decoded()
    assert "terminal" not in group.kinds


@pytest.mark.parametrize("shard_count", [2, 4])
@pytest.mark.parametrize("late_count", [1, 2, 3])
def test_late_messages_need_no_terminal_round_at_a_budget_of_four_and_a_half_bits(
    late_count, shard_count
):
    group = Group(worker_count=16, shard_count=shard_count, bit_budget=4.5, audits=None)
    group.answer_orders(list(group.attempt.ordered_bytes)[:late_count])
    assert not group.is_decoded()
    group.run_tick(group.names)
    group.hedge(seconds=0.5)
    for _ in range(2):
        group.run_tick(group.names)
        group.answer_orders()
    assert group.is_decoded()
    assert "terminal" not in group.kinds
    assert max(group.attempt.received_bytes.values()) <= group.spec.byte_budget


def test_the_first_workers_that_finish_a_shard_send_it_without_waiting_for_other_shards():
    group = DispatchedGroup(worker_count=16, shard_count=4)
    names = [name for name, shards in group.queues.items() if shards == [0]]
    for name in names:
        group.report_shard(name, 0)
    frames = group.environment.frames
    assert len(names) == 3
    assert [name for name, message in frames if isinstance(message, Encode)] == names[:2]


def test_a_spare_copy_replaces_one_late_message_of_every_shard_without_a_penalty():
    group = Group(worker_count=16, shard_count=4)
    late_names = {next(iter(group.attempt.finished[shard])) for shard in range(4)}
    assert len(group.answer_orders(late_names)) == 8
    group.hedge(seconds=1.5)
    assert len(group.answer_orders()) == 4
    assert group.is_decoded()
    group.run_tick()
    assert not any(report.penalties for report in group.reports)


def test_workers_that_withheld_one_shard_together_get_different_shards():
    group = Group(worker_count=16, shard_count=4, signer_counts=dict.fromkeys(range(4), 4))
    late_names = list(group.attempt.finished[0])
    for _ in range(4):
        group.answer_orders(late_names)
        group.run_tick(group.names, seconds=1.3)
    assert group.is_decoded()
    group.start_step()
    assert sorted(group.queues[name][0] for name in late_names) == [0, 1, 2, 3]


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
    assert max(group.attempt.received_bytes.values()) <= group.attempt.spec.byte_budget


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
        assert not group.rounds.record_arrival(LEADER, *arrival, 0.0)


def test_the_static_schedule_waits_for_max_liars_parity_messages():
    group = Group(schedule="static")
    (header,) = group.rounds.list_headers()
    assert (header.dimension, header.parity_count) == (2, 2)
    group.answer_orders({"w0", "w1", "w2", "w3", "w4"})
    assert not group.is_decoded()
