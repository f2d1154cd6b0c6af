"""A child relay's slices of the update, which its root forwards in place of their owner.

The root is not trusted, so a slice is pushed only if the owner has announced its digest.
"""

from collections import OrderedDict
from collections.abc import Callable

from gradcode.common.hashing import Buffer, compute_short_digest
from gradcode.protocol.messages import (
    MAX_UNSAVED_STEPS,
    Blob,
    BlobRequest,
    Message,
    UpdateOffer,
    UpdateSlice,
)

MAX_UNANNOUNCED_COUNT = 4  # Of the slices that have overtaken their offers.


class ForwardedSlices:
    def __init__(
        self,
        send: Callable[[str, Message], None],
        push_update: Callable[[UpdateSlice, Buffer], None],
    ) -> None:
        self._send, self._push_update = send, push_update
        self._offers: dict[str, tuple[str, UpdateOffer]] = {}  # By digest, with their owners.
        self._unannounced: OrderedDict[str, Buffer] = OrderedDict()  # By digest.
        self._planned_version = 0

    def handle_offer(self, owner: str, offer: UpdateOffer) -> None:
        self._offers[offer.digest] = owner, offer
        if (payload := self._unannounced.pop(offer.digest, None)) is not None:
            self._push_slice(offer.digest, payload)
        elif offer.version < self._planned_version:
            self._send(owner, BlobRequest((offer.digest,)))

    def handle_root_slice(self, payload: Buffer) -> None:
        if (digest := compute_short_digest(payload).hex()) in self._offers:
            self._push_slice(digest, payload)
            return
        self._unannounced[digest] = payload
        if len(self._unannounced) > MAX_UNANNOUNCED_COUNT:
            self._unannounced.popitem(last=False)

    def handle_coordinator_blob(self, header: Blob, payload: Buffer) -> None:
        if header.found and header.digest in self._offers:
            self._push_slice(header.digest, payload)

    def handle_plan(self, version: int) -> None:
        """The workers now wait for the earlier updates, so their owners send what is missing."""
        self._planned_version = version
        for digest, (owner, offer) in list(self._offers.items()):
            if abs(offer.version - version) >= MAX_UNSAVED_STEPS:
                del self._offers[digest]
            elif offer.version == version - 1:
                self._send(owner, BlobRequest((digest,)))

    def _push_slice(self, digest: str, payload: Buffer) -> None:
        _, offer = self._offers.pop(digest)
        self._push_update(UpdateSlice(offer.version, offer.sites), payload)
