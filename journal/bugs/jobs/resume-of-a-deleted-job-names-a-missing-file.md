# A resume of a job that was deleted meanwhile named a missing temporary file

- **How it showed:** in a [record of concurrent operators](../../design/promise-record-0.5.0.md), one deleted a job while another's resume read its table.
  The resume rightly had no effect, but it exited 1 with a `FileNotFoundError` for the temporary directory of the first submission.
- **Cause:** the deletion had pruned the job's blobs, and a failed read reports the job's first location.
- **Fix:** after such a failure the resume reads the job's ledger again, which exits 2 with "has been deleted".
- **Test:** `cli/test_concurrent_operators.py`.
