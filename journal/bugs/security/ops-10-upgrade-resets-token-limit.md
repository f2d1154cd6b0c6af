# ops-10: the upgrade reset the limit of tokens without `--network`

**Found by.** Independent test of the operator's tools.

**How it showed.** A token that had admitted 10 workers on 0.2.0 admitted 10 more.

**Cause.** The count began with an empty directory.

**Fix.** The workers that stored tokens list are counted too. Those of tokens that were deleted before
the upgrade are unknown.

**Test.** `tests/cli/test_enrollment.py`:
`test_workers_that_a_stored_token_has_admitted_count_toward_the_limit`.

**Cost.** None measured.
