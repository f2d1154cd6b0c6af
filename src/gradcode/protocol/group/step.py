"""One group's part of one attempt at a version.

computing -> uploading -> attesting -> closed. A rejected sum leads back to uploading. Audits are
computed in every phase but the last.
"""

from statistics import median
from typing import Literal

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import verify_signature
from gradcode.protocol.dispatch_messages import (
    AuditOrder,
    Blockage,
    GroupMeasurement,
    GroupReport,
    KeyOrder,
    RepairOrder,
    Reroute,
    StepStatements,
    WorkerMeasurement,
)
from gradcode.protocol.group.attempt import GroupAttempt
from gradcode.protocol.group.attestations import LATE_ATTESTATION_PENALTY, AttestationCollector
from gradcode.protocol.group.joint_rounds import JointRounds
from gradcode.protocol.group.scheduler import TaskScheduler
from gradcode.protocol.group.shard_rounds import ShardRounds, has_spare_senders
from gradcode.protocol.messages import (
    Attestation,
    ErrorReport,
    Progress,
    Ready,
    Receipt,
    Release,
    Withdraw,
)
from gradcode.protocol.statements import encode_error_statement
from gradcode.verification.summary import CHECKSUM_SIZE

Phase = Literal["computing", "uploading", "attesting", "closed"]
BLOCKAGE_REPORT_SECONDS = 0.1


class GroupStep:
    def __init__(self, attempt: GroupAttempt, scheduler: TaskScheduler) -> None:
        self.attempt = attempt
        self.phase: Phase = "computing"
        rounds_type = ShardRounds if has_spare_senders(attempt, scheduler) else JointRounds
        self.rounds = rounds_type(attempt, scheduler)
        self._scheduler = scheduler
        self._collectors: list[AttestationCollector] = []
        self._progress_at = self._reported_at = self._blockage_at = attempt.started_at
        self._shortfalls_at = float("-inf")
        self._error_reports: dict[str, ErrorReport] = {}
        self._reported_dissenters: set[str] = set()
        self._excluded_names: set[str] = set()

    def start(self, now: float) -> None:
        attempt = self.attempt
        for name in attempt.members:
            attempt.environment.send(name, attempt.plan)
        self.rounds.start(now)
        self._update_phase()

    def handle_order(
        self, order: KeyOrder | AuditOrder | Reroute | RepairOrder | Withdraw | Release, now: float
    ) -> None:
        attempt = self.attempt
        if self.phase == "closed":
            return
        match order:
            case KeyOrder():
                self._request_attestations(order.key, now)
            case AuditOrder():
                attempt.signer_counts.update(order.signer_counts)
                self._scheduler.update_signer_counts(attempt, now)
                self._check_stage()
            case Reroute() if not self.rounds.reroute(order.destinations, now):
                attempt.report.is_over_budget = attempt.is_report_due = True
            case RepairOrder():
                self.rounds.order_repair(order.slice_index, order.segments, now)
            case Withdraw():
                self.rounds.finish_slices(order.slices)
            # Gradients that are kept until the end make a second key cheap.
            case Release() if order.is_final or self._scheduler.may_exhaust_memory(attempt):
                for name in filter(attempt.is_available, attempt.members):
                    attempt.environment.send(name, order)
                attempt.is_released = True
                self._scheduler.request_deal()
                if order.is_final:
                    self.close(now)
        if self.phase == "attesting" and (self.rounds.pending or self.rounds.repairs):
            self.phase = "uploading"

    def handle_worker_message(
        self,
        name: str,
        message: Ready | Progress | ErrorReport | Attestation,
        payload: Buffer,
        wire_size: int,
        now: float,
    ) -> None:
        attempt = self.attempt
        if isinstance(message, Ready):
            wire_size += max(message.download_request_bytes, 0)
        used_bytes = attempt.control_bytes[name] + attempt.received_bytes[name]
        if used_bytes + wire_size > attempt.byte_budget:
            if attempt.is_available(name):
                attempt.add_penalty(name, 1, "it exceeded its bit budget")
                self.remove_worker(name, now)
            return
        attempt.control_bytes[name] += wire_size
        is_active = self.phase != "closed" and attempt.is_available(name)
        match message:
            case Ready() if name not in attempt.ready_at:
                self._progress_at = now if attempt.awaits_update(now) else self._progress_at
                attempt.record_ready(name, now)
                if is_active:
                    self._scheduler.handle_ready(attempt, name, now)
            case Progress() if is_active:
                self._record_progress(
                    name, message.shard, message.seconds > 0, now, message.checksum
                )
            case Attestation() if name not in self._excluded_names:
                self._handle_attestation(name, message, payload, is_active, now)
            case ErrorReport() if name not in self._error_reports:
                self._handle_error_report(name, message, now)

    def handle_receipt(self, destination: str, receipt: Receipt, now: float) -> None:
        for arrival in receipt.arrivals:
            self.rounds.record_arrival(destination, *arrival, now)

    def remove_worker(self, name: str, now: float, is_excluded: bool = False) -> None:
        if self.phase != "closed" and name in self.attempt.members:
            self.attempt.dropped.add(name)
            self.attempt.update_ready_deadline(now)
            if is_excluded:
                self._excluded_names.add(name)
                for collector in self._collectors:
                    collector.discard_signer(name)
            self._discard_copies(name, now)
            self._check_stage()

    def list_statements(self) -> StepStatements:
        return StepStatements(
            self.attempt.spec.job_id,
            self.attempt.plan,
            self.attempt.group,
            self.attempt.members,
            self.rounds.rounds,
            tuple(item for collector in self._collectors for item in collector.attestations),
            self._error_reports,
        )

    def handle_tick(self, now: float) -> None:
        attempt = self.attempt
        if self.phase in ("computing", "uploading"):
            self.rounds.order_messages(now)
            self.rounds.hedge(now)
            self._update_phase()
        if self.phase == "attesting":
            self._replace_late_attesters(now)
        if self.phase != "closed":
            self._report_shortfalls(now)
            self._report_blockage(now)
        report = attempt.report
        if report.attestations or report.penalties:
            attempt.is_report_due |= now - self._reported_at > 2 * attempt.latencies.shard

    def close(self, now: float) -> None:
        """Stop scheduling. Attestations still reach the leader, since they may be evidence."""
        if self.phase != "closed":
            self.phase = "closed"
            self.rounds.close()
            self._scheduler.remove_attempt(self.attempt, now)
            self._add_measurement()

    def take_report(self, now: float) -> GroupReport:
        attempt, report = self.attempt, self.attempt.report
        attempt.report = GroupReport(report.step_id, report.group)
        attempt.is_report_due, self._reported_at = False, now
        used_bytes = attempt.control_bytes + attempt.ordered_bytes
        report.sender_count = len(attempt.ordered_bytes)
        report.sender_bytes = sum(used_bytes[name] for name in attempt.ordered_bytes)
        report.max_bytes = min(max(used_bytes.values(), default=0), attempt.byte_budget)
        return report

    def _record_checksum(self, name: str, shard: int, checksum: bytes) -> None:
        """Have the leader recompute one shard of each dissenter, before any key exposes it."""
        attempt, checksums = self.attempt, self.attempt.checksums[shard]
        checksums[name] = checksum[:CHECKSUM_SIZE]
        if len(set(checksums.values())) == 1:
            return
        self._scheduler.request_deal()
        if len(agreeing := attempt.select_agreeing(shard, list(checksums))) > 1:
            names = attempt.dissenters[shard] = checksums.keys() - agreeing
            if self.phase != "attesting" and not names <= self._reported_dissenters:
                self._reported_dissenters |= names
                attempt.report.checksums[shard], attempt.is_report_due = dict(checksums), True

    def _record_progress(
        self, name: str, shard: int, is_computed: bool, now: float, checksum: bytes | None = None
    ) -> None:
        attempt = self.attempt
        if shard in attempt.signer_counts and name not in attempt.finished[shard]:
            self._scheduler.handle_progress(attempt, name, shard, is_computed, now)
            if name in attempt.finished[shard]:
                attempt.count_event("copies", is_computed)
                if shard in attempt.own_shards:
                    self._progress_at = now
                    if checksum is not None:
                        self._record_checksum(name, shard, checksum)
                    self.rounds.order_messages(now, shard)
                    self._update_phase()

    def _update_phase(self) -> None:
        if self.phase == "computing" and self.attempt.is_cut:
            self.phase = "uploading"

    def _request_attestations(self, key: bytes, now: float) -> None:
        attempt = self.attempt
        self.phase, attempt.is_cut = "attesting", True
        self.rounds.pending, self.rounds.repairs = set(), {}
        for copies in attempt.finished.values():
            for name in list(copies):
                if attempt.is_released or name in attempt.dropped | attempt.unresponsive:
                    del copies[name]
        attempt.is_released = False
        self._collectors.append(AttestationCollector(attempt, key, now))
        self._scheduler.end_critical_phase(attempt, now, ends_orders=True)

    def _handle_attestation(
        self, name: str, message: Attestation, payload: Buffer, is_active: bool, now: float
    ) -> None:
        for collector in self._collectors:
            is_valid = collector.key_prefix == message.key_prefix and (
                collector.handle_attestation(name, message, payload, now)
            )
            if is_valid and is_active and collector is self._collectors[-1]:
                for shard in message.shards:
                    self._record_progress(name, shard, False, now)
                    self.attempt.finished[shard].setdefault(name, now)
                self.attempt.unresponsive.discard(name)

    def _handle_error_report(self, name: str, message: ErrorReport, now: float) -> None:
        attempt = self.attempt
        statement = encode_error_statement(message.step_id, message.shard, message.kind)
        if message.shard in attempt.signer_counts and verify_signature(
            attempt.members[name].public_key, message.signature, statement
        ):
            self._error_reports[name] = message
            attempt.report.error_reports.append((name, message))
            attempt.is_report_due = True
            self.remove_worker(name, now)

    def _discard_copies(self, name: str, now: float) -> None:
        """Forget the copies that the worker has not attested."""
        signers = self._collectors[-1].signers if self._collectors else {}
        for shard, copies in self.attempt.finished.items():
            if name not in signers.get(shard, ()):
                copies.pop(name, None)
        self._scheduler.remove_worker(self.attempt, name, now)

    def _replace_late_attesters(self, now: float) -> None:
        attempt = self.attempt
        for name in self._collectors[-1].list_late_workers(self._scheduler.shard_seconds, now):
            attempt.count_event("late_attestations")
            attempt.add_penalty(name, LATE_ATTESTATION_PENALTY, "its attestation was late")
            attempt.unresponsive.add(name)
            self._discard_copies(name, now)

    def _check_stage(self) -> None:
        if self._collectors:
            self._collectors[-1].check_stage()

    def _report_shortfalls(self, now: float) -> None:
        """Return to the leader the audits that no member is left for."""
        attempt = self.attempt
        if not attempt.is_cut or now - self._shortfalls_at < attempt.latencies.shard / 2:
            return
        self._shortfalls_at = now
        for shard, count in list(self._scheduler.count_obtainable(attempt, now)):
            if (missing_count := attempt.signer_counts[shard] - count) > 0:
                attempt.signer_counts[shard] = count
                shortfalls = attempt.report.shortfalls
                shortfalls[shard] = shortfalls.get(shard, 0) + missing_count
                attempt.is_report_due = True

    def _report_blockage(self, now: float) -> None:
        attempt = self.attempt
        if now - self._blockage_at < BLOCKAGE_REPORT_SECONDS:
            return
        if self.phase == "computing" and not self.rounds.is_blocked:
            available_count = len(attempt.members) - len(attempt.dropped)
            is_final = available_count < attempt.spec.min_group_size or any(
                sum(map(attempt.is_available, holders)) < attempt.spec.code.stripe_count
                for holders in attempt.holders.values()
            )
            if not is_final and now - self._progress_at <= attempt.latencies.stall_timeout:
                return
            if not is_final and attempt.awaits_update(now):
                unready = tuple(name for name in attempt.members if name not in attempt.ready_at)
                attempt.report.blockage = Blockage(unready, is_final=False, awaits_update=True)
                attempt.is_report_due, self._blockage_at = True, now
                return
            late = [n for n in attempt.members if self._scheduler.queues[n].is_stalled]
        elif self.rounds.is_blocked and not self.rounds.may_recover(now):
            is_final, late = True, self.rounds.list_late_workers(now)
        else:
            return
        if late or is_final:
            # If too few are left to take over, the cause is a common one, such as a slow store.
            if len(attempt.members) - len(late) >= attempt.spec.min_group_size:
                for name in filter(attempt.is_available, late):
                    attempt.add_penalty(name, 2, "a step could not finish without it")
            missing = tuple(n for n in attempt.members if n in late or n in attempt.dropped)
            attempt.report.blockage, attempt.is_report_due = Blockage(missing, is_final), True
            self._blockage_at = now

    def _add_measurement(self) -> None:
        attempt, scheduler = self.attempt, self._scheduler
        ready_at = attempt.ready_at.values()
        is_majority = 2 * len(ready_at) > len(attempt.members)
        seconds: dict[Literal["ready", "shard", "part", "attestation"], float | None] = {
            "ready": median(ready_at) - attempt.started_at if is_majority else None,
            "shard": scheduler.measure_shard_seconds(),
            "part": self.rounds.measure_message_seconds(),
            "attestation": next((c.measure_reply_seconds() for c in self._collectors), None),
        }
        workers = []
        for name in attempt.members:
            queue = scheduler.queues[name]
            own_seconds = median(queue.samples) if queue.samples else None
            is_ready = name in attempt.ready_at
            workers.append(WorkerMeasurement(name, is_ready, own_seconds, queue.overdue_share))
        measured = {kind: value for kind, value in seconds.items() if value is not None}
        attempt.report.measurement = GroupMeasurement(measured, tuple(workers))
        attempt.is_report_due = True
