# A step at 200M parameters

The job: 48 four-core virtual machines (AMD EPYC, AVX-512) that also relay, three 8-core coordinators,
three sites 20 ms apart, batch 3,264, 2% stragglers at 5x, and eleven copies of each of 12 shards by
workers. a492e4f took 7.4 s a step with four copies, 28 GB on the leader and over 8 GB on workers.

The parts of the redesign have their own entries: [bulk-streams.md](bulk-streams.md),
[step-builder.md](step-builder.md), [update-streaming.md](update-streaming.md),
[hosted-relays.md](hosted-relays.md), [sparse-products.md](sparse-products.md) and
[sum-routing.md](sum-routing.md). This one has the runs of the whole.

## Time

One run of about 20 steps each, unless noted. Differences under 5% are noise, and rows with several
changes do not show each one's own gain.

| Change | Mean s | Observed |
| --- | --- | --- |
| Everything streamed, `site` | 2.98 | Encoding waited for the gradient's thread pool. |
| Encoding on its own threads, gradients at a lower priority | 2.80 (median) | One false handover after a pause of the leader, 12.4 s; its cause was not found. |
| Race overdue audits sooner, `fleet` | 3.00 | No gain. A shard takes 0.65 s alone and 0.85 to 1.1 s beside the traffic. |
| Hold the next step while most audits have not started | 2.82 | 2.6 honest relays bypassed per step: their sums were queued at the leader. |
| Bypass no relay while the leader's queue drains; deal no newer audit ahead of one that awaits memory | 2.68 | 0.74 relays bypassed per step. |
| Final kernels and a float32 input layer (25 steps) | 2.57 | |
| `merged` (53 steps, two runs) | 2.50, 2.45 | |

Audits first yielded to every critical shard of the next step. That is right when latency limits
the rate. Here the CPU does, and it only made every node hold one more version.

## The limit

The fastest peer takes 6.27 s, so the ratio is 2.6 against a goal of 4, which would need 1.57 s. Each
worker computes 2.75 shards a step. At 0.51 to 0.54 s, the lowest medians seen with the final
kernels, they alone take 1.4 to 1.5 s. In the 2.68 s run a worker's four cores spent about 55% on
gradients and 20% on the network, and 16 to 22% idle. The guess that barriers between kernels
cause most of that was not confirmed: see [worker-step.md](worker-step.md).

Not tried: fewer bytes through the tunnel's CPU by relaying on fewer machines.

## With int8 shards and two senders a shard

| Cluster | Mean s | Workers idle | The peer |
| --- | --- | --- | --- |
| ded3b14, the leader on an overloaded host | 12.5 | | |
| The same after that leader was killed | 3.1 | 35% | |
| 3645c18, other machines | 2.13 | 22% | 9.21 s |

The first row led to the rules for steal time and slow links in
[leader-handover.md](leader-handover.md). In the second, fast workers stopped at three retained shards
and waited a second for the key; the last audit ended 4.4 s after the plan. The limit is now four. The
two clusters differed, so the last row does not isolate that change. For the same reason the ratio to
the peer is 4.3 on the same machines, but 2.9 against the peer's best run.

The last merged sum arrives 1.46 s after the plan, and the workers' cores are busy for 1.6 s. What is
left above those floors is the tail of the audits.

A failover took 20 s from the new term to the first version. Workers waited 4.4 s for the parent of the
former leader's last plan, and then downloaded a snapshot. The new leader's first two optimizer passes
were slow too; a first touch of memory took 5 s a gigabyte there. Workers now wait for a new plan, and
followers reserve a leader's three states, which costs them 2.3 GB. A power loss then cost 7.5 s in all.

## Memory

| Change | Worker GB, without its relay's 0.25 | Leader GB |
| --- | --- | --- |
| Everything streamed | 4.6 to 6.2 | 11.4 |
| Trim the heap after the join test; queue chunks until a weight buffer is free | 4.0 to 4.4 | 11.3 |
| Count weight buffers by their references; `merged`; 8 retained updates, not 10 | 4.0 to 4.8 | 10.5 |
| Free rejected weights before their successor is built; four gradients across steps | 3.2 to 3.9 | |
| Keep no weights for a step whose parent was rejected | 3.2 to 3.7, one at 4.1 | 9.8 |

Every worker held a third weight buffer. The guess was that cancelled audits kept it alive, and
counting references changed nothing. The cause was version 1, whose sum wraps around and is repaired:
for a moment a worker had the parent, the rejected weights and the corrected ones, and the pool then
kept all three. The leader held the same rejected weights for four more attempts.

One worker of 48 still peaked 0.5 GB above the rest for a moment. [worker-step.md](worker-step.md)
has the likely cause, and the later changes.

The leader peaked at 13.5 GB on the overloaded host, and at 11.9 GB after a takeover. By the code, it
keeps up to 1.6 GB of weights for workers that resynchronize, and it held a fourth state while it wrote
a snapshot. It now builds one candidate fewer during that write, which has not been timed at 200M.
