"""Decides whether the operator API serves a request, by the current state of the log."""

import asyncio

from aiohttp import web
from aiohttp.typedefs import Handler

from gradcode.jobs.control_entry import load_denials
from gradcode.jobs.reader import HistoryError, decode_entry
from gradcode.nodes.coordinator.denials import UNMERGED
from gradcode.nodes.coordinator.revocations import CoordinatorRevocations
from gradcode.pki.credentials import Identity, get_peer_identity
from gradcode.schema.ledger import LEADER_HEADER, RESERVE_RELEASE_PATH
from gradcode.schema.position import POSITION_HEADER, decode_position
from gradcode.schema.records import CONTROL_STREAM, ControlState
from gradcode.storage.entry import Entry, Unavailable
from gradcode.storage.replica import Replica

BODY_TIMEOUT_SECONDS = 600.0
PING_PATH = "/v1/ping"
PING_TIMEOUT_SECONDS = 1.0  # Below the timeout of the client's probe.


def get_request_identity(request: web.Request) -> Identity:
    if (ssl_object := request.get_extra_info("ssl_object")) is None:
        raise web.HTTPForbidden(text="the connection is closed")
    return get_peer_identity(ssl_object)


class Authorizer:
    def __init__(self, replica: Replica, revocations: CoordinatorRevocations) -> None:
        self._replica, self._revocations = replica, revocations
        self._decoded: tuple[Entry | None, ControlState] = (None, ControlState())

    def find_denial(self, peer: Identity) -> str | None:
        """Judge by the local log. It may be stale, so only a denial is final."""
        head = self._replica.get_local_head(CONTROL_STREAM) if self._replica.is_ready else None
        error = self._find_error(peer, self._decode_control(head))
        return error.text if isinstance(error, web.HTTPForbidden) else None

    @web.middleware
    async def serve_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Authorize a write once its body has arrived, and a read once it has its result.

        A handler that streams its result must call check_request before it starts.
        """
        if denial := self.find_denial(get_request_identity(request)):
            raise web.HTTPForbidden(text=denial)
        if request.path == RESERVE_RELEASE_PATH:  # A quorum may need the space that it frees.
            return await handler(request)
        if not self._replica.is_ready:
            raise web.HTTPServiceUnavailable(text=self._replica.state)
        if request.method == "POST":
            await asyncio.wait_for(request.read(), BODY_TIMEOUT_SECONDS)
            await self.check_request(request)
            return await handler(request)
        try:
            response = await handler(request)
        except (web.HTTPMisdirectedRequest, web.HTTPServiceUnavailable):
            raise
        except web.HTTPException:
            await self.check_request(request)
            raise
        if not response.prepared:
            await self.check_request(request)
        return response

    async def check_request(self, request: web.Request) -> None:
        """Raise an HTTP error unless a linearizable read shows that the operator is valid.

        The log must also have the entries that the operator has seen earlier.
        """
        peer = get_request_identity(request)
        try:
            async with asyncio.timeout(PING_TIMEOUT_SECONDS if request.path == PING_PATH else None):
                control = self._decode_control(await self._replica.read_head(CONTROL_STREAM))
                control = await load_denials(self._replica, control)
        except (Unavailable, HistoryError, TimeoutError) as error:
            text = f"cannot read the revocations: {str(error) or 'no quorum'}"
            raise web.HTTPServiceUnavailable(text=text, headers={LEADER_HEADER: ""}) from error
        if (refusal := self._find_error(peer, control)) is not None:
            raise refusal
        if position := decode_position(request.headers.get(POSITION_HEADER, "")):
            try:
                await self._replica.check_position(position)
            except (Unavailable, OSError) as error:
                raise web.HTTPServiceUnavailable(text=str(error)) from error

    def _find_error(self, peer: Identity, control: ControlState) -> web.HTTPError | None:
        if peer.role != "operator":
            return web.HTTPForbidden(text=f"{peer.name} has the role {peer.role}, not operator")
        if (denial := self._revocations.find_denial(peer, control)) is None:
            return None
        if denial is UNMERGED:
            return web.HTTPPreconditionRequired(text=denial.reason)
        return web.HTTPForbidden(text=f"the credentials of {peer.name} are {denial.reason}")

    def _decode_control(self, head: Entry | None) -> ControlState:
        if head != self._decoded[0]:
            self._decoded = head, decode_entry(head, ControlState) if head else ControlState()
        return self._decoded[1]
