"""Chooses and applies the numeric encoding of covariate columns."""

import math
from collections import Counter
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from gradcode.data.dataset import Covariate
from gradcode.errors import InputError
from gradcode.schema.task import FloatArray

MAX_CATEGORY_COUNT = 32
ABSENT_MARKERS = ["", "na", "n/a", "#n/a", "nan", "null", "none", "-", "\\n"]


def _parse_number(text: str) -> float | None:
    try:
        number = float(text)
    except ValueError:
        return None
    return number if abs(number) < 1e30 else None


def compute_moments(values: NDArray[np.floating]) -> NDArray[np.float64]:
    """Return [3, row]: the count, sum and sum of squares of each row's values that are not NaN."""
    is_present = ~np.isnan(values)
    present = np.where(is_present, values, 0).astype(np.float64)
    return np.array([is_present.sum(axis=1), present.sum(axis=1), (present * present).sum(axis=1)])


def fit_numeric_covariate(name: str, moments: Sequence[float]) -> Covariate:
    count, total, square_total = moments
    if not count:
        raise InputError(f"covariate column {name!r} has no values")
    mean = total / count
    deviation = math.sqrt(max(square_total / count - mean * mean, 0))
    return Covariate(name, mean, deviation if deviation > max(1e-6 * abs(mean), 1e-20) else 1.0)


def fit_static_covariate(name: str, texts: Sequence[str]) -> Covariate:
    """Standardize a column of numbers; encode the most frequent values of any other as one-hot."""
    numbers = [_parse_number(text) for text in texts if text.lower() not in ABSENT_MARKERS]
    if None not in numbers:
        return fit_numeric_covariate(
            name, compute_moments(np.array([numbers], float))[:, 0].tolist()
        )
    counts = Counter(text for text in texts if text)
    categories = sorted(counts, key=lambda text: (-counts[text], text))[:MAX_CATEGORY_COUNT]
    return Covariate(name, categories=tuple(categories))


def encode_static_covariate(covariate: Covariate, texts: Sequence[str]) -> FloatArray:
    """Return [text, feature]. An absent or unknown value is all zeros."""
    if covariate.categories:
        indices = {category: index for index, category in enumerate(covariate.categories)}
        codes = np.array([indices.get(text, -1) for text in texts])
        return np.equal(codes[:, None], np.arange(len(indices))).astype(np.float32)
    numbers = np.array([[_parse_number(text)] for text in texts], np.float32)
    return standardize_covariate(covariate, numbers)


def standardize_covariate(covariate: Covariate, values: FloatArray) -> FloatArray:
    """Return (values - mean) / deviation, with 0 for NaN."""
    result = (values - np.float32(covariate.mean)) / np.float32(covariate.deviation)
    result[np.isnan(result)] = 0
    return result
