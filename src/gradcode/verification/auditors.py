"""The random draw of auditors."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from random import Random

# A pool below this fraction of the fleet would make a few workers audit everything.
MIN_POOL_FRACTION = 0.25


@dataclass(frozen=True)
class Candidate:
    site: str
    group: int | None


class AuditorDeck:
    """Draws from shuffled passes over the fleet, so that each worker audits equally often."""

    def __init__(self, candidates: Mapping[str, Candidate], random: Random) -> None:
        self._candidates = candidates
        self._random = random
        self._deck: list[str] = []
        self._pools: dict[tuple[str | None, int], set[str]] = {}

    def draw_auditor(
        self, group: int, voucher_sites: Collection[str], ineligible: Collection[str]
    ) -> str | None:
        """Return a worker of another site, else of another group, else any eligible one."""
        site = next(iter(voucher_sites)) if len(voucher_sites) == 1 else None
        if (site, group) not in self._pools:
            self._pools[site, group] = self._find_pool(site, group)
        for pool in (self._pools[site, group], self._candidates):
            if any(name not in ineligible for name in pool):
                return self._take_first(pool, ineligible)
        return None

    def _find_pool(self, site: str | None, group: int) -> set[str]:
        items = self._candidates.items()
        other_groups = {name for name, candidate in items if candidate.group != group}
        other_sites = {name for name, candidate in items if site not in (None, candidate.site)}
        for pool in (other_sites & other_groups, other_sites, other_groups):
            if len(pool) >= MIN_POOL_FRACTION * len(self._candidates):
                return pool
        return set(self._candidates)

    def _take_first(self, pool: Collection[str], ineligible: Collection[str]) -> str:
        while True:
            for index in reversed(range(len(self._deck))):
                # An ineligible worker loses its turn. If it stayed on top, colluders could vouch
                # for every other shard and be the first choice for the one that they forge.
                if self._deck[index] in pool and (name := self._deck.pop(index)) not in ineligible:
                    return name
            # At most one leftover pass is kept, so that unequal pools cannot grow the deck.
            names = list(self._candidates)
            self._deck = self._random.sample(names, len(names)) + self._deck[-len(names) :]
