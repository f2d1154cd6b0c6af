# `readmit` lifted only one of a worker's two exclusions

**Found by.** Independent test of the operator's tools, by reading.

**How it showed.** If 0.2.0 had excluded `NAME` and `NAME/relay`, the worker was still refused after
`readmit NAME`.

**Cause.** `Leader.readmit` removed the first of the two names.

**Fix.** It removes both.

**Test.** `tests/protocol/test_readmission.py`.

**Cost.** None.
