"""Small matrices over GF(prime). Worker w has the point w, and stripe t the point g + t."""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from gradcode.schema.job import is_prime

IntegerArray = NDArray[np.int64]


@cache
def _get_tables(prime: int) -> tuple[IntegerArray, IntegerArray]:
    """Return the powers of a generator and their logarithms. The logarithm of 0 is 0."""
    if not is_prime(prime):
        raise ValueError(f"prime = {prime} is not a prime number")
    for generator in range(2, prime):
        powers = [1]
        while (power := powers[-1] * generator % prime) != 1:
            powers.append(power)
        if len(powers) == prime - 1:
            break
    logarithms = np.zeros(prime, np.int64)
    logarithms[powers] = np.arange(prime - 1)
    return np.array(powers), logarithms


def _get_log_differences(left: IntegerArray, right: IntegerArray, prime: int) -> IntegerArray:
    return _get_tables(prime)[1][(left[:, None] - right) % prime]


def _exponentiate(logarithms: IntegerArray, prime: int) -> IntegerArray:
    return _get_tables(prime)[0][logarithms % (prime - 1)]


def get_stripe_points(worker_count: int, stripe_count: int, prime: int) -> IntegerArray:
    if worker_count + stripe_count > prime:
        raise ValueError(
            f"{worker_count} workers and {stripe_count} stripes need more points than prime = "
            f"{prime} has"
        )
    return np.arange(worker_count, worker_count + stripe_count)


def compute_barycentric_weights(points: IntegerArray, prime: int) -> IntegerArray:
    """Return, for each point, the inverse of the product of its differences from the others."""
    return _exponentiate(-_get_log_differences(points, points, prime).sum(axis=1), prime)


def compute_lagrange_matrix(
    points: IntegerArray, targets: IntegerArray, prime: int
) -> IntegerArray:
    """Return the matrix that maps a polynomial's values at points to those at other targets."""
    differences = _get_log_differences(targets, points, prime)
    numerators = _exponentiate(differences.sum(axis=1, keepdims=True) - differences, prime)
    return numerators * compute_barycentric_weights(points, prime) % prime


def compute_coefficients(
    contributors: NDArray[np.bool_], stripe_count: int, prime: int
) -> IntegerArray:
    """Return the factor of each [worker, shard, stripe] in that worker's message.

    contributors is [worker, shard]. Each shard's polynomial equals its stripes at the stripe points
    and is zero at every worker that does not contribute it.
    """
    contributors = np.asarray(contributors, np.bool_)
    workers = np.arange(len(contributors))
    stripes = get_stripe_points(len(workers), stripe_count, prime)
    roots = (~contributors).astype(np.int64)
    at_workers = _get_log_differences(workers, workers, prime) @ roots
    at_stripes = _get_log_differences(stripes, workers, prime) @ roots
    vanishing = _exponentiate(at_workers[:, :, None] - at_stripes.T, prime)
    basis = compute_lagrange_matrix(stripes, workers, prime)
    return vanishing * basis[:, None] % prime * contributors[:, :, None]


def center_coefficients(coefficients: NDArray, prime: int) -> NDArray[np.int32]:
    """Return the representatives of least magnitude, which the kernels require."""
    centered = (np.asarray(coefficients, np.int64) + prime // 2) % prime - prime // 2
    return centered.astype(np.int32, order="C")
