"""The C extension. Buffers must be contiguous and aligned; their lengths are checked.

The contents of tiles and panels are not checked: only the packing functions may write them.

table is a range of rows of Layout.table. Per-segment buffers have one entry for each of its rows.
"""

from numpy.typing import NDArray

from gradcode.common.hashing import Buffer
from gradcode.schema.task import FactoredMatrix, GradientPart

BLOCK_LENGTH: int
MIN_SEGMENT_LENGTH: int
MAX_SEGMENT_LENGTH: int
SIGN_TABLE_SIZE: int
PRECISE_UPDATE_BITS: int
MAX_PACKED_BLOCK_SIZE: int
MAX_BLOCK_RESIDUAL_LENGTH: int
KEY_COUNT: int
KEY_LENGTH: int
MULTIPLIER_COUNT: int
SPARSE_TILE_ROWS: int
MASKED_FLOAT_DEPTH: int
SCREEN_PANEL_COLUMNS: int
SCREEN_SLACK_DIVISOR: int
MAX_SCREEN_DEPTH: int
DENSE_FACTOR: int
SPARSE_FLOAT: int
SPARSE_FLOAT_DEEP: int
SPARSE_INT16: int
SPARSE_FLOAT_FACTOR: int

def get_instruction_set() -> str: ...
def multiply_batches(a: NDArray, b: NDArray, out: NDArray, accumulate: bool, /) -> None: ...
def activate_lstm(
    width: int, gates: NDArray, old_cells: NDArray, cells: NDArray, hidden: NDArray, /
) -> None:
    """Replace gates, [row, 4 * width], by their activations, and write cells and hidden."""

def propagate_lstm(
    width: int,
    gates: NDArray,
    old_cells: NDArray,
    hidden_slopes: NDArray,
    cell_slopes: NDArray,
    gate_slopes: NDArray,
    /,
) -> None:
    """Write gate_slopes, and replace cell_slopes by the slopes of old_cells."""

def activate_gru(width: int, gates: NDArray, products: NDArray, hidden: NDArray, /) -> None:
    """Replace the input products in gates, [row, 3 * width], by activations, and update hidden."""

def propagate_gru(
    width: int,
    gates: NDArray,
    products: NDArray,
    old_hidden: NDArray,
    hidden_slopes: NDArray,
    gate_slopes: NDArray,
    product_slopes: NDArray,
    /,
) -> None:
    """Write the last two, and keep in hidden_slopes the part that bypasses the products."""

def convolve_planes(
    inputs: NDArray,
    input_rows: NDArray,
    outputs: NDArray,
    output_rows: NDArray,
    tap_offsets: NDArray,
    weights: NDArray,
    plane_count: int,
    /,
) -> None:
    """Write outputs. The rows and tap_offsets are int64 offsets in a padded plane."""

def correlate_planes(
    inputs: NDArray,
    input_rows: NDArray,
    output_slopes: NDArray,
    output_rows: NDArray,
    tap_offsets: NDArray,
    partial_sums: NDArray,
    plane_count: int,
    /,
) -> None:
    """Add the slopes of the weights to partial_sums, [channel, tap, 16]."""

def multiply_matrices(
    a: NDArray,
    b: NDArray,
    out: NDArray,
    bias: NDArray | None,
    relu: bool,
    accumulate: bool,
    multiplier: float,
    /,
) -> None: ...
def multiply_int16(
    a: NDArray,
    b: NDArray,
    out: NDArray,
    multiplier: float,
    addend: NDArray | None,
    relu: bool,
    mask: NDArray | None,
    /,
) -> None: ...
def get_packed_rows_size(row_count: int, depth: int, /) -> tuple[int, int]:
    """Return the number of blocks of depth and the bytes of the masked product's left operand."""

def pack_rows(a: NDArray, rows: NDArray, start: int, stop: int, /) -> None: ...
def multiply_masked(
    rows: NDArray, b: NDArray, out: NDArray, multiplier: float, mask: NDArray, /
) -> None: ...
def get_packed_sizes(
    row_count: int, depth: int, sparse_format: int, column_count: int, /
) -> tuple[int, int, int]:
    """Return the left operand's tile count and bytes, and the bytes of the right one's panels."""

def pack_sparse_tiles(
    a: NDArray, sparse_format: int, tiles: NDArray, start: int, stop: int, /
) -> None: ...
def multiply_sparse(
    tiles: NDArray, sparse_format: int, b: NDArray, out: NDArray, addend: NDArray, /
) -> bool:
    """Return whether out certainly has the bits of the dense float32 product."""

def measure_magnitudes(a: NDArray, /) -> tuple[float, float]:
    """Return the least nonzero magnitude (or infinity) and the largest one (NaN if a has one)."""

def pack_sample_groups(a: NDArray, groups: NDArray, start: int, stop: int, /) -> None: ...
def multiply_masked_float(
    groups: NDArray, b: NDArray, out: NDArray, multiplier: float, mask: NDArray, /
) -> float:
    """Write the product where mask > 0 and mask elsewhere. Return the peak magnitude of b."""

def round_screen_weights(
    b: NDArray,
    vectors: NDArray,
    words: NDArray,
    row_energies: NDArray,
    column_sums: NDArray,
    start: int,
    stop: int,
    /,
) -> None:
    """start and stop count groups of 4 rows. vectors has the scales and both dither vectors."""

def round_screen_samples(a: NDArray, vectors: NDArray, out: NDArray, rows: NDArray, /) -> None: ...
def screen_outputs(
    a: NDArray,
    rows: NDArray,
    words: NDArray,
    column_norms: NDArray,
    column_offsets: NDArray,
    multiplier: float,
    out: NDArray,
    margin_energies: NDArray,
    /,
) -> None: ...
def find_row_minima(a: NDArray, minima: NDArray, /) -> None: ...
def pack_panels(b: NDArray, matrix: FactoredMatrix, start: int, stop: int, /) -> None: ...
def expand_bands(matrix: FactoredMatrix, out: NDArray, start: int, stop: int, /) -> None: ...
def encode_blocks(
    vectors: tuple[NDArray, ...],
    coefficients: NDArray,
    length: int,
    stripe_count: int,
    prime: int,
    message: NDArray,
    start: int,
    stop: int,
    /,
) -> None: ...
def decode_blocks(
    messages: tuple[Buffer, ...],
    coefficients: NDArray,
    stripe_count: int,
    prime: int,
    residues: NDArray,
    start: int,
    stop: int,
    /,
) -> int: ...
def lift_residues(
    residues: NDArray, reference: NDArray | None, output: NDArray, prime: int, accumulate: bool, /
) -> None: ...
def pack_integers(values: NDArray, item_size: int, output: NDArray, /) -> int: ...
def measure_packed_prefix(data: Buffer, length: int, /) -> int:
    """Return the size of the first length packed values of data, or -1 if they are malformed."""

def add_packed_vectors(vectors: tuple[Buffer, ...], length: int, output: NDArray, /) -> int:
    """Write the packed sum. Return its size, or -1 unless each vector has exactly length values."""

def add_byte_multiple(data: Buffer, coefficient: int, output: NDArray, /) -> None:
    """Add coefficient times data to the start of output, over GF(256)."""

def unpack_integers(data: Buffer, values: NDArray, accumulate: bool = False, /) -> bool: ...
def compute_fingerprints(
    table: NDArray,
    values: NDArray,
    item_size: int,
    keys: NDArray,
    multipliers: NDArray,
    fingerprints: NDArray,
    /,
) -> None: ...
def measure_energies(table: NDArray, values: NDArray, energies: NDArray, /) -> None: ...
def quantize_segments(
    table: NDArray,
    signs: NDArray,
    scales: NDArray,
    parts: tuple[GradientPart, ...],
    dither_seed: int,
    negate_dither: bool,
    values: NDArray,
    item_size: int,
    energies: NDArray,
    peaks: NDArray,
    /,
) -> None: ...
def dequantize_segments(
    table: NDArray, signs: NDArray, scales: NDArray, total: NDArray, gradient: NDArray, /
) -> None: ...
def optimize_segments(
    table: NDArray,
    signs: NDArray,
    scales: NDArray,
    terms: tuple[Buffer | NDArray, ...],
    cursors: NDArray,
    settings: NDArray,
    formats: NDArray,
    has_gate: bool,
    weights: NDArray,
    moments: NDArray,
    new_weights: NDArray,
    new_moments: NDArray,
    update: NDArray,
    square_sums: NDArray,
    packed_total: Buffer,
    factors: NDArray,
    signal: NDArray,
    tensor_settings: NDArray,
    /,
) -> int:
    """Return the packed size, or -1. update, packed_total, factors and signal may be empty."""

def compute_digests(data: Buffer, bounds: NDArray, digests: NDArray, /) -> None:
    """Write the 32 bytes of BLAKE3 of data[start:stop], for each int64 row of bounds."""

def locate_segments(table: NDArray, data: Buffer, ends: NDArray, /) -> bool: ...
def fingerprint_packed(
    table: NDArray, data: Buffer, keys: NDArray, multipliers: NDArray, fingerprints: NDArray, /
) -> None: ...
def update_segments(
    table: NDArray,
    formats: NDArray,
    chunk: Buffer,
    weights: NDArray,
    new_weights: NDArray,
    residuals: NDArray = ...,
    /,
) -> int:
    """Return the number of uint16 residuals that revert_segments needs, if they are recorded."""

def revert_segments(
    table: NDArray,
    formats: NDArray,
    chunk: Buffer,
    new_weights: NDArray,
    weights: NDArray,
    residuals: NDArray,
    /,
) -> None: ...
def sum_row_squares(a: NDArray, sums: NDArray, /) -> None:
    """Write the sum of squares of each row of a to the float64 sums."""

def find_level_starts(
    a: NDArray,
    period: int,
    min_step_count: float,
    min_ratio: float,
    min_f_statistic: float,
    starts: NDArray,
    /,
) -> None:
    """Write the index of the last change of level in each row of a, or 0, to the int64 starts."""

def rectify_rows(a: NDArray, tolerance: float, has_tie: NDArray, is_tie: NDArray, /) -> None:
    """Apply ReLU to a. Write a flag for each row, and for each value of the rows with a tie."""

def multiply_float64(a: NDArray, row_count: int, b: NDArray, output: NDArray, /) -> None:
    """Add a @ b to output. a and output are contiguous float64, and b is float32."""
