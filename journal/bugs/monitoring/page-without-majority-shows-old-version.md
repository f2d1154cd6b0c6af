# 3.13: without a majority, the page gives the version of its last view (open)

- **Found by:** an independent test of nights and reports.
- **How it shows:** a follower's page said that version 13 was saved and the deadline at risk, when 303 were saved.
- **Cause:** only a request fetches the status, so "the last contact" is the last page view.
- **Fix:** none tried. The local log has the version, but not the job's state or its projected finish.
- **Test:** `monitoring/test_open_bugs.py::test_page_without_a_majority_shows_no_outdated_version`, an expected failure.
