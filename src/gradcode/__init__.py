"""Fault-tolerant, verified, compressed data-parallel training."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from gradcode.client import Client

__all__ = ["Client"]


def __getattr__(name: str) -> object:
    """Import Client on first use, so that importing the package loads no dependency."""
    if name != "Client":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from gradcode.client import Client

    return Client
