# U1: an upgrade kept the old code

**Found by:** an independent test of the commands.

**How it showed:** The documented upgrade from a492e4f installed nothing.

**Cause:** Both releases were version 0.1.0.

**Fix:** The version holds a digest of the source ([package-version.md](../../design/package-version.md)).

**Test:** `deploy/test_maintenance.py::test_upgrade_with_pip_continues_a_running_job_of_the_previous_release`.
