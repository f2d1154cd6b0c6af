# With both followers paused, the page showed a leader

- **Cause:** a replica calls its peers unreachable after 2 s, but notices the lost quorum only after 4 s, and
  then called itself `recovering`. The page gave a timeout as the reason.
- **Fix:** the page says that the majority is lost, names the two, and shows the third as `leaderless`.
- **Test:** `test_page_of_a_leader_without_followers_shows_that_the_majority_is_lost`.
