"""Parts that hold a sum modulo the job's prime: those of DIANA jobs, and of releases up to 0.3.0.

Without a reference, those releases appended the codeword of the quotients by the prime for each
wide segment, in which the sum exceeds half of it. Stored evidence is judged by that encoding.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from gradcode.coding import decode_codeword, encode_message, get_point_coefficients, lift_residues
from gradcode.common.hashing import Buffer
from gradcode.compression.layout import Layout
from gradcode.schema.job import CodeParameters


def encode_residues(code: CodeParameters, total: NDArray, point: int) -> memoryview:
    narrow = (total % code.prime).astype(np.int16) if total.itemsize > 2 else total
    coefficients = get_point_coefficients(point, code.stripe_count, code.prime)
    return encode_message([narrow], coefficients, code.prime)


def decode_residues(
    code: CodeParameters,
    messages: Mapping[int, Buffer],
    length: int,
    reference: NDArray[np.int32] | None,
    add_to: NDArray[np.int32] | None,
) -> NDArray[np.int32]:
    residues = decode_codeword(messages, code.stripe_count, code.prime, length)
    return lift_residues(residues, code.prime, reference, add_to=add_to)


def encode_with_quotients(
    code: CodeParameters, layout: Layout, total: NDArray, point: int, segments: range
) -> tuple[tuple[int, ...], bytes]:
    """Return the wide segments and the payload of a part of releases up to 0.3.0."""
    quotients = (total.astype(np.int32) + code.prime // 2) // code.prime
    bounds = layout.offsets[segments.start + 1 : segments.stop] - layout.offsets[segments.start]
    pairs = zip(segments, np.split(quotients, bounds), strict=True)
    wide = {segment: values for segment, values in pairs if values.any()}
    digits = [total, np.concatenate(list(wide.values()))] if wide else [total]
    return tuple(wide), b"".join(encode_residues(code, values, point) for values in digits)
