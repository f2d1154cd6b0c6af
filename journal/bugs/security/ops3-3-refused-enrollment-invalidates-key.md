# ops3-3: a refused enrollment invalidated the valid key

**Found by.** Independent test of the operator's tools.

**How it showed.** After "enrolls too often", the worker with the last issued key was dismissed as replaced.

**Cause.** The authority advanced the generation before the server checked the rate limit, and the next merge
stored it.

**Fix.** The authority records the generation after the cluster has stored it.

**Test.** `transport/test_repeated_enrollment.py::test_refused_enrollment_keeps_the_last_key_valid`.

**Cost.** None.
