# The promise check drew only attacks on grown fleets

- **Found by:** a run of `make check-promises`.
- **How it showed:** its forgery search had not ended after 636 s, when every scenario had.
- **Cause:** it starts at a multiple of its seed, and every seed from 3,000,000 on now selects the slow attacks on a grown fleet.
- **Fix:** it draws from the seeds 1,000,000 to 1,999,999, which have the attacks that its seeds had before. The one failure that the
  run showed is [an expected failure](../protocol/spike-stays-in-diana-reference.md).
- **Test:** none; it is a change of the check itself.
- **Cost:** the check omits regrouping. `make search-forgery` has 1,000 such seeds.
