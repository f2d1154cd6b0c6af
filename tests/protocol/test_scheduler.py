"""Each test is named after a rule of the adaptive schedule."""

from collections import Counter
from itertools import takewhile
from unittest.mock import patch

from protocol.protocol_fixtures import DispatchedGroup

from gradcode.protocol.dispatch_messages import Departure
from gradcode.protocol.messages import Assign, Progress

AUDITS = dict.fromkeys(range(8, 16), 4)  # Shards of the other group.


def get_first_round(group):
    return next(iter(group.step.rounds.rounds.values()))


def count_contributions(group):
    combinations = get_first_round(group).combinations.values()
    return Counter(shard for combination in combinations for shard in combination.shards)


def test_each_shard_gets_copy_count_copies_on_its_holders():
    group = DispatchedGroup(worker_count=16, shard_count=16)
    assert group.count_ticks_to_cut(group.names) == 3
    assert count_contributions(group) == dict.fromkeys(range(16), 3)
    for name, combination in get_first_round(group).combinations.items():
        assert all(name in group.holders[shard] for shard in combination.shards)


def test_equal_workers_finish_without_a_moved_copy():
    group = DispatchedGroup()
    assert group.count_ticks_to_cut(group.names) == 3
    assert [report.event_counts for report in group.reports] == [{"copies": 24}]


def test_a_slow_worker_gets_fewer_copies():
    group = DispatchedGroup(shard_count=16)
    for tick in takewhile(lambda _: group.step.phase == "computing", range(50)):
        group.run_tick(group.names if tick % 3 == 2 else group.names[1:])
    sizes = Counter(name for copies in group.step.attempt.finished.values() for name in copies)
    assert 2 * sizes.pop("w0", 0) < min(sizes.values())


def test_the_copies_of_silent_workers_move_to_other_holders():
    group = DispatchedGroup()
    assert group.count_ticks_to_cut(group.names[2:]) <= 5


def test_only_the_first_report_of_a_dealt_shard_counts():
    group = DispatchedGroup(worker_count=16)
    for name in ("w15", "w0", "w0"):
        group.report_shard(name, 0)
    assert list(group.step.attempt.finished[0]) == ["w0"]


def test_reports_of_other_shards_do_not_postpone_a_timeout():
    group = DispatchedGroup(worker_count=16)
    for _ in range(4):
        group.send("w0", Progress(group.step_ids[0], 5, 1e-6))
        group.run_tick(seconds=0.4)
    assert group.dispatcher._schedulers[0].queues["w0"].is_overdue


def test_a_shard_with_enough_copies_leaves_every_queue():
    group = DispatchedGroup()
    group.count_ticks_to_cut(group.names[1:])
    for _ in range(3):
        group.run_tick(group.names[1:])
    assert not any(group.queues.values())


def test_the_finished_copies_of_a_departed_worker_are_computed_again():
    group = DispatchedGroup()
    group.run_tick(group.names)
    group.dispatcher.handle_order(Departure("w0"))
    assert group.count_ticks_to_cut(group.names[1:]) is not None
    assert "w0" not in get_first_round(group).combinations


def test_too_few_holders_block_the_group():
    group = DispatchedGroup()
    for index in range(6):
        assert not any(report.blockage for report in group.reports)
        group.dispatcher.handle_order(Departure(f"w{index}"))
        group.run_tick(seconds=0.2)
    assert group.reports[-1].blockage.is_final


def test_a_cut_does_not_wait_for_the_replacement_of_an_overdue_copy():
    with patch("gradcode.protocol.group.step.has_spare_senders", return_value=False):
        group = DispatchedGroup(worker_count=12, shard_count=2)
    group.run_tick(group.names[1:])
    assert group.step.phase == "computing"
    group.run_tick(seconds=0.5)
    assert count_contributions(group) == {0: 2, 1: 2}


def test_audits_fill_the_time_after_the_cut():
    group = DispatchedGroup(signer_counts=AUDITS)
    assert group.count_ticks_to_cut(group.names) == 3
    for _ in range(4):
        assert all(group.queues.values())
        group.run_tick(group.names)
    finished = group.step.attempt.finished
    assert {shard: len(finished[shard]) for shard in AUDITS} == AUDITS


def test_the_next_step_waits_while_most_audits_have_not_started():
    group = DispatchedGroup(signer_counts=AUDITS)
    group.count_ticks_to_cut(group.names)
    group.start_step()
    assert not any(group.queues.values())


def test_the_next_step_starts_with_critical_shards_although_a_few_audits_are_open():
    group = DispatchedGroup(signer_counts=dict.fromkeys(range(8, 11), 4))
    group.count_ticks_to_cut(group.names)
    group.environment.take_frames()
    group.start_step()
    assignments = [m for _, m in group.environment.frames if isinstance(m, Assign)]
    assert [assignment.critical_count for assignment in assignments] == [2] * 8


def test_audits_that_no_member_is_left_for_return_to_the_leader():
    group = DispatchedGroup(signer_counts={8: 7})
    group.count_ticks_to_cut(group.names)
    for name in group.names[:3]:
        group.dispatcher.handle_order(Departure(name))
    group.run_tick()
    assert group.reports[-1].shortfalls == {8: 2}
