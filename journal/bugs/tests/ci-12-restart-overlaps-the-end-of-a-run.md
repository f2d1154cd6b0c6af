# ci-12: the fault injector restarted a node of a closed cluster

- **Found by:** CI.
- **How it showed:** `test_periodic_preemptions_do_not_change_the_model` failed once with "the fork
  server exited", after its job had stopped.
- **Cause:** The injector checked for the stop before a restart, but the restart then waits for the old
  process. The cluster closed meanwhile, and the injector reported the refused start as its failure.
- **Fix:** A restart that fails after the stop is no error. The failed test is unchanged.
- **Test:** `tests/cluster/test_injector.py` forces the order.
- **Cost:** None.
