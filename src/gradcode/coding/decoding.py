"""Reed-Solomon decoding of messages, and the way from residues back to integers."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gradcode._native import kernels
from gradcode._native.arrays import allocate_array, require_vector
from gradcode._native.kernels import BLOCK_LENGTH
from gradcode.coding.encoding import get_message_size, get_symbol_count
from gradcode.coding.field import (
    IntegerArray,
    center_coefficients,
    compute_barycentric_weights,
    compute_lagrange_matrix,
    get_stripe_points,
)
from gradcode.common.hashing import Buffer
from gradcode.common.parallel import run_in_ranges


class Decoded(NamedTuple):
    residues: NDArray[np.uint16]
    liars: frozenset[int]


def _apply_matrix(
    messages: tuple[Buffer, ...], matrix: NDArray, stripe_count: int, prime: int, length: int
) -> tuple[NDArray[np.uint16], int]:
    """Return the stripes, and the index of a symbol at which a later row is nonzero, or -1."""
    residues = allocate_array(length, np.uint16)
    factors = center_coefficients(matrix, prime)
    failed_indices: list[int] = []
    run_in_ranges(
        lambda start, stop: failed_indices.append(
            kernels.decode_blocks(messages, factors, stripe_count, prime, residues, start, stop)
        ),
        get_symbol_count(length, stripe_count) // BLOCK_LENGTH,
    )
    return residues, min((index for index in failed_indices if index >= 0), default=-1)


def unpack_residues(message: Buffer, prime: int) -> NDArray[np.uint16]:
    """Return the symbols of message modulo prime: the inverse of pack_residues."""
    length = memoryview(message).nbytes * 8 // prime.bit_length()
    return _apply_matrix((message,), np.ones((1, 1)), 1, prime, length)[0]


def _read_symbol(message: Buffer, index: int, prime: int) -> int:
    block_size = get_message_size(BLOCK_LENGTH, 1, prime)
    start = index // BLOCK_LENGTH * block_size
    block = memoryview(message).cast("B")[start : start + block_size]
    return int(unpack_residues(block, prime)[index % BLOCK_LENGTH])


def _compute_parity_matrix(points: IntegerArray, row_count: int, prime: int) -> IntegerArray:
    """Return the rows weight * (point + 1)**row, which are orthogonal to every codeword."""
    matrix = np.empty((row_count, len(points)), np.int64)
    row = compute_barycentric_weights(points, prime)
    for index in range(row_count):
        matrix[index] = row
        row = row * (points + 1) % prime
    return matrix


def _locate_errors(syndromes: list[int], workers: list[int], prime: int) -> set[int]:
    """Return the workers with wrong symbols (Berlekamp-Massey), or none if that is ambiguous."""
    locator = previous = np.array([1] + [0] * len(syndromes))
    degree, previous_discrepancy = 0, 1
    for index in range(len(syndromes)):
        previous = np.append(0, previous[:-1])
        discrepancy = int(locator[: index + 1] @ syndromes[index::-1]) % prime
        factor = discrepancy * pow(previous_discrepancy, -1, prime)
        corrected = (locator - factor * previous) % prime
        if discrepancy and 2 * degree <= index:
            previous, previous_discrepancy, degree = locator, discrepancy, index + 1 - degree
        locator = corrected
    values = np.zeros(len(workers), np.int64)
    for coefficient in locator[: degree + 1]:
        values = (values * np.add(workers, 1) + coefficient) % prime
    roots = {workers[index] for index in np.flatnonzero(values == 0)}
    return roots if len(roots) == degree <= len(syndromes) // 2 else set()


def decode_messages(
    messages: Mapping[int, Buffer],
    worker_count: int,
    dimension: int,
    stripe_count: int,
    prime: int,
    length: int,
    max_errors: int,
) -> Decoded | None:
    """Return the sum of all shards modulo prime, and the workers whose messages contradict it.

    Messages beyond dimension are parity. The result is None unless one codeword agrees with all
    messages but min(max_errors, spare messages // 2).
    """
    workers = sorted(messages)
    if not 0 < dimension <= len(workers) or workers[0] < 0 or workers[-1] >= worker_count:
        raise ValueError(f"dimension = {dimension} cannot be decoded from workers {workers}")
    stripe_points = get_stripe_points(worker_count, stripe_count, prime)
    max_errors = min(max_errors, (len(workers) - dimension) // 2)
    liars: set[int] = set()
    while True:
        points = np.array(workers)
        parity = _compute_parity_matrix(points, len(workers) - dimension, prime)
        matrix = np.vstack([compute_lagrange_matrix(points, stripe_points, prime), parity])
        inputs = tuple(messages[worker] for worker in workers)
        residues, failed_index = _apply_matrix(inputs, matrix, stripe_count, prime, length)
        if failed_index < 0:
            return Decoded(residues, frozenset(liars))
        symbols = [_read_symbol(message, failed_index, prime) for message in inputs]
        located = _locate_errors((parity @ symbols % prime).tolist(), workers, prime)
        liars |= located
        if not located or len(liars) > max_errors:
            return None
        workers = [worker for worker in workers if worker not in located]


def decode_shard_messages(
    messages_by_shard: Sequence[Mapping[int, Buffer]],
    worker_count: int,
    stripe_count: int,
    prime: int,
    length: int,
) -> NDArray[np.uint16]:
    """Return the sum of separately coded shards, from stripe_count messages of each."""
    stripe_points = get_stripe_points(worker_count, stripe_count, prime)
    matrices = [
        compute_lagrange_matrix(np.array(list(messages)), stripe_points, prime)
        for messages in messages_by_shard
    ]
    inputs = tuple(message for messages in messages_by_shard for message in messages.values())
    return _apply_matrix(inputs, np.hstack(matrices), stripe_count, prime, length)[0]


def lift_residues(
    residues: NDArray[np.uint16],
    prime: int,
    reference: NDArray[np.int32] | None = None,
    *,
    add_to: NDArray[np.int32] | None = None,
) -> NDArray[np.int32]:
    """Return the integers nearest reference (default 0) that are congruent to residues.

    With add_to, a contiguous array, add them to it in place and return it.
    """
    length = len(residues)
    residues = require_vector("residues", residues, np.uint16, length)
    if reference is not None:
        reference = require_vector("reference", reference, np.int32, length)
    output = allocate_array(length, np.int32) if add_to is None else add_to
    require_vector("add_to", output, np.int32, length)

    def lift_range(start: int, stop: int) -> None:
        part = slice(start, stop)
        centers = None if reference is None else reference[part]
        kernels.lift_residues(residues[part], centers, output[part], prime, add_to is not None)

    run_in_ranges(lift_range, length)
    return output


def repair_wraparound(
    values: NDArray[np.int32],
    prime: int,
    repair_residues: NDArray[np.uint16],
    repair_prime: int,
    reference: NDArray[np.int32] | None = None,
) -> NDArray[np.int32]:
    """Return the integers nearest reference that are congruent to values and repair_residues."""
    wide_values, modulus = values.astype(np.int64), prime * repair_prime
    wrap_counts = (repair_residues - wide_values) * pow(prime, -1, repair_prime) % repair_prime
    lowest = (0 if reference is None else reference.astype(np.int64)) - modulus // 2
    return (lowest + (wide_values + prime * wrap_counts - lowest) % modulus).astype(np.int32)
