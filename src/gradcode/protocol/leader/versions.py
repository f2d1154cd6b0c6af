"""What the attempts at one version have learned and cost, and the record that results."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field

import msgspec

from gradcode.coding import get_message_size
from gradcode.protocol.environment import LeaderEnvironment
from gradcode.protocol.leader.step import Step
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX
from gradcode.protocol.parts import estimate_message_size, has_packed_parts
from gradcode.schema.records import StepMetrics, VersionRecord
from gradcode.schema.task import FloatArray

SCALE_NOTE_KEY = "scales-1"  # The suffix is the format.
MAX_STORED_INTEGER = 2**63 - 1  # A false report must not make a record unencodable.


class ScaleSearch(msgspec.Struct, frozen=True):
    """The scales after the overflows and refinements so far. A new leader continues from them."""

    job_id: str
    parent_id: str
    scales: bytes
    refinement_count: int


class ScaleSearchNote:
    """Losing a write only costs time: every leader would find the same scales again."""

    def __init__(
        self, environment: LeaderEnvironment, job_id: str, notes: Mapping[str, bytes]
    ) -> None:
        self._environment, self._job_id = environment, job_id
        data = notes.get(SCALE_NOTE_KEY)
        search = msgspec.msgpack.decode(data, type=ScaleSearch) if data else None
        self._search = search if search and search.job_id == job_id else None

    def find_search(self, parent_id: str) -> ScaleSearch | None:
        return self._search if self._search and self._search.parent_id == parent_id else None

    def count_refinements(self, parent_id: str) -> int:
        search = self.find_search(parent_id)
        return search.refinement_count if search else 0

    def set_scales(self, parent_id: str, scales: FloatArray, is_refinement: bool) -> None:
        count = self.count_refinements(parent_id) + is_refinement
        self._search = ScaleSearch(self._job_id, parent_id, scales.tobytes(), count)
        note = msgspec.msgpack.encode(self._search)
        self._environment.save_note(SCALE_NOTE_KEY, note, lambda: None)


@dataclass
class VersionHistory:
    refused_count: int = 0
    stalled_count: int = 0  # Of the refusals, those for lack of progress.
    attempt_count: int = 0
    worker_bytes: Counter[str] = field(default_factory=Counter)  # Of all attempts.
    relay_bytes: Counter[str] = field(default_factory=Counter)  # Without each relay's last attempt.
    event_counts: Counter[str] = field(default_factory=Counter)

    def add_attempt(self, step: Step) -> None:
        self.attempt_count += 1
        self.worker_bytes = step.attempt.earlier_bytes + Counter(count_worker_bytes(step))
        for name, size in step.spent_bytes.items():
            self.worker_bytes[name] = size
        self.relay_bytes = step.attempt.earlier_relay_bytes
        self.event_counts += step.attempt.event_counts


def count_worker_bytes(step: Step) -> dict[str, int]:
    """Return what each worker has counted, or else an estimate of what it was ordered to send."""
    attempt, reported = step.attempt, step.verifier.reported_bytes
    spec, layout, ordered = attempt.spec, attempt.job.layout, step.senders.ordered_bytes
    sizes, message_size = dict(ordered), step.senders.message_size
    unpacked_size = get_message_size(layout.padded_length, spec.code.stripe_count, spec.code.prime)
    for bundle, upload in step.senders.uploads.items() if has_packed_parts(spec) else ():
        # An order does not tell the packed size. The other senders or the leader's own shards do.
        names = upload.senders.keys() | upload.former_senders
        if names <= reported.keys():
            continue
        context, recomputer = attempt.plan.context, attempt.services.recomputer
        if ratios := [reported[n] / ordered[n] for n in names if n in reported and ordered[n]]:
            ratio = max(ratios)
        elif (shards := recomputer.find_shards(context, bundle.shards)) is not None:
            ratio = 1 + (estimate_message_size(spec, layout, shards) - unpacked_size) / message_size
        else:
            continue
        for name in names:
            earlier_size = attempt.earlier_bytes[name] * attempt.shares_budget
            free_size = max(spec.part_byte_budget - earlier_size, 0)
            sizes[name] = min(round(ratio * ordered[name]), free_size)
    return sizes | reported


def create_record(step: Step, history: VersionHistory, term: int) -> VersionRecord:
    attempt, candidate, match = step.attempt, step.candidate, step.match
    assert candidate and match and step.model_digest
    history.add_attempt(step)
    sizes = history.worker_bytes
    history.event_counts["trusted_shards"] = len(step.verifier.recomputed)
    bits_per_byte = 8 / attempt.spec.inputs.parameter_count
    sender_sizes = [sizes[name] for name, size in step.senders.ordered_bytes.items() if size]
    relay_sizes = history.relay_bytes.copy()
    for name in step.routes.list_relays() & attempt.fleet.relays.keys():
        relay_sizes[name] += attempt.fleet.relays[name].step_bytes
    machine_sizes = [size + relay_sizes[name + HOSTED_RELAY_SUFFIX] for name, size in sizes.items()]
    phase_seconds, phase_start = {}, attempt.started_at
    for phase, ended_at in step.milestones.items():
        phase_seconds[phase] = max(ended_at - phase_start, 0.0)
        phase_start += phase_seconds[phase]
    ingress_bytes, egress_bytes = attempt.environment.take_traffic()
    joining_bytes, attempt.fleet.joining_bytes = attempt.fleet.joining_bytes, 0
    numerics = attempt.job.numerics
    metrics = StepMetrics(
        saved_at=attempt.environment.get_unix_time(),
        loss=match.claims.loss * numerics.metadata_format.compute_gradient_factor(match.metadata),
        refused_count=history.refused_count,
        worker_count=len(attempt.members),
        bits_mean=bits_per_byte * sum(sender_sizes) / max(len(sender_sizes), 1),
        bits_max=bits_per_byte * max(sizes.values(), default=0),
        ingress_bytes=ingress_bytes,
        egress_bytes=egress_bytes,
        phase_seconds=phase_seconds,
        event_counts=dict(+history.event_counts),
        machine_bits_max=bits_per_byte * max(machine_sizes, default=0),
        joining_bytes=min(joining_bytes, MAX_STORED_INTEGER),
    )
    bounds = numerics.compute_error_bounds(attempt.scales)
    bound = numerics.combine_segment_errors(bounds, match.metadata)
    return VersionRecord(
        step.version, term, step.model_digest, candidate.weights_id, bound, metrics
    )
