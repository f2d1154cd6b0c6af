"""Construction of a node from its options, for the node commands and the local cluster."""

from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from gradcode.errors import InputError
from gradcode.gpu.selection import open_device
from gradcode.monitoring.logs import configure_logging
from gradcode.nodes.relay.hosted import start_hosted_relay
from gradcode.nodes.relay.node import Relay
from gradcode.nodes.runtime import run_node
from gradcode.nodes.worker.node import Worker
from gradcode.pki.credentials import Credentials

if TYPE_CHECKING:
    from gradcode.testing.faults import FaultFile


def list_fleet_names(role: str, count: int) -> list[str]:
    return [f"{role}-{index}" for index in range(count)]


def run_role(
    role: str,
    credentials_directory: Path,
    options: dict[str, Any],
    faults: "FaultFile | None" = None,
    fleet_names: Sequence[str] = (),
) -> None:
    """Run a node until SIGTERM or SIGINT. faults selects its victims among fleet_names.

    A worker also runs a relay if options["relay"] holds the options of one.
    """
    credentials = Credentials.load(credentials_directory)
    identity = credentials.identity
    if identity.role != role:
        raise InputError(
            f"{credentials_directory} holds the credentials of {identity.name}, whose role is "
            f"{identity.role}, not {role}"
        )
    configure_logging(identity.name)
    if (relay_options := options.get("relay")) is not None:
        # Without fleet names, only a fault that names this relay selects it.
        create_relay = partial(_create_node, "relay", credentials, relay_options, faults, [])
        start_hosted_relay(credentials, create_relay)
    if options.get("device") == "cuda":
        open_device()  # After the relay's fork, which a CUDA context does not survive.
    options = {key: value for key, value in options.items() if key != "relay"}
    run_node(_create_node(role, credentials, options, faults, fleet_names or [identity.name]))


def _create_node(
    role: str,
    credentials: Credentials,
    options: dict[str, Any],
    faults: "FaultFile | None",
    fleet_names: Sequence[str],
) -> Any:
    if role == "coordinator":
        from gradcode.nodes.coordinator.node import Coordinator  # Workers must not import aiohttp.

        return Coordinator(credentials, **options)
    if faults is None:
        return (Worker if role == "worker" else Relay)(credentials, **options)
    from gradcode.testing.faulty_nodes import create_relay, create_worker

    if role == "worker":
        return create_worker(credentials, faults, fleet_names, **options)
    return create_relay(credentials, faults, fleet_names, **options)
