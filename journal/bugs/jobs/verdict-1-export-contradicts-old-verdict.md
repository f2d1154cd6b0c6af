# verdict-1: an export of a job of 0.2.0 can contradict its stored verdict

- **Found by:** reading the code; reproduced on an upgraded cluster.
- **How it showed:** for a table whose last five days were in a wrong unit, the stored verdict was `passed` and the
  export's was `failed`. The export of a job of 20,000 series that 0.2.0 had compacted had the stored verdict, but
  no metrics.
- **Cause:** 0.2.0 stored no metrics, so an export validates again, under today's stricter gate.
- **Fix:** the ledger and `jobs` show such a pass as `unchecked`, and nothing ships on it. Copying the stored
  verdict would pass a deficient model, and judging old jobs again needs data that may be gone.
  The metrics of a compacted job cannot be recovered: 0.2.0 deleted its data, and its own export
  has none either.
- **Test:** `cli/test_offline_reads.py::test_pass_without_stored_metrics_is_listed_as_unchecked`.
- **Cost:** none.
