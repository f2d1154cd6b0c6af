"""Refuses static values such as 4.1 and 4.10, which a dataset would store as one number."""

import re
from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from gradcode.errors import UnsupportedTableError

MAX_SPELLING_COUNT = 4096  # Of one batch. A column with more decimals holds measurements.
_DECIMAL = re.compile(r"(-?\d+[.,]\d*[1-9])0*")


def select_decimal_spellings(texts: pa.Array) -> frozenset[str]:
    spellings = texts.filter(pc.match_substring_regex(texts, f"^{_DECIMAL.pattern}$"))
    return frozenset(spellings.to_pylist() if len(spellings) <= MAX_SPELLING_COUNT else ())


def check_label_spellings(column_description: str, texts: Iterable[str]) -> None:
    spellings: dict[str, str] = {}
    for text in sorted(filter(_DECIMAL.fullmatch, texts)):
        if (other := spellings.setdefault(text.rstrip("0"), text)) != text:
            raise UnsupportedTableError(
                f"{column_description} has both {other!r} and {text!r}, which are stored as one "
                "number; if they are different codes, add a letter to each code, and otherwise "
                "write them alike"
            )
