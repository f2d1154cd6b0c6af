# recheck-ops-8: the night rejected a directory of relative links

**Found by.** Independent test of the fixes for credentials and the night.

**How it showed.** A valid table moved to `rejected/` with a broken link.

**Cause.** G6's fix moves the table one level down, and repaired only a table that is itself a link.

**Fix.** Every link that leaves the table becomes absolute.

**Test.** `tests/night/test_night_stages.py`:
`test_relative_links_in_a_claimed_directory_stay_valid`.

**Cost.** None measured.
