# H5: some lies lead to no exclusion (open in part)

**Found by:** reading the code.

**A lying relay returned:** Fixed. It came back after each probation and under each new leader, because its
penalty had an end and was only in the leader's memory. A wrong sum, a withheld trace or a false accusation now
ends its duty until the next submission, and a replicated note tells later leaders. This needs no proof, since
no result depends on a relay. An honest relay can miss a trace only after a worker's wrong parts. So the
probation for a missing reply is 10 minutes if another relay of the lane names a bundle, or once a worker is
excluded; each costs a coalition a relay or a worker. The tests are in `protocol/test_relay_faults.py`.

**Cost:** An honest relay that misses the trace of a liar who is never caught has no duty for the rest of the
job. A lying relay still costs each submission one correction, until `gradcode revoke`.

**A PyTorch liar that names another machine:** No fix is possible. An honest worker on such a machine can send
the same description and the same signed result, and the leader has no such machine to recompute on. Calling
one a liar calls the other one too, against P8. Both are removed, across failovers, until the next submission.

**The other lies** in [the list](../../../docs/guarantees.md#p5-liars) have no signed statement that any check has
read. Reading them would take a recomputation for every unused part and every true overflow report; that was
not built. None affects a result.

**Expected failure:** `protocol/test_open_bugs.py::test_a_liar_that_names_another_machine_is_excluded_as_a_liar`.
