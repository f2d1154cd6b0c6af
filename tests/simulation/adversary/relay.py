"""A colluding relay: the real state machine, with its inputs and outputs rewritten."""

from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from gradcode.common.hashing import Buffer, derive_seed
from gradcode.compression.packing import pack_integers, unpack_integers
from gradcode.protocol.manifests import list_slices
from gradcode.protocol.messages import (
    LEADER,
    Accusation,
    Backlog,
    Blob,
    CopyRequest,
    Message,
    Part,
    SignedPart,
    Term,
    UpdateSlice,
)
from gradcode.protocol.relay.core import RelayCore
from gradcode.protocol.relay.sums import digest_part
from simulation.adversary.coalition import Coalition, Plot
from simulation.coordinator import COORDINATOR_NAMES
from simulation.nodes import RelayProcess


def corrupt_relay(core: RelayCore, coalition: Coalition) -> RelayCore:
    core.__class__, core.coalition, core.victims = ColludingRelay, coalition, defaultdict(set)
    return core


class ColludingRelay(RelayCore):
    environment: RelayProcess
    coalition: Coalition
    victims: defaultdict[tuple, set[str]]  # By step_id and bundle.
    is_sending_copy = False

    def send_copy(self, coordinator: str, request: CopyRequest) -> None:
        self.is_sending_copy = True
        super().send_copy(coordinator, request)
        self.is_sending_copy = False

    def handle_frame(self, sender: str, header: Part | Term, payload: Buffer) -> None:
        fault, is_honest = (
            self._get_fault(header.step_id),
            sender not in self.coalition.worker_names,
        )
        is_dropped = fault == "drop_all"
        if fault == "drop_honest":
            is_dropped = is_honest and ord(sender[-1]) % 2 == 1
        elif fault == "drop_two" and isinstance(header, Part):
            victims = self.victims[header.step_id, header.bundle]
            if is_honest and len(victims) < 2:
                victims.add(sender)
            is_dropped = sender in victims
        if not is_dropped:
            super().handle_frame(sender, header, payload)

    def send_frame(self, destination: str, message: Message, payload: Buffer = b"") -> None:
        step_id = getattr(message, "step_id", None) or next(reversed(self.steps), b"")
        fault = self._get_fault(step_id)
        match message:
            case Term():
                self._send_term(destination, message, payload)
                return
            case Backlog() if fault == "false_backlog":
                message = replace(message, senders_by_bundle=self._list_colluders(step_id))
            case Accusation() if message.traced_lane is not None:
                policy = self.coalition.get_plot(step_id).tactic.trace
                if policy == "withheld" and self.coalition.is_withholding:
                    return
                if policy.startswith("blame"):
                    entries = self._list_entries(step_id, is_signed=policy == "blame")
                    message = replace(message, entries=entries)
            case UpdateSlice() | Blob() if fault == "withheld_updates":
                return
            case UpdateSlice() | Blob() if fault == "corrupt_updates":
                payload = bytes(len(payload))
        self.environment.send(destination, message, payload)

    def _get_fault(self, step_id: bytes) -> str:
        coalition = self.coalition
        if not coalition.is_withholding or step_id not in coalition.simulation.history.plans:
            return ""
        return coalition.get_plot(step_id).tactic.relay_fault

    def _send_term(self, destination: str, header: Term, payload: Buffer) -> None:
        coalition, fault = self.coalition, self._get_fault(header.step_id)
        plot = coalition.get_plot(header.step_id)
        is_to_root = destination not in (LEADER, *COORDINATOR_NAMES)
        role = "sum" if len(header.lanes) > 1 else "input" * is_to_root
        if header.epoch and not self._is_forger(plot):
            role = "reopened"
        is_withheld = coalition.is_withholding and role and role == plot.tactic.withheld_merge
        if fault.endswith("parity"):
            entries = self._list_entries(header.step_id, is_signed=fault == "false_parity")
            self.environment.send(LEADER, Accusation(header.step_id, entries))
        is_copy, copies = self.is_sending_copy, plot.tactic.copies
        is_withheld = is_withheld or (is_copy and copies == "withheld" and coalition.is_withholding)
        if copies != ("true" if is_copy else "forged") and self._is_forger(plot):
            payload = self._forge_term(plot, header, payload)
        if not is_withheld and fault not in ("withheld_terms", "false_backlog"):
            self.environment.send(destination, header, payload)

    def _is_forger(self, plot: Plot) -> bool:
        seed = derive_seed(self.spec.config.seed, self.environment.name)
        return not plot.tactic.has_few_forging_relays or seed % 3 == 0

    def _forge_term(self, plot: Plot, header: Term, payload: Buffer) -> Buffer:
        coalition, layout, carrier = self.coalition, self.layout, plot.tactic.carrier
        if not plot.lanes or plot.plan.context.parent_id not in coalition.simulation.weights:
            return payload
        segments = list_slices(plot.plan.slice_bounds)[header.slice_index]
        values = unpack_integers(payload, layout.get_length(segments))
        lanes = header.lanes[:1] if carrier == "relay" else header.lanes
        shards = [n for lane in lanes for bundle in plot.lanes[lane].bundles for n in bundle.shards]
        is_carrier = len(lanes) > 1 if carrier == "root" else carrier in ("relay", "both")
        if (collision := coalition.create_collision(plot, len(values))).any():
            return pack_integers(values + collision)
        if not is_carrier or not (plot.shard in shards or plot.tactic.has_few_forging_relays):
            return payload
        if carrier == "both":  # Some of the parts may be forged already.
            values = np.zeros_like(values)
            for shard in shards:
                vector = coalition.get_plausible_shard(plot, shard).quantized.values
                values += layout.gather_segments(vector, segments)
        return pack_integers(
            values + layout.gather_segments(coalition.create_error(plot), segments)
        )

    def _list_colluders(self, step_id: bytes) -> dict[int, dict[str, int]]:
        """Return a backlog of two bundles that has only the colluders' parts."""
        step, names = self.steps[step_id], self.coalition.worker_names
        parts = [p for item in step.sums.values() for p in item.parts.values() if p.sender in names]
        return {
            bundle[0]: {p.sender: p.header.point for p in parts if p.header.bundle == bundle}
            for bundle in list(step.lanes)[:2]
        }

    def _list_entries(self, step_id: bytes, is_signed: bool) -> tuple[tuple[SignedPart, ...], ...]:
        """Return the parts that it has decoded of each bundle."""
        sums = self.steps[step_id].sums.values() if step_id in self.steps else ()
        by_bundle = {b: parts for item in sums for b, parts in item.adder.used_parts.items()}
        return tuple(
            tuple(digest_part(part if is_signed else part._replace(payload=b"")) for part in parts)
            for parts in by_bundle.values()
        )
