"""Selects the gradient metadata with which the owners optimize, before it is verified."""

from collections.abc import Mapping, Sequence

from gradcode.schema.gradient_metadata import MetadataFormat
from gradcode.verification.summary import get_checksum_metadata


class MetadataSelector:
    def __init__(self, metadata_format: MetadataFormat) -> None:
        self._format = metadata_format
        self._verified: dict[int, bytes] = {}  # By shard.
        self._shard_metadata: dict[int, bytes] = {}
        self._step_metadata: bytes | None = None  # The sum of _shard_metadata.

    def record_verified(self, checksums: Sequence[bytes]) -> None:
        self._verified = dict(enumerate(map(get_checksum_metadata, checksums)))

    def select_metadata(
        self, majority_checksums: Sequence[bytes | None], supplied: Mapping[int, bytes]
    ) -> bytes | None:
        """Return the step's metadata, or None while that of some shard is unknown.

        A verified summary overrides a shard that the leader has supplied, and both the majority.
        """
        reported = {
            shard: get_checksum_metadata(checksum)
            for shard, checksum in enumerate(majority_checksums)
            if checksum is not None
        }
        selected = {**reported, **supplied, **self._verified}
        if len(selected) == len(majority_checksums) and selected != self._shard_metadata:
            self._shard_metadata = selected
            self._step_metadata = self._format.add_metadata(selected.values())
        return self._step_metadata
