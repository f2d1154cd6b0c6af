"""Chooses the decimal mark or the order of date fields that a column is written in. No I/O."""

from collections.abc import Iterable, Sequence
from datetime import date

import numpy as np
from msgspec import Struct

from gradcode.calendars.frequency import DAY
from gradcode.errors import InputError, UnsupportedTableError

MIN_DATE_COUNT = 13  # With more than 12 dates, a wrong order of the fields leaves long gaps.
MIN_DENSITY_RATIO = 3
MIN_EVEN_DENSITY = 2 / 3  # Business days have 5 / 7.
MAX_FUTURE_DAYS = 1000


class Evidence(Struct, frozen=True):
    """What one column of one batch shows."""

    candidates: frozenset[str]  # The conventions under which every value is valid.
    ambiguity: str | None = None  # The error message, if the candidates give different values.
    presumed: str | None = None  # The customary convention of this kind of file or value.
    days: dict[str, list[int]] = {}  # For ambiguous dates: the days under each candidate.
    is_presumed_only_in_appends: bool = False  # Where a wrong date would lie far from the others.
    has_integers: bool = False  # As text. Beside 995, the value 1.002 of another batch may be 1002.
    spellings: dict[str, list[str]] = {}  # Of a static column; see check_label_spellings.


class EarlierColumn(Struct, frozen=True):
    """What is known about a column from the data that a table continues."""

    convention: str | None = None
    is_mixed: bool = False  # Whether some file had another convention.
    last_day: int | None = None  # Of the dataset's targets, in an append.
    # The dataset's days, if its tables may have had a data.time_format that was not stored.
    unknown_format_days: range = range(0)
    is_calendar: bool = False  # A covariate table, whose dates may lie years into the future.


def intersect_candidates(evidence: Iterable[Evidence]) -> frozenset[str]:
    """Return the candidates of all items, leaving out an item that contradicts earlier ones."""
    candidates: frozenset[str] = frozenset()
    for item in evidence:
        candidates = (candidates & item.candidates) or candidates or item.candidates
    return candidates


def find_unanimous_candidates(evidence: Iterable[Evidence]) -> frozenset[str]:
    sets = [item.candidates for item in evidence]
    return frozenset.intersection(*sets) if sets else frozenset()


def _compute_densities(days: np.ndarray) -> np.ndarray:
    """Return the fraction of the steps from the first day to the last that occur.

    The step is the least gap, and then the median gap, which a few shifted dates do not change.
    """
    gaps = np.diff(days)
    return np.asarray(len(gaps) * np.array([gaps.min(), np.median(gaps)]) / np.ptp(days))


def _narrow_by_dates(
    candidates: frozenset[str], evidence: Sequence[Evidence], is_calendar: bool
) -> frozenset[str]:
    """Drop the orders that put dates years into the future, or scatter them."""
    days = {
        order: np.unique([day for item in evidence for day in item.days.get(order, ())])
        for order in candidates
    }
    if not all(map(len, days.values())):
        return candidates
    limit = (date.today() - date(1970, 1, 1)).days + MAX_FUTURE_DAYS
    if not is_calendar:
        days = {order: values for order, values in days.items() if values[-1] <= limit} or days
    if min(map(len, days.values())) < MIN_DATE_COUNT:
        return frozenset(days)
    densities = {order: _compute_densities(values) for order, values in days.items()}
    greatest = np.max(list(densities.values()), axis=0)
    orders = {order for order in days if (densities[order] > greatest / MIN_DENSITY_RATIO).any()}
    for item in evidence:
        is_overruled = item.presumed in days.keys() - orders
        if is_overruled and not item.is_presumed_only_in_appends and greatest[0] < MIN_EVEN_DENSITY:
            raise UnsupportedTableError(str(item.ambiguity))
    return frozenset(orders)


def list_days(times: np.ndarray) -> list[int]:
    return list(np.unique(times // DAY).tolist())


def _choose_presumption(item: Evidence, earlier: EarlierColumn) -> str | None:
    """Return the convention of an ambiguous item that no other value settles."""
    if (last_day := earlier.last_day) is None:
        return None if item.is_presumed_only_in_appends else item.presumed
    distances = {order: abs(days[-1] - last_day) for order, days in item.days.items()}
    nearest = [order for order in distances if distances[order] == min(distances.values())]
    if earlier.convention in item.candidates:
        # Some file had another convention, which its source may have changed to permanently.
        is_likely = (
            earlier.convention in nearest if nearest else earlier.convention == item.presumed
        )
        return earlier.convention if is_likely else None
    if earlier.unknown_format_days and item.presumed in item.days:
        if item.presumed not in nearest:
            return None
        other_days = (
            d for order, days in item.days.items() if order != item.presumed for d in days
        )
        is_restatement = item.days[item.presumed][-1] < last_day
        if is_restatement and any(day in earlier.unknown_format_days for day in other_days):
            return None
    if item.is_presumed_only_in_appends:
        is_doubtful = earlier.convention or earlier.is_mixed or item.days[nearest[0]][0] > last_day
        return None if is_doubtful and item.presumed not in nearest else item.presumed
    return item.presumed


def is_file_ambiguous(evidence: Sequence[Evidence]) -> bool:
    return any(item.ambiguity for item in evidence) and len(intersect_candidates(evidence)) > 1


def choose_conventions(
    evidence_by_file: dict[int, list[Evidence]], earlier: EarlierColumn
) -> dict[int, frozenset[str]]:
    """Return the conventions of one column in each file; these give equal values.

    A file's own values decide first, then those of the other files, then the convention of the
    earlier data, then the spacing of the dates, and last the custom of the file's kind.
    """
    all_evidence = [item for evidence in evidence_by_file.values() for item in evidence]
    shared = find_unanimous_candidates(all_evidence)
    if earlier.convention in shared and not earlier.is_mixed:
        shared = frozenset([earlier.convention])
    elif len(shared) > 1:
        shared = _narrow_by_dates(shared, all_evidence, earlier.is_calendar)
    has_integers, choices = any(item.has_integers for item in all_evidence), {}
    for file_index, evidence in evidence_by_file.items():
        candidates = intersect_candidates(evidence)
        ambiguous_items = [item for item in evidence if item.ambiguity]
        if ambiguous_items:
            candidates = (candidates & shared) or candidates
        if ambiguous_items and len(candidates) > 1:
            presumed = {_choose_presumption(item, earlier) for item in ambiguous_items}
            if len(presumed) > 1 or not presumed <= candidates:
                raise InputError(str(ambiguous_items[0].ambiguity))
            if has_integers:
                raise UnsupportedTableError(str(ambiguous_items[0].ambiguity))
            candidates = candidates & presumed
        choices[file_index] = candidates
    return choices


def update_earlier_column(earlier: EarlierColumn, choices: Sequence[list[str]]) -> EarlierColumn:
    """Return earlier after a table whose splits fit the conventions in choices."""
    if not choices:
        return earlier
    shared = set.intersection(*map(set, choices))
    if earlier.convention is None and len(shared) == 1 and not earlier.is_mixed:
        return EarlierColumn(shared.pop())
    is_consistent = earlier.convention in shared if earlier.convention else bool(shared)
    return EarlierColumn(earlier.convention, earlier.is_mixed or not is_consistent)
