# ci-1: a planted bug sometimes broke a second promise

**Found by.** CI, on a loaded machine.

**How it showed.** `test_checker_reports_planted_bug[cache_ledger]` got P1 and P2, and expects only P2.
The record had one P1 row: `read_weights` was told that version 20 is not saved.

**Cause.** The test was wrong. Its planted cache also answered the ledger reads inside `read_weights`,
whose failure counts as P1. Nothing was lost.

**Fix.** The planted cache answers only reads of the latest job. The assertion is unchanged.

**Test.** That test.

**Cost.** None measured.
