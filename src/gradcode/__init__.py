"""Fault-tolerant, verified, compressed data-parallel training."""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from gradcode.api import predict, run_backtest, run_night
    from gradcode.client import Client

__all__ = ["Client", "predict", "run_backtest", "run_night"]


def __getattr__(name: str) -> object:
    """Import a name on first use, so that importing the package loads no dependency."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module("gradcode.client" if name == "Client" else "gradcode.api"), name)
