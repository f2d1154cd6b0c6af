# A coordinator that rejoined after a power loss ended the leader's term

- **How it showed:** `member/remove` timed out, and the leader reported that etcd had no quorum. Forced in
  network namespaces, no entry was saved for 12.9 s.
- **Cause:** a host that loses power resets no connection. The Raft leader keeps writing to its streams until a
  send buffer is full (49 kB after 3 s in that run), and then blocks until its timeouts. A removal in that time
  stalls the leader's member until the connection closes, evidently because it waits for the stream's writer.
- **Fix:** before it removes its former member, the replica asks both peers whether a retransmitting socket of
  their etcd has a send queue that no longer changes, and waits for at most 30 s.
- **Rejected:** closing etcd's socket from outside needs privileges. Sending the leader's transactions to a
  peer's member would hide the state of its own.
- **Limit:** a buffer that fills within the last sample of 0.25 s is missed.
- **Test:** `test_follower_that_rejoins_after_a_power_loss_does_not_end_the_term`.
