import numpy as np
import pytest

from gradcode._native import compute_layer, kernels

SHAPES = [(1, 1, 1), (7, 301, 70), (68, 513, 200), (13, 17, 1), (0, 4, 4), (35, 1100, 49)]
MAX_QUANTIZED = np.float32(2047)


def quantize_rows(matrix):
    peaks = np.abs(matrix).max(axis=1, keepdims=True)
    integers = np.rint(matrix * (MAX_QUANTIZED / np.maximum(peaks, np.float32(2.0**-100))))
    return integers.astype(np.int64), peaks / MAX_QUANTIZED


def compute_expected_product(a, b, multiplier=1, addend=0):
    """The specification: exact integer sums per block of depth, added in float32 in order."""
    depth = len(b)
    block_depth = 32 * -(-depth // (32 * -(-depth // 512)))
    result = addend
    for start in range(0, depth, block_depth):
        rows, row_scales = quantize_rows(a[:, start : start + block_depth])
        columns, column_scales = quantize_rows(b[start : start + block_depth].T)
        scales = row_scales * np.float32(multiplier) * column_scales.T
        result = result + (rows @ columns.T).astype(np.float32) * scales
    return result


def create_operands(rng, shape):
    """Return matrices whose rows and columns, respectively, differ in size by up to 2**40."""
    a, b = (rng.standard_normal(size, np.float32) for size in (shape[:2], shape[1:]))
    a *= 2.0 ** rng.integers(-20, 20, (shape[0], 1))
    b *= 2.0 ** rng.integers(-20, 20, shape[2])
    return a, b


@pytest.mark.parametrize("shape", [*SHAPES, (1100, 3, 250), (20, 9, 2100)])
@pytest.mark.parametrize("orders", ["CC", "CF", "FC", "FF"])
def test_product_equals_the_integer_oracle(rng, shape, orders):
    a, b = create_operands(rng, shape)
    product = compute_layer(a.copy(orders[0]), b.copy(orders[1]), precision="int16")
    np.testing.assert_array_equal(product, compute_expected_product(a, b))


def test_product_accepts_any_strides(rng):
    a, b = create_operands(rng, (40, 600, 150))
    a, b = a[::2, ::-1], b[::-1, ::3]
    product = compute_layer(a, b, precision="int16")
    np.testing.assert_array_equal(product, compute_expected_product(a, b))


def test_error_is_a_small_fraction_of_the_operands_norms(rng):
    a, b = create_operands(rng, (50, 1000, 60))
    errors = compute_layer(a, b, precision="int16") - a.astype(float) @ b
    norms = np.outer(np.linalg.norm(a, axis=1), np.linalg.norm(b, axis=0))
    assert (np.abs(errors) < 1e-4 * norms).all()


@pytest.mark.parametrize("depth", [0, 512, 4096])
@pytest.mark.parametrize("value", [-1, 0, 1e-42, 1])
def test_constant_operands_do_not_overflow(depth, value):
    a, b = np.full((20, depth), value, np.float32), np.ones((depth, 20), np.float32)
    product = compute_layer(a, b, precision="int16")
    np.testing.assert_allclose(product, depth * value, rtol=1e-6, atol=1e-30)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("order", ["C", "F"])
def test_non_finite_input_makes_its_row_or_column_nan(rng, value, order):
    a, b = create_operands(rng, (20, 700, 70))
    a[3, 5] = a[19, 699] = b[0, 69] = b[600, 2] = value
    mask = np.zeros((20, 70), np.float32)
    product = compute_layer(a.copy(order), b.copy(order), precision="int16", relu=True, mask=mask)
    expected = mask.copy()
    expected[[3, 19]] = expected[:, [2, 69]] = np.nan
    np.testing.assert_array_equal(product, expected)


@pytest.mark.parametrize("depth", [40, 600])
@pytest.mark.parametrize("relu", [False, True])
def test_epilogues_write_only_the_output_view(rng, depth, relu):
    shapes = [(11, depth), (depth, 203), (11, 210), (11, 203), (11, 203)]
    a, b, output, addend, mask = (rng.standard_normal(shape, np.float32) for shape in shapes)
    values, expected = compute_expected_product(a, b, 0.3, addend), output.copy()
    expected[:, 5:208] = (np.maximum(values, 0) if relu else values) * (mask > 0)
    options = {"multiplier": 0.3, "addend": addend, "relu": relu, "mask": mask}
    compute_layer(a, b, output[:, 5:208], precision="int16", **options)
    np.testing.assert_array_equal(output, expected)


@pytest.mark.parametrize("index", [0, 1, 2, 4, 6])
def test_mismatched_arguments_are_rejected(index):
    a = np.ones((4, 4), np.float32)
    for invalid in [a[:3, :3].copy(), a.astype(float), *([a.copy().T] if index > 1 else [])]:
        arguments = [a, a, a.copy(), 1.0, a, False, a]
        arguments[index] = invalid
        with pytest.raises(ValueError):
            kernels.multiply_int16(*arguments)
