"""Patches that each break one promise. They are applied in the process that forks the nodes."""

import os

from gradcode.nodes.coordinator import api
from gradcode.protocol.leader.pipeline import Pipeline
from gradcode.protocol.messages import Part
from gradcode.protocol.worker.core import WorkerCore
from gradcode.storage.database import Database
from gradcode.storage.service import StorageService
from gradcode.testing.history.nodes import wrap_function
from gradcode.verification.check import Check, Claims


def skip_payload_fsync():
    os.fsync = lambda descriptor: None


def skip_record_fsync():
    wrap_function(Database, "_load", lambda database: database._query("PRAGMA synchronous = OFF"))


def read_local_head():
    async def read_head(service, stream):
        service.membership.get_ready_ledger()
        return service.store.database.heads.get(stream)

    StorageService.read_head = read_head


def cache_ledger():
    """A coordinator answers ten requests with one read of the ledger."""
    read_ledger, cached_ledgers = api.read_ledger, []

    async def read_cached_ledger(*arguments):
        if not cached_ledgers:
            cached_ledgers.extend(10 * [await read_ledger(*arguments)])
        return cached_ledgers.pop()

    api.read_ledger = read_cached_ledger


def skip_fingerprint_check():
    Claims.find_wrong_segments = lambda *arguments: ()
    Claims.matches_total = lambda *arguments: True


def skip_audit():
    wrap_function(Check, "add_vouch", lambda check, *_, **__: check.unaudited.clear())


def send_parts_three_times():
    def send_copies(core, step, destination, message, payload=b""):
        for _ in range(2 if isinstance(message, Part) else 0):
            core.environment.send(destination, message, payload)

    wrap_function(WorkerCore, "send_frame", send_copies)


def convict_every_signer():
    settle_shard = Check.settle_shard

    def list_all_vouches(check, shard, summary):
        has_liar = settle_shard(check, shard, summary)
        return [vouch for vouch in check.vouches if has_liar and shard in vouch.shards]

    Check.settle_shard = list_all_vouches


def convict_nobody():
    Pipeline.handle_conviction = lambda *arguments: None
