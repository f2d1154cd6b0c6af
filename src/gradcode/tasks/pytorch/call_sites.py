"""Classifies the call sites of a weighted loss by what their targets depend on."""

from collections import defaultdict
from collections.abc import Mapping
from math import isclose

# By site: the number of targets of each call of one pass.
TargetCounts = Mapping[str, list[int]]

SITE_BATCH_SIZE, COPY_COUNT = 12, 4
MIN_PAIR_COUNT = 8


class SiteClassifier:
    def __init__(self) -> None:
        self._pairs: defaultdict[str, list[tuple[list[int], list[int]]]] = defaultdict(list)
        self._targets_per_sample: defaultdict[str, set[float]] = defaultdict(set)
        self._max_call_counts: dict[str, int] = {}
        self._model_dependent_sites: set[str] = set()

    def add_pass(self, counts: TargetCounts, sample_count: int) -> None:
        for site, calls in counts.items():
            self._targets_per_sample[site].update(count / sample_count for count in calls)
            self._max_call_counts[site] = max(self._max_call_counts.get(site, 0), len(calls))

    def add_pair(self, counts: TargetCounts, copied_counts: TargetCounts) -> None:
        """Record passes on SITE_BATCH_SIZE samples, and on COPY_COUNT copies of each."""
        self.add_pass(counts, SITE_BATCH_SIZE)
        self.add_pass(copied_counts, COPY_COUNT * SITE_BATCH_SIZE)
        for site in counts.keys() & copied_counts.keys():
            if sum(counts[site]):
                self._pairs[site].append((counts[site], copied_counts[site]))

    def compare_divisors(self, sums: Mapping[str, float], other_sums: Mapping[str, float]) -> None:
        """Record each site's sum of divisors for one batch under two sets of model weights."""
        for site in sums.keys() | other_sums.keys():
            if not isclose(sums.get(site, 0), other_sums.get(site, 0), rel_tol=1e-3):
                self._model_dependent_sites.add(site)

    def is_settled(self, site: str) -> bool:
        return len(self._pairs.get(site, ())) >= MIN_PAIR_COUNT

    def _measure_growth(self, site: str) -> tuple[float, float]:
        """Return the factors by which the copies multiply the calls, and a call's targets."""
        original, copied = zip(*self._pairs[site], strict=True)
        call_growth = sum(map(len, copied)) / sum(map(len, original))
        return call_growth, sum(map(sum, copied)) / sum(map(sum, original)) / call_growth

    def list_unchanged_sites(self) -> list[str]:
        """Return the sites with a call for each few samples, or with model-dependent targets."""
        growths = {site: self._measure_growth(site) for site in self._pairs}
        sites = {site for site, (calls, targets) in growths.items() if targets < 2 <= calls}
        return sorted(sites | self._model_dependent_sites)

    def list_ragged_sites(self) -> list[str]:
        """Return the sites whose calls cover the batch, with a varying number of targets."""
        return [
            site
            for site, pairs in sorted(self._pairs.items())
            if len(self._targets_per_sample[site]) > 1
            and max(len(calls) for calls, _ in pairs) == self._max_call_counts[site]
            and COPY_COUNT / 2 < self._measure_growth(site)[1] < COPY_COUNT * 2
        ]
