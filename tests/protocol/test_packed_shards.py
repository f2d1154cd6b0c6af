"""A worker that holds too many bytes of gradients packs them, and answers as before."""

from dataclasses import replace

import numpy as np
import pytest
from numerics_fixtures import create_spec
from protocol.protocol_fixtures import (
    WITH_RELAYS,
    count_recoveries,
    finish_simulation,
    get_excluded_names,
)
from simulation.cluster import Simulation

from gradcode.compression.layout import Layout
from gradcode.compression.quantized_shard import QuantizedShard, WideSegment
from gradcode.protocol.parts import encode_part
from gradcode.protocol.worker import packed_shards
from gradcode.protocol.worker.packed_shards import PackedShard, pack_shard
from gradcode.testing.faults import RelayFault
from gradcode.training.shard import ShardResult
from gradcode.verification.summary import summarize_shard


@pytest.mark.parametrize("has_wide_segment", [False, True])
def test_a_packed_shard_has_the_same_values_summary_and_parts(has_wide_segment):
    spec, rng = create_spec(), np.random.default_rng(0)
    layout = Layout(spec.inputs.regions)
    values = rng.normal(0, 2, layout.padded_length).astype(np.int8)
    wide = WideSegment(int(layout.offsets[1]), rng.integers(-900, 900, layout.lengths[1], np.int16))
    energies = np.ones(layout.segment_count, np.float32)
    shard = QuantizedShard(values, energies, wide_segments={1: wide} if has_wide_segment else {})
    packed = pack_shard(layout, shard)
    np.testing.assert_array_equal(packed.values, shard.values)
    np.testing.assert_array_equal(packed.sample_values(70_001), shard.sample_values(70_001))
    summaries = {summarize_shard(layout, bytes(32), ShardResult(s, 1.0)) for s in (shard, packed)}
    assert len(summaries) == 1
    for segments in range(1), range(layout.segment_count):
        assert encode_part(spec, layout, [packed], 1, segments) == encode_part(
            spec, layout, [shard], 1, segments
        )


def test_packed_shards_are_attested_and_sent_again_after_a_wrong_sum(monkeypatch):
    fault = RelayFault(step=2, relays=("relay-0",), behavior="wrong_sum")
    simulation = Simulation(replace(WITH_RELAYS, behaviors=(fault,)))
    monkeypatch.setattr(packed_shards, "MAX_UNPACKED_BYTES", 0)

    def has_only_packed_results():
        results = [
            r
            for s in simulation.clients["worker-0"].core.steps.values()
            for r in s.results.values()
        ]
        return len(results) > 1 and all(isinstance(r.quantized, PackedShard) for r in results)

    simulation.run_until(has_only_packed_results)
    assert has_only_packed_results()
    finish_simulation(simulation)
    assert count_recoveries(simulation, "corrections") > 0
    assert get_excluded_names(simulation) == set()
