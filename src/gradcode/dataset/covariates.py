"""Chooses and applies the numeric encoding of covariate columns."""

import math
import re
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gradcode.dataset.manifest import Covariate, Manifest
from gradcode.errors import InputError
from gradcode.schema.task import FloatArray

MAX_CATEGORY_COUNT = 32
ABSENT_MARKERS = ["", "na", "n/a", "#n/a", "nan", "null", "none", "-", "\\n"]


def parse_number(text: str) -> float | None:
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


def fit_numeric_covariate(
    name: str, moments: Sequence[float], allows_empty: bool = False
) -> Covariate:
    count, total, square_total = moments
    if not count:
        if allows_empty:
            return Covariate(name)
        raise InputError(f"covariate column {name!r} has no values")
    mean = total / count
    deviation = math.sqrt(max(square_total / count - mean * mean, 0))
    return Covariate(name, mean, deviation if deviation > max(1e-6 * abs(mean), 1e-20) else 1.0)


def fit_static_covariate(
    name: str, counts: Mapping[str, int], allows_empty: bool = False
) -> Covariate:
    """Standardize a column of numbers; encode the most frequent values of any other as one-hot.

    counts is the number of series that have each text.
    """
    texts = [text for text in counts if text.lower() not in ABSENT_MARKERS]
    numbers = [(number, counts[t]) for t in texts if (number := parse_number(t)) is not None]
    if len(numbers) == len(texts) and (texts or "NA" not in counts):  # Such as North America.
        moments = [math.fsum(count * x**power for x, count in numbers) for power in range(3)]
        return fit_numeric_covariate(name, moments, allows_empty)
    categories = sorted(filter(None, counts), key=lambda text: (-counts[text], text))
    return Covariate(name, categories=tuple(categories[:MAX_CATEGORY_COUNT]))


def normalize_label(text: str) -> str:
    """Return the spelling that tables give to a static value that format 1 stored as written."""
    if text.lower() in ("true", "false"):
        return text.lower()
    return text.rstrip("0").removesuffix(".") if re.fullmatch(r"-?\d+\.\d*", text) else text


def respell_categories(
    covariates: Sequence[Covariate], manifest: Manifest
) -> tuple[Covariate, ...]:
    """Return the covariates of an earlier model, with categories as the dataset spells them."""
    if manifest.format_version == 1:
        return tuple(covariates)
    return tuple(
        replace(covariate, categories=tuple(map(normalize_label, covariate.categories)))
        for covariate in covariates
    )


def encode_static_covariate(covariate: Covariate, texts: Sequence[str]) -> FloatArray:
    """Return [text, feature]. An absent or unknown value is all zeros."""
    if covariate.categories:
        indices = {category: index for index, category in enumerate(covariate.categories)}
        codes = np.array([indices.get(text, -1) for text in texts])
        return np.equal(codes[:, None], np.arange(len(indices))).astype(np.float32)
    numbers = np.array([[parse_number(text)] for text in texts], np.float32)
    return standardize_covariate(covariate, numbers)


def standardize_covariate(covariate: Covariate, values: FloatArray) -> FloatArray:
    """Return (values - mean) / deviation, with 0 for NaN."""
    result = (values - np.float32(covariate.mean)) / np.float32(covariate.deviation)
    result[np.isnan(result)] = 0
    return result
