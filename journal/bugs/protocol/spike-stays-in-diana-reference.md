# After a spike, the leader computes the bundles of a DIANA job (open)

- **Found by:** the analysis of seed 2000960 of the forgery search.
- **How it showed:** in a simulated job without faults, a spike of 3,000 times made the leader compute the group's bundle in each of the
  next 18 versions, and steps took up to five times as long. 0dd5fb1 has the same counts. No result is affected.
- **Cause,** by reading: the reference keeps 3/4 of its value in each step, while the scales are refined to the new gradient at once. The
  difference then exceeds the range of the prime, so honest parts decode wrongly, and the correction gives the bundle to the leader.
- **Fix:** none was attempted. A reset of the reference changes digests and the stored state, and DIANA is not a default.
- **Expected failures:** `protocol/test_open_limits.py -k diana`, and `protocol/test_liars_in_every_group.py -k two_versions_after`.
  Seed 947614816 of the forgery search, an attack on a grown fleet with a spike, exceeded the search's time limit by 63 simulated seconds
  in 0.4.1. It now ends in time, and its test checks every other violation.
