"""Each test is named after a rule of the adaptive schedule."""

from collections import Counter

from protocol.protocol_fixtures import create_attempt

from gradcode.protocol.group.scheduler import ShardScheduler


class Group:
    """A scheduler, and the queue that it last sent to each worker."""

    def __init__(self, attempt):
        self.attempt, self.workers, self._queues = attempt, dict(attempt.fleet.workers), {}
        self.scheduler = ShardScheduler(attempt, 0)
        self.scheduler.start()

    @property
    def queues(self):
        for name, message in self.attempt.environment.take_frames():
            self._queues[name] = list(message.shards)
        return self._queues

    def count_queued_copies(self, skipped_name=""):
        queues = (queue for name, queue in self.queues.items() if name != skipped_name)
        return Counter(shard for queue in queues for shard in queue)

    def run_tick(self, working_names=()):
        """Let a shard's duration pass, in which each working worker finishes one."""
        now = self.attempt.environment.now = self.attempt.environment.now + 1
        for name in working_names:
            if queue := self.queues.get(name):
                self.workers[name].last_progress_at = now
                self.scheduler.handle_progress(self.workers[name], queue.pop(0))
        self.scheduler.discard_lost_copies()
        self.scheduler.rebalance(now)

    def count_ticks(self, working_names):
        for tick_count in range(1, 50):
            self.run_tick(working_names)
            if self.scheduler.is_complete:
                return tick_count
        return None


def test_each_shard_gets_copy_count_copies_on_its_holders():
    group = Group(create_attempt(worker_count=16, shard_count=16))
    assert group.count_queued_copies() == dict.fromkeys(range(16), 3)
    for name, queue in group.queues.items():
        assert all(group.workers[name] in group.attempt.placements[0].holders[s] for s in queue)


def test_equal_workers_finish_without_a_moved_copy():
    group = Group(create_attempt())
    assert group.count_ticks(group.workers) == 3
    assert group.attempt.event_counts["moved_copies"] == 0


def test_a_slow_worker_gets_fewer_copies():
    attempt = create_attempt(shard_count=16)
    attempt.fleet.workers["w0"].add_shard_sample(3.0)
    sizes = {name: len(queue) for name, queue in Group(attempt).queues.items()}
    assert 2 * sizes.pop("w0") < min(sizes.values())


def test_the_copies_of_silent_workers_move_to_other_holders():
    group = Group(create_attempt())
    assert group.count_ticks(list(group.workers)[2:]) <= 5


def test_only_a_holder_counts_and_only_once():
    group = Group(create_attempt(worker_count=16))
    for name in ("w15", "w0", "w0"):
        group.scheduler.handle_progress(group.workers[name], 0)
    assert group.scheduler.copies[0] == [group.workers["w0"]]


def test_a_shard_with_enough_copies_leaves_every_queue():
    group = Group(create_attempt())
    for name in [name for name, queue in group.queues.items() if 0 not in queue][:3]:
        group.scheduler.handle_progress(group.workers[name], 0)
    assert group.count_queued_copies()[0] == 0


def test_the_finished_copies_of_a_departed_worker_are_computed_again():
    group = Group(create_attempt())
    group.run_tick(group.workers)
    group.attempt.fleet.remove_member("w0")
    assert group.count_ticks(list(group.workers)[1:]) is not None
    assert all(group.workers["w0"] not in copies for copies in group.scheduler.copies.values())


def test_a_lost_copy_is_reassigned_once_another_holder_is_ready():
    attempt = create_attempt(shard_count=2)
    ready_at, attempt.ready_at = attempt.ready_at, {}
    group = Group(attempt)
    attempt.fleet.remove_member("w0")
    group.run_tick()
    attempt.ready_at = dict.fromkeys(ready_at, attempt.environment.now)
    group.scheduler.rebalance(attempt.environment.now)
    assert group.count_queued_copies(skipped_name="w0") == {0: 3, 1: 3}


def test_too_few_holders_make_the_schedule_infeasible():
    group = Group(create_attempt())
    for index in range(6):
        assert group.scheduler.is_feasible
        group.attempt.fleet.remove_member(f"w{index}")
        group.run_tick()
    assert not group.scheduler.is_feasible
