"""Kernels on device arrays, named after their counterparts in _native."""

import numpy as np

from gradcode.gpu import kernels
from gradcode.gpu.kernels import SQUARE_SUM_COUNT, THREAD_COUNT, Tile, Transposition
from gradcode.gpu.stream import DeviceArray, Stream


def create_linear_grid(thread_count: int) -> tuple[int, int]:
    return -(-thread_count // THREAD_COUNT), 1


def select_tile(output: DeviceArray, transposition: Transposition) -> Tile:
    if output.dtype == np.float64:
        return kernels.FLOAT64_TILE
    is_large = output.size >= kernels.MIN_LARGE_OUTPUT_SIZE
    return kernels.LARGE_TILES[transposition] if is_large else kernels.SMALL_TILE


def compute_layer(
    stream: Stream,
    a: DeviceArray,
    b: DeviceArray,
    output: DeviceArray | None = None,
    *,
    multiplier: float = 1.0,
    addend: DeviceArray | None = None,
    mask: DeviceArray | None = None,
    relu: bool = False,
    tile: Tile | None = None,
) -> DeviceArray:
    """b is float32. If a is float64, the sums are those of multiply_float64."""
    (row_count, depth), column_count = a.shape, b.shape[1]
    if output is None:
        output = stream.allocate_array((row_count, column_count), a.dtype)
    transposition = Transposition(a.is_transposed, b.is_transposed)
    tile = tile or select_tile(output, transposition)
    stream.launch_kernel(
        tile.get_kernel_name(transposition),
        (-(-row_count // tile.row_count), -(-column_count // tile.column_count)),
        tile.thread_count,
        *(a, a.stride, b, b.stride, output, row_count, column_count, depth),
        *(float(multiplier), addend, mask, relu),
    )
    return output


def sum_row_squares(
    stream: Stream, a: DeviceArray, output: DeviceArray | None = None
) -> DeviceArray:
    if output is None:
        output = stream.allocate_array((len(a),), np.float64)
    stream.launch_kernel("sum_row_squares", (len(a), 1), SQUARE_SUM_COUNT, a, a.shape[1], output)
    return output
