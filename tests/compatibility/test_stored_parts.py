"""True parts that release 0.3.0 signed and stored are judged by its encoding."""

import json
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from numerics_fixtures import create_spec

from gradcode.compression.layout import Layout
from gradcode.compression.quantized_shard import QuantizedShard
from gradcode.protocol.evidence.disputes import Dispute
from gradcode.protocol.evidence.proofs import (
    Proof,
    Recomputation,
    SentPart,
    check_proof,
    decode_proofs,
    encode_proof,
)
from gradcode.protocol.messages import StepContext
from gradcode.schema.job import Region
from gradcode.training.shard import ShardResult

CASES = json.loads(Path(__file__).with_name("signed_parts_0.3.0.json").read_text())


def create_truth(case, context, error=0):
    """The sum of the two shards is wide in its second segment."""
    spec = create_spec(prime=case["prime"], reference=case["reference"])
    code = msgspec.structs.replace(spec.code, stripe_count=2)
    spec = msgspec.structs.replace(spec, job_id="job", code=code)
    job = SimpleNamespace(spec=spec, layout=Layout([Region(name, 4096) for name in "abc"]))
    values = (np.arange(3 * 4096) ** 2 % 41 - 20) * np.repeat([1, 200, 1], 4096)
    shards = [QuantizedShard(v.astype(np.int16), None) for v in (values + error, values[::-1])]
    return Recomputation(job, context, {n: ShardResult(s, 0.0) for n, s in enumerate(shards)})


@pytest.mark.parametrize("case", CASES, ids=lambda case: f"{case['prime']}-{case['reference']}")
def test_a_stored_part_convicts_its_signer_only_if_it_is_false(case):
    (stored,) = decode_proofs(json.dumps(case["evidence"]).encode())
    note_type = list[tuple[StepContext, list[Dispute]]]
    ((context, (dispute,)),) = msgspec.msgpack.decode(
        bytes.fromhex(case["disputes"]), type=note_type
    )
    (inherited,) = decode_proofs(encode_proof(Proof(context, dispute.statements[0])))
    for proof in stored, inherited:
        assert check_proof(proof, create_truth(case, context)) is None
        assert check_proof(proof, create_truth(case, context, error=1)) == "worker-0"
    relabeled = Proof(context, SentPart(stored.statement.signer, stored.statement.part))
    assert check_proof(relabeled, create_truth(case, context)) is None
