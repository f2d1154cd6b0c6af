# A coordinator that rejoined after a power loss ended the leader's term

- **How it showed:** `member/remove` timed out, and the leader reported that etcd had no quorum. Forced in
  network namespaces, no entry was saved for 12.9 s.
- **Cause:** a host that loses power resets no connection. The Raft leader keeps writing to its streams until a
  send buffer is full (49 kB after 3 s in that run), and then blocks until its timeouts. A removal in that time
  stalls the leader's member until the connection closes, evidently because it waits for the stream's writer.
- **Fix:** before it removes its former member, the replica waits, for at most 60 s, while a stream of either
  peer's etcd has 16 KiB unacknowledged.
- **What failed:** waiting only for a retransmitting socket whose queue was the same in two samples. It missed a
  blocked writer in one of about ten runs under load.
- **Rejected:** closing etcd's socket from outside needs privileges. Sending the leader's transactions to a
  peer's member would hide the state of its own.
- **Cost:** a host that returns within about a minute of its power loss rejoins later. Saves continue meanwhile.
- **Test:** `tests/storage/test_etcd_streams.py`.
- **Second cause:** under load the term still ended in 8 of 12 runs. Sampling the sockets every 150 ms showed that the
  killed member's FIN arrived late, so the blocked stream went from ESTABLISHED to CLOSE-WAIT. The check counted only the
  first state, but the writer stays blocked in both. With both counted, 24 of 24 runs passed at a load of 220 to 550.
- **Tests:** `test_full_send_buffer_is_a_backlog_of_its_local_port[True]`, and
  `test_follower_that_rejoins_after_a_power_loss_does_not_end_the_term`, which no longer excuses another term.
