# S5: a replaced site stayed in the groups of other sites

- **How it showed:** After a site returned with new machines, 210 of 480 workers sent across sites.
- **Cause:** The survivors had refilled its groups, so no group had its majority in that site.
- **Fix:** `assign_groups` compares its result with a first draw of the present fleet, and takes the
  draw if over 5% fewer workers are remote. The draw is seeded, so it is a fixed point, and fewer
  workers than that cannot cause one by leaving and returning.
- **Test:** `tests/protocol/test_grouping.py`: `test_groups_return_to_a_site_that_is_replaced_by_new_machines`.
- **Cost:** Moved workers read other shards' data once. A fleet whose sites cannot fill whole groups
  computes the draw in each step.
