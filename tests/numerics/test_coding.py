from itertools import combinations

import numpy as np
import pytest

from gradcode import coding
from gradcode._native import kernels

LENGTH = 7 * 256
PRIMES = [53, 61, 127, 251, 509, 2039, 4093]


def create_round(rng, prime, worker_count, copy_count, stripe_count, shard_count=6):
    """Return the shards, coefficients, messages and dimension of one group's round."""
    shards = rng.integers(-(2**15), 2**15, (shard_count, LENGTH)).astype(np.int16)
    column = np.arange(worker_count) < copy_count
    contributors = np.stack([rng.permutation(column) for _ in shards], axis=1)
    coefficients = coding.compute_coefficients(contributors, stripe_count, prime)
    messages = {
        worker: coding.encode_message(shards[own], coefficients[worker, own], prime, LENGTH)
        for worker, own in enumerate(contributors)
    }
    return shards, coefficients, messages, worker_count - copy_count + stripe_count


def corrupt_message(rng, message, prime):
    """Return random bytes, or message with one symbol changed."""
    if rng.random() < 0.3:
        return rng.bytes(len(message))
    symbols = coding.unpack_residues(message, prime)
    index = rng.choice([0, rng.integers(len(symbols)), len(symbols) - 1])
    symbols[index] = (symbols[index] + rng.choice([1, rng.integers(1, prime)])) % prime
    return coding.pack_residues(symbols, prime)


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize("stripe_count", [1, 3, 64])
def test_encoding_matches_numpy_at_extreme_values(rng, prime, stripe_count):
    length = 67 * 256
    vectors = rng.integers(-(2**15), 2**15, (40, length)).astype(np.int16)
    vectors[:, ::5], vectors[:, 1::5] = -(2**15), 2**15 - 1
    padded = np.pad(vectors.astype(np.int64), [(0, 0), (0, -length % (256 * stripe_count))])
    stripes = padded.reshape(40, -1, stripe_count, 256)
    shape = (40, stripe_count)
    for coefficients in rng.integers(0, prime, shape), np.full(shape, prime // 2):
        message = coding.encode_message(vectors, coefficients, prime)
        assert len(message) == coding.get_message_size(length, stripe_count, prime)
        expected = np.einsum("jt,jbti->bi", coefficients, stripes).ravel() % prime
        np.testing.assert_array_equal(coding.unpack_residues(message, prime), expected)


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize("shard_count", [4, 16, 17])
def test_arbitrary_shard_messages_decode_to_residues(rng, prime, shard_count):
    """A relay that signs a sum outside the residues is excluded."""
    size = coding.get_message_size(LENGTH, 2, prime)
    messages = [{shard: rng.bytes(size), 40: b"\xff" * size} for shard in range(shard_count)]
    assert coding.decode_shard_messages(messages, 48, 2, prime, LENGTH).max() < prime


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize("copy_count,stripe_count", [(1, 1), (3, 2), (5, 1), (7, 3)])
def test_every_sufficient_subset_decodes_exactly(rng, prime, copy_count, stripe_count):
    shards, _, messages, dimension = create_round(rng, prime, 7, copy_count, stripe_count)
    for size in range(dimension, 8):
        for workers in combinations(messages, size):
            subset = {worker: messages[worker] for worker in workers}
            decoded = coding.decode_messages(subset, 7, dimension, stripe_count, prime, LENGTH, 2)
            np.testing.assert_array_equal(decoded.residues, shards.sum(axis=0) % prime)
            assert not decoded.liars


@pytest.mark.parametrize("prime", PRIMES)
@pytest.mark.parametrize("max_liars", [1, 2, 3, 10])
def test_arbitrary_errors_are_located(rng, prime, max_liars):
    worker_count, copy_count = 8 + 2 * max_liars, 4 + 2 * max_liars
    for trial in range(12):
        shards, _, messages, dimension = create_round(rng, prime, worker_count, copy_count, 2)
        responders = rng.permutation(worker_count)[rng.integers(3) :].tolist()
        liars = set(responders[: max_liars if trial % 2 else rng.integers(max_liars)])
        replies = {worker: messages[worker] for worker in responders}
        replies |= {liar: corrupt_message(rng, messages[liar], prime) for liar in liars}
        decoded = coding.decode_messages(replies, worker_count, dimension, 2, prime, LENGTH, 10)
        np.testing.assert_array_equal(decoded.residues, shards.sum(axis=0) % prime)
        assert decoded.liars == liars


@pytest.mark.parametrize("spare_count,max_errors,liar_count", [(1, 2, 1), (4, 1, 2), (5, 2, 3)])
def test_errors_beyond_the_limit_prove_nothing(rng, spare_count, max_errors, liar_count):
    for _ in range(20):
        _, _, messages, dimension = create_round(rng, 61, 10, 2 + spare_count, 2)
        for liar in rng.permutation(10)[:liar_count]:
            messages[liar] = corrupt_message(rng, messages[liar], 61)
        assert coding.decode_messages(messages, 10, dimension, 2, 61, LENGTH, max_errors) is None


def test_large_group_does_not_overflow(rng):
    shards, _, messages, dimension = create_round(rng, 4093, 601, 590, 2)
    decoded = coding.decode_messages(messages, 601, dimension, 2, 4093, LENGTH, 0)
    np.testing.assert_array_equal(decoded.residues, shards.sum(axis=0) % 4093)


@pytest.mark.parametrize("prime", [61, 251, 4093])
@pytest.mark.parametrize("stripe_count,patch_stripe_count", [(1, 2), (2, 2), (3, 2), (2, 5)])
def test_patch_recovers_a_missing_message(rng, prime, stripe_count, patch_stripe_count):
    shards, coefficients, messages, _ = create_round(rng, prime, 8, 4, stripe_count)
    holders = np.stack([rng.permutation(np.arange(7) < 5) for _ in shards], axis=1)
    outer = coding.compute_coefficients(holders, patch_stripe_count, prime)
    composed = (outer[:, :, :, None] * coefficients[0][:, None, :]).reshape(7, len(shards), -1)
    patches = {w: coding.encode_message(shards, composed[w], prime) for w in range(7)}
    length = coding.get_symbol_count(LENGTH, stripe_count)
    dimension = 2 + patch_stripe_count
    decoded = coding.decode_messages(patches, 7, dimension, patch_stripe_count, prime, length, 0)
    assert coding.pack_residues(decoded.residues, prime) == messages[0]


@pytest.mark.parametrize("prime", PRIMES)
def test_lift_returns_the_integer_nearest_the_reference(rng, prime):
    offsets = rng.integers(-(prime // 2), prime // 2 + 1, 100_001).astype(np.int32)
    for reference in None, rng.integers(-(2**30), 2**30, len(offsets)).astype(np.int32):
        expected = offsets if reference is None else offsets + reference
        residues = (expected % prime).astype(np.uint16)
        np.testing.assert_array_equal(coding.lift_residues(residues, prime, reference), expected)
        total = np.ones_like(offsets)
        coding.lift_residues(residues, prime, reference, add_to=total)
        np.testing.assert_array_equal(total, expected + 1)


@pytest.mark.parametrize("prime,repair_prime", [(61, 59), (251, 241), (4093, 4091)])
def test_forced_wraparound_is_repaired(rng, prime, repair_prime):
    limit = prime * repair_prime // 2
    offsets = np.append(rng.integers(-limit, limit, 5000), [-limit, limit]).astype(np.int32)
    for reference in None, rng.integers(-(2**30), 2**30, len(offsets)).astype(np.int32):
        expected = offsets if reference is None else offsets + reference
        wrapped = coding.lift_residues((expected % prime).astype(np.uint16), prime, reference)
        assert (wrapped != expected).any()
        residues = (expected % repair_prime).astype(np.uint16)
        repaired = coding.repair_wraparound(wrapped, prime, residues, repair_prime, reference)
        np.testing.assert_array_equal(repaired, expected)


def test_invalid_arguments_are_rejected(rng):
    shards, _, messages, dimension = create_round(rng, 251, 4, 3, 2)
    for replies in {**messages, 1: messages[1][:-1]}, {0: messages[0]}, {**messages, 4: b""}:
        with pytest.raises(ValueError):
            coding.decode_messages(replies, 4, dimension, 2, 251, LENGTH, 0)
    with pytest.raises(ValueError):
        coding.encode_message(shards, np.ones((2, 2), int), 251)
    with pytest.raises(ValueError, match="prime = 53"):
        coding.compute_coefficients(np.ones((52, 2), bool), 2, 53)


@pytest.mark.parametrize("prime", [131, 251])
@pytest.mark.parametrize(("input_count", "row_count"), [(1, 1), (15, 2), (32, 7), (33, 4)])
def test_byte_symbols_combine_exactly_up_to_the_largest_sum(rng, prime, input_count, row_count):
    symbols = rng.integers(0, 256, (input_count, 3, 64, 4), np.uint8)
    coefficients = rng.integers(-(prime // 2), prime // 2 + 1, (row_count, input_count), np.int32)
    symbols[:, 0, :8], coefficients[0] = 255, -1
    residues = np.empty((3, row_count, 4, 64), np.uint16)
    assert kernels.decode_blocks(tuple(symbols), coefficients, row_count, prime, residues, 0, 3) < 0
    assert np.array_equal(residues, np.einsum("ri,ibwp->brpw", coefficients, symbols) % prime)
