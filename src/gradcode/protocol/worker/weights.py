"""Brings a worker's weights to the parent of each plan, by updates or from a snapshot."""

from collections import OrderedDict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from math import inf

from gradcode.common.hashing import Buffer, compute_short_digest, derive_seed
from gradcode.common.spans import record_span
from gradcode.protocol.environment import Environment
from gradcode.protocol.health.lateness import Cohort
from gradcode.protocol.manifests import (
    MAX_UPDATE_COUNT,
    MIN_LARGE_UPDATE_BYTES,
    count_retained_updates,
    find_update_path,
    get_snapshot_piece,
    list_slices,
    split_digests,
)
from gradcode.protocol.messages import LEADER, Message, Plan, SyncReply, SyncRequest, UpdateManifest
from gradcode.protocol.worker.fetcher import Fetcher, compute_relay_index
from gradcode.protocol.worker.versions import UndoLog, WeightVersions
from gradcode.schema.task import FloatArray
from gradcode.training.optimizer import Optimizer

SYNC_TIMEOUT_SECONDS = 2.5
BUFFERED_UPDATE_COUNT = 6  # Each relay may push this many times its share before a plan uses it.
MIN_BUFFERED_SLICE_COUNT = 4
# In units of the plan's slack: the wait for pushes beyond the cohort's deadline, and without one.
GRACE_SLACKS, STALL_SLACKS, FETCH_SLACKS = 1.5, 10, 3
# The last slices of a large update are fetched at once, since one relay's pushes take up to 0.5 s.
EARLY_FETCH_FRACTION = 1 / 32
EARLY_FETCH_RELAY_COUNT = 4  # That share the workers of a site, for each slice.
MAX_BATCH_BYTES = 1 << 20  # Of one task of the "update" executor.
MAX_PREFETCH_BYTES = 16 << 20  # Of the updates after the one that is being applied.


@dataclass(eq=False)
class Build:
    """Weights under construction. Each blob determines one range of them."""

    weights_id: str
    weights: FloatArray
    apply_blob: Callable[[int, Buffer], None]
    missing: dict[str, list[int]]  # The indexes of each digest that has not arrived.
    unapplied_count: int
    cohort: Cohort
    snapshot_id: str = ""
    undo_log: UndoLog | None = None
    is_fetching: bool = False
    fetched: dict[str, list[int]] = field(default_factory=dict)  # Unless pushed in time, too.
    push_deadline: float = -inf  # Until then, a push excuses the relay of a fetched slice.


class WeightStore:
    def __init__(
        self,
        environment: Environment,
        optimizer: Optimizer,
        fetcher: Fetcher,
        name: str,
        send: Callable[[str, Message], None],
        on_weights: Callable[[], None],
    ) -> None:
        self._environment, self._optimizer, self._fetcher = environment, optimizer, fetcher
        self._send, self._on_weights = send, on_weights
        self._versions = WeightVersions(optimizer)
        self.weights = self._versions.vectors
        self._relay_offset = derive_seed(name) % EARLY_FETCH_RELAY_COUNT
        self._fetched: dict[str, list[int]] = {}  # Of the last update.
        self._push_deadline = -inf
        self._update_size = sum(optimizer.chunk_sizes)
        self._max_path_length = count_retained_updates(self._update_size) - 2
        self._plans: Sequence[Plan] = ()
        self._updates: OrderedDict[str, UpdateManifest] = OrderedDict()  # By their weights_id.
        self._snapshot: SyncReply | None = None
        self._build: Build | None = None
        self._pushes: dict[str, OrderedDict[str, Buffer]] = {}  # By source and digest.
        self._applied: dict[str, Buffer] = {}  # The last update. A corrected one shares its slices.
        self._prefetched: dict[str, Buffer | None] = {}  # None until the slice arrives.
        self._first_push_at = inf  # Since the last build.
        self._next_sync_at = -inf

    @property
    def is_busy(self) -> bool:
        return any(plan.context.parent_id not in self.weights for plan in self._plans)

    def list_known_ids(self) -> tuple[str, ...]:
        """Return the versions that need no download."""
        return tuple(self._versions.find_undo_paths())

    def take_fetched_slices(self) -> tuple[int, ...]:
        """Return the slices of the last update that no relay has pushed in time, once."""
        fetched, self._fetched = self._fetched, {}
        return tuple(index for indexes in fetched.values() for index in indexes)

    def set_plans(self, plans: Sequence[Plan]) -> None:
        """plans are the live ones, oldest first."""
        self._plans = plans
        self._add_updates([plan.update for plan in plans if plan.update])
        self._advance()

    def handle_push(self, source: str, payload: Buffer) -> None:
        digest = compute_short_digest(payload).hex()
        if self._build and digest in self._build.missing:
            self._apply_blobs(self._build, {digest: payload})
            return
        now, build = self._environment.get_time(), self._build
        fetched = build.fetched if build else self._fetched
        if digest in fetched:
            if now <= (build.push_deadline if build else self._push_deadline):
                del fetched[digest]
            return
        self._first_push_at = min(self._first_push_at, now)
        pushes = self._pushes.setdefault(source, OrderedDict())
        pushes[digest] = payload
        share = 1 if source == LEADER else max(len(self._fetcher.relays), 1)
        quota = BUFFERED_UPDATE_COUNT * self._update_size // share
        while len(pushes) > MIN_BUFFERED_SLICE_COUNT and (
            len(pushes) > MAX_UPDATE_COUNT * len(self._optimizer.chunk_sizes) // share
            or sum(map(len, pushes.values())) > quota
        ):
            pushes.popitem(last=False)

    def handle_sync_reply(self, reply: SyncReply) -> None:
        self._add_updates(reply.updates)
        self._snapshot = reply if reply.snapshot_id else None
        self._advance()

    def handle_tick(self) -> None:
        build, now = self._build, self._environment.get_time()
        if build is None:
            self._advance()
        elif self._plans and not build.is_fetching:
            slack, cohort = self._plans[-1].slack_seconds, build.cohort
            deadline = cohort.deadline + GRACE_SLACKS * slack
            deadline = cohort.started_at + STALL_SLACKS * slack if deadline == inf else deadline
            is_large = self._update_size >= MIN_LARGE_UPDATE_BYTES and bool(self._fetcher.relays)
            if is_large:  # A relay whose root has withheld the slice needs this time to request it.
                build.push_deadline = deadline + FETCH_SLACKS * slack
            early_count = EARLY_FETCH_FRACTION * (cohort.finished_count + len(build.missing))
            if is_large and len(build.missing) <= early_count:
                self._fetch_missing(build, self._relay_offset)
            elif now > deadline:
                self._fetch_missing(build)

    def _add_updates(self, updates: Sequence[UpdateManifest]) -> None:
        self._updates.update({update.weights_id: update for update in updates})
        while len(self._updates) > MAX_UPDATE_COUNT:
            self._updates.popitem(last=False)

    def _list_ancestors(self) -> list[str]:
        """Return the newest plan's parent and its known ancestors, newest first."""
        ids = [self._plans[-1].context.parent_id]
        while ids[-1] in self._updates:
            ids.append(self._updates[ids[-1]].parent_id)
        return ids

    def _mark_saved_build(self) -> None:
        """A new leader has no slice of the updates up to its first parent."""
        ids, saved_id = self._list_ancestors(), self._plans[-1].saved_id
        saved_ids = ids[ids.index(saved_id) :] if saved_id in ids else []
        self._fetcher.is_update_saved = bool(self._build and self._build.weights_id in saved_ids)

    def _advance(self) -> None:
        if not self._plans:
            return
        ancestors = self._list_ancestors()
        live_ids = [plan.context.parent_id for plan in self._plans]
        self._versions.drop_unneeded(ancestors, self._plans[-1].saved_id, live_ids)
        if self._build and self._build.weights_id not in ancestors:
            self._abort_build()
        self._mark_saved_build()
        if self._build or ancestors[0] in self.weights:
            return
        now, snapshot = self._environment.get_time(), self._snapshot
        undo_paths = self._versions.find_undo_paths()
        path = find_update_path(self._updates, ancestors[0], undo_paths, self._max_path_length)
        if path is not None:
            if logs := undo_paths[path[0].parent_id if path else ancestors[0]]:
                self._revert_updates(logs)
            else:
                self._apply_update(path[0], is_newest=len(path) == 1)
                self._prefetch_updates(path[1:-1])
        elif snapshot and snapshot.snapshot_id in ancestors:
            self._snapshot = None
            self._versions.drop_all()
            self._prefetch_updates(())
            self._download_snapshot(snapshot)
        elif now >= self._next_sync_at:
            self._next_sync_at = now + SYNC_TIMEOUT_SECONDS
            self._send(LEADER, SyncRequest(tuple(undo_paths)))

    def _apply_update(self, update: UpdateManifest, is_newest: bool) -> None:
        parent, weights = self.weights[update.parent_id], self._versions.allocate_vector()
        slices, log = list_slices(update.slice_bounds), UndoLog(update.weights_id, update.parent_id)

        def apply_slice(index: int, data: Buffer) -> None:
            record = self._optimizer.apply_reversibly(slices[index], data, parent, weights)
            log.records.append(record)

        build = self._start_build(update.weights_id, weights, apply_slice, update.digests)
        build.undo_log = log
        self._mark_saved_build()
        if not is_newest:  # Its pushes are over.
            self._fetch_missing(build)

    def _prefetch_updates(self, updates: Sequence[UpdateManifest]) -> None:
        """Requests that arrive together share a coordinator's check of the revocations."""
        if not (updates or self._prefetched):
            return
        updates = updates[: MAX_PREFETCH_BYTES // self._update_size]
        digests = [digest for update in updates for digest in split_digests(update.digests)]
        missing = self._build.missing if self._build else {}
        for digest in self._prefetched.keys() - {*digests, *missing}:
            self._cancel_request(digest)
        timeout = FETCH_SLACKS * self._plans[-1].slack_seconds
        known_digests = set(missing).union(self._prefetched, *self._pushes.values())
        for digest in digests:
            if digest not in known_digests:
                self._prefetched[digest] = None
                accept = partial(self._accept_prefetched, digest)
                self._fetcher.request_blob(digest, accept, timeout)
        self._fetcher.handle_tick()

    def _accept_prefetched(self, digest: str, data: Buffer | None) -> None:
        self._prefetched.pop(digest, None)
        if self._build and digest in self._build.missing:
            self._accept_fetched(self._build, digest, data)
        elif data is not None:
            self._prefetched[digest] = data

    def _cancel_request(self, digest: str) -> None:
        self._prefetched.pop(digest, None)
        self._fetcher.cancel_request(digest)

    def _revert_updates(self, logs: list[UndoLog]) -> None:
        source, weights = self.weights[logs[0].weights_id], self._versions.allocate_vector()

        def revert_updates() -> int:
            for log in logs:
                new_weights = source if log is logs[0] else weights
                self._optimizer.revert_update(log.records, new_weights, weights)
            return 1

        now = self._environment.get_time()
        self._first_push_at = min(self._first_push_at, now)
        build = self._build = Build(
            logs[-1].parent_id, weights, lambda *_: None, {}, 1, Cohort(1, now), is_fetching=True
        )
        self._environment.submit("update", revert_updates, partial(self._finish_batch, build))

    def _download_snapshot(self, reply: SyncReply) -> None:
        weights = self._versions.allocate_vector()

        def copy_piece(index: int, data: Buffer) -> None:
            get_snapshot_piece(weights, index)[:] = data

        build = self._start_build(reply.snapshot_id, weights, copy_piece, reply.snapshot_digests)
        build.snapshot_id = reply.snapshot_id
        self._fetch_missing(build)

    def _start_build(
        self,
        weights_id: str,
        weights: FloatArray,
        apply_blob: Callable[[int, Buffer], None],
        digests: bytes,
    ) -> Build:
        missing: dict[str, list[int]] = {}
        for index, digest in enumerate(split_digests(digests)):
            missing.setdefault(digest, []).append(index)
        count, now = sum(map(len, missing.values())), self._environment.get_time()
        build = Build(weights_id, weights, apply_blob, missing, count, Cohort(len(missing), now))
        self._build, self._first_push_at, blobs = build, min(self._first_push_at, now), {}
        blobs.update({digest: data for digest, data in self._applied.items() if digest in missing})
        blobs.update(
            {key: data for key, data in self._prefetched.items() if data and key in missing}
        )
        self._applied = {}
        for source, pushes in list(self._pushes.items()):
            used = [digest for digest in pushes if digest in missing]
            blobs.update({digest: pushes[digest] for digest in used})
            while used and used[-1] in pushes:  # What a source pushed before these is obsolete.
                pushes.popitem(last=False)
            if not pushes or (source != LEADER and source not in self._fetcher.relays):
                del self._pushes[source]
        self._apply_blobs(build, blobs)
        return build

    def _fetch_missing(self, build: Build, relay_offset: int = 0) -> None:
        build.is_fetching = True
        timeout = FETCH_SLACKS * self._plans[-1].slack_seconds
        for digest, indexes in build.missing.items():
            accept = partial(self._accept_fetched, build, digest)
            if build.snapshot_id:
                request = (SYNC_TIMEOUT_SECONDS, build.snapshot_id, indexes[0])
                self._fetcher.request_blob(digest, accept, *request)
            elif digest not in self._prefetched:
                index = compute_relay_index(digest) + relay_offset
                self._fetcher.request_blob(digest, accept, timeout, index=index)
        self._fetcher.handle_tick()

    def _accept_fetched(self, build: Build, digest: str, data: Buffer | None) -> None:
        if self._build is not build or digest not in build.missing:
            return
        if data is None:  # The path has expired, so the leader must supply another.
            self._abort_build()
            self._updates.pop(build.weights_id, None)
        else:
            build.fetched[digest] = build.missing[digest]
            self._apply_blobs(build, {digest: data})

    def _abort_build(self) -> None:
        for digest in self._build.missing if self._build else ():
            self._cancel_request(digest)
        self._build = None

    def _apply_blobs(self, build: Build, blobs: dict[str, Buffer]) -> None:
        batches: list[list[tuple[int, Buffer]]] = []
        size, now = MAX_BATCH_BYTES, self._environment.get_time()
        for digest, data in blobs.items():
            self._cancel_request(digest)
            build.cohort.record_finish(now)
            if size >= MAX_BATCH_BYTES:
                batches, size = [*batches, []], 0
            batches[-1] += [(index, data) for index in build.missing.pop(digest)]
            size += len(data)
        if not build.snapshot_id:
            self._applied.update(blobs)
        for batch in batches:
            apply = partial(_apply_batch, build, batch)
            self._environment.submit("update", apply, partial(self._finish_batch, build))

    def _finish_batch(self, build: Build, applied_count: int) -> None:
        build.unapplied_count -= applied_count
        if build.unapplied_count or self._build is not build:
            return
        now, is_current = self._environment.get_time(), False
        for plan in self._plans:
            if is_current := plan.context.parent_id == build.weights_id:
                record_span("download", plan.context.version, self._first_push_at, now)
        self.weights[build.weights_id] = build.weights
        if build.undo_log:
            self._versions.undo_logs[build.weights_id] = build.undo_log
        self._fetched = build.fetched if is_current and not build.snapshot_id else {}
        self._push_deadline = build.push_deadline
        self._build, self._first_push_at, self._next_sync_at = None, inf, -inf
        self._on_weights()
        self._advance()


def _apply_batch(build: Build, batch: list[tuple[int, Buffer]]) -> int:
    for index, data in batch:
        build.apply_blob(index, data)
    return len(batch)
