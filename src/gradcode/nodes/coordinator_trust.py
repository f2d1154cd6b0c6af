"""Protects a node whose ca.pem is from before a replacement against the replaced key."""

import logging
from dataclasses import dataclass, field

from gradcode.common.hashing import Buffer
from gradcode.pki.credentials import CA_FILE, Credentials
from gradcode.pki.issuer import list_signed_serials
from gradcode.protocol.messages import Dismissal, Heartbeat, Message, RevocationList
from gradcode.transport.connection import Connection

logger = logging.getLogger(__name__)
Frame = tuple[str, Message, Buffer]  # With the coordinator's name.
MAX_HELD_MESSAGE_COUNT = 256  # Beyond it, the connection is replaced, which repeats the state.


@dataclass
class Peer:
    connection: Connection
    has_sent_list: bool = False
    is_trusted: bool = False
    held_messages: list[Message] = field(default_factory=list)


class CoordinatorTrust:
    """Trusts a connection once a majority of the coordinators, connected at the same time, have
    sent their revocation lists. One of those is current, if one key was replaced.
    """

    def __init__(self, credentials: Credentials) -> None:
        self._ca_file = (credentials.directory / CA_FILE).read_bytes()
        self._majority_count = len(credentials.cluster.coordinators) // 2 + 1
        self._revoked_serials: set[int] = set()
        self._peers: dict[str, Peer] = {}

    def filter_frame(
        self, connection: Connection, message: Message, payload: Buffer
    ) -> list[Frame]:
        """Return the frames, of any coordinator, that the node may handle now."""
        name = connection.peer.name
        if name not in self._peers or self._peers[name].connection is not connection:
            self._peers[name] = Peer(connection)
            self._close_revoked_connections()
        peer = self._peers[name]
        if connection.is_closed:
            return []
        if isinstance(message, RevocationList):
            self._revoked_serials |= list_signed_serials(message.ca_file, self._ca_file)
            peer.has_sent_list = True
            self._close_revoked_connections()
            return self._release_frames()
        if peer.is_trusted or isinstance(message, Dismissal):  # A denied node gets no list.
            return [(name, message, payload)]
        if len(peer.held_messages) >= MAX_HELD_MESSAGE_COUNT:
            connection.close()
        elif not (len(payload) or isinstance(message, Heartbeat)):  # A payload can be requested.
            peer.held_messages.append(message)
        return []

    def _close_revoked_connections(self) -> None:
        for name, peer in self._peers.items() if self._revoked_serials else ():
            connection = peer.connection
            if not connection.is_closed and connection.get_peer_serial() in self._revoked_serials:
                logger.warning("the server at the address of %s has a revoked key", name)
                connection.close()

    def _release_frames(self) -> list[Frame]:
        peers = {
            name: peer
            for name, peer in self._peers.items()
            if peer.has_sent_list and not peer.connection.is_closed
        }
        frames: list[Frame] = []
        for name, peer in peers.items() if len(peers) >= self._majority_count else ():
            frames += [(name, message, b"") for message in peer.held_messages]
            peer.is_trusted, peer.held_messages = True, []
        return frames
