"""A screened product has the bits of the dense one wherever that is not clearly negative."""

import numpy as np
import pytest

from gradcode._native import multiply_matrices
from gradcode._native.arrays import Workspace
from gradcode._native.branches import sum_row_squares
from gradcode._native.screening import Screen, create_screen_pool

DISTRIBUTIONS = {
    "normal": lambda rng, shape: rng.standard_normal(shape),
    "heavy tails": lambda rng, shape: rng.standard_cauchy(shape),
    "unequal rows": lambda rng, shape: (
        rng.standard_normal(shape) * rng.lognormal(0, 3, (shape[0], 1))
    ),
    # Without dither, the rounding errors of all but the largest values would be equal.
    "equal errors": lambda rng, shape: (
        np.where(np.arange(shape[1]) % 97, 0.49, -126) * np.ones(shape)
    ),
    "tiny": lambda rng, shape: 1e-22 * rng.standard_normal(shape),
    "huge": lambda rng, shape: 1e12 * rng.standard_normal(shape),
    "zero": lambda rng, shape: np.zeros(shape),
}


def multiply_screened(a, b):
    screen, output = Screen(b, create_screen_pool(b.shape, 1)), np.empty((len(a), b.shape[1]), "f")
    assert screen.row_energies.tobytes() == sum_row_squares(b).tobytes()
    return screen.try_multiply(a, b, output, 0.3, Workspace()), output


@pytest.mark.parametrize("b_name", DISTRIBUTIONS)
@pytest.mark.parametrize("a_name", DISTRIBUTIONS)
def test_omitted_outputs_are_negative_and_bounded(rng, a_name, b_name):
    for row_count, depth, column_count in (1, 32, 32), (67, 1120, 160), (13, 96, 608):
        a = DISTRIBUTIONS[a_name](rng, (row_count, depth)).astype(np.float32)
        b = DISTRIBUTIONS[b_name](rng, (depth, column_count)).astype(np.float32)
        (rows, output), expected = multiply_screened(a, b), multiply_matrices(a, b, multiplier=0.3)
        is_omitted = output.view(np.uint32) != expected.view(np.uint32)
        assert (expected <= output).all()
        assert (output <= -0.999 * rows.slacks[:, None])[is_omitted].all()
        distances = np.linalg.norm(output.astype(float) - expected, axis=1)
        assert (distances <= np.nan_to_num(rows.max_distances)).all()


def test_most_negative_outputs_are_omitted_and_the_margin_has_13_deviations(rng):
    a, b = (rng.standard_normal(shape, np.float32) for shape in [(100, 1024), (1024, 512)])
    (_, output), expected = multiply_screened(a, b), multiply_matrices(a, b, multiplier=0.3)
    assert np.mean(output != expected) > 0.42
    # Rows differ in their scales. Far below zero, the selection does not bias the errors.
    is_far = expected < -expected.std() / 2
    margins = [
        (row - other)[mask] for row, other, mask in zip(output, expected, is_far, strict=True)
    ]
    assert 12.5 < np.mean([row.mean() / row.std() for row in margins]) < 15


@pytest.mark.parametrize("value", [np.nan, -np.inf, 1e38])
@pytest.mark.parametrize("operand", [0, 1])
def test_product_that_may_not_be_finite_is_refused(rng, operand, value):
    operands = rng.standard_normal((2, 64, 64), np.float32)
    operands[operand, -1, -1] = value
    assert multiply_screened(*operands)[0] is None
