"""The CUDA source of the kernels, and its compilation with NVRTC."""

from collections.abc import Callable, Sequence
from importlib.resources import files
from typing import Any, NamedTuple

from gradcode.errors import DeviceError

SOURCE_FILES = ("common.cu", "matrix.cu", "branches.cu", "quantization.cu")
# Only fmaf may fuse, and every operation rounds as IEEE 754 prescribes.
EXACT_OPTIONS = ("--fmad=false", "--ftz=false", "--prec-div=true", "--prec-sqrt=true")
THREAD_COUNT, SQUARE_SUM_COUNT = 256, 64  # Of the blocks of the kernels other than the product.


class Transposition(NamedTuple):
    is_a_transposed: bool
    is_b_transposed: bool


class Tile(NamedTuple):
    """The template arguments of multiply_matrices. They change its time, never a bit."""

    element_type: str
    row_count: int
    column_count: int
    depth: int
    thread_row_count: int
    thread_column_count: int

    @property
    def thread_count(self) -> int:
        output_count = self.thread_row_count * self.thread_column_count
        return self.row_count * self.column_count // output_count

    def get_kernel_name(self, transposition: Transposition) -> str:
        arguments = ", ".join(str(value).lower() for value in (*self, *transposition))
        return f"multiply_matrices<{arguments}>"


FORWARD = Transposition(False, False)
BACKWARD = Transposition(False, True)
WEIGHT_GRADIENT = Transposition(True, False)
FLOAT64_TILE = Tile("double", 16, 32, 32, 2, 2)
SMALL_TILE = Tile("float", 32, 32, 32, 2, 4)
LARGE_TILES = {
    FORWARD: Tile("float", 96, 128, 16, 12, 4),
    BACKWARD: Tile("float", 96, 128, 16, 12, 4),
    WEIGHT_GRADIENT: Tile("float", 96, 128, 16, 12, 4),
}
MIN_LARGE_OUTPUT_SIZE = 900_000  # Fewer large tiles would leave multiprocessors idle.


def list_kernel_names() -> list[str]:
    return [
        FLOAT64_TILE.get_kernel_name(FORWARD),
        *(SMALL_TILE.get_kernel_name(transposition) for transposition in LARGE_TILES),
        *(tile.get_kernel_name(transposition) for transposition, tile in LARGE_TILES.items()),
        *("sum_row_squares", "rectify_rows", "gather_rows", "compute_jumps", "correct_ties"),
        *("scatter_values", "transform_blocks", "round_segments", "compute_fingerprints"),
        *("copy_values<signed char>", "copy_values<short>"),
    ]


def read_source() -> str:
    return "".join(files(__package__).joinpath(name).read_text() for name in SOURCE_FILES)


class CompiledKernels(NamedTuple):
    image: bytes
    ptx: str
    symbols: list[bytes]  # In the order of the names.


def compile_kernels(names: Sequence[str], architecture: str) -> CompiledKernels:
    """Compile for an architecture such as "sm_90". This needs no GPU."""
    from cuda.bindings import nvrtc

    def call_nvrtc(function: Callable[..., Any], *arguments: object) -> Any:
        status, *results = function(*arguments)
        if status:
            raise DeviceError(f"{function.__name__} returned {status.name}")
        return results[0] if results else None

    def read_output(kind: str) -> bytes:
        data = b" " * call_nvrtc(getattr(nvrtc, f"nvrtcGet{kind}Size"), program)
        call_nvrtc(getattr(nvrtc, f"nvrtcGet{kind}"), program, data)
        return data

    program = call_nvrtc(nvrtc.nvrtcCreateProgram, read_source().encode(), b"kernels.cu", 0, [], [])
    try:
        for name in names:
            call_nvrtc(nvrtc.nvrtcAddNameExpression, program, name.encode())
        options = [item.encode() for item in (f"-arch={architecture}", *EXACT_OPTIONS)]
        if nvrtc.nvrtcCompileProgram(program, len(options), options)[0]:
            log = read_output("ProgramLog").decode().rstrip("\0\n")
            raise DeviceError(f"NVRTC cannot compile for {architecture}: {log}")
        symbols = [call_nvrtc(nvrtc.nvrtcGetLoweredName, program, name.encode()) for name in names]
        return CompiledKernels(read_output("CUBIN"), read_output("PTX").decode(), symbols)
    finally:
        nvrtc.nvrtcDestroyProgram(program)
