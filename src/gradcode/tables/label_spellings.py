"""Refuses static values such as 4.1 and 4.10, which a dataset would store as one number."""

import re
from collections.abc import Callable, Collection, Iterable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from gradcode.errors import UnsupportedTableError

MAX_SPELLING_COUNT = 4096  # A column with more decimals holds measurements.
MAX_EXAMPLE_COUNT = 8
_DECIMAL = re.compile(r"-?\d+[.,]\d*[1-9]0*")

Spellings = dict[str, list[str]]  # By the text of a decimal: the least ids of the series with it.


def find_decimal_spellings(
    texts: pa.Array, text_codes: np.ndarray, ids: pa.Array, series_codes: np.ndarray
) -> Spellings:
    """The codes have each row's index into texts and into ids."""
    is_decimal = pc.match_substring_regex(texts, f"^{_DECIMAL.pattern}$").fill_null(False)
    if not 0 < is_decimal.true_count <= MAX_SPELLING_COUNT:
        return {}
    rows = np.flatnonzero(np.asarray(is_decimal)[text_codes])
    pairs = np.unique(text_codes[rows].astype(np.int64) * len(ids) + series_codes[rows])
    table = pa.table({"text": texts.take(pairs // len(ids)), "id": ids.take(pairs % len(ids))})
    groups = table.group_by("text", use_threads=False).aggregate([("id", "min")])
    return {row["text"]: [row["id_min"]] for row in groups.to_pylist()}


def merge_spellings(parts: Iterable[Spellings]) -> Spellings:
    merged: Spellings = {}
    for text, ids in (item for part in parts for item in part.items()):
        merged[text] = sorted({*merged.get(text, ()), *ids})[:MAX_EXAMPLE_COUNT]
    return dict(sorted(merged.items())) if len(merged) <= MAX_SPELLING_COUNT else {}


def check_label_spellings(
    column_description: str,
    spellings: Spellings,
    stored_texts: Collection[str] = (),
    list_stored_ids: Callable[[], Collection[str]] = tuple,
) -> None:
    """Refuse two spellings of a number, unless one series has both, as after saving a file again.

    stored_texts and list_stored_ids describe the dataset that the table is appended to.
    """
    known_texts = {text.rstrip("0"): text for text in stored_texts}
    for text in sorted(filter(_DECIMAL.fullmatch, spellings.keys() - set(stored_texts))):
        if (other := known_texts.setdefault(text.rstrip("0"), text)) == text:
            continue
        other_ids = list_stored_ids() if other in stored_texts else spellings[other]
        if set(spellings[text]).isdisjoint(other_ids):
            raise UnsupportedTableError(
                f"{column_description} has both {other!r} and {text!r}, which are stored as one "
                "number; if they are different codes, add a letter to each code, and otherwise "
                "write them alike"
            )
