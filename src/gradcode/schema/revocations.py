"""The grow-only set of revocation records that the authority and the coordinators each keep."""

from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from typing import Literal

from msgspec import Struct

from gradcode.schema.cluster import ClusterConfig

RecordKind = Literal[
    "revoked_name",
    "replaced_key",  # The name's keys of a generation below value are invalid.
    "withdrawn_token",
    # The other kinds keep a restored authority within the limits on enrollments.
    "enrolled_name",  # The value is a digest of its role, site and host, or 0 if they are unknown.
    "enrolled_host",  # The subject is a digest of a name and its IP address.
    "token_uses",
    "token_node",  # The subject is a digest of a token's id and a node that it has admitted.
    "address_exchange",  # See enrollment/address_names.py.
]
RECORDS_PER_MESSAGE = 256  # At most about 200 KiB.
_LEGACY_TOKEN_PREFIX, _LEGACY_HOST_PREFIX = "gradcode-token-", "gradcode-host-"
_LEGACY_WITHDRAWAL_VALUE = 2**62


class RevocationRecord(Struct, frozen=True, array_like=True):
    kind: RecordKind
    subject: str  # A name, a token's id or a digest.
    value: int = 0  # A record implies those of its kind and subject with a lower value.
    signature: bytes = b""
    certificate: bytes = b""  # Of the coordinator that signed, as DER. Empty if the authority did.


class RevocationSet:
    """Immutable. It has the record with the highest value for each kind and subject."""

    def __init__(self, records: Iterable[RevocationRecord] = ()) -> None:
        self._records: dict[tuple[RecordKind, str], RevocationRecord] = {}
        for record in records:
            if not self.implies_record(record):
                self._records[record.kind, record.subject] = record

    def __iter__(self) -> Iterator[RevocationRecord]:
        return iter(self._records.values())

    @property
    def record_count(self) -> int:
        return len(self._records)

    def has_record(self, kind: RecordKind, subject: str) -> bool:
        return (kind, subject) in self._records

    def implies_record(self, record: RevocationRecord) -> bool:
        own = self._records.get((record.kind, record.subject))
        return own is not None and own.value >= record.value

    def get_value(self, kind: RecordKind, subject: str) -> int:
        record = self._records.get((kind, subject))
        return record.value if record else 0

    def list_subjects(self, kind: RecordKind) -> list[str]:
        return [record.subject for record in self if record.kind == kind]

    def select_missing(self, records: Iterable[RevocationRecord]) -> list[RevocationRecord]:
        return [record for record in records if not self.implies_record(record)]

    def merge_records(self, records: Iterable[RevocationRecord]) -> "RevocationSet":
        """Return the union, which is this object if it implies all of records."""
        if not (missing := self.select_missing(records)):
            return self
        union = RevocationSet(missing)
        union._records = self._records | union._records
        return union

    @cached_property
    def key_generations(self) -> dict[str, int]:
        return {record.subject: record.value for record in self if record.kind == "replaced_key"}


class ClusterRevocations(Struct, frozen=True):
    """What one coordinator reports to the authority."""

    records: tuple[RevocationRecord, ...]
    ca_file: bytes  # Its revocation list has the certificates of replaced coordinators.
    cluster: ClusterConfig  # The coordinators' addresses after those replacements.
    founding_id: str = ""  # Replica.founding_id, read before records.


def convert_legacy_records(
    revoked_names: Iterable[str], generations: Mapping[str, int]
) -> list[RevocationRecord]:
    """Return unsigned records. Release 0.3.0 stored most kinds as the key generation of a name."""
    records = [RevocationRecord("revoked_name", name) for name in revoked_names]
    for name, value in generations.items():
        if (digest := name.removeprefix(_LEGACY_HOST_PREFIX)) != name:
            records.append(RevocationRecord("enrolled_host", digest))
        elif (token_id := name.removeprefix(_LEGACY_TOKEN_PREFIX)) == name:
            records.append(RevocationRecord("enrolled_name", name))
            records += [RevocationRecord("replaced_key", name, value)] if value else []
        elif value == _LEGACY_WITHDRAWAL_VALUE:
            records.append(RevocationRecord("withdrawn_token", token_id))
        else:
            records.append(RevocationRecord("token_uses", token_id, value))
    return records
