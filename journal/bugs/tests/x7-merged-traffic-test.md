# X7: the test of merged routing's traffic failed on a loaded machine

**Found by:** a run of the long tests.

**How it showed:** Merged routing saved too few bytes. After the test was lengthened to 115 versions, it timed
out in 1 of 3 runs instead.

**Cause:** The test compared the mean ingress of two real runs. On a loaded machine each run has other hedges:
9 unmerged and 11 rerouted slices in 100 versions of one. Each adds terms or parts, and late merges suspend
merging. Followers also report their bytes on a timer, so versions ranged from 0.4 to 3.1 MB around a
difference of 0.24 MB. The `hosted` case had dedicated relays too, because a helper took `relays=0` for the
list of faulty relays.

**Fix:** The simulation compares all bytes, with the same threshold. Real processes, now with hosted relays
alone, must deliver a merged term for every slice.

**Test:** `protocol/test_merges.py::test_coordinators_receive_one_vector_less_than_with_site_routing` and
`cluster/test_merged_routing.py::test_relays_merge_the_sums_of_both_sites`.

**Cost:** None.
