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

**A false error report whose attempt ended before its check:** Fixed if another worker has reported a result for that
shard. Honest workers never differ in that, so a run without liars recomputes nothing more. The test is
`protocol/test_late_evidence.py -k false_error_report`.

## Why each exception of P5 remains

None affects a result. P8 allows an exclusion only for a signed statement that a coordinator's computation contradicts.

| Lie | Failed attempt, or why no fix exists |
| --- | --- |
| Silence, an invalid signature, a wrong checksum | A crashed worker is silent too, and the other two are unsigned. To sign each checksum would prove nothing new: a liar then withholds the report. All three lead to probation. |
| Anything that a relay sends; all relays withhold their traces | A right term of wrong parts equals a wrong term of right parts. Only the relay has the parts, and a crashed one withholds them too. Coordinators that receive every part would take the traffic that relays exist to avoid. |
| A lying relay returns with each submission | Without a proof, a permanent penalty would also hit an honest relay that a liar and a late trace have framed. It costs one correction for each job; `gradcode revoke` ends it. |
| A PyTorch liar that names another machine returns too | An honest worker on such a machine sends the same frames, and is right for the next job's model. A count of removals would remove both. |
| A part that no relay has used or compared, or whose attempt ends before any check | The coordinators never receive it, and no relay knows that it is wrong. It equals a lost frame. |
| An error report that nothing contradicts when its attempt ends, or that follows the verification | After a spike every shard has a true report. Telling them apart takes the leader all shards of every refused attempt, 120 at 200M parameters. A late report is signed for a task that was cancelled; its signer could as well stay silent. |
| An attestation more than 32 attempts late | Any window has an end, and without one the leader's memory has no bound. A liar that waits for it has only been silent. |
| A statement about a candidate that was never saved | Tried: the leader kept the candidate's weights and judged with them. It excluded the liar of `test_corrections.py`, but the replay of that evidence failed with "its statement is not about the weights of version 2", against P8. The evidence would need up to two unsaved payloads, 480 MB at 200M parameters, for good. A failover or a statement after the discard would still lose the candidate. |
| The parent was pruned | [protocol-1](protocol-1-dispute-with-pruned-parent.md) |
| The leader crashes before the dispute is durable | Only that machine had received both statements, and any write can be interrupted. Workers could send each attestation to all coordinators, but a liar sends its own to one. |

The limits on forgeries keep 64 former assignments, 2 MiB of earlier jobs' groups and at least 1,024 departed workers, because a
note has at most 4 MiB and every coordinator holds it in memory ([8.4](regrouping-unites-liars.md)).

**Expected failures:** `protocol/test_open_bugs.py::test_a_liar_that_names_another_machine_is_excluded_as_a_liar`,
`protocol/test_corrections.py -k discarded_candidate`, and `protocol/test_open_limits.py -k "durable or pruned"`.
