# security4-2: after the upgrade, a night of 0.2.0 published the model of an earlier night

**Found by.** Independent test of the latest fixes.

**How it showed.** The job before the night's own had been deleted, and the upgrade's resume had given the night's job an
owner. The night exported the job of the night before, and moved `current` to it.

**Cause.** It took the newest job without an owner whose id differed from `previous_job_id`, even an older one.

**Fix.** It takes the first job of an earlier revision after `previous_job_id`. If that is null, the bound is the time at
which 0.2.0 wrote `start.json`, so a night that had not submitted its job takes no older one either.

**Test.** `deploy/test_nightly_stages.py::test_night_of_an_earlier_release_ignores_other_jobs`.

**Cost.** If `previous_job_id` is null and `start.json` was copied without its modification time, the night trains a new job.
