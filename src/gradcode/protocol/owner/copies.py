"""Downloads the totals of other owners' slices from the relays that have added them.

A coordinator requests them once its own slices have left, so they use its link while the workers
compute, and do not delay a term (journal/design/deferred-copies.md).
"""

from dataclasses import dataclass

from gradcode.protocol.environment import Environment
from gradcode.protocol.health.lateness import RollingMedian
from gradcode.protocol.messages import CopyOffer, CopyRequest, Total

# The requested bytes that have not arrived. The small window fills the wait for a late term.
WINDOW_BYTES, BACKGROUND_WINDOW_BYTES = 24 << 20, 2 << 20
# A copy's timeout is TIMEOUT_FACTOR times the median duration, plus MIN_TIMEOUT_SECONDS.
TIMEOUT_FACTOR, MIN_TIMEOUT_SECONDS, MAX_TIMEOUT_SECONDS = 3, 0.1, 3.0
INITIAL_COPY_SECONDS, DURATION_SAMPLE_COUNT = 0.2, 64


@dataclass
class Download:
    offer: CopyOffer
    owner: str
    requested_at: float | None = None
    has_arrived: bool = False
    is_requested_from_owner: bool = False


def _rank_download(item: Download) -> tuple[bool, int]:
    return item.requested_at is None, item.offer.slice_index


def create_duration_median() -> RollingMedian:
    return RollingMedian(DURATION_SAMPLE_COUNT, INITIAL_COPY_SECONDS)


class CopyDownloads:
    """Those of one step. durations is shared by all steps."""

    def __init__(self, environment: Environment, durations: RollingMedian) -> None:
        self._environment, self._durations = environment, durations
        self._downloads: dict[int, Download] = {}  # By slice, until its total is held.

    def add_offer(self, owner: str, offer: CopyOffer) -> None:
        self._downloads.setdefault(offer.slice_index, Download(offer, owner))

    def remove_slice(self, index: int) -> None:
        self._downloads.pop(index, None)

    def record_arrival(self, index: int, relay: str) -> bytes | None:
        """Return the digest that the copy must have, or None if it was not requested."""
        item = self._downloads.get(index)
        if not item or item.requested_at is None or item.has_arrived or relay != item.offer.relay:
            return None
        item.has_arrived = True
        self._durations.add_sample(self._environment.get_time() - item.requested_at)
        return item.offer.digest

    def request_from_owner(self, index: int) -> None:
        """Replace a copy that is late or wrong."""
        if (item := self._downloads.get(index)) and not item.is_requested_from_owner:
            item.is_requested_from_owner = True
            self._environment.send(item.owner, Total(item.offer.step_id, index, item.offer.epoch))

    def send_requests(self, has_unfinished_slices: bool) -> None:
        """has_unfinished_slices says that this coordinator still awaits terms of the step."""
        now = self._environment.get_time()
        timeout = TIMEOUT_FACTOR * self._durations.seconds + MIN_TIMEOUT_SECONDS
        free_bytes = BACKGROUND_WINDOW_BYTES if has_unfinished_slices else WINDOW_BYTES
        # The requested ones come first. In the order of the slices, blobs complete one by one.
        for item in sorted(self._downloads.values(), key=_rank_download):
            if item.has_arrived or item.is_requested_from_owner:
                continue
            offer, index = item.offer, item.offer.slice_index
            if item.requested_at is None:
                if free_bytes <= 0:
                    return
                item.requested_at = now
                self._environment.send(offer.relay, CopyRequest(offer.step_id, index, offer.epoch))
            elif now > item.requested_at + min(timeout, MAX_TIMEOUT_SECONDS):
                self.request_from_owner(index)
            free_bytes -= offer.size
