"""Print a digest of each kernel's output on fixed inputs. The argument is the thread count."""

import sys

import numpy as np
from msgspec.structs import replace
from numerics_fixtures import REGIONS, QuadraticTask, apply_total, create_spec

from gradcode import coding
from gradcode._native import compute_layer, kernels, multiply_matrices
from gradcode._native.arrays import Workspace
from gradcode._native.branches import multiply_float64, rectify_rows, sum_row_squares
from gradcode._native.depthwise import DepthwiseLayer
from gradcode._native.screening import Screen, create_screen_pool
from gradcode._native.sparse import (
    expand_factors,
    prepare_factors,
    try_multiply_masked,
    try_multiply_sparse,
)
from gradcode.coding.byte_code import encode_bytes
from gradcode.common.hashing import compute_digest
from gradcode.common.parallel import run_chunks, set_thread_count
from gradcode.compression.packing import pack_integers, unpack_integers
from gradcode.schema.job import Region
from gradcode.schema.job_rules import JOB_REVISION
from gradcode.training import chain
from gradcode.training.numerics import Numerics
from gradcode.verification.fingerprint import compute_fingerprints


def print_digest(name, output):
    print(name, compute_digest(bytes(output)))


set_thread_count(int(sys.argv[1]))
rng = np.random.default_rng(0)
for shape in (70, 530, 600), (900, 300, 70):
    a, b = (rng.standard_normal(size, np.float32) for size in (shape[:2], shape[1:]))
    for a_order, b_order in "CC", "CF", "FC":
        product = multiply_matrices(a.copy(a_order), b.copy(b_order), bias=b[0], relu=True)
        print_digest("product", product.data)
        options = {"multiplier": 0.3, "addend": product, "mask": product[::-1], "relu": True}
        product = compute_layer(a.copy(a_order), b.copy(b_order), precision="int16", **options)
        print_digest("int16 product", product.data)
    print_digest("row squares", sum_row_squares(a).data)

a = rng.standard_normal((900, 992), np.float32)
print_digest("float64 product", multiply_float64(rng.standard_normal((3, 900)).clip(0), a).data)
ties = rectify_rows(a, 1e-3, Workspace())
print_digest("rectified rows", b"".join(array.tobytes() for array in (a, *ties)))

hidden, state = (a[:205, :544] - 1).clip(0), rng.standard_normal((205, 416), np.float32)
down, output = rng.standard_normal((544, 416), np.float32), np.empty_like(state)
for order in "CF":
    assert try_multiply_sparse(hidden, down.copy(order), output, state, Workspace())
    assert output.tobytes() == (multiply_matrices(hidden, down) + state).tobytes()
assert try_multiply_masked(state, down.T, output := np.empty_like(hidden), 1, hidden, Workspace())
assert output.tobytes() == np.where(hidden, multiply_matrices(state, down.T), 0).tobytes()
screen, expected = (
    Screen(up := down.T.copy(), create_screen_pool(up.shape, 1)),
    multiply_matrices(state, up),
)
assert screen.try_multiply(state, up, output, 1, Workspace())
assert output.clip(0).tobytes() == expected.clip(0).tobytes() and np.mean(output > expected) > 0.4
for is_transposed, operands in (False, (hidden.T, state)), (True, (state.T, hidden)):
    factors, packing = prepare_factors(hidden.T, state, is_transposed, Workspace(), "", "float32")
    run_chunks(packing)
    expected = multiply_matrices(*operands)
    expand_factors(factors, output := np.empty_like(expected))
    assert output.tobytes() == expected.tobytes()

layer = DepthwiseLayer(a[:3, :6].reshape(3, 1, 2, 3), [5, 37], [1, 2], [1, 2])
inputs, outputs = a[:6, :185].reshape(2, 3, 5, 37).copy(), np.empty((2, 3, 6, 37), np.float32)
layer.compute_outputs(inputs, outputs)
print_digest(
    "depthwise", outputs.tobytes() + layer.compute_weight_slopes(inputs, outputs).tobytes()
)

gates, products = a[:10, :63].reshape(2, 5, 63).copy()
hidden, slopes = a[10:20, :21].reshape(2, 5, 21).copy(), np.empty((2, 5, 63), np.float32)
kernels.activate_gru(21, gates, products, hidden[0])
kernels.propagate_gru(21, gates, products, *hidden, *slopes)
print_digest("GRU", hidden.tobytes() + slopes.tobytes())

shaped = Region("shaped", 31_000, 0, ((300, 100), (1, 1000)))
for reference, optimizer, revision, extra_region in [
    ("none", "adam", 1, Region("extra", 32768)),
    ("diana", "sgd", 1, Region("extra", 32768)),
    ("none", "sgd", JOB_REVISION, Region("extra", 32768)),
    ("none", "adam", JOB_REVISION, shaped),
]:
    options = {"reference": reference, "optimizer": optimizer, "max_gradient_norm": 100}
    spec = create_spec((*REGIONS, extra_region), **options)
    numerics = Numerics(replace(spec, revision=revision))
    task = QuadraticTask(numerics.spec)
    checkpoint = chain.create_checkpoint(numerics, task)
    for _ in range(4):
        payload = chain.compute_step(numerics, task, checkpoint).payload
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    data = numerics.encode_payload(payload)
    print_digest("payload", data)
    print_digest("total", numerics.decode_payload(data).total.data)
    print_digest("checkpoint", b"".join(chain.encode_checkpoint(numerics, checkpoint)))

optimizer, weights = numerics.optimizer, checkpoint.state.weights.copy()
segments, new_weights = range(numerics.layout.segment_count), np.empty_like(weights)
update = b"".join(apply_total(numerics, checkpoint.state, payload.total, payload.scales).chunks)
record = optimizer.apply_reversibly(segments, update, weights, new_weights)
print_digest("undo residuals", record.residuals.data)
optimizer.revert_update([record], new_weights, new_weights)
assert new_weights.tobytes() == weights.tobytes()

length = numerics.layout.padded_length
vectors = rng.integers(-(2**15), 2**15, (9, length)).astype(np.int16)
for values in vectors[0], vectors[1].astype(np.int32), vectors[2].astype(np.int32) << 16:
    print_digest("fingerprint", compute_fingerprints(bytes(32), values, numerics.layout).data)
for prime in 61, 127, 251, 4093:
    rows = {point: coding.get_point_coefficients(point, 3, prime) for point in range(3)}
    messages = {
        point: coding.encode_message(vectors, row.repeat(len(vectors), axis=0), prime)
        for point, row in rows.items()
    }
    print_digest("messages", b"".join(messages.values()))
    messages[1] = rng.bytes(len(messages[1]))
    residues = coding.decode_codeword(messages, 3, prime, length)
    print_digest("sum", coding.lift_residues(residues, prime, payload.total).data)

values = (rng.standard_normal(length) * np.geomspace(0.1, 1e8, length)).astype(np.int32)
for dtype in np.int8, np.int16, np.int32:
    print_digest("packed", packed := pack_integers(values.astype(dtype)))
    assert (unpack_integers(packed, length) == values.astype(dtype)).all()
print_digest("long tail", unpack_integers(b"\x41\xff" + rng.bytes(64) + 255 * b"\xfe", 256).data)
print_digest("part", encode_bytes(packed, 3, 7))
