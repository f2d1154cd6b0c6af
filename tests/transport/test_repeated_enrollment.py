"""The enrollment server and a name that enrolls again. The cluster is a mock."""

import asyncio
import random
import shutil
from contextlib import asynccontextmanager, nullcontext, suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from transport.endpoints import HOST, run_on_uvloop

from gradcode.enrollment import server as server_module
from gradcode.enrollment.issuer import Grant, create_token, redeem_token
from gradcode.enrollment.messages import SHORT_DIGEST_LENGTH, EnrollmentRequest
from gradcode.enrollment.request import request_credentials
from gradcode.errors import InputError
from gradcode.nodes.ports import reserve_ports
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Credentials, parse_identity
from gradcode.transport.http import serve_http


def connect_nodes(client, *identities):
    nodes = [SimpleNamespace(name=identity.name, state="active") for identity in identities]
    client.get_status.return_value.nodes = nodes


@asynccontextmanager
async def serve_enrollment(directory, monkeypatch, count=1, network=None):
    """Yield a function that enrolls into a subdirectory, and the server's client of the cluster."""
    monkeypatch.setattr(server_module, "AuthorityClient", create_client := MagicMock())
    monkeypatch.setattr(server_module, "MIN_READ_INTERVAL_SECONDS", 0)
    authority, token_file = Authority.load(directory / "cluster"), directory / "token"

    def enroll_machine(name, source_address=None):
        if source_address:
            monkeypatch.setattr("aiohttp.web.BaseRequest.remote", source_address)
        return asyncio.to_thread(request_credentials, token_file, directory / name)

    with reserve_ports() as ports:
        server = server_module.EnrollmentServer(authority, address := (HOST, ports[0]))
        token = create_token(authority, address, Grant("worker", "a", count, 1e12, network=network))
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
    async with serve_enrollment(tmp_path, monkeypatch, count=2) as (enroll_machine, client):
        await enroll_machine("moved", "127.0.0.2")
        moved = await enroll_machine("moved", "127.0.0.3")
        connect_nodes(client, moved)
        newcomer = await enroll_machine("next", "127.0.0.2")
        assert newcomer.name != moved.name
        assert newcomer.address_rank == 1
        connect_nodes(client, moved, newcomer)
        for address in ("127.0.0.2", "127.0.0.3"):
            with pytest.raises(InputError, match="connected already"):  # As behind NAT.
                await enroll_machine("other", address)
        assert await enroll_machine("moved", "127.0.0.3") == moved
        assert await enroll_machine("next", "127.0.0.2") == newcomer
        client.replace_key.assert_not_called()
        with pytest.raises(InputError, match="already admitted its 2 machines"):
            await enroll_machine("other", "127.0.0.4")


@pytest.mark.parametrize("seed", range(3))
@run_on_uvloop
async def test_machines_that_move_get_no_more_names_than_they_have_addresses(
    credentials, tmp_path, monkeypatch, seed
):
    monkeypatch.setattr(server_module, "REPLACEMENT_COST_SECONDS", 0)
    generator, addresses = random.Random(seed), ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    async with serve_enrollment(tmp_path, monkeypatch, count=100) as (enroll_machine, client):
        identities = {}
        for _ in range(40):
            machine, address = generator.choice("abcde"), generator.choice(addresses)
            connect_nodes(
                client, *(item for item in identities.values() if generator.random() < 0.7)
            )
            with suppress(InputError):
                identities[machine] = await enroll_machine(machine, address)
    records = Authority.load(tmp_path / "cluster").read_records()
    assert records.list_subjects("address_exchange")
    assert len({identity.name for identity in identities.values()}) == len(addresses)


@run_on_uvloop
async def test_address_keeps_its_exchanged_name_after_a_restore_of_the_authority(
    credentials, tmp_path, monkeypatch
):
    record_path = tmp_path / "cluster/authority/revocations.jsonl"
    async with serve_enrollment(tmp_path, monkeypatch, count=2) as (enroll_machine, client):
        await enroll_machine("moved", "127.0.0.2")
        connect_nodes(client, await enroll_machine("moved", "127.0.0.3"))
        backup = record_path.read_bytes()
        newcomer = await enroll_machine("next", "127.0.0.2")
        record_path.write_bytes(backup)
        Authority.load(tmp_path / "cluster").add_records(client.store_records.call_args.args[0])
        connect_nodes(client)
        assert (await enroll_machine("reinstalled", "127.0.0.2")).name == newcomer.name
        client.get_ledger.return_value.revoked = [newcomer.name]
        with pytest.raises(InputError, match="excluded or revoked"):
            await enroll_machine("other", "127.0.0.2")


@run_on_uvloop
async def test_address_outside_the_network_gives_no_further_name(
    credentials, tmp_path, monkeypatch
):
    async with serve_enrollment(tmp_path, monkeypatch, 2, "127.0.0.0/24") as (
        enroll_machine,
        client,
    ):
        await enroll_machine("moved", "127.0.0.2")
        connect_nodes(client, await enroll_machine("moved", "127.0.1.2"))
        with pytest.raises(InputError, match="connected already"):
            await enroll_machine("next", "127.0.0.2")


@run_on_uvloop
async def test_revocation_after_an_exchange_does_not_bar_the_other_address(
    credentials, tmp_path, monkeypatch
):
    async with serve_enrollment(tmp_path, monkeypatch, count=2) as (enroll_machine, client):
        await enroll_machine("moved", "127.0.0.2")
        connect_nodes(client, moved := await enroll_machine("moved", "127.0.0.3"))
        newcomer = await enroll_machine("next", "127.0.0.2")
        connect_nodes(client)
        client.get_ledger.return_value.revoked = [newcomer.name]
        try:
            identity = await enroll_machine("reinstalled", "127.0.0.3")
        except InputError as error:
            assert "excluded or revoked" not in str(error)
            raise
    assert identity.name == moved.name


def redeem_new_token(authority, grant, address, barred_names=(), locations=None):
    token = create_token(authority, (HOST, 1), grant)
    public_key = Ed25519PrivateKey.generate().public_key().public_bytes_raw()
    digest = "a" * SHORT_DIGEST_LENGTH
    request = EnrollmentRequest(token.secret, public_key, machine_id=digest, node_id=digest)
    names = (barred_names, locations or (), locations)
    response = redeem_token(authority, request, address, MagicMock(), *names)
    return parse_identity(x509.load_pem_x509_certificate(response.certificate.encode())).name


@pytest.mark.parametrize("prefix", ["10.0.0.", "fd00::"])
@pytest.mark.parametrize(
    ("role", "nodes_per_address"), [("worker", 1), ("worker", 2), ("relay", 1)]
)
@pytest.mark.parametrize("revoked_machine", ["moved", "newcomer"])
def test_revocation_after_an_exchange_bars_the_addresses_of_its_node_with_any_token(
    credentials, tmp_path, prefix, role, nodes_per_address, revoked_machine
):
    authority, first, second = Authority.load(tmp_path / "cluster"), f"{prefix}2", f"{prefix}3"

    enroll_machine = partial(redeem_new_token, authority)
    names = {"moved": enroll_machine(grant := Grant("worker", "a", 1, 1e12), first)}
    names["newcomer"] = enroll_machine(grant, first, locations={names["moved"]: second})
    authority.update_records()
    grant = Grant(role, "a", 1, 1e12, nodes_per_address=nodes_per_address)
    for address in (first, second):
        is_barred = revoked_machine == "moved" or address == first
        with pytest.raises(InputError, match="excluded or revoked") if is_barred else nullcontext():
            enroll_machine(grant, address, [names[revoked_machine]])


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="no record says where a renamed node ran"
)
def test_revocation_after_a_second_exchange_bars_the_former_address(credentials, tmp_path):
    authority, grant = Authority.load(tmp_path / "cluster"), Grant("worker", "a", 1, 1e12)
    locations = {}
    for next_address in ("10.0.0.3", "10.0.0.4", "10.0.0.2"):
        name = redeem_new_token(authority, grant, "10.0.0.2", locations=dict(locations))
        locations[name] = next_address
        authority.update_records()
    with pytest.raises(InputError, match="excluded or revoked"):
        redeem_new_token(authority, grant, "10.0.0.2", [list(locations)[1]])
