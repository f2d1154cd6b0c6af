# security2-3: a resume built on a result that the leader could not repeat

**Found by.** Independent test of the security fixes.

**How it showed.** A model gave another result once, on the leader, which saved it and then failed the job.
A resume finished the job, and `replay` rejected that version.

**Cause.** The fix of H3 ended the job without `invalid_version`.

**Fix.** A saved version whose summary differs from the second computation is invalid, as after a forgery.

**Test.** `tests/protocol/test_hidden_state.py`.

**Cost.** That job cannot be resumed, also if the second computation was the changed one. Earlier versions
can be exported.
