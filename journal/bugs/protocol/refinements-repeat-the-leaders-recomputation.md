# A fast minority made the leader recompute every shard of a DIANA job

- **Found by:** the first 1,000 regrouping seeds of the forgery search, of which 2000960 exceeded the simulation's time limit.
- **How it showed:** the job had saved 7 of 8 versions at the limit. After a spike each version is refined two or three times,
  and each attempt took about 18 s. Five other seeds of the same attack exceeded the limit too.
- **Cause:** not the size of the groups, as first assumed. The 14 colluders compute 100 times as fast as the 42 honest workers,
  so they fixed the sum and set the median task time. The others were then overdue in their first task. With DIANA, every member has its
  group's shards, so no further member could be assigned, and `list_unsignable_shards` gave all shards to the leader's one audit thread.
  That cancelled the honest tasks, which thus never corrected the median. Honest workers of such different speeds had the same effect.
- **Fix:** no shard is unsignable while most workers, and more than may collude, are overdue or in their first task. The stall
  timeout still gives the leader one shard at a time. The seed ends after 266 s of its 315, and the five others after 260 to 289 s. The rest
  is [another bug](spike-stays-in-diana-reference.md).
- **Tests:** `protocol/test_mixed_speeds.py -k fast_minority` (2.7 s a step, against 7.9 s), and the seed itself in
  `protocol/test_liars_in_every_group.py -k diana`. `make search-forgery` runs it again.
- **Cost:** if most of a fleet hangs during its audits and still sends heartbeats, the step waits for them longer.
