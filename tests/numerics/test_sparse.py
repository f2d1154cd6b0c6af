"""The products that skip zeros must give the values of the dense ones."""

import threading
from unittest.mock import Mock

import numpy as np
import pytest
from numerics_fixtures import create_spec

from gradcode._native import adaptive, compute_layer, multiply_matrices
from gradcode._native.arrays import Workspace
from gradcode._native.sparse import (
    copy_factors,
    expand_factors,
    multiply_masked,
    multiply_sparse,
    prepare_factors,
    try_multiply_masked,
)
from gradcode.common.parallel import ComputationCancelled, cancel_on, run_chunks, run_in_chunks
from gradcode.compression.quantizer import NonFiniteGradient, Quantizer
from gradcode.schema.job import Region

# Samples, width and hidden width: partial tiles and panels, and several blocks of each depth.
SHAPES = [(1, 32, 32), (67, 96, 160), (33, 1120, 544), (1100, 64, 288), (205, 416, 1056)]
CASES = [(*shape, density) for shape in SHAPES for density in (0, 0.1, 1)]


def pack_factors(*arguments):
    matrix, chunks = prepare_factors(*arguments)
    run_chunks(chunks)
    return matrix


def create_layer(sample_count, width, hidden_width, density):
    rng = np.random.default_rng(sample_count)
    state = rng.standard_normal((sample_count, width), np.float32)
    hidden = rng.random((sample_count, hidden_width), np.float32)
    hidden *= rng.random(hidden.shape) < density
    return state, hidden, rng.standard_normal((hidden_width, width), np.float32)


@pytest.mark.parametrize("case", CASES, ids=str)
def test_sparse_products_equal_the_dense_ones(case):
    (state, hidden, weights), workspace = create_layer(*case), Workspace()
    for precision, b in ("float32", weights), ("int16", weights.copy("F")):
        output = multiply_sparse(
            hidden, b, np.full_like(state, np.nan), state, precision, workspace
        )
        assert np.array_equal(output, compute_layer(hidden, b, precision=precision, addend=state))
    output = multiply_masked(state, weights.T, np.full_like(hidden, np.nan), 0.3, hidden, workspace)
    expected = compute_layer(state, weights.T, precision="int16", multiplier=0.3, mask=hidden)
    assert np.array_equal(output, expected)
    for is_transposed, (a, b) in (False, (hidden, state)), (True, (state, hidden)):
        expected = compute_layer(a.T, b, precision="int16")
        output = np.full_like(expected, np.nan)
        expand_factors(pack_factors(hidden.T, state, is_transposed, workspace, "factors"), output)
        assert np.array_equal(output, expected)


@pytest.mark.parametrize("case", CASES, ids=str)
def test_float32_factors_expand_to_the_bits_of_the_dense_product(case):
    state, hidden, _ = create_layer(*case)
    for is_transposed, (a, b) in (False, (hidden, state)), (True, (state, hidden)):
        expected = multiply_matrices(a.T, b)
        factors = pack_factors(hidden.T, state, is_transposed, Workspace(), "factors", "float32")
        expand_factors(factors, output := np.full_like(expected, np.nan))
        assert np.array_equal(output.view(np.uint32), expected.view(np.uint32))
        output.fill(np.nan)
        expand_factors(copy_factors(a, b, Workspace(), "factors"), output)
        assert np.array_equal(output.view(np.uint32), expected.view(np.uint32))


@pytest.mark.parametrize("case", CASES, ids=str)
def test_masked_float32_product_has_the_bits_of_the_dense_one(case):
    state, hidden, weights = create_layer(*case)
    operands = state, weights.T, (output := np.full_like(hidden, np.nan)), 0.3, hidden, Workspace()
    assert try_multiply_masked(*operands)
    expected = np.where(hidden > 0, multiply_matrices(state, weights.T, multiplier=0.3), 0)
    assert np.array_equal(output.view(np.uint32), expected.view(np.uint32))
    for value in np.nan, -np.inf, 1e38:
        weights[-1, -1] = value
        assert not try_multiply_masked(*operands)


def create_parts(state, hidden):
    parts = [pack_factors(hidden.T, state, flag, Workspace(), "factors") for flag in (False, True)]
    plain = np.linspace(-1, 1, 5001, dtype=np.float32)
    parts = [plain, parts[0], parts[1], plain[:7], parts[0]]
    quantizer = Quantizer(create_spec([Region("dense", sum(part.size for part in parts))]))
    return parts, quantizer, np.full(quantizer.layout.segment_count, 0.1, np.float32)


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_factored_gradient_is_quantized_like_its_values(shape):
    state, hidden, _ = create_layer(*shape, 0.3)
    parts, quantizer, scales = create_parts(state, hidden)
    product = compute_layer(hidden.T, state, precision="int16")
    gradient = np.concatenate([parts[0], product, product.T, parts[3], product], axis=None)
    expected = quantizer.quantize(gradient, 3, 1, scales)
    actual = quantizer.quantize_parts(parts, 3, 1, scales)
    assert np.array_equal(actual.values, expected.values)
    assert np.array_equal(actual.energies, expected.energies)


@pytest.mark.parametrize("factor_index", [0, 1])
@pytest.mark.parametrize("value", [np.inf, np.nan])
def test_non_finite_factor_is_reported(factor_index, value):
    factors = create_layer(*SHAPES[1], 0)[:2]
    factors[factor_index][5, 7] = value
    parts, quantizer, scales = create_parts(*factors)
    with pytest.raises(NonFiniteGradient):
        quantizer.quantize_parts(parts, 3, 1, scales)


def test_weight_sizes_must_be_multiples_of_32():
    state, hidden, weights = create_layer(4, 40, 32, 1)
    with pytest.raises(ValueError, match="is_sparse_size"):
        multiply_sparse(hidden, weights, state.copy(), state, "float32", Workspace())
    with pytest.raises(ValueError, match="is_sparse_size"):
        multiply_masked(state, weights.T, hidden.copy(), 1, hidden, Workspace())


def test_cancellation_skips_the_remaining_chunks():
    event, starts = threading.Event(), []

    def cancel_in_chunk(start, stop):
        starts.append(start)
        event.set()

    with cancel_on(event), pytest.raises(ComputationCancelled):
        run_in_chunks(cancel_in_chunk, 100, 1, 1)
    assert len(starts) < 10


@pytest.mark.parametrize(
    ("depth", "orders", "a_value", "b_value", "is_sparse"),
    [
        (224, "CC", 1, 1, True),
        (224, "CF", np.inf, 1, True),
        (135, "FC", 1, 1, True),
        (224, "CC", 1, -np.inf, False),
        (224, "CF", 1, np.nan, False),
        (224, "CC", -1e-40, 1e-10, False),
        (224, "CC", -1e-10, 1e-40, False),
    ],
)
def test_adaptive_product_has_the_bits_of_the_dense_one(
    monkeypatch, depth, orders, a_value, b_value, is_sparse
):
    state, a, b = create_layer(150, 1056, depth, 0.05)
    a[3] = 0
    a[3, 5], b[5, 7] = a_value, b_value
    a, b = a.copy(orders[0]), b.copy(orders[1])
    monkeypatch.setattr(adaptive, "multiply_matrices", spy := Mock(wraps=multiply_matrices))
    for bias in None, state[0]:
        output = adaptive.multiply_adaptively(a, b, np.full_like(state, np.nan), bias)
        assert output.tobytes() == multiply_matrices(a, b, bias=bias).tobytes()
    assert spy.called != is_sparse
