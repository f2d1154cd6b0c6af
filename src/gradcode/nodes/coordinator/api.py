"""The coordinators' HTTPS API for operators. docs/formats.md lists the routes."""

import asyncio
import base64
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from functools import cached_property, partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from gradcode.common.hashing import Buffer
from gradcode.errors import GradcodeError, InputError, StoreUnavailable
from gradcode.jobs.catalog import read_job_status, read_ledger
from gradcode.jobs.reader import read_input_blob, read_records, restore_weights
from gradcode.jobs.retention import check_upload_space
from gradcode.jobs.validation import read_best_weights, read_validations
from gradcode.nodes.coordinator.authorization import (
    PING_PATH,
    PING_TIMEOUT_SECONDS,
    Authorizer,
    get_request_identity,
)
from gradcode.nodes.coordinator.cancellation import await_while
from gradcode.nodes.coordinator.position import list_position_streams
from gradcode.pki.credentials import AUTHORITY_NAME, CA_FILE
from gradcode.schema.ledger import (
    CA_FILE_HEADER,
    DIGEST_PAGE_SIZE,
    LEADER_HEADER,
    RECORD_PAGE_SIZE,
    RESERVE_RELEASE_PATH,
)
from gradcode.schema.position import POSITION_HEADER, encode_position
from gradcode.schema.records import JobRecord
from gradcode.schema.revocations import RevocationRecord
from gradcode.schema.task import FloatArray
from gradcode.storage.entry import DIGEST_PATTERN, LeadershipLost, Unavailable
from gradcode.storage.files import FileStore
from gradcode.transport.http import serve_http

if TYPE_CHECKING:
    from gradcode.nodes.coordinator.node import Coordinator

MAX_REQUEST_SIZE = 16 * 2**20
WRITE_SIZE = 2**18
LONG_POLL_SECONDS = 1.0
JOB_PATH = "/v1/jobs/{job_id:[A-Za-z0-9_-]+}"
DigestPage = Annotated[list[str], msgspec.Meta(max_length=DIGEST_PAGE_SIZE)]


@asynccontextmanager
async def serve_api(coordinator: "Coordinator") -> AsyncIterator[None]:
    credentials = coordinator.credentials
    api, context = OperatorApi(coordinator), credentials.create_server_context()
    port = credentials.cluster.get_coordinator(credentials.identity.name).api_port
    address = (coordinator.listen_host, port)
    async with serve_http(api.create_application(), address, context, api.authorizer.find_denial):
        yield


def _encode_response(value: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(value), content_type="application/msgpack")


def _get_version(request: web.Request, key: str, minimum: int = 1) -> int:
    text = request.query.get(key, "")
    if not (text.isdecimal() and len(text) < 20 and int(text) >= minimum):
        raise InputError(f"{key} = {text!r} is not a version number")
    return int(text)


def _get_operator_name(request: web.Request) -> str:
    return get_request_identity(request).name


def _check_is_authority(request: web.Request) -> None:
    if _get_operator_name(request) != AUTHORITY_NAME:
        raise web.HTTPForbidden(text=f"only {AUTHORITY_NAME} may merge revocations")


def _find_intact_blobs(data_directory: Path, digests: list[str]) -> list[str]:
    files, intact_digests = FileStore(data_directory), []
    for digest in digests:
        with suppress(OSError):
            files.read_blob(digest)
            intact_digests.append(digest)
    return intact_digests


class OperatorApi:
    def __init__(self, coordinator: "Coordinator") -> None:
        self._coordinator = coordinator
        self._replica = coordinator.replica
        self.authorizer = Authorizer(self._replica, coordinator.revocations)
        self._restore_lock = asyncio.Lock()  # Bounds the memory of concurrent exports.

    def create_application(self) -> web.Application:
        application = web.Application(
            middlewares=[self.authorizer.serve_request, self._map_errors],
            client_max_size=MAX_REQUEST_SIZE,
        )
        application.add_routes(
            [
                web.get("/v1/status", self._get_status),
                web.get(PING_PATH, self._answer_ping),
                web.get("/v1/trace", self._get_trace),
                web.get("/v1/ledger", self._get_ledger),
                web.get("/v1/jobs", self._list_jobs),
                web.post("/v1/jobs", self._submit_job),
                web.get("/v1/submission", self._find_submitted_job),
                web.post(f"{JOB_PATH}/deletion", self._delete_job),
                web.post(f"{JOB_PATH}/stop", self._stop_job),
                web.post(f"{JOB_PATH}/upload", self._register_upload),
                web.post(f"{JOB_PATH}/upload-cancellation", self._cancel_upload),
                web.post("/v1/space-check", self._check_space),
                web.post(RESERVE_RELEASE_PATH, self._permit_reserve_release),
                web.get(f"{JOB_PATH}/status", self._get_job_status),
                web.get(f"{JOB_PATH}/validations", self._list_validations),
                web.get(f"{JOB_PATH}/versions", self._list_versions),
                web.get(f"{JOB_PATH}/weights", self._get_weights),
                web.get("/v1/revocation-records", self._get_revocations),
                web.post("/v1/revocation-records", self._add_revocations),
                web.post("/v1/revocations/{name}", self._revoke_name),
                web.post("/v1/readmissions/{name}", self._readmit_name),
                web.post("/v1/blobs", self._store_blob),
                web.post("/v1/blobs/stored", self._list_stored_blobs),
                web.get(f"/v1/blobs/{{digest:{DIGEST_PATTERN}}}", self._get_blob),
            ]
        )
        application.on_response_prepare.append(self._add_position)
        application.on_response_prepare.append(self._add_ca_file)
        return application

    @cached_property
    def _encoded_ca_file(self) -> str:
        data = (self._coordinator.credentials.directory / CA_FILE).read_bytes()
        return base64.b64encode(data).decode()

    async def _add_ca_file(self, request: web.Request, response: web.StreamResponse) -> None:
        if request.path == PING_PATH:
            response.headers[CA_FILE_HEADER] = self._encoded_ca_file

    async def _add_position(self, request: web.Request, response: web.StreamResponse) -> None:
        if response.status == web.HTTPOk.status_code:
            position = self._replica.get_position(list_position_streams(self._coordinator.control))
            response.headers[POSITION_HEADER] = encode_position(position)

    async def _stream_response(self, request: web.Request, data: Buffer) -> web.StreamResponse:
        await self.authorizer.check_request(request)
        peer, view = get_request_identity(request), memoryview(data).cast("B")
        response = web.StreamResponse()
        response.content_length = len(view)
        await response.prepare(request)
        for offset in range(0, len(view), WRITE_SIZE):
            if self.authorizer.find_denial(peer):
                response.force_close()
                break
            await response.write(view[offset : offset + WRITE_SIZE])
        return response

    @web.middleware
    async def _map_errors(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        from gradcode.nodes.coordinator.node import NotLeader  # That module imports this one.

        try:
            return await handler(request)
        except (NotLeader, LeadershipLost) as error:
            headers = {LEADER_HEADER: self._replica.leader_name or ""}
            raise web.HTTPMisdirectedRequest(text="not the leader", headers=headers) from error
        except Unavailable as error:
            raise web.HTTPServiceUnavailable(text=str(error)) from error
        except StoreUnavailable as error:
            raise web.HTTPBadGateway(text=str(error)) from error
        except (InputError, msgspec.DecodeError) as error:
            raise web.HTTPBadRequest(text=str(error)) from error
        except GradcodeError as error:
            if isinstance(error.__cause__, Unavailable):  # An absent peer may have the payload.
                raise web.HTTPServiceUnavailable(text=str(error.__cause__)) from error
            raise web.HTTPInternalServerError(text=str(error)) from error

    async def _get_status(self, request: web.Request) -> web.Response:
        return _encode_response(await self._coordinator.read_status())

    async def _get_job_status(self, request: web.Request) -> web.Response:
        job_id = request.match_info["job_id"]
        return _encode_response(await read_job_status(self._coordinator.job_index, job_id))

    async def _answer_ping(self, request: web.Request) -> web.Response:
        if nonce := request.query.get("nonce"):  # The client reaches no second coordinator.
            with suppress(TimeoutError):
                async with asyncio.timeout(PING_TIMEOUT_SECONDS):
                    return _encode_response(await self._replica.fetch_peer_ca_file(nonce))
        return web.Response()

    async def _permit_reserve_release(self, request: web.Request) -> web.Response:
        self._replica.permit_reserve_release("read" in request.query)
        return web.Response()

    async def _get_trace(self, request: web.Request) -> web.Response:
        step_count = _get_version(request, "steps")
        return _encode_response(await self._coordinator.collect_trace(step_count))

    async def _get_ledger(self, request: web.Request) -> web.Response:
        return _encode_response(
            await read_ledger(self._coordinator.job_index, request.query.get("job"))
        )

    async def _list_versions(self, request: web.Request) -> web.Response:
        job_id, first = request.match_info["job_id"], _get_version(request, "first")
        last = min(_get_version(request, "last"), first + RECORD_PAGE_SIZE - 1)
        if "wait" in request.query:
            with suppress(TimeoutError):
                async with asyncio.timeout(LONG_POLL_SECONDS):
                    await self._replica.wait_for_entry(job_id, first)
        return _encode_response(await read_records(self._replica, job_id, first, last))

    async def _get_weights(self, request: web.Request) -> web.StreamResponse:
        ledger = await read_ledger(self._coordinator.job_index, request.match_info["job_id"])
        spec, version = ledger.get_job().spec, ledger.check_saved(_get_version(request, "version"))
        read_blob = partial(read_input_blob, self._replica, asyncio.get_running_loop(), spec.inputs)

        async def load_weights() -> FloatArray:
            weights = await self._coordinator.standby.find_weights(spec.job_id, version)
            if weights is None:
                weights = await restore_weights(spec, read_blob, self._replica, version)
            return weights

        async with self._restore_lock:
            if (weights := await read_best_weights(self._replica, spec.job_id, version)) is None:
                await self._coordinator.retention.check_version_is_kept(spec.job_id, version)
                # The job's code may block, so the lock is held only while the client is connected.
                weights = await await_while(
                    lambda: request.transport, load_weights(), "the restore"
                )
        return await self._stream_response(request, weights.data)

    async def _submit_job(self, request: web.Request) -> web.Response:
        record = msgspec.msgpack.decode(await request.read(), type=JobRecord)
        record = replace(record, owner=_get_operator_name(request), validated_version=0)
        record = replace(record, is_verdict_deferred=False, failed_leaders=())
        return _encode_response(
            await self._coordinator.submit_job(record, "queue" in request.query)
        )

    async def _find_submitted_job(self, request: web.Request) -> web.Response:
        submission_id = request.query.get("id", "")
        return _encode_response(await self._coordinator.find_submitted_job(submission_id))

    async def _register_upload(self, request: web.Request) -> web.Response:
        await self._coordinator.register_upload(request.match_info["job_id"])
        return web.Response()

    async def _cancel_upload(self, request: web.Request) -> web.Response:
        await self._coordinator.cancel_upload(request.match_info["job_id"])
        return web.Response()

    async def _check_space(self, request: web.Request) -> web.Response:
        job, upload_bytes = msgspec.msgpack.decode(await request.read(), type=tuple[JobRecord, int])
        await self._coordinator.check_space(job, upload_bytes)
        return web.Response()

    async def _list_validations(self, request: web.Request) -> web.Response:
        return _encode_response(await read_validations(self._replica, request.match_info["job_id"]))

    async def _list_jobs(self, request: web.Request) -> web.Response:
        return _encode_response(await self._coordinator.retention.list_jobs())

    async def _delete_job(self, request: web.Request) -> web.Response:
        await self._coordinator.delete_job(request.match_info["job_id"])
        return web.Response()

    async def _stop_job(self, request: web.Request) -> web.Response:
        await self._coordinator.stop_job(
            request.match_info["job_id"],
            request.query.get("submission", ""),
            _get_operator_name(request),
        )
        return web.Response()

    async def _revoke_name(self, request: web.Request) -> web.Response:
        await self._coordinator.revoke(request.match_info["name"])
        return web.Response()

    async def _get_revocations(self, request: web.Request) -> web.Response:
        _check_is_authority(request)
        return _encode_response(await self._coordinator.read_revocations())

    async def _add_revocations(self, request: web.Request) -> web.Response:
        _check_is_authority(request)
        records = msgspec.msgpack.decode(await request.read(), type=list[RevocationRecord])
        await self._coordinator.add_revocations(records, request.query.get("founding"))
        return web.Response()

    async def _readmit_name(self, request: web.Request) -> web.Response:
        name, request_id = request.match_info["name"], request.query.get("request", "")
        await self._coordinator.readmit(name, _get_operator_name(request), request_id)
        return web.Response()

    async def _store_blob(self, request: web.Request) -> web.Response:
        check_upload_space(self._replica.list_coordinators(), 0)
        return _encode_response(await self._replica.store_blob(await request.read()))

    async def _list_stored_blobs(self, request: web.Request) -> web.Response:
        digests = msgspec.msgpack.decode(await request.read(), type=DigestPage)
        directory = self._coordinator.data_directory
        # The new use time makes retention keep them for the job that is being submitted.
        digests = await self._replica.mark_pins_used(digests)
        return _encode_response(await asyncio.to_thread(_find_intact_blobs, directory, digests))

    async def _get_blob(self, request: web.Request) -> web.StreamResponse:
        digest = request.match_info["digest"]
        try:
            data = await self._replica.read_blob(digest)
        except Unavailable:  # BlobUnavailable is also a KeyError.
            raise
        except KeyError:
            raise web.HTTPNotFound(text=f"no coordinator holds blob {digest}") from None
        return await self._stream_response(request, data)
