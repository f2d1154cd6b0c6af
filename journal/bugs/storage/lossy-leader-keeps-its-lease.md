# A leader that lost 10 to 30% of its packets keeps the lease (open)

- **Found by:** seeded runs of `cluster.partial_faults`.
- **How it showed:** the job ran at 0.3 to 0.7 of its speed until an operator restarted that coordinator.
- **Cause:** TCP still delivered each probe within 2 s, and no rule of the handover measured loss.
- **Failed attempt (1404072, undone):** each replica reads `TCP_INFO` of the connections on which its peers probe it, and publishes the fraction of
  retransmitted segments. A follower takes the lease if both of the leader's links lose 4%, and four times as much as the
  link between the followers. Retransmissions that the receiver reports as duplicates do not count, so a pause is no loss.
- **Rejected by reasoning:** the host's counter and the workers' sessions, which workers could raise by withholding
  acknowledgments; the probes' latency, which a shortage of CPU time also raises.
- **Why it was undone:** an independent test of the core gave three equal coordinators ports of 20 Mbit/s with a queue of 20 packets.
  The workers' uploads made every leader lose packets, and the lease moved 3 to 5 times in 100 s, against never before. That needs no
  fault, so it was worse than the bug.
- **To try:** no handover for loss to a follower that lost packets in its own last term.
- **Expected failure:** `test_leader_that_loses_a_tenth_of_its_packets_is_replaced` in `tests/cluster/test_partial_faults.py`, not strict.
