"""A local cluster with one network namespace per machine, which can be partitioned.

The calling thread enters a new namespace that routes between the machines, so its clients reach
every side of a partition. No interface leads out of these namespaces.
"""

import ctypes
import os
import shutil
import subprocess
from contextlib import ExitStack, contextmanager
from itertools import product
from pathlib import Path

from gradcode.nodes.local_cluster import LocalCluster

CLONE_NEWNET = 0x40000000
OWN_NAMESPACE = "/proc/thread-self/ns/net"
NAMESPACE_DIRECTORY = "namespaces"  # In the run directory: a link to each node's namespace.


def _call_libc(function_name, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments):
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}")


def _run_ip_commands(commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextmanager
def _enter_new_namespace():
    with open(OWN_NAMESPACE) as previous:
        _call_libc("unshare", CLONE_NEWNET)
        try:
            yield f"/proc/{os.getpid()}/fd/{previous.fileno()}"
        finally:
            _call_libc("setns", previous.fileno(), CLONE_NEWNET)


def can_create_namespaces():
    try:
        with _enter_new_namespace():
            return shutil.which("ip") is not None
    except OSError:
        return False


@contextmanager
def enter_router_namespace():
    with _enter_new_namespace():
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _run_ip_commands(["link set lo up"])
        yield


def create_machine(index, exit_stack, mtu=65000):
    """Call this in the router's namespace. Return the machine's address and namespace path."""
    subnet, port = f"10.0.{index}", f"port{index}"
    with _enter_new_namespace() as router:
        descriptor = os.open(OWN_NAMESPACE, os.O_RDONLY)
        exit_stack.callback(os.close, descriptor)
        _run_ip_commands(
            [
                "link set lo up",
                f"link add name eth0 mtu {mtu} type veth peer name {port} netns {router}",
                f"address add {subnet}.2/24 dev eth0",
                "link set eth0 up",
                f"route add default via {subnet}.1",
            ]
        )
    _run_ip_commands([f"address add {subnet}.1/24 dev {port}", f"link set {port} mtu {mtu} up"])
    return f"{subnet}.2", f"/proc/{os.getpid()}/fd/{descriptor}"


def enter_node_namespace(role, credentials_directory, *_):
    """Call this in a node's process, whose working directory is the run directory."""
    if (path := Path(NAMESPACE_DIRECTORY, credentials_directory.name)).exists():
        with path.open() as namespace:
            _call_libc("setns", namespace.fileno(), CLONE_NEWNET)


def replace_drop_rules(conditions):
    """In the router's namespace, each nftables condition selects packets to drop."""
    commands = [
        "add table ip faults",
        "add chain ip faults drops { type filter hook forward priority 0; }",
        "flush chain ip faults drops",
        *(f"add rule ip faults drops {condition} drop" for condition in conditions),
    ]
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands) + "\n", text=True, check=True)


class PartitionableCluster(LocalCluster):
    mtu = 65000

    def __enter__(self):
        self._hosts, self._rules = {}, []
        with ExitStack() as stack:
            stack.enter_context(enter_router_namespace())
            (self.directory / NAMESPACE_DIRECTORY).mkdir(parents=True)
            stack.callback(shutil.rmtree, self.directory / NAMESPACE_DIRECTORY)
            self._network_stack = stack
            super().__enter__()
            self._network_stack = stack.pop_all()
        return self

    def __exit__(self, *exception):
        with self._network_stack:
            super().__exit__(*exception)

    def list_site_names(self, site_index):
        roles = "coordinator", "relay", "worker"
        return [name for role in roles for name in self.names(role)[site_index :: self._site_count]]

    def drop_packets(self, sources, destinations):
        """Silently drop what sources send to destinations. The other direction stays open."""
        rules = [
            f"from {self._get_host(source)} to {self._get_host(destination)} blackhole"
            for source, destination in product(sources, destinations)
            if source != destination
        ]
        rules = [rule for rule in rules if rule not in self._rules]
        _run_ip_commands(f"rule add priority 1 {rule}" for rule in rules)
        self._rules += rules

    def cut_links(self, names, other_names):
        self.drop_packets(names, other_names)
        self.drop_packets(other_names, names)

    def heal_network(self):
        _run_ip_commands(f"rule del {rule}" for rule in self._rules)
        self._rules = []

    def limit_rate(self, name, megabits):
        """Limit both directions of the machine's link."""
        port = f"port{list(self._hosts).index(name)}"
        prefix = ["nsenter", f"--net={self.directory / NAMESPACE_DIRECTORY / name}"]
        for command, device in (([], port), (prefix, "eth0")):
            options = f"dev {device} root tbf rate {megabits}mbit burst 32k latency 200ms"
            subprocess.run([*command, "tc", "qdisc", "replace", *options.split()], check=True)

    def get_host(self, name):
        return self._hosts[name]

    def _get_host(self, name):
        if name not in self._hosts:
            self._create_machine(name)
        return self._hosts[name]

    def _create_machine(self, name):
        index = len(self._hosts)
        self._hosts[name], namespace_path = create_machine(index, self._network_stack, self.mtu)
        (self.directory / NAMESPACE_DIRECTORY / name).symlink_to(namespace_path)
