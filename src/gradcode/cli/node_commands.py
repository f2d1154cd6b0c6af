"""The commands that run one node: coordinator, worker and relay."""

import argparse
from pathlib import Path
from typing import Any

from gradcode.cli.options import (
    ExitStatus,
    Subparsers,
    add_command,
    add_listen_option,
    choose_listen_host,
    create_integer_type,
    parse_positive_integer,
)

DEFAULT_RELAY_PORT, DEFAULT_HOSTED_RELAY_PORT = 7420, 7421


def add_commands(subparsers: Subparsers) -> None:
    coordinator = add_command(subparsers, "coordinator", run_coordinator, "run one coordinator")
    worker = add_command(subparsers, "worker", run_worker, "run one worker and its relay")
    relay = add_command(subparsers, "relay", run_relay, "run one relay")
    for parser in (coordinator, worker, relay):
        parser.add_argument(
            "credentials",
            metavar="CREDENTIALS",
            type=Path,
            help="this node's credentials directory",
        )
    coordinator.add_argument(
        "--data-dir", metavar="DIR", type=Path, required=True, help="where saved versions are kept"
    )
    coordinator.add_argument(
        "--bootstrap",
        action="store_true",
        help="create the cluster; pass it to all three coordinators, on their first start only",
    )
    coordinator.add_argument(
        "--accept-data-loss",
        action="store_true",
        help="for one start: recover although two data directories are lost, which may roll back "
        "saved versions",
    )
    coordinator.add_argument(
        "--status-host",
        metavar="HOST",
        default="127.0.0.1",
        help="the address of the unauthenticated status page (default: %(default)s)",
    )
    coordinator.add_argument("--etcd", metavar="PATH", help="the etcd program (default: from PATH)")
    for parser in (coordinator, worker, relay):
        add_listen_option(parser)
    relay.add_argument(
        "--port",
        type=create_integer_type(0, 65535),
        default=DEFAULT_RELAY_PORT,
        help="0 selects a free port (default: %(default)s)",
    )
    worker.add_argument(
        "--relay-port",
        metavar="PORT",
        type=create_integer_type(0, 65535),
        default=DEFAULT_HOSTED_RELAY_PORT,
        help="the port of this worker's relay; 0 selects a free one (default: %(default)s)",
    )
    worker.add_argument("--no-relay", action="store_true", help="do not also serve as a relay")
    for parser in (worker, relay):
        parser.add_argument(
            "--advertise-host",
            metavar="HOST",
            help="the address that workers connect to, which must equal `enroll --host` "
            "(default: the one that the leader sees)",
        )
    for parser in (coordinator, worker):
        parser.add_argument(
            "--threads", metavar="N", type=parse_positive_integer, help="default: one per core"
        )
    for parser in (worker, relay):
        parser.add_argument("--faults", metavar="FILE", type=Path, help="a fault file to rehearse")
        parser.add_argument(
            "--fleet-size",
            metavar="N",
            type=parse_positive_integer,
            help="with --faults: draw the faulty nodes among ROLE-0 to ROLE-(N-1), as `train` does "
            "(default: this node is the only candidate)",
        )


def run_coordinator(args: argparse.Namespace) -> int:
    from gradcode.nodes.factory import run_role

    options = {
        "data_directory": args.data_dir.absolute(),
        "bootstrap": args.bootstrap,
        "accept_data_loss": args.accept_data_loss,
        "listen_host": _choose_listen_host(args),
        "status_host": args.status_host,
        "etcd_path": args.etcd,
        "thread_count": args.threads,
    }
    run_role("coordinator", args.credentials, options)
    return ExitStatus.DONE


def run_worker(args: argparse.Namespace) -> int:
    relay_options = None if args.no_relay else _get_relay_options(args, args.relay_port)
    options = {"thread_count": args.threads, "relay": relay_options}
    return _run_untrusted_node("worker", args, options)


def run_relay(args: argparse.Namespace) -> int:
    return _run_untrusted_node("relay", args, _get_relay_options(args, args.port))


def _choose_listen_host(args: argparse.Namespace, advertise_host: str | None = None) -> str:
    """By default, a relay is reached at the address from which it connects to the coordinators."""
    from gradcode.pki.credentials import Credentials

    credentials = Credentials.load(args.credentials)
    hosts = {address.name: address.host for address in credentials.cluster.coordinators}
    host = advertise_host or hosts.get(credentials.identity.name) or next(iter(hosts.values()))
    return choose_listen_host(args.listen_host, host, *hosts.values())


def _get_relay_options(args: argparse.Namespace, port: int) -> dict[str, Any]:
    return {
        "listen_host": _choose_listen_host(args, args.advertise_host),
        "port": port,
        "advertise_host": args.advertise_host,
    }


def _run_untrusted_node(role: str, args: argparse.Namespace, options: dict[str, Any]) -> int:
    from gradcode.nodes.factory import list_fleet_names, run_role

    faults = None
    if args.faults is not None:
        from gradcode.testing.faults import load_fault_file

        faults = load_fault_file(args.faults)
    run_role(role, args.credentials, options, faults, list_fleet_names(role, args.fleet_size or 0))
    return ExitStatus.DONE
