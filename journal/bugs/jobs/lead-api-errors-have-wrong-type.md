# Two answers of the API raised the wrong exception

**Found by.** Reading the code; reproduced on real processes.

**How it showed.** Against coordinators of 0.2.0, `enroll` and `enroll-server` ended with the traceback of a `KeyError`.
`Client.store_blob` raised `GradcodeError`, not `InputError`, for more than 16 MiB.

**Cause.** The merge did not expect a 404 for `/v1/replacements`, and the client did not know status 413.

**Fix.** The merge raises `GradcodeError`, which its callers treat like an unreachable cluster. 413 is an `InputError`.

**Test.** `transport/test_restored_authority.py::test_merge_with_a_coordinator_of_an_earlier_release_names_the_cause`
and `cli/test_revocation.py::test_request_whose_body_follows_the_revocation_is_refused`.

**Cost.** None.
