"""The commands that create a cluster and manage its identities."""

import argparse
import re
import sys
from collections.abc import Callable
from contextlib import suppress
from ipaddress import ip_network
from pathlib import Path
from typing import TYPE_CHECKING

from gradcode.cli.options import (
    ExitStatus,
    Subparsers,
    add_cluster_option,
    add_command,
    add_listen_option,
    choose_listen_host,
    create_integer_type,
    parse_positive_integer,
)
from gradcode.errors import GradcodeError, InputError

if TYPE_CHECKING:
    from gradcode.pki.authority import Authority
    from gradcode.schema.cluster import CoordinatorAddress

DEFAULT_COORDINATOR_PORT = 7400
DEFAULT_ENROLLMENT_PORT = 7430
COORDINATOR_PORT_COUNT = 6
CLUSTER_TIMEOUT_SECONDS = 10.0  # Longer than an election.
parse_port: Callable[[str], int] = create_integer_type(1, 65536 - COORDINATOR_PORT_COUNT)


def parse_endpoint(text: str) -> tuple[str, int | None]:
    """Parse HOST, HOST:PORT, [IPV6] or [IPV6]:PORT."""
    match = re.fullmatch(r"(?:\[([0-9A-Fa-f:.]+)\]|([^:\[\]]+))(?::(.*))?", text)
    if match is None:
        raise argparse.ArgumentTypeError(f"{text!r} is not of the form HOST[:PORT]")
    return match[1] or match[2], None if match[3] is None else parse_port(match[3])


def parse_coordinator(text: str) -> tuple[str, str, int | None]:
    site, separator, endpoint = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"{text!r} is not of the form SITE=HOST[:PORT]")
    return site, *parse_endpoint(endpoint)


def add_commands(subparsers: Subparsers) -> None:
    parser = add_command(
        subparsers, "init", run_init, "create a cluster's authority and first credentials"
    )
    parser.add_argument("directory", metavar="DIR", type=Path)
    parser.add_argument(
        "--coordinator",
        metavar="SITE=HOST[:PORT]",
        type=parse_coordinator,
        action="append",
        required=True,
        help=f"give it three times; each listens on {COORDINATOR_PORT_COUNT} ports from PORT "
        f"(default: {DEFAULT_COORDINATOR_PORT})",
    )

    parser = add_command(subparsers, "enroll", run_enroll, "issue a machine's credentials")
    parser.add_argument("names", metavar="NAME", nargs="*", help="one identity per name")
    add_cluster_option(parser)
    parser.add_argument("--role", choices=["worker", "relay", "operator"], help="default: worker")
    parser.add_argument("--site", help="required for workers and relays")
    parser.add_argument(
        "--host",
        help="the machine's address, shared by all nodes on it (default: NAME, or with --token "
        "the host name)",
    )
    parser.add_argument(
        "--output-dir",
        metavar="DIR",
        type=Path,
        help="the credentials directory of one identity (default: NAME in the cluster directory)",
    )
    parser.add_argument(
        "--token",
        metavar="FILE",
        type=Path,
        help="on a new machine: obtain credentials from `enroll-server` with this token",
    )

    parser = add_command(subparsers, "revoke", run_revoke, "invalidate a machine's credentials")
    parser.add_argument("names", metavar="NAME", nargs="+")
    add_cluster_option(parser)

    parser = add_command(subparsers, "withdraw", run_withdraw, "invalidate enrollment tokens")
    parser.add_argument(
        "token_files", metavar="FILE", nargs="*", type=Path, help="the output of `token`"
    )
    parser.add_argument("--all", action="store_true", help="every token that the authority has")
    add_cluster_option(parser)

    parser = add_command(
        subparsers,
        "replace-coordinator",
        run_replace_coordinator,
        "revoke a coordinator's keys and issue new ones, optionally for a new address",
    )
    parser.add_argument("name", metavar="NAME")
    add_cluster_option(parser)
    parser.add_argument(
        "--address",
        metavar="SITE=HOST[:PORT]",
        type=parse_coordinator,
        help="as for `init` (default: unchanged)",
    )
    parser.add_argument(
        "--offline",
        action="store_true",
        help="continue if the cluster is unreachable; this declares that the cluster directory "
        "is not a backup from before another replacement",
    )

    parser = add_command(
        subparsers, "token", run_token, "print a token with which new machines enroll themselves"
    )
    add_cluster_option(parser)
    parser.add_argument(
        "--server",
        metavar="HOST[:PORT]",
        type=parse_endpoint,
        required=True,
        help="where the machines reach `enroll-server`",
    )
    parser.add_argument("--role", choices=["worker", "relay"], default="worker")
    parser.add_argument("--site", required=True)
    parser.add_argument(
        "--count",
        metavar="N",
        type=parse_positive_integer,
        required=True,
        help="the number of nodes that it admits",
    )
    parser.add_argument(
        "--per-address",
        metavar="N",
        type=parse_positive_integer,
        default=1,
        help="the number of those that may share a source address, behind NAT or on one machine; "
        "each is one vote (default: 1)",
    )
    parser.add_argument(
        "--network",
        metavar="CIDR",
        type=ip_network,
        help="admit only these source addresses, of which each machine must have one; "
        "required for more than 10 workers",
    )
    parser.add_argument(
        "--trusted-network",
        action="store_true",
        help="allow any --per-address, counted for this token alone; one malicious machine that "
        "holds the token can then forge steps",
    )
    parser.add_argument(
        "--expires", metavar="TIME", default="24h", help="a duration or a time (default: 24h)"
    )

    parser = add_command(
        subparsers, "enroll-server", run_enroll_server, "issue credentials in exchange for tokens"
    )
    add_cluster_option(parser)
    add_listen_option(parser)
    parser.add_argument(
        "--port", type=parse_port, default=DEFAULT_ENROLLMENT_PORT, help="default: %(default)s"
    )


def _create_address(
    name: str, site: str, host: str, port: int | None, others: list["CoordinatorAddress"]
) -> "CoordinatorAddress":
    from gradcode.schema.cluster import CoordinatorAddress

    used_ports = [address.node_port for address in others if address.host == host]
    port = port or DEFAULT_COORDINATOR_PORT + COORDINATOR_PORT_COUNT * len(used_ports)
    if any(abs(port - used_port) < COORDINATOR_PORT_COUNT for used_port in used_ports):
        raise InputError(f"{site}={host}:{port} overlaps another coordinator's ports")
    return CoordinatorAddress(name, site, host, *range(port, port + COORDINATOR_PORT_COUNT))


def run_replace_coordinator(args: argparse.Namespace) -> int:
    from gradcode.client.authority_sync import AuthorityClient
    from gradcode.pki.authority import Authority
    from gradcode.pki.replacement import (
        check_certificates_are_current,
        replace_coordinator,
        restore_lost_certificate,
    )

    authority = Authority.load(args.cluster)
    try:
        revocations = AuthorityClient(
            authority, 0 if args.offline else CLUSTER_TIMEOUT_SECONDS
        ).fetch_revocations()
    except GradcodeError as error:
        revocations, cause = None, str(error)
    addresses = {address.name: address for address in authority.cluster.coordinators}
    if args.name not in addresses:
        raise InputError(f"NAME {args.name!r} is not one of {', '.join(addresses)}")
    if args.address:
        site, host, port = args.address
        others = [address for name, address in addresses.items() if name != args.name]
        addresses[args.name] = _create_address(args.name, site, host, port, others)
    if revocations:
        check_certificates_are_current(authority, revocations.ca_file)
    elif not args.offline:
        raise InputError(
            f"no coordinator confirms that {authority.directory} has every earlier replacement: "
            f"{cause}. A backup that lacks one would make a replaced key valid again. Start the "
            "cluster, or pass --offline if the directory is current"
        )
    restore_lost_certificate(authority, args.name)
    replace_coordinator(authority, addresses[args.name])
    print(f"Replaced the keys of {args.name}. Stop all three coordinators, then:")
    for name, address in addresses.items():
        print(f"Copy {authority.directory.parent / name} to {address.host}.")
    print("Start them, restart `enroll-server`, and give every other node the new ca.pem and")
    print("cluster.toml, as `enroll --token` does. Until then a node accepts the old key.")
    return ExitStatus.DONE


def run_init(args: argparse.Namespace) -> int:
    from gradcode.pki.authority import create_cluster
    from gradcode.storage.run_directory import COORDINATOR_NAMES

    if len(args.coordinator) != len(COORDINATOR_NAMES):
        raise InputError(f"--coordinator is given {len(args.coordinator)} times; expected 3")
    addresses: list[CoordinatorAddress] = []
    for name, (site, host, port) in zip(COORDINATOR_NAMES, args.coordinator, strict=True):
        addresses.append(_create_address(name, site, host, port, addresses))
    authority = create_cluster(args.directory, addresses)
    print(f"Created cluster {authority.cluster.cluster_id}. Keep {authority.directory} secret.")
    for address in addresses:
        print(f"Copy {args.directory / address.name} to {address.host}.")
    return ExitStatus.DONE


def run_enroll(args: argparse.Namespace) -> int:
    if args.token is not None:
        return _enroll_with_token(args)
    from concurrent.futures import ThreadPoolExecutor

    from gradcode.pki.authority import Authority, check_replaceable
    from gradcode.pki.credentials import AUTHORITY_NAME
    from gradcode.pki.files import WRITE_THREAD_COUNT

    role = args.role or "worker"
    if not args.names:
        raise InputError("give a NAME to enroll, or --token")
    if args.output_dir is not None and len(args.names) > 1:
        raise InputError(f"--output-dir takes one NAME, not {len(args.names)}")
    if args.site is None and role != "operator":
        raise InputError(f"--site is required for the role {role}")
    if AUTHORITY_NAME in args.names:
        raise InputError(f"name {AUTHORITY_NAME!r} is reserved")
    authority = Authority.load(args.cluster)
    is_reachable = _try_merge_revocations(authority)
    known_names = [name for name in args.names if authority.is_enrolled_node(name)]
    if known_names or set(args.names).intersection(authority.list_revoked_names()):
        _check_not_barred(authority, args.names)

    def enroll_name(name: str) -> None:
        directory = args.output_dir or authority.directory.parent / name
        if directory.resolve() == authority.directory.resolve():
            raise InputError(f"{directory} holds the authority and cannot hold credentials")
        check_replaceable(directory, authority.cluster.cluster_id, name)
        identity = (name, role, args.site or "none", args.host or name)
        authority.enroll(*identity, directory, replaces_key=name in known_names)
        sys.stdout.write(f"Enrolled {name} in {directory}\n")

    try:
        with ThreadPoolExecutor(WRITE_THREAD_COUNT) as executor:
            list(executor.map(enroll_name, dict.fromkeys(args.names)))
    finally:  # If one name is refused, others may have their new keys.
        if known_names:
            _invalidate_old_keys(authority)
        elif is_reachable:  # A restored authority takes the new names from the cluster.
            _try_merge_revocations(authority)
    return ExitStatus.DONE


def _try_merge_revocations(authority: "Authority") -> bool:
    """Update an authority that may be a restored one. Return False if the merge fails."""
    from gradcode.client.authority_sync import AuthorityClient

    with suppress(GradcodeError, OSError):  # A full disk must not prevent a revocation.
        AuthorityClient(authority, timeout=0).merge_revocations()
        return True
    return False


def _invalidate_old_keys(authority: "Authority") -> None:
    from gradcode.client.authority_sync import AuthorityClient

    try:
        AuthorityClient(authority, timeout=0).merge_revocations()
    except GradcodeError as error:
        warning = (
            f"until `gradcode status {authority.directory.parent}` has reached the cluster, a "
            "node's old key is refused only while the new one is connected, and an operator's "
            "stays valid"
        )
        print(f"gradcode: warning: {warning}: {error}", file=sys.stderr)


def _check_not_barred(authority: "Authority", names: list[str]) -> None:
    """Raise InputError if the cluster would refuse one of names."""
    from gradcode.client.authority_sync import AuthorityClient

    states = {}
    try:
        client = AuthorityClient(authority, timeout=0)
        states = {
            item.name.partition("/")[0]: "excluded" for item in client.get_ledger().exclusions
        }
    except GradcodeError as error:
        print(f"gradcode: warning: exclusions were not checked: {error}", file=sys.stderr)
    states |= dict.fromkeys(authority.list_revoked_names(), "revoked")
    for name in names:
        if name in states:
            raise InputError(f"name {name!r} is {states[name]}, so the cluster would refuse it")


def _enroll_with_token(args: argparse.Namespace) -> int:
    from gradcode.enrollment.request import request_credentials

    if args.names or args.role or args.site:
        raise InputError("with --token, the server chooses NAME, --role and --site")
    if args.output_dir is None:
        raise InputError("--token requires --output-dir")
    identity = request_credentials(args.token, args.output_dir, args.host)
    print(f"Enrolled {identity.name} in {args.output_dir}")
    return ExitStatus.DONE


def run_revoke(args: argparse.Namespace) -> int:
    from gradcode.client import Client
    from gradcode.client.authority_sync import AuthorityClient
    from gradcode.pki.authority import AUTHORITY_DIRECTORY, Authority, check_revocable

    authority = None
    if (args.cluster / AUTHORITY_DIRECTORY).is_dir():
        authority = Authority.load(args.cluster)
        _try_merge_revocations(authority)
        for name in (name.removesuffix("/relay") for name in args.names):
            check_revocable(authority.cluster, name)
            if not authority.is_enrolled_node(name):
                raise InputError(f"no identity named {name!r} is enrolled in {args.cluster}")
    client = AuthorityClient(authority) if authority else Client(args.cluster)
    for name in args.names:
        client.revoke(name)
        print(f"Revoked {name}")
    return ExitStatus.DONE


def run_withdraw(args: argparse.Namespace) -> int:
    from gradcode.client.authority_sync import AuthorityClient
    from gradcode.enrollment.issuer import find_grant_path, list_grant_paths, withdraw_tokens
    from gradcode.pki.authority import Authority

    if args.all == bool(args.token_files):
        raise InputError("give either the FILE of each token or --all")
    authority = Authority.load(args.cluster)
    paths = {find_grant_path(authority, token_file) for token_file in args.token_files}
    withdraw_tokens(authority, paths := paths or set(list_grant_paths(authority)))
    print(f"Withdrew {len(paths)} token{'s' * (len(paths) != 1)} in {authority.directory}")
    try:
        AuthorityClient(authority, CLUSTER_TIMEOUT_SECONDS).merge_revocations()
    except GradcodeError as error:
        raise GradcodeError(
            "the cluster has not stored the withdrawal, so a restore of authority/ would undo it; "
            f"repeat the command: {error}"
        ) from error
    return ExitStatus.DONE


def run_token(args: argparse.Namespace) -> int:
    from gradcode.common.deadline import parse_future_time
    from gradcode.enrollment.issuer import (
        MAX_UNRESTRICTED_WORKERS,
        UNRESTRICTED_ADVICE,
        Grant,
        create_token,
    )
    from gradcode.pki.authority import Authority

    host, port = args.server
    expires_at = parse_future_time(args.expires, "--expires")
    server = (host, port or DEFAULT_ENROLLMENT_PORT)
    grant = Grant(
        args.role,
        args.site,
        args.count,
        expires_at,
        nodes_per_address=args.per_address,
        network=args.network and str(args.network),
        is_network_trusted=args.trusted_network,
    )
    if grant.has_unrestricted_votes and grant.count > MAX_UNRESTRICTED_WORKERS:
        print(f"gradcode: warning: {UNRESTRICTED_ADVICE}", file=sys.stderr)
    print(create_token(Authority.load(args.cluster), server, grant).encode())
    return ExitStatus.DONE


def run_enroll_server(args: argparse.Namespace) -> int:
    from gradcode.enrollment.server import EnrollmentServer
    from gradcode.monitoring.logs import configure_logging
    from gradcode.nodes.runtime import run_node
    from gradcode.pki.authority import Authority

    authority = Authority.load(args.cluster)
    hosts = (address.host for address in authority.cluster.coordinators)
    host = choose_listen_host(args.listen_host, *hosts)
    server = EnrollmentServer(authority, (host, args.port))
    configure_logging("enroll-server")
    run_node(server)
    return ExitStatus.DONE
