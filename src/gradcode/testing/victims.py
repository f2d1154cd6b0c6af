"""The victims of each fault: a pure function of the seed, the version and the fleet's names."""

from collections.abc import Mapping, Sequence
from random import Random

from gradcode.common.hashing import derive_seed
from gradcode.testing.faults import FaultFile, NodeFault, ProcessFault, Role, Slowdown

Groups = Mapping[str, int]


def draw_uniform(*context: int | str) -> float:
    """Return a number in [0, 1) that is a pure function of context."""
    return derive_seed(*context) / 2**64


def is_redrawn(fault: NodeFault) -> bool:
    if isinstance(fault, Slowdown):
        return fault.resample
    return isinstance(fault, ProcessFault) and fault.every_s is not None


class VictimDraw:
    """Selects among the nodes of one role.

    Faults that keep their victims get different nodes until every node has a fault.
    """

    def __init__(self, faults: FaultFile, role: Role, names: Sequence[str]) -> None:
        self.seed = faults.seed
        self.faults = {
            index: fault
            for index, fault in enumerate(faults.faults)
            if isinstance(fault, NodeFault) and fault.get_role() == role
        }
        self.groups: Groups | None = None
        self._names = sorted(names)
        self._fixed: dict[int, Sequence[str]] = {}
        self._fix_victims()

    def set_groups(self, groups: Groups) -> None:
        """Provide the group of every worker. Until then, a fault that needs_groups has none."""
        self.groups = groups
        self._fix_victims()

    def list_victims(self, index: int, draw_number: int) -> Sequence[str]:
        """draw_number is the version, or the occurrence of a periodic fault."""
        fault = self.faults[index]
        if fault.is_group_local:
            members = [n for n, group in (self.groups or {}).items() if group == fault.group]
            return [n for n in sorted(members) if self._is_drawn(index, n, draw_number)]
        if index in self._fixed:
            return self._fixed[index]
        if fault.needs_groups and self.groups is None:
            return ()
        return self._select(fault, self._shuffle(index, draw_number))

    def find_rank(self, index: int, version: int, name: str, group: int | None) -> int | None:
        """Return the position of name, a member of group, among the victims, if it is one."""
        fault = self.faults[index]
        if fault.is_group_local:
            return 0 if group == fault.group and self._is_drawn(index, name, version) else None
        victims = self.list_victims(index, version)
        return victims.index(name) if name in victims else None

    def _is_drawn(self, index: int, name: str, draw_number: int) -> bool:
        fault = self.faults[index]
        draw = draw_uniform(self.seed, index, name, draw_number if is_redrawn(fault) else -1)
        return draw < (fault.fraction or 1)

    def _shuffle(self, index: int, draw_number: int) -> list[str]:
        random = Random(derive_seed(self.seed, index, draw_number))
        return random.sample(self._names, len(self._names))

    def _fix_victims(self) -> None:
        self._fixed = {i: names for i, f in self.faults.items() if (names := f.get_names())}
        # Faults that need the groups come last, so that no other draw depends on the groups.
        for index, fault in sorted(self.faults.items(), key=lambda item: item[1].needs_groups):
            is_pending = fault.needs_groups and self.groups is None
            if not (
                index in self._fixed or is_pending or is_redrawn(fault) or fault.is_group_local
            ):
                taken = {name for names in self._fixed.values() for name in names}
                order = sorted(self._shuffle(index, -1), key=taken.__contains__)
                self._fixed[index] = self._select(fault, order)

    def _select(self, fault: NodeFault, order: list[str]) -> list[str]:
        if fault.placement == "random":
            return order[: fault.get_victim_count(len(order))]
        groups = self.groups or {}
        group_count = max(groups.values(), default=0) + 1
        members = [[n for n in order if groups.get(n) == group] for group in range(group_count)]
        if fault.placement == "each_group":
            return [n for names in members for n in names[: fault.get_victim_count(len(names))]]
        first = (fault.group or 0) % group_count
        spilled = [name for names in members[first:] + members[:first] for name in names]
        return spilled[: fault.get_victim_count(len(order))]
