# 3.13: without a majority, the page gave the version of its last view

- **Found by:** an independent test of nights and reports.
- **How it showed:** a follower's page said that version 13 was saved and the deadline at risk, when 303 were saved.
- **Cause:** only a request fetched the status, so "the last contact" was the last page view.
- **Fix:** the page reads the job, its last version and the recorded deadline verdict from the coordinator's own log,
  and says so. It omits the charts, which also ended at the last view. In Chromium, a follower that was first opened
  at version 19 showed version 263 after the other two were paused.
- **Test:** `monitoring/test_server.py::test_page_without_a_majority_shows_no_outdated_version_or_deadline_warning`.
- **Cost:** the first such page of a job with a deadline reads its whole timeline once.
