# K8: any one coordinator could end an honest worker

**Found by.** Independent tests of the protocol and of the operator's tools.

**How it showed.** A follower that had missed `readmit` ended the worker, and one that still ran 0.1.0
ended every worker. Repeating the scripts also showed that a readmitted worker stayed on probation for
its old lie.

**Cause.** Nodes obeyed a dismissal from any coordinator. `readmit` did not reach the leader's probation
policy.

**Fix.** A dismissal carries the term in which its sender leads, and a node obeys only that of the
highest term. The first join after a readmission ends the probation.

**Test.** `tests/transport/test_stale_coordinators.py`:
`test_node_obeys_only_the_dismissal_of_the_current_leader`. `tests/protocol/test_evidence.py`:
`test_a_readmission_ends_the_probation_for_the_lie_once`.

**Cost.** The wire protocol has a new field. A denied node exits only once a leader exists; followers
still refuse it.
