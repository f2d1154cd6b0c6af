from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from gradcode.protocol.leader.audits import AuditDeal
from gradcode.protocol.leader.planner import GroupPlacement
from gradcode.schema.config import JobConfig, TrainingConfig
from gradcode.schema.job import JobInputs, Region, create_job_spec


def create_deal(seed):
    """Return the job, the groups and the deal of 480 workers at three sites."""
    config = JobConfig(training=TrainingConfig(batch_size=32768))
    spec = create_job_spec("job", config, JobInputs("", (Region("w", 30_000_000),), ""), 480)
    members = (SimpleNamespace(shard_seconds=1.0),) * 16
    groups = [GroupPlacement(f"site-{index % 3}", members, (), ()) for index in range(30)]
    return spec, groups, AuditDeal(spec, groups, set(), Random(seed))


@pytest.mark.parametrize("seed", range(3))
def test_shards_are_signed_at_two_sites_with_even_loads(seed):
    spec, groups, deal = create_deal(seed)
    site_shards = {
        (group.site, shard)
        for group, counts in zip(groups, deal.signer_counts, strict=True)
        for shard in counts
    }
    loads = [sum(counts.values()) for counts in deal.signer_counts]
    assert sum(loads) == 11 * spec.shard_count
    assert min(Counter(shard for _, shard in site_shards).values()) == 2
    assert sum(loads) / len(site_shards) > 5.4
    assert max(loads) <= 1.1 * sum(loads) / len(loads)
