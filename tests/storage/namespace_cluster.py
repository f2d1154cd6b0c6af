"""Three replica processes, each in its own network namespace, with a firewall between them."""

from history.namespaces import create_machine, enter_router_namespace, replace_drop_rules
from storage.replica_cluster import ALL, ReplicaCluster


class NamespaceCluster(ReplicaCluster):
    """The calling thread is in the router's namespace until exit_stack closes."""

    def __init__(self, directory, exit_stack):
        exit_stack.enter_context(enter_router_namespace())
        self._machines = [create_machine(index, exit_stack, mtu=1500) for index in ALL]
        super().__init__(directory)

    def get_listen_host(self, index):
        return self._machines[index][0]

    def get_command_prefix(self, index):
        return ["nsenter", f"--net={self._machines[index][1]}"]

    def drop_packets(self, index, conditions):
        """Replace the firewall's rules. Each nftables condition may use the fields below."""
        fields = {
            "host": self.get_listen_host(index),
            "storage_ports": {address.storage_port for address in self.addresses},
            "etcd_ports": {address.etcd_peer_port for address in self.addresses},
        }
        replace_drop_rules(condition.format(**fields) for condition in conditions)
