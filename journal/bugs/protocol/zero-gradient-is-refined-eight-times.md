# A zero gradient is refined eight times (open)

- **Found by:** a suspicion from an earlier test, confirmed by an independent test of the core.
- **How it shows:** 185 refusals in 40 versions, against none with a gradient. The digest is the same under faults. The
  suspected repeated overflows of the next step did not show.
- **Cause:** no scale makes the error bound smaller than a gradient of zero, so the search ends only at `MAX_REFINEMENT_COUNT`.
- **Fix:** none tried. It would change digests.
- **Test:** `numerics/test_refinement.py::test_zero_gradient_is_refined_at_most_once`, an expected failure.
