"""Each test is named after a rule of verification.rule or verification.check."""

import numpy as np
import pytest
from numerics_fixtures import create_spec

from gradcode.compression.layout import Layout
from gradcode.errors import InputError
from gradcode.job_file import load_job_config
from gradcode.training.numerics import QuantizedShard
from gradcode.training.shard import ShardResult
from gradcode.verification.check import Check
from gradcode.verification.fingerprint import compute_fingerprints
from gradcode.verification.summary import Claims, summarize_shard

KEY = bytes(range(32))
TRUE, FALSE = b"true", b"false"
MEMBERS, OTHERS = "abcdefghijklmnop", "ABCDEFGHIJKLMNOP"
SPEC = create_spec(group_count=2, shards_per_group=2)


def add_attestations(check, names, summary, shard=0):
    for name in names:
        check.add_signature(name, shard, check.add_summary(summary))


def create_check(names="", summary=TRUE, home_group_count=1):
    histories = {name: (index % home_group_count,) for index, name in enumerate(MEMBERS + OTHERS)}
    check = Check(SPEC, KEY, [set(MEMBERS), set(OTHERS)], histories)
    add_attestations(check, names, summary)
    return check


@pytest.mark.parametrize("names", ["abcABCDEFGH", "abcdefghijk", "ABCDEFGHabc"])
def test_a_shard_is_verified_by_its_eleventh_signer(names):
    check = create_check(names[:10])
    assert not check.verified
    add_attestations(check, names[10], TRUE)
    assert (list(check.verified), check.conflicts, check.is_complete) == ([0], set(), False)


def test_no_number_of_other_workers_replaces_the_members_of_the_group():
    assert not create_check("ab" + OTHERS).verified


def test_two_signers_from_each_home_group_do_not_verify_a_shard():
    check = create_check(MEMBERS, home_group_count=8)
    assert not check.verified
    add_attestations(check, "A", TRUE)
    assert list(check.verified) == [0]


@pytest.mark.parametrize("last_history", [(0, 9, 0), (0, 9)], ids=["same group", "joined later"])
def test_two_signers_from_each_former_group_do_not_verify_a_shard(last_history):
    histories = {name: (0, 0, index // 2) for index, name in enumerate(MEMBERS)}
    check = Check(SPEC, KEY, [set(MEMBERS), set(OTHERS)], histories | {"A": last_history})
    add_attestations(check, MEMBERS, TRUE)
    assert not check.verified
    add_attestations(check, "A", TRUE)
    assert list(check.verified) == [0]


def test_a_shard_is_not_verified_without_the_content_of_its_summary():
    check = create_check()
    for name in MEMBERS:
        check.add_signature(name, 0, b"digest")
    assert not check.verified


def test_one_identity_is_one_vote():
    assert not create_check(2 * MEMBERS[:10]).verified


def test_signers_of_different_summaries_do_not_add_up():
    check = create_check(MEMBERS[:10])
    add_attestations(check, OTHERS[:10], FALSE)
    assert (check.verified, check.conflicts) == ({}, {0})


@pytest.mark.parametrize("error", [1, -1, 251, 2**31 - 1])
def test_verified_fingerprints_must_add_up_to_the_claimed_sum(error):
    layout, check = Layout(SPEC.inputs.regions), create_check()
    vectors = np.random.default_rng(0).integers(-99, 0, (4, layout.padded_length), np.int16)
    for shard, values in enumerate(vectors):
        result = ShardResult(
            QuantizedShard(values, np.zeros(layout.segment_count, np.float32)), 0.5
        )
        add_attestations(check, "abcdefghABC", summarize_shard(layout, KEY, result), shard)
    claims, total = Claims(layout, KEY, check.list_summaries()), vectors.sum(axis=0, dtype=np.int32)
    assert claims.loss == 2
    assert claims.find_wrong_segments(compute_fingerprints(KEY, total, layout)) == ()
    partial_fingerprints = compute_fingerprints(KEY, total - vectors[0], layout)
    segments = range(layout.segment_count)
    assert claims.find_wrong_segments(partial_fingerprints) == tuple(segments)
    assert np.array_equal(claims.compute_expected([1, 2, 3], segments), partial_fingerprints)
    total[layout.offsets[1] + 7] += error
    assert claims.find_wrong_segments(compute_fingerprints(KEY, total, layout)) == (1,)


def test_no_majority_settles_a_conflict():
    check = create_check(MEMBERS)
    add_attestations(check, "A", FALSE)
    add_attestations(check, OTHERS[1:], TRUE)
    assert check.conflicts == {0}


@pytest.mark.parametrize(("summary", "expected_count"), [(TRUE, 0), (FALSE, 1)])
def test_a_recomputation_verifies_a_shard_and_overrides_every_statement(summary, expected_count):
    check = create_check(MEMBERS, summary)
    add_attestations(check, "A", b"other")
    check.settle_shard(0, TRUE)
    assert (check.verified, check.replacement_count) == (
        {0: check.add_summary(TRUE)},
        expected_count,
    )
    assert check.list_opponents(0) == {"A", *(MEMBERS if summary == FALSE else "")}


def test_no_number_of_signers_overrides_a_recomputation():
    check = create_check()
    check.settle_shard(0, TRUE)
    add_attestations(check, "A", TRUE)
    assert check.conflicts == set()
    add_attestations(check, MEMBERS, FALSE)
    assert (check.verified, check.conflicts) == ({0: check.add_summary(TRUE)}, {0})
    assert check.list_opponents(0) == set(MEMBERS)


@pytest.mark.parametrize(
    ("settings", "signer_count"),
    [
        ([], 11),
        (["max_colluders=20"], 21),
        (["max_colluders=0"], 3),
        (["max_liars=12"], 13),
        (["audits=1"], 4),
        (["audits=2", "max_colluders=4"], 5),
    ],
)
def test_the_count_follows_the_configuration(settings, signer_count):
    config = load_job_config(None, [f"coding.{setting}" for setting in settings])
    assert config.coding.signer_count == signer_count


def test_audits_and_max_colluders_must_agree():
    with pytest.raises(InputError, match=r"needs 11 signers .* gives 4"):
        load_job_config(None, ["coding.audits=1", "coding.max_colluders=10"])
