"""The enrollment server and a name that enrolls again. The cluster is a mock."""

import asyncio
import shutil
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from transport.endpoints import HOST, run_on_uvloop

from gradcode.enrollment import server as server_module
from gradcode.enrollment.issuer import Grant, create_token
from gradcode.enrollment.request import request_credentials
from gradcode.errors import InputError
from gradcode.nodes.ports import reserve_ports
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials
from gradcode.transport.http import serve_http


@asynccontextmanager
async def serve_enrollment(directory, monkeypatch, count=1):
    """Yield a function that enrolls into a subdirectory, and the server's client of the cluster."""
    monkeypatch.setattr(server_module, "AuthorityClient", create_client := MagicMock())
    monkeypatch.setattr(server_module, "MIN_READ_INTERVAL_SECONDS", 0)
    authority, token_file = Authority.load(directory / "cluster"), directory / "token"

    def enroll_machine(name):
        return asyncio.to_thread(request_credentials, token_file, directory / name)

    with reserve_ports() as ports:
        server = server_module.EnrollmentServer(authority, address := (HOST, ports[0]))
        token = create_token(authority, address, Grant("worker", "a", count, 1e12))
        token_file.write_text(token.encode())
        async with serve_http(server._create_application(), address, server._create_ssl_context()):
            yield enroll_machine, create_client.return_value


@run_on_uvloop
async def test_refused_enrollment_keeps_the_last_key_valid(credentials, tmp_path, monkeypatch):
    monkeypatch.setattr(server_module, "REPLACEMENT_COST_SECONDS", 1e6)
    async with serve_enrollment(tmp_path, monkeypatch) as (enroll_machine, _):
        await enroll_machine("first")
        identity = await enroll_machine("second")
        with pytest.raises(InputError, match="enrolls too often"):
            await enroll_machine("third")
    generations = Authority.load(tmp_path / "cluster").read_records().key_generations
    assert generations[identity.name] == identity.key_generation == 1


@run_on_uvloop
async def test_replaced_key_is_renewed_unless_its_name_is_revoked(
    credentials, tmp_path, monkeypatch
):
    async with serve_enrollment(tmp_path, monkeypatch) as (enroll_machine, client):
        identities = [await enroll_machine(name) for name in ("a", "a", "b", "a", "a")]
        assert [identity.key_generation for identity in identities] == [0, 0, 1, 2, 2]
        client.get_ledger.return_value.revoked = [identities[0].name]
        with pytest.raises(InputError, match="excluded or revoked"):
            await enroll_machine("b")
    assert Credentials.load(tmp_path / "b").identity == identities[2]


@run_on_uvloop
async def test_enrollment_in_progress_does_not_undo_a_withdrawal(
    credentials, tmp_path, monkeypatch
):
    def withdraw_tokens(name, generation):
        shutil.rmtree(tmp_path / "cluster/authority/tokens")
        client.replace_key.side_effect = None

    async with serve_enrollment(tmp_path, monkeypatch) as (enroll_machine, client):
        await enroll_machine("first")
        client.replace_key.side_effect = withdraw_tokens
        await enroll_machine("second")
        with pytest.raises(InputError, match="the token is unknown"):
            await enroll_machine("third")


@run_on_uvloop
async def test_machine_enrolls_at_the_previous_address_of_a_connected_one(
    credentials, tmp_path, monkeypatch
):
    async def enroll_at_address(name, address):
        monkeypatch.setattr("aiohttp.web.BaseRequest.remote", address)
        return await enroll_machine(name)

    async with serve_enrollment(tmp_path, monkeypatch, count=2) as (enroll_machine, client):
        await enroll_at_address("moved", "127.0.0.2")
        moved = await enroll_at_address("moved", "127.0.0.3")
        client.get_status.return_value.nodes = [SimpleNamespace(name=moved.name, state="active")]
        assert (await enroll_at_address("next", "127.0.0.2")).key_generation == 1
        with pytest.raises(InputError, match="connected already"):  # As behind NAT.
            await enroll_at_address("other", "127.0.0.2")
        assert (await enroll_at_address("moved", "127.0.0.3")).name == "worker-127-0-0-3"
