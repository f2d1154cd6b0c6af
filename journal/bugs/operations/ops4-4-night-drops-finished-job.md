# ops4-4: a repeated night did not publish its finished job if the resume was refused

**Found by.** Independent test of the operator's tools.

**How it showed.** After the workers had left, or after `--accept-data-loss`, the night exited 2 and `current` stayed.

**Cause.** The night resumes its job, in case the settings have changed, and took a refusal as final. A resume also
required connected workers, though its shards are fixed.

**Fix.** A resume needs no connected worker. After a refusal the night exports its finished job with `wait`, unless its
settings or inputs contradict the job's. The night's own limits then decide, as before, whether the model is published.

**Test.** `deploy/test_nightly_stages.py::test_finished_job_that_cannot_be_resumed_is_published` and
`cli/test_concurrent_operators.py::test_resume_needs_no_connected_worker`.

**Cost.** A resume without workers waits for them, until its deadline if it has one.
