# A leader that lost 10 to 30% of its packets kept the lease

- **Found by:** seeded runs of `cluster.partial_faults`.
- **How it showed:** the job ran at 0.3 to 0.7 of its speed until an operator restarted that coordinator.
- **Cause:** TCP still delivered each probe within 2 s, and no rule of the handover measured loss.
- **Fix:** each replica reads `TCP_INFO` of the connections on which its peers probe it, and publishes the fraction of
  retransmitted segments. A follower takes the lease if both of the leader's links lose 4%, and four times as much as the
  link between the followers. Retransmissions that the receiver reports as duplicates do not count, so a pause is no loss.
- **Rejected by reasoning:** the host's counter and the workers' sessions, which workers could raise by withholding
  acknowledgments; the probes' latency, which a shortage of CPU time also raises.
- **Test:** `test_leader_that_loses_a_tenth_of_its_packets_is_replaced` in `tests/cluster/test_partial_faults.py`, and
  the last two of `tests/storage/test_handover.py`.
- **Cost:** four `getsockopt` calls a second on each coordinator.
