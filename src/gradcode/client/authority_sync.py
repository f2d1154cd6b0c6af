"""Merges the revocations of the authority and of the cluster, so that no restore lifts one."""

from collections.abc import Iterable

import msgspec

from gradcode.client.base import BaseClient
from gradcode.errors import GradcodeError
from gradcode.pki.authority import Authority
from gradcode.schema.revocations import ClusterRevocations, RevocationRecord, RevocationSet

RECORDS_PATH = "/v1/revocation-records"
RECORDS_PER_REQUEST = 10_000  # At most about 8 MiB.


class AuthorityClient(BaseClient):
    """A client with the authority's own credentials, which cannot be revoked."""

    def __init__(self, authority: Authority, timeout: float = 30.0) -> None:
        super().__init__(authority.prepare_client_credentials(), timeout)
        self._authority = authority

    def _find_authority(self) -> Authority:
        return self._authority

    def _handle_first_reply(self) -> None:
        """The callers of this class merge explicitly."""

    def _supply_revocations(self) -> bool:
        self.merge_revocations()
        return True

    def fetch_revocations(self) -> ClusterRevocations:
        """Add what the cluster knows to the authority, and return it.

        Any coordinator answers, because the leader may have moved since a restored backup.
        """
        try:
            reply = self._retry(
                lambda source: self._require_running(source).send_request("GET", RECORDS_PATH)
            )
        except KeyError as error:
            raise GradcodeError("a coordinator runs an earlier release; upgrade it") from error
        revocations = msgspec.msgpack.decode(reply, type=ClusterRevocations)
        self._authority.merge_revocations(revocations)
        return revocations

    def merge_revocations(self) -> None:
        """Give both sides the union. A cluster that waits for the authority then serves again."""
        self._authority.update_records()  # Even if the cluster is unreachable.
        revocations = self.fetch_revocations()
        missing = RevocationSet(revocations.records).select_missing(self._authority.read_records())
        for start in range(0, len(missing) or 1, RECORDS_PER_REQUEST):
            is_last = (stop := start + RECORDS_PER_REQUEST) >= len(missing)
            query = f"?founding={revocations.founding_id}" if is_last else ""
            self._send_write(RECORDS_PATH + query, msgspec.msgpack.encode(missing[start:stop]))

    def store_records(self, records: Iterable[RevocationRecord]) -> None:
        """Sign records and store them in the cluster only."""
        signed_records = self._authority.sign_records(records)
        self._send_write(RECORDS_PATH, msgspec.msgpack.encode(signed_records))

    def replace_key(self, name: str, generation: int) -> None:
        """Refuse the certificates of name whose key generation is below generation."""
        self.store_records([RevocationRecord("replaced_key", name, generation)])
