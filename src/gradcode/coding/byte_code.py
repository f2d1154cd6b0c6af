"""A Reed-Solomon code of byte strings, over GF(256).

The data is cut into stripes of equal size, and the last is padded with zeros. They are the values
of a polynomial at the points from POINT_COUNT, so every message depends on every stripe.
"""

from collections.abc import Mapping
from functools import lru_cache
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode.coding.field import POINT_COUNT
from gradcode.common.hashing import Buffer

_POWERS = list(accumulate(range(254), lambda x, _: x << 1 ^ (x >> 7) * 0x11D, initial=1))
_LOGARITHMS = {power: exponent for exponent, power in enumerate(_POWERS)}


@lru_cache(maxsize=4096)
def _get_lagrange_row(points: tuple[int, ...], target: int) -> list[int]:
    """Return the factors that map a polynomial's values at points to that at another, target."""
    exponents = (
        sum(_LOGARITHMS[target ^ x] - _LOGARITHMS[point ^ x] for x in points if x != point)
        for point in points
    )
    return [_POWERS[exponent % 255] for exponent in exponents]


def _add_message(messages: Mapping[int, Buffer], target: int, output: NDArray[np.uint8]) -> None:
    factors = _get_lagrange_row(tuple(messages), target)
    for message, factor in zip(messages.values(), factors, strict=True):
        kernels.add_byte_multiple(message, factor, output)


def derive_message(messages: Mapping[int, Buffer], point: int) -> memoryview:
    """Return the message at a new point, given one message for each stripe, by their points."""
    output = np.zeros(max(map(len, messages.values())), np.uint8)
    _add_message(messages, point, output)
    return output.data


def encode_bytes(data: Buffer, stripe_count: int, point: int) -> memoryview:
    view, size = memoryview(data), -(-len(data) // stripe_count)
    stripes = {POINT_COUNT + index: view[index * size :][:size] for index in range(stripe_count)}
    return derive_message(stripes, point)


def decode_bytes(messages: Mapping[int, Buffer]) -> memoryview:
    """Return the padded data, given one message for each stripe, by their points."""
    stripes = np.zeros((len(messages), max(map(len, messages.values()))), np.uint8)
    for point, stripe in enumerate(stripes, POINT_COUNT):
        _add_message(messages, point, stripe)
    return stripes.ravel().data
