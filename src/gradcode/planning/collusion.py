"""The probability that a coalition of workers gets one forged step saved.

In each attempt, max_liars + 1 colluders of one group vouch for a forged shard. The forgery is
saved if all of that shard's auditors collude; otherwise the vouchers are excluded. The result is
an upper bound: any max_liars + 1 colluders of a group are assumed to share a shard that no honest
holder computes, the coalition orders its attempts optimally, and nobody replaces the excluded.
"""

from collections import Counter
from collections.abc import Sequence
from functools import cache
from math import comb
from typing import Literal, NamedTuple

from msgspec import Struct

from gradcode.errors import InputError

# The enumeration grows with the number of integer partitions of colluder_count.
MAX_COLLUDER_COUNT = 16

AuditPool = Literal["other sites", "other groups", "non-vouchers"]


class Domain(NamedTuple):
    """The colluders of one audit domain: a site, or a group if there is only one site."""

    colluder_count: int
    attempt_count: int  # The disjoint sets of vouchers that remain.
    excluded_count: int = 0


# The domains that contain colluders, sorted.
Placement = tuple[Domain, ...]


class CollusionRisk(Struct, frozen=True):
    colluder_count: int
    audit_pool: AuditPool
    random_placement: float
    worst_placement: float
    single_site: float  # The worst placement within one site.


def _count_domain_placements(
    group_sizes: Sequence[int], colluder_count: int, voucher_count: int
) -> Counter[Domain]:
    """Count the subsets of one domain's workers that have up to colluder_count members."""
    counts = Counter({Domain(0, 0): 1})
    for size in group_sizes:
        previous, counts = counts, Counter()
        for (present, attempts, _), ways in previous.items():
            for added in range(min(size, colluder_count - present) + 1):
                domain = Domain(present + added, attempts + added // voucher_count)
                counts[domain] += ways * comb(size, added)
    return counts


def _count_placements(
    domains: Sequence[Sequence[int]], colluder_count: int, voucher_count: int
) -> dict[Placement, int]:
    """Count the subsets of all workers that have exactly colluder_count members."""
    counts: Counter[tuple[int, Placement]] = Counter({(0, ()): 1})
    for group_sizes in domains:
        options = _count_domain_placements(group_sizes, colluder_count, voucher_count)
        previous, counts = counts, counts.copy()
        for (present, placement), ways in previous.items():
            for domain, domain_ways in options.items():
                if 0 < domain.colluder_count <= colluder_count - present:
                    key = present + domain.colluder_count, tuple(sorted((*placement, domain)))
                    counts[key] += ways * domain_ways
    return {key[1]: ways for key, ways in counts.items() if key[0] == colluder_count}


def compute_collusion_risk(
    sites: Sequence[Sequence[int]], colluder_count: int, max_liars: int, audit_count: int
) -> CollusionRisk:
    """Return the risk over a whole run. sites[i][j] is the size of group j of site i.

    Auditors are drawn uniformly from other sites if there are any, else from other groups, else
    from the non-vouchers. Where domains differ in size, each counts as the largest.
    """
    worker_count, voucher_count = sum(map(sum, sites)), max_liars + 1
    if not 0 <= colluder_count <= min(worker_count, MAX_COLLUDER_COUNT):
        raise InputError(
            f"the number of colluders, {colluder_count}, is not between 0 and "
            f"{min(worker_count, MAX_COLLUDER_COUNT)}"
        )
    domains = sites if len(sites) > 1 else [[size] for size in sites[0]]
    audit_pool: AuditPool = "other sites" if len(sites) > 1 else "other groups"
    if len(domains) == 1:
        audit_pool = "non-vouchers"
    outside_count = worker_count - max(map(sum, domains))

    @cache
    def compute_risk(placement: Placement) -> float:
        risk = 0.0
        remaining_count = colluder_count - sum(domain.excluded_count for domain in placement)
        for index, (present, attempts, excluded) in enumerate(placement):
            if not attempts:
                continue
            if audit_pool == "non-vouchers":
                accomplice_count = remaining_count - voucher_count
                honest_count = worker_count - colluder_count
            else:
                accomplice_count = remaining_count - (present - excluded)
                honest_count = max(outside_count - (colluder_count - present), 0)
            pool_size = accomplice_count + honest_count
            draw_count = min(audit_count, pool_size)
            success = comb(accomplice_count, draw_count) / comb(pool_size, draw_count)
            remainder = list(placement)
            remainder[index] = Domain(present, attempts - 1, excluded + voucher_count)
            risk = max(risk, success + (1 - success) * compute_risk(tuple(sorted(remainder))))
        return risk

    counts = _count_placements(domains, colluder_count, voucher_count)
    risks = {placement: compute_risk(placement) for placement in counts}
    subset_count = comb(worker_count, colluder_count)
    worst_risk = single_site_risk = max(risks.values())
    if len(sites) > 1:
        single_site_risk = float(not audit_count and worst_risk > 0)
    return CollusionRisk(
        colluder_count,
        audit_pool,
        random_placement=sum(risks[key] * (ways / subset_count) for key, ways in counts.items()),
        worst_placement=worst_risk,
        single_site=single_site_risk,
    )
