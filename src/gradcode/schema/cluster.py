"""The addresses of a cluster's coordinators."""

from msgspec import Struct


class CoordinatorAddress(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    site: str
    host: str
    node_port: int  # Workers and relays.
    api_port: int  # Clients.
    storage_port: int  # The other coordinators.
    etcd_client_port: int
    etcd_peer_port: int
    status_port: int  # The read-only status page.


class ClusterConfig(Struct, frozen=True, forbid_unknown_fields=True):
    cluster_id: str
    coordinators: tuple[CoordinatorAddress, ...]
    format: int = 1

    def get_coordinator(self, name: str) -> CoordinatorAddress:
        return next(address for address in self.coordinators if address.name == name)
