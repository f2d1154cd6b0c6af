"""Merges the revocations of the authority and of the cluster, so that no restore lifts one."""

import msgspec

from gradcode.client.client import Client
from gradcode.errors import GradcodeError
from gradcode.pki.authority import Authority
from gradcode.schema.ledger import Revocations


class AuthorityClient(Client):
    """A client with the authority's own credentials, which cannot be revoked."""

    def __init__(self, authority: Authority, timeout: float = 30.0) -> None:
        super().__init__(authority.prepare_client_credentials(), timeout)
        self._authority = authority

    def _find_authority(self) -> Authority:
        return self._authority

    def merge_revocations(self) -> Revocations:
        """Return those of the cluster."""
        # Any coordinator answers this, and the leader may have moved since a restored backup.
        try:
            reply = self._retry(
                lambda source: self._require_running(source).send_request("GET", "/v1/replacements")
            )
        except KeyError as error:
            raise GradcodeError("a coordinator runs an earlier release; upgrade it") from error
        self._authority.merge_revocations(msgspec.msgpack.decode(reply, type=Revocations))
        body = msgspec.msgpack.encode(self._authority.read_revocations())
        reply = self._send_write("/v1/revocations", body)
        revocations = msgspec.msgpack.decode(reply, type=Revocations)
        self._authority.merge_revocations(revocations)
        return revocations
