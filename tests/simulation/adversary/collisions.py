"""Finds a small nonzero vector whose fingerprint is zero under a known key."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from gradcode._native.kernels import KEY_COUNT, KEY_LENGTH
from gradcode.verification.fingerprint import expand_key

LIST_LENGTH = 4096
MAX_NEIGHBOR_DISTANCE = 4


@lru_cache(maxsize=16)
def find_collision(key: bytes) -> NDArray[np.int32]:
    """Return KEY_LENGTH integers that are orthogonal to every key vector.

    This is Wagner's generalized birthday algorithm: each level subtracts pairs of candidates that
    have equal inner products with one more key vector.
    """
    products = expand_key(key)[0].reshape(KEY_COUNT, KEY_LENGTH).T.astype(np.int32)
    random, levels = np.random.default_rng(0), []
    for column in range(KEY_COUNT):
        order = np.argsort(products[:, column], kind="stable")
        distances = range(1, MAX_NEIGHBOR_DISTANCE + 1)
        pairs = np.concatenate([np.stack([order[:-d], order[d:]], axis=1) for d in distances])
        pairs = pairs[products[pairs[:, 0], column] == products[pairs[:, 1], column]]
        pairs = pairs[random.permutation(len(pairs))[:LIST_LENGTH]]
        products = products[pairs[:, 0]] - products[pairs[:, 1]]
        if column < KEY_COUNT - 1:  # A candidate that is zero so early is the zero vector.
            is_nonzero = products.any(axis=1)
            pairs, products = pairs[is_nonzero], products[is_nonzero]
        levels.append(pairs)
    for candidate in range(len(products)):
        indexes, signs = np.array([candidate]), np.array([1])
        for pairs in reversed(levels):
            indexes, signs = pairs[indexes].T.ravel(), np.concatenate([signs, -signs])
        if (vector := np.bincount(indexes, signs, KEY_LENGTH).astype(np.int32)).any():
            return vector
    raise RuntimeError(f"found no collision for key {key.hex()}")
