# ci-4: a report omitted a worker that had died with the leader

**Found by.** A search for tests that fail now and then: `deploy/test_three_nights.py` on a loaded machine.

**How it showed.** "Disconnected at some time" lacked `worker-2`. The job had ended 9.94 s into the new
leader's term.

**Cause.** A new leader gives nodes 10 s to reconnect. It recorded an absent node if the job still ran
after that time, or if it saw the job's end within it. If the first observation after the 10 s was also
the first after the end, neither applied. Observations are 0.5 s apart.

**Fix.** The time of the previous observation decides.

**Test.** `monitoring/test_timeline.py`: `test_worker_that_died_with_the_leader_is_reported_whenever_the_job_ends`.

**Cost.** None.
