# The covered attack took place only if three colluders won a race

**Found by.** `cluster/test_collusion.py`, case `covered-relayed`, in one of five runs of CI.

**How it showed.** Nobody was excluded in 350 versions. The events show no correction and no dispute, so nobody lied.

**Cause.** The colluders forged a shard only if three of them had finished it before the first one encoded its
message. They compute the true and the forged gradient, so they are slower than an honest member of their team. After
20 versions without such a step, they began to get probation for their lateness, and no team had three of them.

**Fix.** The colluders count their copies when the tasks are assigned, before any of them computes. Ten colluders in
four teams always have three in one, so the attack starts in its first step. The tests are unchanged. Without audits,
five of six such attacks were saved, so `test_ten_colluders_among_sixteen_get_through_without_audits` still shows
that the attack is real.
