# core-2: an exception on the leader alone failed the job

**Found by:** independent test of the core.

**How it showed:** The leader's copy of a data file was briefly absent, while every worker computed its
shards.

**Cause:** Any failure of a trusted audit was the step's failure.

**Fix:** Workers sign such a shard instead. The job still fails if a worker reports an error too, or if too
few workers can sign.

**Test:**
`protocol/test_bad_machines.py::test_an_exception_in_a_trusted_audit_fails_the_job_only_if_workers_have_it`.

**Cost:** None.
