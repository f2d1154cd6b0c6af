# A submission's readmissions had no version and no limit

**Found by.** Independent test of the core, by reading.

**How it showed.** Only in a unit test. A stored dispute could remove a repaired worker again after a
resume, and about 3,000 readmissions would exceed the size of a control entry.

**Cause.** `submit_job` left `saved_version` at 0, and kept every readmission of an incompatible worker.

**Fix.** It records the version as `readmit` does, and keeps the last 500 of those readmissions.

**Test.** `tests/protocol/test_readmission.py`.

**Cost.** `replay` no longer checks the evidence of older incompatibilities.
