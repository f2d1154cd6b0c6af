# Joining traffic, unreported quotients, and the key of a proof

No message that the simulation sends could change, since that would have voided a search of 20,000 schedules.

## Joining traffic

We believed that relays still reported it in `Usage`, but commit 9c1cbf5 had removed that unread counter, and
workers never had one. The node processes now count their blobs and send `JoiningUsage` 0.25 s after the first,
outside the state machines. One late join of a model with 307,200 parameters was reported as 2,461,184 bytes:
2.003 times the weights, from a worker to a relay and from there to the new worker.

## Quotients

A worker reports its bytes in its attestation. Without one, the leader used the size of its order, which cannot
know of a wraparound. A step without any attestation is one whose shards the leader has all recomputed, so it now
adds those of each bundle with no reporting sender, and counts the wide segments.

Adding late attestations to the next record was rejected: it names the wrong version and misses the last one.
Still uncounted are the quotients of a bundle that others have signed while none of its senders has.

## The key of a proof

Comparing with the run's certificates would fail honest runs, since a resume enrolls every name with a new key.
`Authority.enroll` therefore records each key as an empty file. Tokens record none, so that their holders cannot
create files without bound. The certificate in the evidence would let a data directory and `ca.pem` suffice. It is
untried, since it enlarges the disputes' note and the evidence that the simulation stores.
