from itertools import product

import numpy as np
import pytest

from gradcode.coding import place_shards


def measure_load_spread(placement, member_count, rank_count):
    holders = np.array(placement)[:, :rank_count]
    return np.ptp(np.bincount(holders.ravel(), minlength=member_count))


@pytest.mark.parametrize("member_count", [1, 3, 8, 12, 16, 17, 31])
def test_declustered_prefixes_are_balanced(member_count):
    for shard_count, holder_count in product([2, 6, 10, 16, 42, 48], [1, 5, 8, 24]):
        hosts = [f"host-{index}" for index in range(member_count)]
        placement = place_shards("declustered", hosts, shard_count, holder_count, shard_count)
        assert len(placement) == shard_count
        assert {len(set(holders)) for holders in placement} == {min(holder_count, member_count)}
        for rank_count in range(1, holder_count + 1):
            assert measure_load_spread(placement, member_count, rank_count) <= 1


def test_repetition_forms_balanced_blocks():
    placement = place_shards("repetition", ["host"] * 16, 42, 8, 0)
    assert len({frozenset(holders) for holders in placement}) == 2
    assert max(measure_load_spread(placement, 16, count) for count in range(1, 9)) <= 1


@pytest.mark.parametrize("kind", ["declustered", "repetition"])
@pytest.mark.parametrize("hosts", ["aabbccddeeffgghh", "aaaaaaaaabcdefgh", "aabcdefghijklmnopqr"])
def test_holders_are_on_distinct_hosts(kind, hosts):
    for seed in range(10):
        placement = place_shards(kind, list(hosts), 48, 8, seed)
        assert [len({hosts[member] for member in holders}) for holders in placement] == [8] * 48


def test_separating_equal_hosts_keeps_primaries_balanced():
    for seed in range(10):
        placement = place_shards("declustered", list("aabbccddeeffgghh"), 48, 8, seed)
        assert measure_load_spread(placement, 16, 3) == 0


def test_placement_depends_only_on_its_arguments():
    first, same, other = (place_shards("declustered", ["a"] * 16, 32, 8, s) for s in (1, 1, 2))
    assert first == same != other
