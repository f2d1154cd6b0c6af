# A restart of a worker or relay renews its bit budget (open)

- **Found by:** a review of the manual's changes, by reading. The tests below confirm it in one process; real processes were not run.
- **How it showed:** a new `Worker` with the same credentials counts 0 bytes for a version whose budget was spent. Four successive
  `Relay` objects together send more than one version's budget. The result of the job does not depend on these counts.
- **Cause:** the counts are only in the memory of the process.
- **Fix:** proposed, not attempted: the leader tells a node that joins how many bytes it has reported for each unsaved version. That
  omits unreported bytes. For a strict bound, a new process would treat the budgets of versions in progress as spent.
- **Tests:** `test_restart_does_not_renew_the_budget_of_a_worker` in `tests/protocol/test_node_decisions.py`, and `..._of_a_relay` in
  `tests/protocol/test_budgets.py`, both expected failures. They have no leader, so the proposed fix must add its message to them.
- **Cost:** none.
