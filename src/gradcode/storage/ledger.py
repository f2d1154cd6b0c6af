"""The keys in etcd, and a local mirror of them.

leader           LeaderRecord
replica/NAME     the replica's incarnation; rewriting it renews the lease of that replica
head/STREAM      the last committed Entry
digest/STREAM    its digest
"""

import asyncio
import math
import time
from base64 import b64decode
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec

from gradcode.storage.entry import Entry, Unavailable
from gradcode.storage.etcd_client import (
    EtcdClient,
    Json,
    build_put,
    build_revision_comparison,
    build_value_comparison,
    encode_text,
)
from gradcode.storage.messages import Fence

Holder = tuple[str, str]  # A replica's name and incarnation.
# etcd's gateway refuses a reply above 4 MiB, and a head can have 1 MiB.
RECENT_STREAM_COUNT = 3
MAX_PAGE_KEY_COUNT = 4096


class LeaderRecord(msgspec.Struct, frozen=True):
    term: int = 0
    name: str = ""  # Empty after a resignation.
    incarnation: str = ""
    member_id: str = ""  # In etcd.


class _Item(NamedTuple):
    value: bytes
    revision: int  # Of the key's last write.
    write_count: int


def _decode_items(items: Iterable[Json]) -> dict[str, _Item]:
    return {
        b64decode(item["key"]).decode(): _Item(
            b64decode(item["value"]), int(item["mod_revision"]), int(item["version"])
        )
        for item in items
    }


def _check_heads(values: Mapping[str, bytes]) -> None:
    """etcd's database has no checksums. A member that keeps failing this check is replaced."""
    for key, value in values.items():
        kind, _, stream = key.partition("/")
        if kind == "head":
            with suppress(ValueError):  # This includes msgspec.DecodeError.
                head = msgspec.msgpack.decode(value, type=Entry)
                if head.digest.encode() == values.get(f"digest/{stream}"):
                    continue
            raise Unavailable(f"the head of {stream!r} in etcd does not match its digest")


class Ledger:
    """One incarnation's view of one etcd cluster."""

    def __init__(self, client: EtcdClient, generation: str, name: str, incarnation: str) -> None:
        self.client = client
        self.fence = Fence(generation)
        self.name = name
        self.incarnation = incarnation
        self.member_id = ""  # Empty until the first transaction.
        self.has_quorum = False
        self.renewed_at = -math.inf
        self.is_closed = False
        self.leader = LeaderRecord()
        self.heads: dict[str, Entry] = {}
        self.incarnations: dict[str, str] = {}
        self.refreshed = asyncio.Event()  # Set and cleared at once, after each renewal attempt.
        self._etcd_revision = 0  # The mirror holds every key as of this revision.
        self._recent_streams: list[str] = []
        self._write_counts: dict[str, int] = {}
        self._mod_revisions: dict[str, int] = {}

    async def close(self) -> None:
        """Abort all requests, so that none reaches a later etcd member, and wake all waiters."""
        self.is_closed, self.has_quorum = True, False
        self.refreshed.set()
        await self.client.aclose()

    def get_lease_revisions(self) -> tuple[int, int]:
        """Return a value that changes whenever the lease is acquired, renewed or released."""
        get_revision = self._mod_revisions.get
        return get_revision("leader", 0), get_revision(f"replica/{self.leader.name}", 0)

    async def _transact(self, comparisons: Sequence[Json], writes: Sequence[Json]) -> None:
        """Apply writes if all comparisons hold. Update the mirror in either case.

        The read is part of a write transaction: it is linearizable, and unlike a plain read it
        does not hang after an election in etcd 3.4. etcd loads every value of a range before it
        applies min_mod_revision, so the transaction reads only the recently changed streams.
        """
        changes = {"min_mod_revision": str(self._etcd_revision + 1)}
        ranges = [{"key": encode_text("leader"), "range_end": encode_text("\0")}]
        for stream in self._recent_streams:
            ranges += [{"key": encode_text(f"{kind}/{stream}")} for kind in ("digest", "head")]
        reads = [{"request_range": key_range | changes} for key_range in ranges]
        reply = await self.client.run_transaction(
            {
                "compare": comparisons,
                "success": [*writes, *reads],
                "failure": reads if comparisons else [],
            }
        )
        self.member_id, revision = reply["header"]["member_id"], int(reply["header"]["revision"])
        pages = [response["response_range"] for response in reply["responses"][-len(reads) :]]
        items = _decode_items(item for page in pages for item in page.get("kvs", []))
        if revision - self._etcd_revision > max(self._count_writes(items), 0):
            items = await self._read_all_keys(changes | {"revision": str(revision)})
        if (
            revision > self._etcd_revision
        ):  # Else a concurrent transaction has returned a later state.
            _check_heads({key: item.value for key, item in items.items()})
            for key, item in sorted(items.items(), key=lambda pair: pair[1].revision):
                self._apply(key, item.value)
                self._mod_revisions[key], self._write_counts[key] = item.revision, item.write_count
            self._etcd_revision = revision

    def _count_writes(self, items: Mapping[str, _Item]) -> int:
        """Return how many revisions after the mirror's are due to items.

        Each revision writes exactly one key that is not a head.
        """
        return sum(
            item.write_count - self._write_counts.get(key, 0)
            for key, item in items.items()
            if not key.startswith("head/")
        )

    async def _read_all_keys(self, filters: Json) -> dict[str, _Item]:
        request = filters | {"range_end": encode_text("\0"), "serializable": True}
        items: dict[str, _Item] = {}
        has_more, limit = True, MAX_PAGE_KEY_COUNT
        while has_more:
            key = encode_text(next(reversed(items), "") + "\0")
            try:
                page = await self.client.call("kv/range", request | {"key": key, "limit": limit})
                items |= _decode_items(page.get("kvs", []))
                has_more = page.get("more", False)
            except Unavailable as error:
                if limit == 1 or "larger than max" not in str(error):
                    raise
                limit //= 4
        return items

    def _mark_recent(self, stream: str) -> None:
        other_streams = [other for other in self._recent_streams if other != stream]
        self._recent_streams = [stream, *other_streams][:RECENT_STREAM_COUNT]

    def _apply(self, key: str, value: bytes) -> None:
        kind, _, name = key.partition("/")
        if kind == "leader":
            self.leader = msgspec.json.decode(value, type=LeaderRecord)
        elif kind == "replica":
            self.incarnations[name] = value.decode()
        elif kind == "head":
            self.heads[name] = msgspec.msgpack.decode(value, type=Entry)
            self._mark_recent(name)

    async def refresh(self) -> None:
        """Register this incarnation, which renews its lease, and update the mirror."""
        await self._transact([], [build_put(f"replica/{self.name}", self.incarnation)])
        self.renewed_at = time.monotonic()

    async def acquire_lease(self, record: LeaderRecord, ignore_renewals: bool = False) -> None:
        """Write record unless the lease has changed since the mirror was updated."""
        keys = ["leader"] if ignore_renewals else ["leader", f"replica/{self.leader.name}"]
        await self._transact(
            list(map(build_revision_comparison, keys, self.get_lease_revisions())),
            [build_put("leader", msgspec.json.encode(record))],
        )

    async def release_lease(self, record: LeaderRecord) -> None:
        await self._transact(
            [build_value_comparison("leader", msgspec.json.encode(record))],
            [build_put("leader", msgspec.json.encode(LeaderRecord(record.term)))],
        )

    async def commit_head(
        self, record: LeaderRecord, entry: Entry, previous_digest: str, holders: Iterable[Holder]
    ) -> None:
        """Make entry the head if the lease, the previous head and the holders are unchanged."""
        digest_key = f"digest/{entry.stream}"
        self._mark_recent(entry.stream)
        await self._transact(
            [
                build_value_comparison("leader", msgspec.json.encode(record)),
                build_value_comparison(digest_key, previous_digest),
                *(build_value_comparison(f"replica/{name}", value) for name, value in holders),
            ],
            [
                build_put(f"head/{entry.stream}", msgspec.msgpack.encode(entry)),
                build_put(digest_key, entry.digest),
            ],
        )
