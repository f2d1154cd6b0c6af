"""The HTTPS service that exchanges a token and a public key for a certificate."""

import asyncio
import logging
import math
import ssl
import time
from collections import defaultdict
from contextlib import suppress

import msgspec
from aiohttp import web
from cryptography import x509

from gradcode.client.authority_sync import AuthorityClient
from gradcode.client.submission import READY_STATES
from gradcode.enrollment.address_names import list_exchange_records
from gradcode.enrollment.issuer import (
    Grant,
    list_usage_records,
    read_grant,
    read_public_files,
    redeem_token,
)
from gradcode.enrollment.messages import (
    ENROLL_PATH,
    PUBLIC_FILES_PATH,
    SERVER_NAME,
    EnrollmentRequest,
    EnrollmentResponse,
)
from gradcode.errors import GradcodeError, InputError
from gradcode.pki.authority import MERGE_LOCK_DIRECTORY, Authority
from gradcode.pki.credentials import Credentials, get_peer_identity, parse_identity
from gradcode.pki.files import create_private_directory, lock_directory
from gradcode.transport.http import serve_http
from gradcode.transport.quotas import RateLimit

logger = logging.getLogger(__name__)
MAX_REQUEST_SIZE = 1024
CLUSTER_TIMEOUT_SECONDS = 10.0
MERGE_INTERVAL_SECONDS = 5.0
MIN_READ_INTERVAL_SECONDS = 0.5  # The requests that arrive meanwhile share one read of the cluster.
# Each new key of a name is a write to the cluster's log: a burst of 10, and then one a minute.
REPLACEMENT_COST_SECONDS, REPLACEMENT_BURST_SECONDS = 60.0, 540.0


class EnrollmentServer:
    def __init__(self, authority: Authority, address: tuple[str, int]) -> None:
        self._address = address
        self._authority = authority
        self._client = AuthorityClient(authority, CLUSTER_TIMEOUT_SECONDS)
        self._lock = asyncio.Lock()
        self._read_at = -math.inf  # When the read of these two sets began.
        self._barred_names: set[str] = set()
        self._connected_names: set[str] = set()
        self._source_addresses: dict[str, str] = {}  # Of each name's last request for the files.
        self._replacements: defaultdict[str, RateLimit] = defaultdict(
            lambda: RateLimit(REPLACEMENT_BURST_SECONDS)
        )

    async def run(self) -> None:
        create_private_directory(lock_path := self._authority.directory / MERGE_LOCK_DIRECTORY)
        async with serve_http(
            self._create_application(), self._address, self._create_ssl_context()
        ):
            with lock_directory(lock_path, is_shared=True):
                await self._merge_repeatedly()

    async def _merge_repeatedly(self) -> None:
        client = AuthorityClient(self._authority, timeout=0)
        while True:
            async with self._lock:
                with suppress(GradcodeError, OSError):  # Each enrollment reports the cause.
                    await asyncio.to_thread(client.merge_revocations)
            await asyncio.sleep(MERGE_INTERVAL_SECONDS)

    def _create_ssl_context(self) -> ssl.SSLContext:
        directory = self._authority.directory / SERVER_NAME
        # Of the roles whose certificates authenticate a server, relay has the fewest rights.
        self._authority.enroll(SERVER_NAME, "relay", "none", SERVER_NAME, directory)
        context = Credentials.load(directory).create_server_context()
        context.verify_mode = ssl.CERT_OPTIONAL  # The token authenticates a new machine.
        return context

    def _create_application(self) -> web.Application:
        application = web.Application(client_max_size=MAX_REQUEST_SIZE)
        application.router.add_post(ENROLL_PATH, self._enroll_machine)
        application.router.add_get(PUBLIC_FILES_PATH, self._get_public_files)
        return application

    async def _get_public_files(self, request: web.Request) -> web.Response:
        if not request.get_extra_info("peercert"):
            raise web.HTTPForbidden(text="a certificate of the cluster is required")
        peer = get_peer_identity(request.get_extra_info("ssl_object"))
        if peer.key_generation < self._authority.get_key_generation(peer.name):
            raise web.HTTPGone(text=f"{peer.name} was enrolled again with another key")
        self._source_addresses[peer.name] = request.remote or ""
        return web.json_response(msgspec.to_builtins(read_public_files(self._authority)))

    def _redeem_token(
        self, message: EnrollmentRequest, address: str, received_at: float
    ) -> EnrollmentResponse:
        if self._read_at < received_at:
            time.sleep(max(self._read_at + MIN_READ_INTERVAL_SECONDS - time.monotonic(), 0))
            started_at = time.monotonic()
            self._client.merge_revocations()
            ledger, nodes = self._client.get_ledger(), self._client.get_status().nodes
            self._barred_names = {*ledger.revoked, *(item.name for item in ledger.exclusions)}
            self._connected_names = {node.name for node in nodes if node.state in READY_STATES}
            self._read_at = started_at
        names = (self._barred_names, self._connected_names, self._source_addresses)
        return redeem_token(self._authority, message, address, self._replace_key, *names)

    def _store_enrollment(
        self, grant: Grant, message: EnrollmentRequest, address: str, response: EnrollmentResponse
    ) -> None:
        """A restored authority counts the cluster's names and uses."""
        identity = parse_identity(x509.load_pem_x509_certificate(response.certificate.encode()))
        name_address = address if grant.nodes_per_address > 1 else identity.host
        records = list_usage_records(self._authority, grant, message, name_address)
        exchanges = list_exchange_records(self._authority.read_records())
        records += [record for record in exchanges if address in record.subject.split()]
        self._client.store_records([self._authority.create_name_record(identity.name), *records])

    def _replace_key(self, name: str, generation: int) -> None:
        limit, now = self._replacements[name], time.monotonic()
        if delay := limit.get_delay(now):
            raise InputError(f"{name} enrolls too often; try again in {math.ceil(delay)} s")
        limit.charge(now, REPLACEMENT_COST_SECONDS)
        self._client.replace_key(name, generation)
        self._source_addresses.pop(name, None)

    async def _enroll_machine(self, request: web.Request) -> web.Response:
        address = request.remote or ""
        try:
            message = msgspec.json.decode(await request.read(), type=EnrollmentRequest)
            grant = read_grant(self._authority, message.secret)  # Before loading the cluster.
            received_at = time.monotonic()
            async with self._lock:
                response = await asyncio.to_thread(
                    self._redeem_token, message, address, received_at
                )
            # Outside the lock, so that concurrent enrollments share a write to the cluster's log.
            await asyncio.to_thread(self._store_enrollment, grant, message, address, response)
        except (InputError, ValueError) as error:
            logger.warning("refused an enrollment: %s", error, extra={"address": address})
            raise web.HTTPForbidden(text=str(error)) from error
        except GradcodeError as error:  # Without the exclusions, nobody is admitted.
            logger.warning("cannot reach the cluster: %s", error, extra={"address": address})
            raise web.HTTPServiceUnavailable(text="the cluster is unavailable") from error
        logger.info("enrolled a machine", extra={"address": address})
        return web.Response(body=msgspec.json.encode(response), content_type="application/json")
