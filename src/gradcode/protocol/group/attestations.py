"""Requests a group's attestations, checks their signatures and notices the late ones."""

from collections import defaultdict
from statistics import median

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.pki.credentials import verify_signature
from gradcode.protocol.group.attempt import GroupAttempt
from gradcode.protocol.messages import KEY_PREFIX_SIZE, Attestation, AttestationRequest
from gradcode.protocol.statements import encode_attestation_statement
from gradcode.protocol.timing import compute_timeout
from gradcode.verification.check import SignedAttestation
from gradcode.verification.summary import get_summary_type

# A worker that is slow now and then must not end up on probation; one that always withholds must.
LATE_ATTESTATION_PENALTY = 0.34
REPLY_FACTOR = 3


class AttestationCollector:
    """The attestations of one group under one key."""

    def __init__(self, attempt: GroupAttempt, key: bytes, now: float) -> None:
        self._attempt = attempt
        self._key = key
        self.key_prefix = key[:KEY_PREFIX_SIZE]
        self._requested_at = now
        self.signers: defaultdict[int, set[str]] = defaultdict(set)
        self._digests: defaultdict[int, set[bytes]] = defaultdict(set)
        self._reply_seconds: dict[str, float] = {}
        self._reported_stage = 0
        self.attestations: list[SignedAttestation] = []  # Kept for the next leader.
        request = AttestationRequest(attempt.plan.step_id, key, attempt.group)
        for name in filter(attempt.is_available, attempt.members):
            attempt.environment.send(name, request)

    def measure_reply_seconds(self) -> float | None:
        return median(self._reply_seconds.values()) if self._reply_seconds else None

    def handle_attestation(
        self, name: str, message: Attestation, payload: Buffer, now: float
    ) -> bool:
        """Return whether message is a valid first statement of the worker on its shards."""
        attempt, shards = self._attempt, message.shards
        size = get_summary_type(attempt.layout.segment_count).itemsize
        own_shards = [shard for shard in shards if shard in attempt.own_shards]
        if (
            not 0 < len(set(shards)) == len(shards) == len(message.digests)
            or any(s not in attempt.signer_counts or name in self.signers[s] for s in shards)
            or len(payload) != size * len(own_shards)
        ):
            return False
        digests = dict(zip(shards, message.digests, strict=True))
        summaries = {s: bytes(payload[i * size :][:size]) for i, s in enumerate(own_shards)}
        fields = (message.step_id, self._key, shards, message.digests)
        identity = attempt.members[name]
        if any(compute_short_digest(summaries[s]) != digests[s] for s in own_shards) or (
            not verify_signature(
                identity.public_key, message.signature, encode_attestation_statement(*fields)
            )
        ):
            return False
        self.attestations.append(SignedAttestation(identity, *fields, message.signature))
        attempt.report.attestations.append(self.attestations[-1])
        if min(attempt.finished[shard].get(name, now) for shard in shards) < self._requested_at:
            self._reply_seconds.setdefault(name, now - self._requested_at)
        for shard, digest in digests.items():
            self.signers[shard].add(name)
            if digest not in self._digests[shard]:
                self._digests[shard].add(digest)
                attempt.report.summaries += [summaries[shard]] if shard in summaries else []
                attempt.is_report_due |= len(self._digests[shard]) > 1
        self.check_stage()
        return True

    def discard_signer(self, name: str) -> None:
        for names in self.signers.values():
            names.discard(name)

    def check_stage(self) -> None:
        """Report once the sum can be checked, once every count is met, and after the last reply."""
        attempt = self._attempt
        least_count = attempt.spec.config.coding.max_liars + 1
        counts = attempt.signer_counts
        stage = 0
        if all(len(self.signers[s]) >= min(least_count, counts[s]) for s in attempt.own_shards):
            stage = 1 if any(counts[shard] for shard in attempt.own_shards) else 0
            if all(len(self.signers[shard]) >= count for shard, count in counts.items()):
                stage = 2 if any(counts.values()) else 0
                if all(attempt.finished[s].keys() <= self.signers[s] for s in counts):
                    stage = 3
        attempt.is_report_due |= stage > self._reported_stage and bool(attempt.report.attestations)
        self._reported_stage = stage

    def list_late_workers(self, shard_seconds: float, now: float) -> list[str]:
        """Return the workers that have computed a shard but not attested it in time."""
        attempt = self._attempt
        # A replacement must compute the shard, so a wait of half a shard is cheap.
        timeout = compute_timeout(attempt.latencies.attestation, REPLY_FACTOR) + shard_seconds / 2
        if now - self._requested_at <= timeout:
            return []
        late = {
            name: None
            for shard, copies in attempt.finished.items()
            for name, finished_at in copies.items()
            if name not in self.signers[shard] and now - finished_at > timeout
        }
        return list(late)
