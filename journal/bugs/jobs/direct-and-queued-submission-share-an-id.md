# One `submission_id` started a direct and a queued job

- **Found by:** an independent test of the operator's tools.
- **How it showed:** two overlapping calls of `submit` with one `submission_id`, one of them with `queue=True`,
  returned two ids, and both jobs trained. Release 0.4.0 does the same.
- **Cause:** each path looked the id up in the saved state and wrote later. Direct calls shared one task and queued
  calls one lock, but nothing ordered a direct call against a queued one.
- **Fix:** both hold a lock of the id from the lookup to the write. A queued call that finds a direct one loading is
  told to ask again, like a repeated direct call, and is queued if that one is refused. The queue's own lock would
  have made every direct submission wait for a queued one whose store hangs.
- **Test:** `test_direct_and_queued_submission_with_one_id_create_one_job`, in both orders.
- **Cost:** none.
