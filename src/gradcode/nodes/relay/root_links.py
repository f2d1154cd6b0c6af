"""A relay's outgoing links to the roots of its slices, with coding.routing = "merged"."""

from gradcode.nodes.links import Link
from gradcode.pki.credentials import Credentials
from gradcode.protocol.messages import Heartbeat, RelayAddress, RelayPlan
from gradcode.transport.connection import FrameLimits

ROOT_LIMITS = FrameLimits(max_header_size=64, max_payload_size=0)  # A root sends nothing.


class RootLinks:
    def __init__(self, credentials: Credentials) -> None:
        self._credentials = credentials
        self._roots: dict[bytes, list[RelayAddress]] = {}  # By step_id.
        self.by_name: dict[str, Link] = {}

    def handle_plan(self, plan: RelayPlan) -> None:
        """Keep links to exactly the roots of the live steps."""
        self._roots = {key: roots for key, roots in self._roots.items() if key in plan.live_steps}
        self._roots.setdefault(plan.step_id, []).extend(
            order.root for order in plan.merges.values() if not order.children
        )
        addresses = {root.name: root for roots in self._roots.values() for root in roots}
        for name, link in list(self.by_name.items()):
            if addresses.get(name) != RelayAddress(name, *link.address, link.public_key):
                self.by_name.pop(name).close()
        for name in addresses.keys() - self.by_name.keys():
            root = addresses[name]
            self.by_name[name] = Link(
                self._credentials,
                name,
                (root.host, root.port),
                Heartbeat,
                ROOT_LIMITS,
                lambda *_: None,
                public_key=root.public_key,
            )

    def is_down(self, name: str) -> bool:
        return name in self.by_name and self.by_name[name].is_down

    def close(self) -> None:
        for link in self.by_name.values():
            link.close()
        self._roots, self.by_name = {}, {}
