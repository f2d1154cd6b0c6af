"""A client of etcd's HTTP gateway."""

import asyncio
import ssl
from base64 import b64encode
from typing import Any

import aiohttp
import msgspec

from gradcode.pki.credentials import Credentials
from gradcode.storage.entry import Unavailable
from gradcode.storage.etcd_binary import parse_series
from gradcode.storage.etcd_process import format_url
from gradcode.storage.starvation import Starvation
from gradcode.transport.http import create_connector

HEDGE_INTERVAL_S = 0.3
HEDGE_COUNT = 14
Json = dict[str, Any]


def encode_text(value: str | bytes) -> str:
    return b64encode(value.encode() if isinstance(value, str) else value).decode()


def build_put(key: str, value: str | bytes) -> Json:
    return {"request_put": {"key": encode_text(key), "value": encode_text(value)}}


def build_revision_comparison(key: str, mod_revision: int) -> Json:
    """The mod_revision of an absent key is 0."""
    return {
        "key": encode_text(key),
        "target": "MOD",
        "result": "EQUAL",
        "mod_revision": mod_revision,
    }


def build_value_comparison(key: str, value: str | bytes) -> Json:
    """An empty value stands for an absent key."""
    if not value:
        return build_revision_comparison(key, 0)
    encoded = {"key": encode_text(key), "value": encode_text(value)}
    return {**encoded, "target": "VALUE", "result": "EQUAL"}


class EtcdClient:
    def __init__(
        self, credentials: Credentials, name: str, host: str, starvation: Starvation
    ) -> None:
        context = ssl.create_default_context(cafile=credentials.etcd_ca_path)
        context.load_cert_chain(credentials.etcd_certificate_path, credentials.etcd_key_path)
        self._name = name
        self._starvation = starvation
        self._session = aiohttp.ClientSession(
            format_url(host, credentials.cluster.get_coordinator(name).etcd_client_port),
            connector=create_connector(context),
        )

    async def aclose(self) -> None:
        await self._session.close()

    async def fetch_cluster_version(self) -> tuple[int, ...]:
        """Return the release series below which etcd refuses a member, or () if it is undecided."""
        return parse_series((await self._send("GET", "/version", None, 5.0))["etcdcluster"])

    async def call(self, method: str, request: Json, timeout_s: float = 5.0) -> Json:
        return await self._send("POST", f"/v3/{method}", msgspec.json.encode(request), timeout_s)

    async def _send(self, verb: str, path: str, data: bytes | None, timeout_s: float) -> Json:
        method = path.removeprefix("/v3/")
        try:
            async with (
                asyncio.timeout(timeout_s * self._starvation.time_factor),
                self._session.request(
                    verb, path, data=data, server_hostname=self._name
                ) as response,
            ):
                body = await response.read()
        except (aiohttp.ClientError, OSError, RuntimeError) as error:  # RuntimeError: closed.
            raise Unavailable(f"etcd on {self._name}: {method}: {error!r}") from error
        if response.status != 200:
            raise Unavailable(f"etcd on {self._name}: {method}: {body[:200]!r}")
        return msgspec.json.decode(body)

    async def run_transaction(self, transaction: Json) -> Json:
        """Send an idempotent transaction repeatedly, and return the first reply.

        etcd drops proposals silently during an election. A short timeout would recover from
        that quickly but fail for ever on a slow disk, so earlier requests stay open. Counting
        requests, not seconds, keeps a pause of this process from looking like an outage.
        """
        replies: asyncio.Queue[Json] = asyncio.Queue()
        last_error = "no reply"

        async def send() -> None:
            nonlocal last_error
            try:
                replies.put_nowait(await self.call("kv/txn", transaction))
            except Unavailable as error:
                last_error = str(error)

        tasks = []
        try:
            for _ in range(HEDGE_COUNT):
                tasks.append(asyncio.create_task(send()))
                try:
                    async with asyncio.timeout(HEDGE_INTERVAL_S * self._starvation.time_factor):
                        return await replies.get()
                except TimeoutError:
                    continue
            raise Unavailable(f"etcd on {self._name} has no quorum: {last_error}")
        finally:
            for task in tasks:
                task.cancel()
