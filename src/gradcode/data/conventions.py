"""Chooses the decimal mark or the order of date fields that a column is written in. No I/O."""

from collections.abc import Iterable, Sequence
from datetime import date

import numpy as np
from msgspec import Struct

from gradcode.data.frequency import DAY
from gradcode.errors import InputError

MIN_DATE_COUNT = 13  # With more than 12 dates, a wrong order of the fields leaves long gaps.
MIN_DENSITY_RATIO = 3
MAX_FUTURE_DAYS = 1000


class Evidence(Struct, frozen=True):
    """What one column of one batch shows."""

    candidates: frozenset[str]  # The conventions under which every value is valid.
    ambiguity: str | None = None  # The error message, if the candidates give different values.
    presumed: str | None = None  # The customary convention of this kind of file or value.
    days: dict[str, list[int]] = {}  # For ambiguous dates: the days under each candidate.
    is_presumed_only_in_appends: bool = False  # Where a wrong date would lie far from the others.


def intersect_candidates(evidence: Iterable[Evidence]) -> frozenset[str]:
    """Return the candidates of all items, leaving out an item that contradicts earlier ones."""
    candidates: frozenset[str] = frozenset()
    for item in evidence:
        candidates = (candidates & item.candidates) or candidates or item.candidates
    return candidates


def find_unanimous_candidates(evidence: Iterable[Evidence]) -> frozenset[str]:
    sets = [item.candidates for item in evidence]
    return frozenset.intersection(*sets) if sets else frozenset()


def _compute_density(days: np.ndarray) -> float:
    """Return the fraction of the steps from the first day to the last that occur."""
    return float((len(days) - 1) * np.diff(days).min() / np.ptp(days))


def _narrow_by_dates(candidates: frozenset[str], evidence: Sequence[Evidence]) -> frozenset[str]:
    """Drop the orders that put dates years into the future, or scatter them."""
    days = {
        order: np.unique([day for item in evidence for day in item.days.get(order, ())])
        for order in candidates
    }
    if not all(map(len, days.values())):
        return candidates
    limit = (date.today() - date(1970, 1, 1)).days + MAX_FUTURE_DAYS
    days = {order: values for order, values in days.items() if values[-1] <= limit} or days
    if min(map(len, days.values())) < MIN_DATE_COUNT:
        return frozenset(days)
    densities = {order: _compute_density(values) for order, values in days.items()}
    least_density = max(densities.values()) / MIN_DENSITY_RATIO
    return frozenset(order for order, density in densities.items() if density > least_density)


def list_days(times: np.ndarray) -> list[int]:
    return list(np.unique(times // DAY).tolist())


def choose_conventions(
    evidence_by_file: dict[int, list[Evidence]], earlier: str | None, is_append: bool
) -> dict[int, frozenset[str]]:
    """Return the conventions of one column in each file; these give equal values.

    A file's own values decide first, then those of the other files, then the convention of the
    earlier data, then the spacing of the dates, and last the custom of the file's kind.
    """
    all_evidence = [item for evidence in evidence_by_file.values() for item in evidence]
    shared = find_unanimous_candidates(all_evidence)
    if earlier in shared:
        shared = frozenset([earlier])
    elif len(shared) > 1:
        shared = _narrow_by_dates(shared, all_evidence)
    choices = {}
    for file_index, evidence in evidence_by_file.items():
        candidates = intersect_candidates(evidence)
        ambiguous_items = [item for item in evidence if item.ambiguity]
        if ambiguous_items:
            candidates = (candidates & shared) or candidates
        if ambiguous_items and len(candidates) > 1:
            presumed = {
                item.presumed if is_append or not item.is_presumed_only_in_appends else None
                for item in ambiguous_items
            }
            if len(presumed) > 1 or not presumed <= candidates:
                raise InputError(str(ambiguous_items[0].ambiguity))
            candidates = candidates & presumed
        choices[file_index] = candidates
    return choices
