"""Ten colluders send consistent messages and fingerprints for a wrong gradient."""

import pytest
from cluster.cluster_fixtures import compute_clean_digests, count_events

from gradcode.client.verification import verify_directory
from gradcode.testing.faults import parse_faults
from gradcode.testing.victims import VictimDraw

START_VERSION = 4
# Colluders forge only the shards of which they hold every copy, so only an audit can expose them.
COVERED = {"placement": "one_group", "strategy": "covered", "behavior": "sign_flip"}
long = pytest.mark.long


def start_attack(start_job, attack, **options):
    """Return the job and the colluders. With 32 workers, there are two groups."""
    fault = {"kind": "collude", "step": START_VERSION, "count": 10, **attack}
    job = start_job(fault, **{"workers": 32} | options)
    status = job.wait_for_version(1)
    draw = VictimDraw(
        parse_faults({"seed": 1, "faults": [fault]}), "worker", job.cluster.names("worker")
    )
    draw.set_groups({node.name: node.group for node in status.nodes if node.role == "worker"})
    return job, set(draw.list_victims(0, 0))


@pytest.mark.parametrize(
    ("attack", "options"),
    [
        pytest.param({"placement": "one_group"}, {}, id="one_group", marks=long),
        pytest.param({"placement": "random"}, {}, id="random"),
        pytest.param(COVERED, {}, id="covered", marks=long),
        pytest.param(COVERED | {"abandon": True}, {}, id="abandon", marks=long),
        pytest.param(COVERED | {"probability": 0.3}, {}, id="sleepers", marks=long),
        pytest.param(COVERED, {"relays": 2, "sites": 2}, id="covered-relayed", marks=long),
        pytest.param({"placement": "one_group"}, {"relays": 2}, id="relayed", marks=long),
        pytest.param(
            {"placement": "random", "strategy": "assigned", "behavior": "little_is_enough"},
            {},
            id="assigned",
            marks=long,
        ),
    ],
)
def test_ten_colluders_are_excluded_and_nothing_wrong_is_saved(start_job, attack, options):
    job, colluders = start_attack(start_job, attack, **options)
    job.wait_until(lambda _: len(job.get_excluded()) >= 3)
    job.wait_for_more_versions(8)
    assert count_events(job.finish(possible_liars=colluders))["convictions"] >= 3


@pytest.mark.parametrize("worker_count", [16, *(pytest.param(n, marks=long) for n in (48, 160))])
@pytest.mark.parametrize("placement", ["one_group", pytest.param("random", marks=long)])
def test_ten_colluders_leave_the_clean_digest_and_are_all_excluded(
    start_job, worker_count, placement
):
    settings = {"training.batch_size": 8 * worker_count}
    options = {"workers": worker_count, "relays": worker_count // 16 - 1, "settings": settings}
    job, colluders = start_attack(start_job, {"placement": placement}, **options)
    job.wait_for_exclusions(colluders)
    for exclusion in job.client.get_ledger().exclusions:
        assert job.client.read_evidence(exclusion)["signer"]["name"] == exclusion.name
    job.wait_for_more_versions()
    job.finish(colluders)


@long
def test_two_colluders_in_each_of_six_groups_forge_nothing_after_a_merge(start_job):
    """They start once they are the only workers, and so have eleven signers for each shard."""
    attack = {"placement": "each_group", "count": 2, "step": 24, "strategy": "assigned"}
    settings = {"coding.group_size": 8, "coding.shards": 12}
    job, colluders = start_attack(start_job, attack, workers=48, settings=settings)
    job.wait_for_version(2)
    for name in set(job.cluster.names("worker")) - colluders:
        job.cluster.kill(name)

    def is_merged(status):
        return {node.group for node in status.nodes if node.name in colluders} == {0} and status

    assert len(colluders) == 12 and job.wait_until(is_merged).saved_version < attack["step"]
    job.wait_until(lambda status: job.get_excluded() or status.saved_version > attack["step"] + 1)
    assert job.get_excluded()
    for _ in range(4):
        job.cluster.add_worker()
    job.wait_for_exclusions(colluders)
    job.wait_for_more_versions()
    job.finish(colluders)


def is_forgery_saved(job, colluders, min_excluded_count=0):
    def is_attack_over(status):
        is_fleet_excluded = len(job.cluster.names("worker")) - len(job.get_excluded()) < 3
        is_exposed = status.job.invalid_version is not None  # By a late honest signer.
        return status.saved_version >= START_VERSION + 4 or is_fleet_excluded or is_exposed

    job.wait_until(is_attack_over)
    records, excluded = job.stop()
    assert excluded <= colluders
    assert len(excluded) >= min_excluded_count
    digests = [record.model_digest for record in records]
    clean_digests = compute_clean_digests(job.spec, len(records))
    assert digests[:START_VERSION] == clean_digests[:START_VERSION]
    if (version := job.final_job.invalid_version) is not None:
        assert digests[:version] != clean_digests[:version], job.final_job.message
    report = verify_directory(job.cluster.directory, 1, None, None, lambda _: None)
    assert bool(report.violations) == (digests != clean_digests)
    return digests != clean_digests


@pytest.mark.parametrize("audit_count", [0, 8])
def test_only_the_audits_stop_a_group_of_ten_colluders(start_job, audit_count):
    """max_liars + audits colluders are stopped, so 8 is the least count that stops ten."""
    settings = {"coding.group_size": 10, "coding.audits": audit_count}
    job, colluders = start_attack(
        start_job, {"placement": "one_group"}, workers=20, settings=settings
    )
    # The exclusion of a shard's three signers shows that the attack took place.
    assert is_forgery_saved(job, colluders, 3 if audit_count else 0) == (audit_count == 0)


@long
def test_ten_colluders_that_supply_every_signer_get_through_a_count_of_eight(start_job):
    """An attack is lost if three colluders are late, since the leader then recomputes the shard.

    Each coalition has one try, so the test gives eight coalitions one each.
    """
    attack = {"placement": "one_group", "strategy": "assigned"}
    settings = {"coding.max_colluders": 7, "training.batch_size": 8192}
    options = {"workers": 10, "settings": settings}
    jobs = (start_attack(start_job, attack, name=f"run-{n}", **options) for n in range(8))
    assert any(is_forgery_saved(job, colluders) for job, colluders in jobs)


@long
def test_ten_colluders_among_sixteen_get_through_without_audits(start_job):
    """An attack is lost if an honest holder finishes first or replaces a late colluder.

    Each coalition has one try, so the test gives eight coalitions one each.
    """
    settings = {"coding.audits": 0, "training.batch_size": 8192}
    jobs = (start_attack(start_job, COVERED, name=f"run-{n}", settings=settings) for n in range(8))
    assert any(is_forgery_saved(job, colluders) for job, colluders in jobs)


@pytest.mark.parametrize("attack", [{}, pytest.param(COVERED, marks=long)], ids=["all", "covered"])
def test_ten_colluders_cannot_forge_with_max_liars_10(start_job, attack):
    settings = {"coding.max_liars": 10, "coding.audits": 0}
    job, colluders = start_attack(start_job, attack, workers=24, settings=settings)
    # Ten colluders never cover the 11 copies of a shard, so that strategy never lies.
    job.wait_for_exclusions(() if attack else colluders)
    job.wait_for_more_versions(START_VERSION + 4)
    job.finish(() if attack else colluders)
