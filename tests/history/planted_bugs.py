"""Patches that each break one promise. They are applied in the process that forks the nodes."""

import os

from gradcode.nodes.coordinator import api
from gradcode.protocol.leader import verifier
from gradcode.protocol.leader.adjudicator import Adjudicator
from gradcode.protocol.leader.audits import AuditDeal
from gradcode.protocol.messages import Part
from gradcode.protocol.worker.core import WorkerCore
from gradcode.storage.database import Database
from gradcode.storage.service import StorageService
from gradcode.testing.history.nodes import wrap_function
from gradcode.verification import check
from gradcode.verification.summary import Claims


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
    Claims.compare_fingerprints = lambda *arguments: ()


def skip_audit():
    check.is_shard_verified = lambda *arguments: True
    AuditDeal._add_signers = lambda *arguments: ()
    AuditDeal.trust_shard = lambda *arguments: ()


def send_parts_three_times():
    def send_copies(core, step, destination, message, payload=b""):
        for _ in range(2 if isinstance(message, Part) else 0):
            core.environment.send(destination, message, payload)

    wrap_function(WorkerCore, "send_frame", send_copies)


def exclude_one_honest_signer():
    """A single false exclusion leaves enough workers for the job to continue."""
    prove_false_attestations, victims = verifier.prove_false_attestations, []

    def prove_extra_attestation(attestations, shard, digest):
        proofs = list(prove_false_attestations(attestations, shard, digest))
        if proofs and not victims:
            victims.extend([item for item in attestations if item.get_digest(shard) == digest][:1])
            proofs += prove_false_attestations(victims, shard, b"")
        return proofs

    verifier.prove_false_attestations = prove_extra_attestation


def convict_nobody():
    Adjudicator.exclude = lambda *arguments: None
