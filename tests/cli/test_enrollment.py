"""Token rules. test_deployment.py covers the server."""

import shutil
import time
from contextlib import suppress

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from gradcode.enrollment.issuer import Grant, create_token, redeem_token
from gradcode.enrollment.messages import EnrollmentRequest, Token
from gradcode.errors import GradcodeError, InputError
from gradcode.pki.authority import Authority
from gradcode.pki.credentials import Identity, parse_identity

NETWORK = "127.0.0.0/24"
PUBLIC_KEY = Ed25519PrivateKey.generate().public_key().public_bytes_raw()


@pytest.fixture
def authority(tmp_path, call_main):
    call_main("init", tmp_path, *[f"--coordinator={site}=127.0.0.1" for site in "abc"])
    return Authority.load(tmp_path)


def create_request(
    authority, role="worker", site="a", count=2, lifetime=3600, per_address=1, **options
):
    expires_at = time.time() + lifetime
    grant = Grant(role, site, count, expires_at, nodes_per_address=per_address, **options)
    token = create_token(authority, ("127.0.0.1", 1), grant)
    return EnrollmentRequest(token.secret, PUBLIC_KEY)


def redeem_identity(authority, request, address, barred_names=(), replace_key=lambda *_: None):
    response = redeem_token(authority, request, address, replace_key, barred_names)
    return parse_identity(x509.load_pem_x509_certificate(response.certificate.encode()))


def test_token_admits_count_machines_with_one_name_each(authority):
    request = create_request(authority)
    expected = Identity("worker-127-0-0-2", "worker", "a", "127.0.0.2", PUBLIC_KEY, address_rank=1)
    assert redeem_identity(authority, request, "127.0.0.2") == expected
    assert redeem_identity(authority, request, "127.0.0.3").name == "worker-127-0-0-3"
    assert redeem_identity(authority, request, "127.0.0.2") == replace(expected, key_generation=1)
    with pytest.raises(InputError, match="its 2 machines"):
        redeem_identity(authority, request, "127.0.0.4")


def test_expired_and_unknown_tokens_are_refused(authority):
    with pytest.raises(InputError, match="expired"):
        redeem_identity(authority, create_request(authority, lifetime=-1), "127.0.0.2")
    with pytest.raises(InputError, match="unknown"):
        redeem_identity(authority, EnrollmentRequest("guess", PUBLIC_KEY), "127.0.0.2")


def test_machine_cannot_change_its_site(authority):
    redeem_identity(authority, create_request(authority), "127.0.0.2")
    with pytest.raises(InputError, match="already enrolled"):
        redeem_identity(authority, create_request(authority, site="b"), "127.0.0.2")


@pytest.mark.parametrize("barred_name", ["worker-127-0-0-2", "named-relay"])
def test_barred_host_cannot_enroll_again(authority, tmp_path, barred_name):
    authority.enroll("named-relay", "relay", "a", "127.0.0.2", tmp_path / "named-relay")
    request = create_request(authority)
    with pytest.raises(InputError, match=f"excluded or revoked as {barred_name}"):
        redeem_identity(authority, request, "127.0.0.2", [barred_name])
    assert redeem_identity(authority, request, "127.0.0.3", [barred_name]).host == "127.0.0.3"


def redeem_node(authority, request, machine, node, address="127.0.0.2", barred_names=()):
    request = replace(request, machine_id=f"{machine:08x}", node_id=f"{node:08x}")
    return redeem_identity(authority, request, address, barred_names)


@pytest.mark.parametrize("address", ["127.0.0.2", "::1"])
def test_nodes_behind_one_address_get_their_own_names_and_their_machines_host(authority, address):
    request = create_request(authority, count=9, per_address=3)
    nodes = [redeem_node(authority, request, *ids, address) for ids in [(1, 1), (1, 2), (2, 1)]]
    assert len({node.name for node in nodes}) == 3
    assert nodes[0].host == nodes[1].host != nodes[2].host
    assert redeem_node(authority, request, 1, 2, address) == replace(nodes[1], key_generation=1)
    with pytest.raises(InputError, match="--per-address 3"):
        redeem_node(authority, request, 3, 1, address)
    assert redeem_node(authority, request, 1, 1, "127.0.0.3").host != nodes[0].host


def test_barred_node_bars_its_machine_and_keeps_a_vote_of_its_address(authority):
    barred = [redeem_node(authority, create_request(authority, per_address=2), 1, 1).name]
    request = create_request(authority, count=9, per_address=2)
    with pytest.raises(InputError, match="excluded or revoked as"):
        redeem_node(authority, request, 1, 2, barred_names=barred)
    redeem_node(authority, request, 2, 1, barred_names=barred)
    with pytest.raises(InputError, match="--per-address 2"):
        redeem_node(authority, request, 3, 1, barred_names=barred)


@pytest.mark.parametrize("is_authority_restored", [False, True])
def test_host_that_is_barred_as_its_relay_cannot_enroll_again(authority, is_authority_restored):
    request = create_request(authority, count=9, per_address=4)
    name = redeem_node(authority, request, 1, 1).name
    if is_authority_restored:
        (authority.directory / "issued" / name).unlink()
    with pytest.raises(InputError, match="excluded or revoked as"):
        redeem_node(authority, request, 1, 2, barred_names=[f"{name}/relay"])


def test_address_enrolls_after_a_write_that_left_an_empty_file(authority):
    (authority.directory / "issued" / "worker-127-0-0-2").touch()
    assert redeem_identity(authority, create_request(authority), "127.0.0.2").host == "127.0.0.2"


def test_renewed_tokens_give_an_address_no_more_votes_than_max_colluders(authority):
    names = set()
    for token_index, per_address in enumerate([1, 9, 9, 3, 1]):
        request = create_request(authority, count=99, per_address=per_address, network=NETWORK)
        for node in range(20):
            with suppress(InputError):
                names.add(redeem_node(authority, request, token_index, node).name)
    assert len(names) == 10
    request = create_request(authority, per_address=9, network=NETWORK)
    assert redeem_node(authority, request, 1, 0).name in names
    assert redeem_node(authority, request, 1, 0, "127.0.0.20").name not in names


@pytest.mark.parametrize("per_address", [1, 9])
def test_tokens_without_a_network_together_admit_too_few_workers_to_forge(authority, per_address):
    names, errors = set(), []
    for token_index in range(3):
        request = create_request(authority, count=400, per_address=per_address)
        for index in range(7):
            try:
                address = f"10.0.{token_index}.{index}"
                names.add(redeem_node(authority, request, 0, 0, address).name)
            except InputError as error:
                errors.append(str(error))
        shutil.rmtree(authority.directory / "tokens")
    assert len(names) == 10
    assert all("--network" in error for error in errors)
    request = create_request(authority, per_address=per_address)
    assert redeem_node(authority, request, 0, 0, "10.0.0.0").name in names


def test_network_or_relay_token_admits_its_count_without_a_warning(authority, tmp_path, call_main):
    command = ["token", f"--cluster={tmp_path}", "--server=127.0.0.1", "--site=a", "--count=12"]
    assert "--network" in call_main(*command).err
    for option in (f"--network={NETWORK}", "--role=relay"):
        result = call_main(*command, option)
        request = EnrollmentRequest(Token.decode(result.out).secret, PUBLIC_KEY)
        names = {redeem_identity(authority, request, f"127.0.0.{i}").name for i in range(2, 14)}
        assert (len(names), result.err) == (12, "")


def test_name_gets_another_key_only_once_the_old_one_is_invalid(authority):
    request, calls = create_request(authority), []

    def replace_key(*arguments):
        calls.append(arguments)
        if len(calls) == 1:
            raise GradcodeError("the cluster is unavailable")

    assert redeem_identity(authority, request, "127.0.0.2", (), replace_key).key_generation == 0
    with pytest.raises(GradcodeError, match="unavailable"):
        redeem_identity(authority, request, "127.0.0.2", (), replace_key)
    assert redeem_identity(authority, request, "127.0.0.2", (), replace_key).key_generation == 1
    assert calls == [("worker-127-0-0-2", 1), ("worker-127-0-0-2", 1)]


def test_large_per_address_needs_a_trusted_network(authority, tmp_path, call_main):
    command = ["token", f"--cluster={tmp_path}", "--server=127.0.0.1", "--site=a", "--count=99"]
    assert "--trusted-network" in call_main(*command, "--per-address=10", expected_status=2).err
    names = set()
    for machine in range(2):
        token = Token.decode(call_main(*command, "--per-address=10", "--trusted-network").out)
        request = EnrollmentRequest(token.secret, PUBLIC_KEY)
        names.update(redeem_node(authority, request, machine, node).name for node in range(10))
    assert len(names) == 20


@pytest.mark.parametrize("address", ["127.0.1.2", "::1"])
def test_token_refuses_an_address_outside_its_network(authority, address):
    request = create_request(authority, network="127.0.0.0/24")
    assert redeem_identity(authority, request, "127.0.0.2").name == "worker-127-0-0-2"
    with pytest.raises(InputError, match="outside the token's --network"):
        redeem_identity(authority, request, address)


def test_default_token_gives_an_address_one_name_and_not_while_it_is_connected(authority):
    request = create_request(authority)
    (name,) = {redeem_node(authority, request, index, index).name for index in range(3)}
    with pytest.raises(InputError, match="--per-address"):
        redeem_token(authority, request, "127.0.0.2", print, (), connected_names=[name])


def test_credentials_directories_have_mode_0700_even_if_they_existed(tmp_path, call_main):
    for name in ("operator", "coordinator-0", "worker-0", "explicit"):
        (tmp_path / name).mkdir()
        (tmp_path / name).chmod(0o755)
    call_main("init", tmp_path, *[f"--coordinator={site}=127.0.0.1" for site in "abc"])
    options = ["--site=a", f"--cluster={tmp_path}"]
    call_main("enroll", "worker-0", "worker-1", *options)
    call_main("enroll", "worker-2", *options, "--output-dir", tmp_path / "explicit")
    assert [path.stat().st_mode & 0o777 for path in tmp_path.iterdir()] == [0o700] * 8


def test_shared_directory_is_refused_and_keeps_its_mode(authority, tmp_path):
    directory = tmp_path / "shared"
    directory.mkdir()
    directory.chmod(0o1777)
    with pytest.raises(InputError, match="mode 1777"):
        authority.enroll("worker-0", "worker", "a", "h", directory)
    assert (directory.stat().st_mode & 0o7777, list(directory.iterdir())) == (0o1777, [])


def test_interrupted_init_leaves_no_authority_and_can_be_repeated(tmp_path, call_main):
    command = ["init", tmp_path, *[f"--coordinator={site}=127.0.0.1" for site in "abc"]]
    (tmp_path / "coordinator-2").touch()
    call_main(*command, expected_status=2)
    assert not (tmp_path / "authority").exists()
    (tmp_path / "coordinator-2").unlink()
    call_main(*command)
    assert len({path.read_text() for path in tmp_path.glob("*/ca.pem")}) == 1


def test_second_operator_beside_the_authority_creates_tokens(authority, tmp_path, call_main):
    call_main("enroll", "second", "--role=operator", f"--cluster={tmp_path}")
    options = [f"--cluster={tmp_path / 'second'}", "--server=127.0.0.1", "--site=a", "--count=1"]
    request = EnrollmentRequest(Token.decode(call_main("token", *options).out).secret, PUBLIC_KEY)
    assert redeem_identity(authority, request, "127.0.0.2").name == "worker-127-0-0-2"


def test_workers_that_a_stored_token_has_admitted_count_toward_the_limit(authority):
    request = create_request(authority, count=400, nodes={f"10.0.0.{i}" for i in range(10)})
    assert redeem_identity(authority, request, "10.0.0.3").name == "worker-10-0-0-3"
    with pytest.raises(InputError, match="no further worker"):
        redeem_identity(authority, request, "10.0.1.0")


def test_credentials_of_another_identity_are_never_overwritten(authority, tmp_path, call_main):
    other = tmp_path / "other"
    shutil.copytree(tmp_path / "operator", other / "operator")
    call_main("init", other, *[f"--coordinator={s}=127.0.0.1" for s in "abc"], expected_status=2)
    options = ["--site=a", f"--cluster={tmp_path}", f"--output-dir={other / 'operator'}"]
    call_main("enroll", "worker-0", *options, expected_status=2)
    assert (other / "operator/key.pem").read_text() == (tmp_path / "operator/key.pem").read_text()


def test_failed_enroll_keeps_the_old_key_valid(authority, tmp_path, call_main):
    command = ["enroll", "worker-0", "--site=a", f"--cluster={tmp_path}"]
    call_main(*command)
    (tmp_path / "file").touch()
    call_main(*command, f"--output-dir={tmp_path / 'file' / 'new'}", expected_status=2)
    assert authority.is_enrolled_node("worker-0") and authority.get_key_generation("worker-0") == 0
