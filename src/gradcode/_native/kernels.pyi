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
UPDATE_BLOCK_SIZE: int
MAX_PACKED_BLOCK_SIZE: int
TLS_END_OF_FILE: int
TLS_FAILURE: int
KEY_COUNT: int
KEY_LENGTH: int
MULTIPLIER_COUNT: int
SPARSE_TILE_ROWS: int

def get_instruction_set() -> str: ...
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
    row_count: int, depth: int, is_int16: bool, column_count: int, /
) -> tuple[int, int, int]:
    """Return the left operand's tile count and bytes, and the bytes of the right one's panels."""

def pack_sparse_tiles(
    a: NDArray, is_int16: bool, tiles: NDArray, start: int, stop: int, /
) -> None: ...
def multiply_sparse(
    tiles: NDArray, is_int16: bool, b: NDArray, out: NDArray, addend: NDArray, /
) -> None: ...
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
def pack_integers(values: NDArray, output: NDArray, /) -> int: ...
def unpack_integers(data: Buffer, values: NDArray, /) -> bool: ...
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
    settings: tuple[float, ...],
    weights: NDArray,
    moments: NDArray,
    new_weights: NDArray,
    new_moments: NDArray,
    update: NDArray,
    energies: NDArray,
    packed_total: Buffer,
    /,
) -> int: ...
def locate_segments(table: NDArray, data: Buffer, ends: NDArray, /) -> bool: ...
def fingerprint_packed(
    table: NDArray, data: Buffer, keys: NDArray, multipliers: NDArray, fingerprints: NDArray, /
) -> None: ...
def update_segments(
    table: NDArray, chunk: Buffer, weights: NDArray, new_weights: NDArray, /
) -> None: ...
def receive_tls_records(session: bytes, output: Buffer, /) -> tuple[int, int, int]:
    """Return a status, the bytes written to output, and the bytes read from the socket.

    session is a TlsSession of tls_records.h, whose pointers are not checked.
    """

def send_tls_records(session: bytes, data: Buffer, /) -> tuple[int, int, bytes]:
    """Return a status, the bytes of data that were encrypted, and their unsent records."""

def sum_row_squares(a: NDArray, sums: NDArray, /) -> None:
    """Write the sum of squares of each row of a to the float64 sums."""

def rectify_rows(a: NDArray, tolerance: float, has_tie: NDArray, is_tie: NDArray, /) -> None:
    """Apply ReLU to a. Write a flag for each row, and for each value of the rows with a tie."""

def multiply_float64(a: NDArray, row_count: int, b: NDArray, output: NDArray, /) -> None:
    """Add a @ b to output. a and output are contiguous float64, and b is float32."""
