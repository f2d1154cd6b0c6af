"""Finds distinct series ids that look the same."""

import logging
import re
import unicodedata
from collections.abc import Sequence

logger = logging.getLogger("gradcode.data")
# Invisible characters outside the categories Cc and Cf, and the variants of the hyphen.
_INVISIBLE_MARKS = re.compile("[\u034f\u115f\u1160\u3164\ufe00-\ufe0f\uffa0]")
_HYPHENS = re.compile("[\u2010-\u2015\u2212]")


def _get_visible_text(text: str) -> str:
    text = unicodedata.normalize("NFKC", text)  # Such as full-width letters and ligatures.
    if not text.isprintable():
        text = "".join(
            c for c in text if c.isspace() or unicodedata.category(c) not in ("Cc", "Cf")
        )
    return " ".join(_HYPHENS.sub("-", _INVISIBLE_MARKS.sub("", text)).split())


def has_invisible_characters(ids: Sequence[str]) -> bool:
    text = "|".join(ids)
    return _get_visible_text(text) != text


def report_similar_ids(ids: Sequence[str]) -> None:
    """Ids stay as they are written, because users join forecasts on them."""
    first_ids: dict[str, str] = {}
    pairs = [(first_ids.setdefault(_get_visible_text(name), name), name) for name in ids]
    if pairs := [(first, name) for first, name in pairs if first != name]:
        logger.warning(
            "Warning: %s ids differ from another only in invisible characters, spaces, hyphens "
            "or character widths, and are separate series, such as %s. Correct the table if "
            "they are one series.",
            f"{len(pairs):,}",
            "; ".join(f"{first[:80]!a} and {name[:80]!a}" for first, name in pairs[:3]),
        )
