"""The HTTPS service that exchanges a token and a public key for a certificate."""

import asyncio
import logging
import ssl

import msgspec
from aiohttp import web

from gradcode.client import Client
from gradcode.client.submission import READY_STATES
from gradcode.enrollment.issuer import read_grant, read_public_files, redeem_token
from gradcode.enrollment.messages import (
    ENROLL_PATH,
    PUBLIC_FILES_PATH,
    SERVER_NAME,
    EnrollmentRequest,
)
from gradcode.errors import GradcodeError, InputError
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials

logger = logging.getLogger(__name__)
MAX_REQUEST_SIZE = 1024


class EnrollmentServer:
    def __init__(self, authority: Authority, client: Client) -> None:
        self._authority = authority
        self._client = client

    def create_ssl_context(self) -> ssl.SSLContext:
        directory = self._authority.directory / SERVER_NAME
        # Of the roles whose certificates authenticate a server, relay has the fewest rights.
        self._authority.enroll(SERVER_NAME, "relay", "none", SERVER_NAME, directory)
        context = Credentials.load(directory).create_server_context()
        context.verify_mode = ssl.CERT_OPTIONAL  # The token authenticates a new machine.
        return context

    def create_application(self) -> web.Application:
        application = web.Application(client_max_size=MAX_REQUEST_SIZE)
        application.router.add_post(ENROLL_PATH, self._enroll_machine)
        application.router.add_get(PUBLIC_FILES_PATH, self._get_public_files)
        return application

    async def _get_public_files(self, request: web.Request) -> web.Response:
        if not request.get_extra_info("peercert"):
            raise web.HTTPForbidden(text="a certificate of the cluster is required")
        return web.json_response(msgspec.to_builtins(read_public_files(self._authority)))

    async def _enroll_machine(self, request: web.Request) -> web.Response:
        address = request.remote or ""
        try:
            message = msgspec.json.decode(await request.read(), type=EnrollmentRequest)
            read_grant(self._authority, message.secret)  # Before loading the cluster.
            ledger = await asyncio.to_thread(self._client.get_ledger)
            barred_names = {*ledger.revoked, *(exclusion.name for exclusion in ledger.exclusions)}
            status = await asyncio.to_thread(self._client.get_status)
            connected = {node.name for node in status.nodes if node.state in READY_STATES}
            response = redeem_token(self._authority, message, address, barred_names, connected)
        except (InputError, ValueError) as error:
            logger.warning("refused an enrollment: %s", error, extra={"address": address})
            raise web.HTTPForbidden(text=str(error)) from error
        except GradcodeError as error:  # Without the exclusions, nobody is admitted.
            logger.warning("cannot read the exclusions: %s", error, extra={"address": address})
            raise web.HTTPServiceUnavailable(text="the cluster is unavailable") from error
        logger.info("enrolled a machine", extra={"address": address})
        return web.Response(body=msgspec.json.encode(response), content_type="application/json")
