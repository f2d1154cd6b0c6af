# G17: a rerun got 24 more hours

**Found by.** Independent test of the operator's tools.

**How it showed.** A rerun after `--deadline HH:MM` resumed the job until the next day.

**Cause.** Each run parsed the deadline anew.

**Fix.** `start.json` stores it, also if it comes from the job. Only another text changes it.

**Test.** `tests/night/test_night_stages.py`: `test_all_runs_of_a_night_share_one_deadline`.

**Cost.** None measured.
