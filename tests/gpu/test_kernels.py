"""The GPU's products have the bits of the CPU's."""

import numpy as np
import pytest
from gpu.gpu_jobs import assert_equal_bits

from gradcode import _native
from gradcode._native import branches
from gradcode.gpu import kernels, operations
from gradcode.gpu.stream import Stream


def draw_matrix(*shape, scale=1.0):
    return (np.random.default_rng(shape).standard_normal(shape) * scale).astype(np.float32)


@pytest.mark.long
@pytest.mark.parametrize("architecture", ["sm_75", "sm_90"])
def test_ptx_has_only_correctly_rounded_arithmetic(architecture):
    ptx = kernels.compile_kernels(kernels.list_kernel_names(), architecture).ptx
    assert "fma.rn.f32" in ptx
    assert not any(text in ptx for text in (".ftz", ".approx", "div.full", "fma.rn.f64"))
    # The assembler may contract an instruction without a rounding mode.
    assert not any(f"{name}.f{bits}" in ptx for name in ("mul", "add", "sub") for bits in (32, 64))


@pytest.mark.parametrize("transposition", list(kernels.LARGE_TILES))
@pytest.mark.parametrize("scale", [1, 1e-21, 1e-30])  # Normal, subnormal and zero sums.
@pytest.mark.parametrize("shape", [(1, 1, 1), (37, 73, 45), (133, 48, 132)])
def test_float32_product(device, transposition, scale, shape):
    stream, extra = Stream(device), draw_matrix(*shape[::2])
    a, b = draw_matrix(*shape[:2], scale=scale), draw_matrix(*shape[1:], scale=scale)
    operands = [
        stream.upload_array(matrix.T).T if is_transposed else stream.upload_array(matrix)
        for matrix, is_transposed in zip((a, b), transposition, strict=True)
    ]
    for tile in kernels.SMALL_TILE, kernels.LARGE_TILES[transposition]:
        for arrays in {}, {"addend": extra}, {"mask": extra}:
            expected = _native.compute_layer(a, b, precision="float32", multiplier=0.3, **arrays)
            output = stream.upload_array(extra * np.nan)
            options = {name: stream.upload_array(array) for name, array in arrays.items()}
            operations.compute_layer(
                stream, *operands, output, multiplier=0.3, tile=tile, **options
            )
            assert_equal_bits(stream.download_array(output), expected)


@pytest.mark.parametrize("scale", [1, 1e-21])
def test_float64_product_and_row_squares(device, scale):
    stream = Stream(device)
    a, b = draw_matrix(19, 131).astype(float).clip(0) / 3, draw_matrix(131, 2150, scale=scale)
    device_b = stream.upload_array(b)
    product = operations.compute_layer(stream, stream.upload_array(a), device_b)
    assert_equal_bits(stream.download_array(product), branches.multiply_float64(a, b))
    sums = operations.sum_row_squares(stream, device_b)
    assert_equal_bits(stream.download_array(sums), branches.sum_row_squares(b))
