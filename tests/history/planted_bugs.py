"""Patches that each break one promise. They are applied in the process that forks the nodes."""

import os

from gradcode.nodes.coordinator import api
from gradcode.protocol.evidence import disputes
from gradcode.protocol.messages import Part, UpdateSlice
from gradcode.protocol.relay.core import RelayCore
from gradcode.protocol.worker.core import WorkerCore
from gradcode.schema.config import CodingConfig
from gradcode.storage.database import Database
from gradcode.storage.replica import Replica
from gradcode.storage.service import StorageService
from gradcode.testing.history.nodes import wrap_function
from gradcode.transport.frames import get_wire_size
from gradcode.verification.summary import Claims


def skip_payload_fsync():
    os.fsync = lambda descriptor: None


def skip_record_fsync():
    wrap_function(Database, "_load", lambda database: database._query("PRAGMA synchronous = OFF"))
    os.fdatasync = lambda descriptor: None  # Of the commit count, which would report the loss.


def read_local_head():
    read_saved_head, read_ledger = StorageService.read_head, api.read_ledger

    async def read_head(service, stream):
        service.membership.get_ready_ledger()
        return service.store.database.heads.get(stream)

    async def accept_position(service, position):
        """The real check would notice the stale head, and stop the replica."""

    async def read_ledger_of_job(log, job_id=None):
        """A stale ledger of a named job would also fail read_weights, which counts as P1."""
        if job_id is not None:
            replica = replicas[-1]
            await replica._bridge.run(read_saved_head(replica._get_service(), job_id))
        return await read_ledger(log, job_id)

    replicas = []
    wrap_function(Replica, "__init__", lambda replica, *_, **__: replicas.append(replica))
    StorageService.read_head, StorageService.check_position = read_head, accept_position
    api.read_ledger = read_ledger_of_job


def cache_ledger():
    """A coordinator answers ten requests for the latest job with one read of the ledger."""
    read_ledger, cached_ledgers = api.read_ledger, []

    async def read_cached_ledger(log, job_id=None):
        if job_id is not None:  # A stale answer would also fail read_weights, which counts as P1.
            return await read_ledger(log, job_id)
        if not cached_ledgers:
            cached_ledgers.extend(10 * [await read_ledger(log)])
        return cached_ledgers.pop()

    api.read_ledger = read_cached_ledger


def skip_fingerprint_check():
    Claims.find_wrong_segments = lambda *arguments: ()


def skip_audit():
    CodingConfig.signer_count = property(lambda coding: coding.max_liars + 1)


def exceed_budget_by_one_message():
    """Copies of an attempt's first part use at most the budget, and the message is sent too."""
    step_ids = set()

    def send_copies(core, step, destination, message, payload=b""):
        if isinstance(message, Part) and message.step_id not in step_ids:
            step_ids.add(message.step_id)
            for _ in range(core.job.spec.byte_budget // get_wire_size(message, len(payload))):
                core.environment.send(destination, message, payload)

    wrap_function(WorkerCore, "send_frame", send_copies)


def push_updates_five_times():
    def send_copies(core, destination, message, payload=b""):
        for _ in range(4 if isinstance(message, UpdateSlice) else 0):
            core.environment.send(destination, message, payload)

    wrap_function(RelayCore, "send_frame", send_copies)


def exclude_one_honest_signer():
    """A single false exclusion leaves enough workers for the job to continue."""
    check_proof, victims = disputes.check_proof, []

    def accept_one_true_statement(proof, truth):
        if (name := check_proof(proof, truth)) is None and not victims:
            victims.append(proof.statement.signer.name)
        return name or proof.statement.signer.name in victims

    disputes.check_proof = accept_one_true_statement


def convict_nobody():
    disputes.check_proof = lambda *arguments: None
