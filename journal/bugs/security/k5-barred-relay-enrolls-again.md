# K5: a host that was barred as `NAME/relay` enrolled again

**Found by.** Independent test of the clients.

**How it showed.** The host got a new name from the same token and joined the job.

**Cause.** Enrollment looked for the host of `NAME/relay`, which was never issued.

**Fix.** Enrollment, `enroll`, `revoke` and `readmit` treat both names as one.

**Test.** `tests/cli/test_enrollment.py`: `test_host_that_is_barred_as_its_relay_cannot_enroll_again`.
The original script also has a relay excluded, which no longer happens, so a copy with only the
revocation was run. In an independent run of such a copy, the host enrolled again and became active at
17e14fc, and was refused at 3e65877.

**Cost.** None measured.
