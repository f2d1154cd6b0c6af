# ci-3: a follower that joined late got slices that it could not build, and then probation

- **Found by:** CI, which refused commit 978acaa.
- **How it showed:** `test_slices_whose_report_is_lost_move_to_the_leader` found no moved slice in
  versions 6 to 15. It passed 30 of 30 further runs.
- **Cause:** Slices move only if a follower owns some. CI kept no log, so the cause is inferred from 40
  instrumented runs. In two, a follower loaded the job after the first plan. The leader took every
  follower within three versions for one that is building the parent, but this one had never been sent
  the parent's plan. It was late, and its probation lasted for about 12 versions. If that happens to both
  followers, or a stall of the machine makes both late, neither may own a slice while reports are lost.
  No run here showed that for both at once.
- **Fix:** A follower owns slices only once it holds the parent of the first plan in its unbroken series
  of plans (`Planner.select_owners`). With the first plan withheld from both followers, an honest one was
  penalized before version 6 in 10 of 12 runs before the fix, and in 1 of 12 after it, at a load average
  of 160. Since a follower can really be late, the test no longer hopes for its precondition: the leader
  plans version 6 only once both followers can own slices. Its assertions and workload are unchanged.
- **Test:** `tests/protocol/test_owners.py`:
  `test_a_follower_that_missed_the_plan_of_the_parent_owns_no_slice_yet`.
- **Cost:** A follower that joins during a job owns its first slices up to three versions later.
