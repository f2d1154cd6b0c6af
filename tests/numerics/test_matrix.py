import numpy as np
import pytest

from gradcode._native import kernels, multiply_matrices

SHAPES = [(1, 1, 1), (7, 300, 70), (64, 513, 600), (13, 17, 1), (3, 0, 5), (0, 4, 4), (40, 64, 128)]


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("orders", ["CC", "CF", "FC", "FF"])
def test_product_of_small_integers_is_exact(rng, shape, orders):
    a = rng.integers(-9, 10, shape[:2]).astype(np.float32, order=orders[0])
    b = rng.integers(-9, 10, shape[1:]).astype(np.float32, order=orders[1])
    np.testing.assert_array_equal(multiply_matrices(a, b), a @ b)


@pytest.mark.parametrize("shape", [(20, 300, 150), (5, 40, 700), (200, 33, 90)])
def test_bits_do_not_depend_on_strides(rng, shape):
    a = rng.standard_normal((2 * shape[0], 3 * shape[1]), np.float32)[::2, ::-3]
    b = rng.standard_normal((2 * shape[1], 2 * shape[2]), np.float32)[::-2, ::2]
    expected = multiply_matrices(a, b)
    np.testing.assert_allclose(expected, a @ b, atol=1e-3)
    for a_order, b_order in ["CC", "CF", "FC", "FF"]:
        product = multiply_matrices(a.copy(a_order), b.copy(b_order))
        np.testing.assert_array_equal(product, expected)


@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize("row_count", [11, 300])
def test_epilogues_write_only_the_output_view(rng, order, row_count):
    shapes = [(row_count, 300), (300, 600), (row_count, 610), 600]
    a, b, output, bias = (rng.integers(-9, 10, shape).astype(np.float32) for shape in shapes)
    expected = output.copy()
    expected[:, 5:605] = np.maximum(output[:, 5:605] + a @ b + bias, 0)
    multiply_matrices(a, b.copy(order), output[:, 5:605], bias=bias, relu=True, accumulate=True)
    np.testing.assert_array_equal(output, expected)


def test_mismatched_arguments_are_rejected():
    a = np.ones((4, 4), np.float32)
    for b, output in [(a[:3], a.copy()), (a, a[:3].copy()), (a, a.copy().T), (a.astype(float), a)]:
        with pytest.raises(ValueError):
            kernels.multiply_matrices(a, b, output, None, False, False, 1)
    with pytest.raises(ValueError, match="bias"):
        multiply_matrices(a, a, bias=a[0, :3])
