# ci-6: probation kept a liar from its exclusion (open in part)

**Found by.** A search for tests that fail now and then, with random stalls of up to 0.4 s in each worker.

**How it showed.** `test_several_kinds_of_liar_are_excluded_in_one_run[all]` found no exclusion in 1 of 3
runs, and `test_checker_reports_planted_bug[convict_nobody]` no violation in 1 of 2.

**Cause.** The liar's first forged fingerprint was about a candidate that a correction then discarded, so
it proved nothing. The liar got 600 s of probation, and so no task in which to sign a provable lie.

**Fix.** The probation ends when such a dispute is dropped, once for each name and term. A first attempt
made the test submit the job again, which only hid the bug. The two planted bugs that need a dispute now
wait for a signed lie.

**Open.** A worker that lies only about discarded candidates is never excluded, and its second such lie
brings the full probation.

**Test.** `protocol/test_corrections.py`: `test_liar_whose_first_lie_is_about_a_discarded_candidate_is_excluded`,
with an expected failure for the open part.

**Cost.** A liar can disturb one more step in each term.
