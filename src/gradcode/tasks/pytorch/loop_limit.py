"""Interrupts an optional trial pass whose loop does not end, at the same line on every machine."""

import sys
import traceback
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType
from typing import Any

from gradcode.tasks.pytorch.source import PACKAGE_PREFIX

MAX_LINE_COUNT = 20_000  # Executed by one call of a shipped function.


def _is_reading_samples(frame: FrameType) -> bool:
    """An interrupted read could leave a partly filled cache in the dataset."""
    names = (caller.f_code.co_name for caller, _ in traceback.walk_stack(frame))
    return any(name in ("__getitem__", "__getitems__") for name in names)


def _create_line_counter(frame: FrameType, _event: str, _argument: Any) -> Any:
    line_count = 0

    def count_line(_frame: FrameType, event: str, _argument: Any) -> Any:
        nonlocal line_count
        line_count += event == "line"
        if line_count == MAX_LINE_COUNT and not _is_reading_samples(frame):
            raise SystemExit(f"a call executed {MAX_LINE_COUNT} lines")
        return count_line

    return count_line if frame.f_code.co_filename.startswith(PACKAGE_PREFIX) else None


@contextmanager
def limit_loops() -> Iterator[None]:
    """Raise SystemExit, which `except Exception` does not catch, in a call of MAX_LINE_COUNT lines.

    A loop that draws a sample of another class never ends in a small batch of one class.
    """
    previous_tracer = sys.gettrace()
    sys.settrace(_create_line_counter)
    try:
        yield
    finally:
        sys.settrace(previous_tracer)
