"""The kernels that read peers' payloads. Each target returns whether its input was accepted."""

import numpy as np
from blake3 import blake3

from fuzzing.buffers import allocate_exactly, copy_exactly, mutate_bytes
from gradcode._native import kernels
from gradcode.coding.byte_code import decode_bytes, encode_bytes
from gradcode.compression.packing import pack_integers, strip_padding, unpack_integers
from gradcode.training.step_settings import TENSOR_STEP_TYPE, SegmentStep

BLOCK_LENGTH = kernels.BLOCK_LENGTH
SEGMENT_STEP_FIELD_COUNT = len(SegmentStep._fields)


def create_table(generator):
    """Return the rows of a layout, its padded length and its weight count."""
    rows, offset, weight_offset = [], 0, 0
    for _ in range(generator.integers(1, 4)):
        length = kernels.MIN_SEGMENT_LENGTH << int(generator.integers(3))
        weight_count = int(generator.choice([length, generator.integers(1, length)]))
        rows.append([offset, length, weight_offset, weight_count, generator.choice([0, 7]), 0])
        offset, weight_offset = offset + length, weight_offset + weight_count
    return np.array(rows, np.int64), offset, weight_offset


def create_formats(table, generator):
    """Return the update's format of each segment, and the update's size."""
    rows, size = [], 0
    for length in table[:, 1]:
        bits = generator.choice([2, 4, kernels.PRECISE_UPDATE_BITS])
        rows.append([size, bits, generator.integers(2)])
        size += length // BLOCK_LENGTH * (4 + BLOCK_LENGTH // 8 * bits)
    return np.array(rows, np.int64), int(size)


def create_peer_buffer(data, generator):
    return copy_exactly(mutate_bytes(data, generator), generator.integers(4))


def create_packed_block(mode, generator):
    head_bits, shift = divmod(mode, 64)
    tail_size = int(generator.choice([0, 255, generator.integers(256)])) if head_bits else 0
    size = BLOCK_LENGTH // 8 * (shift + head_bits) + tail_size
    body = b"\xff" * size if generator.random() < 0.2 else generator.bytes(size)
    return bytes([mode, tail_size] if head_bits else [mode]) + body


def create_packed_input(length, generator):
    """Return a mutated packed vector, and whether it is well-formed."""
    choices = [0, 1, 7, 8, 15, 31, 32, 64, 65, 87, 128, 134, 151]
    modes = generator.choice(choices, length // BLOCK_LENGTH).tolist()
    if generator.random() < 0.1:
        modes[-1] = int(generator.integers(33, 256))
    data = b"".join(create_packed_block(mode, generator) for mode in modes)
    buffer, offset = create_peer_buffer(data, generator), 0
    for _ in modes:
        mode, tail_size = [*buffer[offset : offset + 2].tolist(), 255, 255][:2]
        head_bits, shift = divmod(mode, 64)
        if shift > (32, 23, 23, -1)[head_bits]:
            return buffer, False
        offset += BLOCK_LENGTH // 8 * (shift + head_bits) + (2 + tail_size if head_bits else 1)
    return buffer, offset == len(buffer)


def create_keys(generator):
    sizes = (2 * kernels.KEY_COUNT * kernels.KEY_LENGTH, 8 * kernels.MULTIPLIER_COUNT)
    keys, multipliers = (copy_exactly(generator.bytes(size)) for size in sizes)
    multipliers.view(np.uint64)[:] >>= 4
    return keys, multipliers


def is_accepted(function, *arguments):
    try:
        function(*arguments)
    except ValueError:
        return False
    return True


def fuzz_packed_vector(generator):
    table, length, _ = create_table(generator)
    data, is_valid = create_packed_input(length, generator)
    values, keys = allocate_exactly(length, np.int32), create_keys(generator)
    assert kernels.unpack_integers(data, values) == is_valid
    assert kernels.locate_segments(table, data, allocate_exactly(len(table), np.int64)) == is_valid
    fingerprints = allocate_exactly(len(table), np.uint64)
    assert is_accepted(kernels.fingerprint_packed, table, data, *keys, fingerprints) == is_valid
    assert (kernels.measure_packed_prefix(data, length) == len(data)) == is_valid
    packed = allocate_exactly(length // BLOCK_LENGTH * kernels.MAX_PACKED_BLOCK_SIZE, np.uint8)
    assert (kernels.add_packed_vectors((data, data), length, packed) >= 0) == is_valid
    for item_size in (1, 2, 4):
        kernels.pack_integers(values.view(np.uint8)[: length * item_size], item_size, packed)
        kernels.compute_fingerprints(table, values, item_size, *keys, fingerprints)
    kernels.measure_energies(table, values, allocate_exactly(len(table), np.float64))
    signs = copy_exactly(generator.bytes(kernels.SIGN_TABLE_SIZE))
    gradient = allocate_exactly(length, np.float32)
    kernels.dequantize_segments(table, signs, np.ones(len(table), np.float32), values, gradient)
    return is_valid


def fuzz_optimizer_terms(generator):
    table, length, weight_count = create_table(generator)
    formats, update_size = create_formats(table, generator)
    terms = [create_packed_input(length, generator) for _ in range(generator.integers(1, 3))]
    settings = generator.random((len(table), SEGMENT_STEP_FIELD_COUNT), np.float32)
    weights, new_weights = (allocate_exactly(weight_count, np.float32) for _ in range(2))
    moments, new_moments = (allocate_exactly(2 * length, np.uint32) for _ in range(2))
    tensor_settings = allocate_exactly(generator.integers(4), TENSOR_STEP_TYPE)
    for name in ("start", "stop"):
        tensor_settings[name] = generator.integers(-length, 2 * length, len(tensor_settings))
    tensor_settings["step"] = generator.integers(2, size=SEGMENT_STEP_FIELD_COUNT)
    size = kernels.optimize_segments(
        table,
        copy_exactly(generator.bytes(kernels.SIGN_TABLE_SIZE)),
        np.ones(len(table), np.float32),
        tuple(data for data, _ in terms),
        np.array(len(terms) * [[0, 1]], np.int64),
        settings,
        formats,
        generator.random() < 0.5,
        weights,
        moments,
        new_weights,
        new_moments,
        allocate_exactly(update_size, np.uint8),
        allocate_exactly(len(table), np.float64),
        allocate_exactly(length // BLOCK_LENGTH * kernels.MAX_PACKED_BLOCK_SIZE, np.uint8),
        np.ones(weight_count, np.float32),
        allocate_exactly(weight_count, np.float32),
        tensor_settings,
    )
    assert size >= 0 or not all(is_valid for _, is_valid in terms)
    return size >= 0


def fuzz_coded_messages(generator):
    prime = int(generator.choice([53, 61, 127, 251, 509, 1021, 2039, 4093]))
    stripe_count, block_count = map(int, generator.integers(1, 5, 2))
    message_blocks = -(-block_count // stripe_count)
    size = message_blocks * BLOCK_LENGTH // 8 * prime.bit_length()
    messages = [copy_exactly(generator.bytes(size)) for _ in range(generator.integers(4))]
    messages.append(create_peer_buffer(generator.bytes(size), generator))
    shape = (stripe_count + generator.integers(3), len(messages))
    coefficients = generator.integers(-(prime // 2), prime // 2 + 1, shape, np.int32)
    residues = allocate_exactly(block_count * BLOCK_LENGTH, np.int16)
    arguments = (tuple(messages), coefficients, stripe_count, prime, residues, 0, message_blocks)
    is_valid = len(messages[-1]) == size
    assert is_accepted(kernels.decode_blocks, *arguments) == is_valid
    reference = copy_exactly(generator.bytes(4 * len(residues)))
    kernels.lift_residues(residues, reference, copy_exactly(reference.tobytes()), prime, True)
    return is_valid


def fuzz_packed_parts(generator):
    """Decode a mutated codeword as a relay does."""
    stripe_count, block_count = map(int, generator.integers(1, 5, 2))
    length = block_count * BLOCK_LENGTH
    values = generator.normal(0, 2 ** generator.uniform(-2, 12), length).astype(np.int32)
    points = generator.permutation(32)[:stripe_count].tolist()
    messages = {p: bytes(encode_bytes(pack_integers(values), stripe_count, p)) for p in points}
    original = messages[points[0]]
    messages[points[0]] = create_peer_buffer(original, generator)
    packed = strip_padding(decode_bytes(messages), length, stripe_count - 1)
    total = allocate_exactly(length, np.int32)
    total[:] = 1
    if packed is not None:
        unpack_integers(copy_exactly(bytes(packed)), length, total)
    assert messages[points[0]].tobytes() != original or (total == values + 1).all()
    return packed is not None


def fuzz_update_chunk(generator):
    table, _, weight_count = create_table(generator)
    formats, size = create_formats(table, generator)
    chunk = create_peer_buffer(generator.bytes(size), generator)
    weights = [allocate_exactly(weight_count, np.float32) for _ in range(2)]
    is_valid = len(chunk) == size
    assert is_accepted(kernels.update_segments, table, formats, chunk, *weights) == is_valid
    if is_valid:
        length = table[:, 1].sum() // BLOCK_LENGTH * kernels.MAX_BLOCK_RESIDUAL_LENGTH
        residuals = allocate_exactly(length, np.uint16)
        length = kernels.update_segments(table, formats, chunk, *weights, residuals)
        residuals = copy_exactly(mutate_bytes(residuals[:length].tobytes(), generator))
        is_accepted(kernels.revert_segments, table, formats, chunk, *weights, residuals)
    return is_valid


def fuzz_chunk_digests(generator):
    data = create_peer_buffer(generator.bytes(generator.integers(40_000)), generator)
    start, stop = generator.integers(len(data) // 2 + 1), len(data) + generator.integers(-1, 2)
    bounds, digest = np.array([[start, stop]], np.int64), allocate_exactly(32, np.uint8)
    is_valid = start <= stop <= len(data)
    assert is_accepted(kernels.compute_digests, data, bounds, digest) == is_valid
    assert not is_valid or digest.tobytes() == blake3(data[start:stop].tobytes()).digest()
    return is_valid


TARGETS = [
    fuzz_packed_vector,
    fuzz_optimizer_terms,
    fuzz_coded_messages,
    fuzz_packed_parts,
    fuzz_update_chunk,
    fuzz_chunk_digests,
]
