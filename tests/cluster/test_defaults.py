"""The settings that users run, which the other tests of real processes replace, under faults."""

import pytest
from cluster.cluster_fixtures import count_events, list_workers
from promises.preload import FEATURE_FILE

from gradcode.schema.job import create_job_spec

pytestmark = pytest.mark.long
DEFAULTS = {"coding.trusted_audits": None, "training.batch_size": None}


@pytest.mark.parametrize(
    "options", [{}, {"hosted_relays": True, "sites": 2}], ids=["direct", "relayed"]
)
def test_default_job_of_a_large_model_survives_liars_stragglers_and_a_failover(start_job, options):
    liars, colluders = list_workers(0, 1), list_workers(2, 3)
    job = start_job(
        {"kind": "lie", "step": 3, "workers": liars},
        {"kind": "stop", "step": 5, "phase": "part", "workers": list_workers(4)},
        {"kind": "collude", "step": 12, "workers": colluders},
        settings=DEFAULTS,
        create_spec=create_job_spec,
        preload_modules=["cluster.preload_large_model"],
        **options,
    )
    job.wait_for_exclusions(liars + colluders)
    job.cluster.kill(job.wait_for_more_versions().leader)
    job.wait_for_more_versions()
    records = job.finish(liars + colluders)
    assert job.spec.config.coding.trusted_audits and job.spec.config.coding.shards is None
    assert 0 < count_events(records)["trusted_shards"] < len(records) * job.spec.shard_count
    features = (job.cluster.directory / FEATURE_FILE).read_text().splitlines()
    assert {"streamed part", "shared moments"} <= set(features)
