# scan1: a pause of a submission cancelled its dataset scan

- **Found by:** independent review of the tests.
- **How it showed:** a pause of 3 s early in the scan of [Y12](y12-resume-accepts-changed-data.md) left the
  manifest without `scan_digest`. A resume then compared only 4,096 samples, and two submissions of the same
  job had different manifests.
- **Cause:** the scan projected its total time from the elapsed time, which included the pause.
- **Fix:** the scan omits its longest read from the elapsed time, and stops early only if more than half of its
  reads are too slow. So no single pause cancels it. Several do only if they hit most reads so far, or if all but
  the longest use up the 60 s. CPU time would not bound the scan of a dataset that waits for a disk or a server.
- **Test:** `test_pause_does_not_cancel_the_scan` and `test_scan_of_a_slow_dataset_is_cancelled` in
  `tests/pytorch/test_dataset_scan.py`.
- **Cost:** a cancelled scan runs longer by its longest read of 256 samples. If only a minority of the reads is
  slow, it runs for 60 s instead of 3 s.
