"""Time each kernel on one thread, alone or in several processes at once.

Prints the median milliseconds (the mean over processes) and the rate of arithmetic or of
compulsory memory traffic. Inputs rotate through enough copies to miss the cache.
"""

import argparse
import ctypes
import itertools
import multiprocessing
import re
import statistics
import time

import numpy as np

from gradcode._native import get_instruction_set, multiply_matrices
from gradcode._native.arrays import allocate_array
from gradcode.coding.byte_code import decode_bytes, derive_message, encode_bytes
from gradcode.compression.packing import pack_integers, strip_padding, unpack_integers
from gradcode.schema.config import JobConfig
from gradcode.schema.job import JobInputs, Region, create_job_spec
from gradcode.training.numerics import Numerics
from gradcode.training.step_builder import StepBuilder
from gradcode.verification.fingerprint import compute_fingerprints

M_TRIM_THRESHOLD, M_MMAP_MAX = -1, -4


def cycle_copies(array, count=4):
    copies = allocate_array((count, *array.shape), array.dtype)
    copies[:] = array
    return itertools.cycle(copies).__next__


def list_products(rng, width, batch_size):
    """Yield the name, unit, billions of units per call, and function of each case."""
    get_weights = cycle_copies(rng.standard_normal((width, width), np.float32), 8)
    inputs = rng.standard_normal((batch_size, width), np.float32)
    cases = {
        "x @ w": lambda: multiply_matrices(inputs, get_weights()),
        "x @ w.T": lambda: multiply_matrices(inputs, get_weights().T),
        "x.T @ x": lambda: multiply_matrices(inputs.T, inputs, get_weights()),
    }
    for name, function in cases.items():
        yield f"{name}, batch {batch_size}", "GFLOP", 2e-9 * batch_size * width**2, function


def list_step_kernels(rng, parameter_count):
    inputs = JobInputs("", (Region("dense", parameter_count),), "")
    numerics = Numerics(create_job_spec("", JobConfig(), inputs, 16))
    layout, length = numerics.layout, numerics.layout.padded_length
    gradient = rng.standard_normal(parameter_count, np.float32)
    scales = np.full(layout.segment_count, 0.1, np.float32)
    values = numerics.quantize(gradient, 1, 0, scales).values
    get_gradient, get_values = cycle_copies(gradient), cycle_copies(values, 8)
    get_total = cycle_copies(values.astype(np.int32))
    state = numerics.create_state(gradient, gradient)

    def build_step(term):
        builder = StepBuilder(numerics, state, "", scales)
        builder.apply_range(range(layout.segment_count), [term])
        return builder.finish()

    candidate = build_step(get_total())
    state, update = candidate.state, candidate.chunks
    packed, lane_sum = pack_integers(get_total()), np.zeros(length, np.int32)
    messages = {point: encode_bytes(packed, 2, point) for point in range(2)}

    def add_messages():
        unpack_integers(strip_padding(decode_bytes(messages), length, 1), length, lane_sum)

    cases = {
        "numpy copy": (8, lambda: get_gradient().copy()),
        "quantize": (6, lambda: numerics.quantize(get_gradient(), 1, 0, scales)),
        "encode": (2.4, lambda: encode_bytes(pack_integers(get_values()), 2, 0)),
        "decode and add": (8.7, add_messages),
        "check parity": (1, lambda: derive_message(messages, 2)),
        "fingerprint int16": (2, lambda: compute_fingerprints(bytes(32), get_values(), layout)),
        "fingerprint int32": (4, lambda: compute_fingerprints(bytes(32), get_total(), layout)),
        "build step": (26.5, lambda: build_step(packed)),
        "apply_update": (8.5, lambda: numerics.apply_update(get_gradient(), update)),
        "pack_integers": (4.8, lambda: pack_integers(get_total())),
        "unpack_integers": (4.8, lambda: unpack_integers(packed, length)),
    }
    for name, (bytes_per_parameter, function) in cases.items():
        yield name, "GB", 1e-9 * bytes_per_parameter * parameter_count, function


def time_cases(arguments, barrier):
    # Like the nodes, reuse freed memory instead of faulting in new pages.
    ctypes.CDLL(None).mallopt(M_MMAP_MAX, 0)
    ctypes.CDLL(None).mallopt(M_TRIM_THRESHOLD, 2**31 - 1)
    rng, timings = np.random.default_rng(0), {}
    products = (list_products(rng, arguments.width, size) for size in arguments.batch_sizes)
    for name, unit, amount, function in itertools.chain(
        *products, list_step_kernels(rng, arguments.parameters)
    ):
        if re.search(arguments.filter, name):
            for _ in range(3):
                function()
            barrier.wait(timeout=60)
            times = [time.perf_counter()]
            while times[-1] < times[0] + arguments.seconds:
                function()
                times.append(time.perf_counter())
            timings[name, unit, amount] = np.median(np.diff(times))
    return timings


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=4_000_000)
    parser.add_argument("--width", type=int, default=1024)
    parser.add_argument("--batch-sizes", type=int, nargs="*", default=[8, 64, 192, 512])
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=0.3, help="per case")
    parser.add_argument("--filter", default="", help="regular expression for case names")
    arguments = parser.parse_args()
    with multiprocessing.Manager() as manager, multiprocessing.Pool(arguments.processes) as pool:
        barrier = manager.Barrier(arguments.processes)
        timings = pool.starmap(time_cases, [(arguments, barrier)] * arguments.processes, 1)
    print(f"{get_instruction_set()}, {arguments.processes} processes")
    for case in timings[0]:
        (name, unit, amount), seconds = case, statistics.mean(row[case] for row in timings)
        print(f"{name:24}{1000 * seconds:8.2f} ms{amount / seconds:8.1f} {unit}/s")


if __name__ == "__main__":
    main()
