# ops4-3: after the upgrade's resume, the interrupted night trained a second job

**Found by.** Independent test of the operator's tools.

**How it showed.** A night of 0.2.0 ignored its resumed job, and queued a new one behind it.

**Cause.** It recognized its job by the empty owner, which a resume sets.

**Fix.** It takes the first job of an earlier revision that was submitted after the job that it had stored.

**Test.** `deploy/test_nightly_stages.py::test_night_of_an_earlier_release_finds_its_resumed_job`.

**Cost.** In that night only, one request for each later job.
