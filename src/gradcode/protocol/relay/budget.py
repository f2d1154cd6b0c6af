"""What a worker's relay has sent for each version, in all of its attempts."""

from dataclasses import dataclass, field

from gradcode.protocol.messages import MAX_UNSAVED_STEPS, Message, SumOrder, UpdateSlice

MAX_REPLY_FRACTION = 0.3  # Of the budget of a version.
# A repeated push beyond this fraction waits for the next plan, to leave room for the last one.
MAX_EARLY_PUSH_FRACTION = 0.55
REPORT_RESERVE_DIVISOR = 64  # Frames with a payload leave the budget over this for the others.


def get_payload_budget(byte_budget: int) -> int:
    return byte_budget - byte_budget // REPORT_RESERVE_DIVISOR


@dataclass
class VersionBudget:
    byte_budget: int = 0  # No limit.
    sent_bytes: int = 0
    reply_bytes: int = 0
    step_ids: set[bytes] = field(default_factory=set)
    has_reopened_slices: bool = False

    def has_room(self, size: int, has_payload: bool) -> bool:
        limit = get_payload_budget(self.byte_budget) if has_payload else self.byte_budget
        return not limit or self.sent_bytes + size <= limit

    def has_early_push_room(self, size: int) -> bool:
        """Each further epoch or attempt pushes the slices again, and only the last push counts."""
        is_repeated = self.has_reopened_slices or len(self.step_ids) > 1
        limit = MAX_EARLY_PUSH_FRACTION * self.byte_budget
        return not (is_repeated and limit) or self.sent_bytes + size <= limit

    def has_reply_room(self, size: int) -> bool:
        """Replies take neither the bytes that the orders need, nor the reserve for reports."""
        limit = MAX_REPLY_FRACTION * self.byte_budget
        return not limit or (self.reply_bytes + size <= limit and self.has_room(size, True))


class RelayBudget:
    def __init__(self) -> None:
        self.latest = VersionBudget()  # That of the last attempt's first order.
        self.unreported_bytes = 0  # Since the last Usage.
        self._versions: dict[int, VersionBudget] = {}

    def handle_order(self, order: SumOrder) -> None:
        budget = self._versions.setdefault(order.version, VersionBudget())
        budget.byte_budget = order.byte_budget
        if order.step_id not in budget.step_ids:
            budget.step_ids.add(order.step_id)
            self.latest = budget
            for version in [n for n in self._versions if n < order.version - MAX_UNSAVED_STEPS]:
                del self._versions[version]

    def select_budget(self, message: Message) -> VersionBudget:
        """Return the budget of the version of message. A frame without one has the latest."""
        if isinstance(message, UpdateSlice):
            return self._versions.get(message.version, self.latest)
        step_id = getattr(message, "step_id", None)
        return next((b for b in self._versions.values() if step_id in b.step_ids), self.latest)
