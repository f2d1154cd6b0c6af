# Z5: a resume's disk check asks for up to two snapshots too much

- **Found by:** reading the code.
- **How it showed:** a resume of 200M parameters was refused with 9 GB, of which its own snapshots took 4.8
  GB. Without them it was accepted.
- **Cause:** `check_disk_space` does not count the snapshots that the resumed job replaces as free.
- **Fix:** the check computes after which write each stored snapshot is deleted, and asks for the peak of
  the added ones. A first version looped over the writes, and blocked the leader for a resume of 10¹² steps;
  `cli/test_concurrent_operators.py` caught that.
- **Test:** `test_resume_may_use_the_space_of_the_snapshots_that_it_replaces` and
  `test_resume_needs_space_for_the_snapshots_that_precede_a_deletion` in `storage/test_retention_policy.py`.
- **Cost:** none known.
