# X4: a negative control failed and was changed without an independent check

- **Found by:** a run of `cluster/test_collusion.py` at 46e415d ([final-check.md](../../design/final-check.md)).
- **How it showed:** in about one run of 30, ten colluders with `coding.audits = 0` saved their forgery, as the
  control requires, and the test still failed.
- **Cause:** the test was wrong. A late honest attestation proved the saved version wrong, so the job failed, as
  17e14fc already promised. `is_forgery_saved` required the job to keep running until version 8.
- **Fix:** since 47cc9fb its wait also ends at an `invalid_version`, or when fewer than three workers are left.
  A model that did not write the change compared the file with that of 17e14fc; the table has its verdicts.
- **Test:** `test_only_the_audits_stop_a_group_of_ten_colluders`. Both cases passed in one run, without a late
  attestation. `protocol/test_collusion.py::test_a_late_conflict_halts_the_job_whenever_it_arrives` forces one.
- **Cost:** none for the fix. The last two rows are separate losses of strictness in 47cc9fb.

| Change | Verdict |
| --- | --- |
| The wait ends at an `invalid_version` | As strict. Every earlier assertion remains, and the digests up to that version must differ from the clean ones. A false alarm therefore fails, and so does a forgery in the case with audits. |
| The wait ends with fewer than three workers | As strict. Only colluders may be excluded, so it applies only to the fleet of ten, which must still save a forgery. |
| The case that stops the coalition has 8 audits, not 1 | **Weaker, because the product is.** 17e14fc divided a shard's audits among the groups, and the test required one audit to stop ten colluders in one group. With one audit they now saved a forgery in 3 of 3 runs. The promise was and is `max_liars + audits` colluders, which the new case tests at its limit. The default is not affected. |
| `..._get_through_a_count_of_eight` needs one forgery in eight tries, not in one | **Weaker** on real processes, where late colluders make the leader recompute. The simulated `..._forge_at_their_first_try` requires the first try. In one real run the first try succeeded. |
