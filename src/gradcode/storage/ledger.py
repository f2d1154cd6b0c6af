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
# etcd's gateway refuses a reply above 4 MiB, and a head can have 1 MiB. The changed digests sort
# before their heads, so this many keys include at most three heads.
MAX_TRANSACTION_KEY_COUNT = 7
MAX_PAGE_KEY_COUNT = 4096


class LeaderRecord(msgspec.Struct, frozen=True):
    term: int = 0
    name: str = ""  # Empty after a resignation.
    incarnation: str = ""
    member_id: str = ""  # In etcd.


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
        self._etcd_revision = 0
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
        does not hang after an election in etcd 3.4.
        """
        everything = {"key": encode_text("\0"), "range_end": encode_text("\0")}
        changes: Json = everything | {"min_mod_revision": str(self._etcd_revision + 1)}
        read = {"request_range": changes | {"limit": MAX_TRANSACTION_KEY_COUNT}}
        reply = await self.client.run_transaction(
            {"compare": comparisons, "success": [*writes, read], "failure": [read]}
        )
        self.member_id = reply["header"]["member_id"]
        changes |= {"revision": reply["header"]["revision"], "serializable": True}
        items = await self._read_all_pages(changes, reply["responses"][-1]["response_range"])
        values = {b64decode(item["key"]).decode(): b64decode(item["value"]) for item in items}
        _check_heads(values)
        for (key, value), item in zip(values.items(), items, strict=True):
            revision = int(item["mod_revision"])
            if revision > self._mod_revisions.get(key, 0):
                self._mod_revisions[key] = revision
                self._apply(key, value)
            self._etcd_revision = max(self._etcd_revision, revision)

    async def _read_all_pages(self, request: Json, page: Json) -> list[Json]:
        """Return the items of the range request, given its first page."""
        items, limit = list(page.get("kvs", [])), MAX_PAGE_KEY_COUNT
        while page.get("more"):
            key = encode_text(b64decode(items[-1]["key"]) + b"\0")
            try:
                page = await self.client.call("kv/range", request | {"key": key, "limit": limit})
                items += page["kvs"]
            except Unavailable as error:
                if limit == 1 or "larger than max" not in str(error):
                    raise
                limit //= 4
        return items

    def _apply(self, key: str, value: bytes) -> None:
        kind, _, name = key.partition("/")
        if kind == "leader":
            self.leader = msgspec.json.decode(value, type=LeaderRecord)
        elif kind == "replica":
            self.incarnations[name] = value.decode()
        elif kind == "head":
            self.heads[name] = msgspec.msgpack.decode(value, type=Entry)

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
