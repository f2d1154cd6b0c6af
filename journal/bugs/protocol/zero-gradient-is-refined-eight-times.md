# A zero gradient is refined eight times

- **Found by:** a suspicion from an earlier test, confirmed by an independent test of the core.
- **How it showed:** 185 refusals in 40 versions, against none with a gradient. The digest is the same under faults. The
  suspected repeated overflows of the next step did not show.
- **Cause:** no scale makes the error bound smaller than a gradient of zero, so the search ends only at `MAX_REFINEMENT_COUNT`.
- **Fix:** a gradient far below the scale has the same integers, and must be refined. So from job revision 6, a shard whose
  gradient is exactly zero has energies of -0.0. The sign is signed with the summary and changes no arithmetic. A step whose
  shards all have it is not refined. That changes the later scales of such a job, and no other digest.
- **Tests:** `numerics/test_refinement.py -k exactly_zero`, `protocol/test_budgets.py -k zero_gradient`.
- **Cost:** one comparison of each shard's peaks.
