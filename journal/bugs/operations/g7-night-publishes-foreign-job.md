# G7: the night published another operator's job

**Found by.** Independent test of the operator's tools.

**How it showed.** After an operator stopped the night's job and submitted another, the night resumed
and published that one.

**Cause.** The night took the latest job for its own.

**Fix.** The job has a random name that the night stores first, and a resume names the job's id.

**Test.** `tests/night/test_night_stages.py`: `test_night_resumes_its_own_job_by_id`.

**Cost.** None measured.
