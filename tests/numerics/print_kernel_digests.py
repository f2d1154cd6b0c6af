"""Print a digest of each kernel's output on fixed inputs. The argument is the thread count."""

import sys

import numpy as np
from numerics_fixtures import REGIONS, QuadraticTask, create_spec

from gradcode import coding
from gradcode._native import compute_layer, multiply_matrices
from gradcode._native.arrays import Workspace
from gradcode._native.branches import multiply_float64, rectify_rows, sum_row_squares
from gradcode.common.hashing import compute_digest
from gradcode.common.parallel import set_thread_count
from gradcode.schema.job import Region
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

for reference, optimizer in ("none", "adam"), ("diana", "sgd"):
    regions = (*REGIONS, Region("extra", 32768))
    numerics = Numerics(create_spec(regions, reference=reference, optimizer=optimizer))
    task = QuadraticTask(numerics.spec)
    checkpoint = chain.create_checkpoint(numerics, task)
    for _ in range(4):
        payload = chain.compute_step(numerics, task, checkpoint).payload
        checkpoint = chain.advance_checkpoint(numerics, checkpoint, payload)
    data = numerics.encode_payload(payload)
    print_digest("payload", data)
    print_digest("total", numerics.decode_payload(data).total.data)
    print_digest("checkpoint", b"".join(chain.encode_checkpoint(numerics, checkpoint)))

length = numerics.layout.padded_length
vectors = rng.integers(-(2**15), 2**15, (9, length)).astype(np.int16)
for values in vectors[0], vectors[1].astype(np.int32), vectors[2].astype(np.int32) << 16:
    print_digest("fingerprint", compute_fingerprints(bytes(32), values, numerics.layout).data)
for prime in 61, 127, 251, 4093:
    coefficients = coding.compute_coefficients(np.ones((5, 9), bool), 3, prime)
    messages = {w: coding.encode_message(vectors, coefficients[w], prime) for w in range(5)}
    print_digest("messages", b"".join(messages.values()))
    messages[1] = rng.bytes(len(messages[1]))
    residues = coding.decode_messages(messages, 5, 3, 3, prime, length, 1).residues
    print_digest("sum", coding.lift_residues(residues, prime, payload.total).data)
