# Quotas for identities and source addresses

## Problem

A revoked worker kept its connections and stopped every save with headers that decode to 250 times
their size. Limits were per connection, so six connections had six times the rate and the memory, and
reconnecting reset them. Nothing limited handshakes on any port.

## Identities

One account for each name and listener holds the rates, the memory of payloads in transit, the unsent
frames and the connections. A rate pauses reading and never drops a frame. Headers that wait for
their payloads stay encoded. Payloads reserve memory in the order of delivery, because otherwise a
later one could hold the memory that the first needs.

## Source addresses

Before the handshake only the address is known, and a local cluster or a NAT has a thousand honest
nodes on one. These options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| A rate for all handshakes of an address | Delays the start of every local cluster. |
| Ban an address after failures | One attacker bans its honest neighbors. |
| **Charge only failures, then share two slots among all throttled addresses** | Chosen. A success frees its slot at once; a failure keeps it for 0.25 s. |

Two traps. After a pause of the server, its backlog is full of clients that gave up; charging those
would throttle an honest fleet, so a socket whose peer has closed is dropped without a handshake. And
in a first-in, first-out queue behind twenty sockets of attackers, a client with a timeout of 2 s
never gets in, so the order within an address is random.

## Results

`benchmarks/flood.py`: 16 workers, 2M parameters, all attackers on the honest nodes' address. The
AMD EPYC Zen 5 had a load average of 70 to 185 on 32 cores, so the rates are rough: two clean phases
of one run gave 2.73 and 1.53 versions a second. One run each.

| Limits of a worker and a relay | Rate lost | After the revocation | A coordinator's growth |
| --- | --- | --- | --- |
| 2,000 and 10,000 frames a second, any bytes | 62% | 22% | 32 MB |
| 300 frames and 16 MB a second | 50% | -6% | 29 MB |

The memory meets its target of 200 MB. The rate misses its target of 20% before the revocation.
A follower's CPU use by part of the flood, with the first limits, from 11.5% of a core:

| Part | CPU |
| --- | --- |
| Valid frames as workers | 49-51% |
| Valid frames as relays | 57-59% |
| Invalid frames and reconnections | 16% |
| The API and storage ports | 20-21% |
| The status page | 13-14% |

Valid frames within the quota are the cost, so a fixed quota that admits the fastest honest job is too
wide for a slow one. Not tried: limits that follow the job's step time and the node's tasks; a charge
for each frame that the protocol discards; a multiple of the median identity's use. The attackers also
join as relays and forward nothing, which costs time that no quota recovers.

## Allowances that follow the steps

| Option | Verdict |
| --- | --- |
| A fixed `max_bytes_per_second`, or fewer frames | Not built. A job of 50 steps a second needs about 1,000 frames a second, and the leader gets a whole message of 150 MB a step from a worker whose site has no relay. |
| `max_payload_size` of 4 MB | Not built. A blob has up to 8 MiB and a term of 2.1M values can exceed 4 MB. Memory was not the problem. |
| A charge for each frame that the protocol discards | Not built. It needs a call in every handler, and an honest frame that overtakes its order looks the same. |
| Close the connection of a peer in debt | Not built. Each reconnection of a relay costs a check and a directory for every worker. |
| **A low rate, with the frames of a planned step free up to a bound** | Chosen: `nodes/allowances.py`. |

A frame that names an unknown step is charged, and refunded if that step is planned later. Three
traps shaped the rest. An honest relay forwards its clients' requests, so at full price ten clients
could have it paused; its requests cost a sixteenth. An honest worker sends snapshot pieces because
another worker asked its relay, so a requested blob is free. And the debt has a floor of 8 s, so a
wrong bound delays an honest node but never disconnects it. In 64 tests, about 40 of them
on real processes, only attackers were paused.

The same benchmark on 5 or 6 cores of the AMD EPYC Zen 5, with the attackers on one of them. The
cores were shared with other work and not reserved. One run each. Only the first two ran side by side
at a moderate load; in the others the two clean phases differ by up to a factor of two, so only the
CPU column says much.

| Limits and flood | Phase | Load average | Rate lost | After the revocation | Growth | A follower's CPU: clean, flood, revoked |
| --- | --- | --- | --- | --- | --- | --- |
| Fixed rates | 10 s | 23-44 | 61% | 28% | 47 MB | 17%, 53%, 35% |
| Allowances | 10 s | 23-44 | 57% | 18% | 16 MB | 17%, 50%, 34% |
| Fixed rates | 10 s | 225-303 | 50% | 70% | 36 MB | 10%, 25%, 26% |
| Allowances | 25 s | 58-182 | 52% | 31% | 24 MB | 11%, 36%, 24% |
| Allowances | 22 s | 149-158 | -27% | -8% | 38 MB | 14%, 39%, 31% |
| Allowances, node ports only | 15 s | 158-171 | 39% | 0% | 30 MB | 13%, 35%, 15% |
| Allowances, HTTP ports only | 15 s | 158-174 | 37% | 27% | 9 MB | 13%, 25%, 25% |

**The target of 20% is still missed.** The guess that frames within the rate were the whole cost was
wrong: allowances bound what a peer can send, but barely lowered a follower's CPU in these short
phases, which include the bursts. The HTTP ports alone cost 13% of a core, and nearly all that remains
after the revocation. Not tried:

- A longer `THROTTLED_SLOT_SECONDS`, and a cached status page. The first also delays an honest client
  on the attackers' address.
- A relay may still ask for 320 unknown digests a second, and each full one is a read of the replica.
  A set of the job's input digests would answer those from memory. No profile confirms this cost.
- A flood that names planned steps, or asks for blobs that exist. The benchmark sends neither. The
  bounds of a step are wide: 16 bytes a parameter for a relay.

## On an idle machine

`benchmarks/flood.py --seconds 10`, three alternating runs, 32 vCPUs (AMD EPYC).

| Commit | Rate lost in the flood | After the revocation | Coordinator growth |
| --- | --- | --- | --- |
| 3222d36, without allowances | 58 to 68% | 17 to 30% | 37 to 48 MB |
| 9b32208, with them | 38 to 39% | 9 to 11% | 21 to 26 MB |

## Where the remaining 39% went

The benchmark now starts its flood phase once the generator runs, and not during its imports, so the same
code loses 45%. The generator takes 60 to 70% of a core that no node uses, so the loss is the product's.
py-spy on the leader, a follower and a relay, and the counts of hedges, found these causes.

| Cause | Fix |
| --- | --- |
| The leader planned with relays that it had itself paused: 67 to 95 rerouted slices in 10 s. | A paused identity counts as unreachable. |
| Each unknown digest was a thread's read of the disk and a request to both other replicas. | A set of the job's uploaded digests. |
| `/metrics` was rendered for each request. The page was cached already. | It shares the page's cache. |
| A new relay got slices before its flood had exhausted its burst: 2 to 12 reroutes. | A hosted relay needs its worker's passed join test. |
| Each frame of an unknown step caused a pass of the leader, and each order encoded every kept frame again. | Such a frame causes no pass, and only frames of known steps are replayed. |

`benchmarks/flood.py --seconds 10`, alternating runs, 32 vCPUs (AMD EPYC). The fixes were measured in two
groups, not one by one.

| Code | Rate lost in the flood | After the revocation | Coordinator growth |
| --- | --- | --- | --- |
| df6999e, two series | 36, 45, 45 and 44, 45, 49% | 7 to 19% | 17 to 46 MB |
| The first three fixes | 16, 24, 25% | 8 to 11% | 15 to 35 MB |
| All five (51650db) | 15, 18, 25% | 8 to 11% | 22 to 28 MB |

The median meets the target and the worst run does not; its vCPUs waited 8.7 s for the host, against
0.2 s in the other two. A further series, in which they waited 82 to 545 s, gave 3 to 40% and says nothing.

What remains is handshakes: 8 a second on each of four ports, at 2 to 5 ms of OpenSSL each, and their
bursts at the start. The leader is the bottleneck of this small job, so its CPU is the rate. A longer
`THROTTLED_SLOT_SECONDS` was not tried: on one machine the coordinators share the attackers' address, so
a new storage connection would wait that much longer. Also untried: a burst of 16 failures on the API and
storage ports, where no honest client fails, for an estimated 3 points. An attacker that passes the join
test and stays within its allowance is a withholding relay, which only probation limits.

Two holes let a worker have an honest relay paused for the requests that it forwards. A request with a
payload of one byte was charged by its size and not by its digests, and a found blob refunded twice its
cost, so a cached one paid for misses without end.

## Honest nodes at 200M parameters

`tests/transport/test_allowances_at_scale.py` runs the state machines in the simulation and charges every
frame with its payload scaled to 200M parameters: three sites, hosted relays, merged routing, paused and
slow machines, ten colluders, 64 joins at once, and a failover during their downloads. It also checks the
frame rates and the limits of headers and payloads. The test uses fewer slices, for speed. These runs had
the real count.

| Workers | Slices | Median step | Lowest balance of any node, of 1,000 |
| --- | --- | --- | --- |
| 48 | 96 | 0.9 s | 983 |
| 48 | 96 | 3.9 s | 981 |
| 480 | 160 | 1.9 s | 979 |
| 480 | 160 | 7.0 s | 981 |

The simulation has no sockets, so it does not cover the limits of connections and of send queues.

It showed a slow join. With links of 330 MB/s, the windows of 64 joining workers queue more at a relay than
it sends within the first timeout of 2.5 s. Each worker then asks the leader for about a quarter of its
snapshot, and none of them had joined a fleet of 48 after 35 s. A timeout that follows the observed gaps is
untried.

## The flood again

Four more runs of each commit, alternately (32 vCPUs, AMD EPYC). The clean rate is measured for only 10 s
before and after, so one run is noisy.

| Commit | Rate lost | After revocation | A coordinator's growth |
| --- | --- | --- | --- |
| 51650db | 22, 16, 18, 18% | 15 to 16% | 16 to 36 MB |
| 46e415d | 27, 3, 21, 21% | 0 to 12% | 20 to 34 MB |

The median of all eleven runs since the fix is 18%, and five of them exceed the goal of 20%.
