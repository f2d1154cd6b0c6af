# A new leader's offer removed a relay's budget

- **Found by:** CI under heavy load, in `test_partitions_with_lying_hosted_relays_keep_every_promise`.
- **How it showed:** an honest worker's relay sent 1,252,041 bytes against a budget of 836,890, between its order of version 1
  and its next one. This breaks P6. No result is affected.
- **Cause:** each `JobOffer` replaces the relay's core, which has no budget until its first order. A spare relay gets no order,
  but answers requests for updates. The run had a change of the leader and no list of frames, so this cause is inferred.
- **Fix:** a core of the same job continues the previous one's counts and budget.
- **Test:** `protocol/test_budgets.py::test_offer_of_a_new_leader_does_not_renew_the_budget_of_a_relay`.
- **Cost:** after a failover, a spare relay whose share for replies is spent sends workers to the coordinators, as it did before it.
