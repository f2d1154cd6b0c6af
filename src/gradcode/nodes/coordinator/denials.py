"""The one rule by which a coordinator refuses an API request, a session or a blob."""

from typing import Literal, NamedTuple

from gradcode.pki.credentials import AUTHORITY_NAME, Identity
from gradcode.protocol.messages import HOSTED_RELAY_SUFFIX
from gradcode.schema.records import ControlState
from gradcode.schema.revocations import RevocationSet


class Denial(NamedTuple):
    kind: Literal["unmerged", "excluded", "revoked", "replaced"]
    reason: str


# The only denial that ends by itself, so the peer waits.
UNMERGED = Denial(
    "unmerged",
    "a start on empty or restored disks, or with --accept-data-loss, may have lost revocations; "
    "to restore them, run `gradcode status DIR` with the directory that holds authority/",
)


def list_aliases(name: str) -> tuple[str, str]:
    """Return the names that share the credentials of name: a worker's and its relay's."""
    worker_name = name.removesuffix(HOSTED_RELAY_SUFFIX)
    return worker_name, worker_name + HOSTED_RELAY_SUFFIX


def find_denial(
    peer: Identity, control: ControlState, records: RevocationSet, is_complete: bool
) -> Denial | None:
    """is_complete is false while the authority may have records that the cluster lacks."""
    if peer.role == "coordinator" or peer.name == AUTHORITY_NAME:
        return None  # The TLS handshake refuses a replaced coordinator.
    if not is_complete:  # First, because this answer makes a client beside the authority merge.
        return UNMERGED
    aliases = list_aliases(peer.name)
    for alias in aliases if peer.role != "operator" else ():
        if exclusion := control.exclusions.get(alias):
            subject = "it" if alias == peer.name else alias
            return Denial("excluded", f"{exclusion.state}: {subject} {exclusion.reason}")
    if any(name in control.revoked or records.has_record("revoked_name", name) for name in aliases):
        return Denial("revoked", "revoked")
    if peer.key_generation < records.get_value("replaced_key", aliases[0]):
        return Denial("replaced", "replaced: its name was enrolled again with another key")
    return None
