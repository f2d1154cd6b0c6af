# A night skipped a reverted file whose correction was summed from a copy

- **Found by:** an independent test of the night. It was a regression from night-delivers-file-that-prepare-summed.md.
- **How it showed:** `prepare` appended a correction, which was then copied over the `--data` file. When that file returned to its first
  bytes, the night skipped it: 69 for 49, with status 0.
- **Cause:** a skipped file adds no record of sums, so no later record of the path showed that its other bytes had been summed.
- **Fix:** the night's record of a file has the digest by which the records of sums know it. A file is also reverted if its path's previous
  bytes were summed after its own, from any path.
- **Test:** `tests/night/test_night_tables.py::test_night_delivers_a_reverted_file_whose_correction_was_summed_from_a_copy`.
- **Cost:** one more digest in the record of each `--data` file of sums.
