# A DIANA job with small groups is slow after a spike (open)

- **Found by:** the first 1,000 regrouping seeds of the forgery search, of which 2000960 exceeded the simulation's time limit.
- **How it showed:** the job had saved 7 of 8 versions at the limit. With a longer one it ends after 320 s, without a violation.
- **Cause,** from its events: the 7 groups have 8 workers, fewer than the 11 signers, so the leader's one audit thread recomputes all 14
  shards. After a spike of 3,000 times, each later version is refined two or three times, and each attempt takes about 18 s.
  Whether 0dd5fb1 is as slow was not measured; it lacks these seeds.
- **Fix:** none was attempted. The limit is unchanged, and `make search-forgery` runs the other 999 seeds.
- **Expected failure:** `test_diana_job_with_a_spike_and_groups_below_the_signer_count_ends_in_time` in
  `protocol/test_liars_in_every_group.py`. Any other violation of that seed fails it.
