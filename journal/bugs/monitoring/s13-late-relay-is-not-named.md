# S13: the status page did not name a late relay

- **Found by:** a fault run in network namespaces, with steps of about 1.1 s.
- **How it showed:** one of four relays was 25 ms late, and the job lost a third of its speed. The page named a
  healthy coordinator, and said that no fault was recorded.
- **Cause:** the relay's own spans ended in time, so the wait for its sums counted as the owner's `collect`.
- **Fix:** the leader records the time for which only one relay's sums are missing. The profile names that relay from a
  tenth of the step on, and does not attribute the time to the owner.
- **Limit:** a merged sum and a site's only relay name nobody, since other nodes can cause the same delay.
- **Tests:** `test_a_relay_that_is_late_within_its_deadline_is_named_in_the_spans` and
  `test_late_relay_is_named_in_place_of_the_coordinator_that_awaits_it`.
- **Cost:** none. The lost speed remains, as the expected failure `protocol/test_open_limits.py -k late_by_half`.
