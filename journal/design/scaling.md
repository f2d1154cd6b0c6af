# Scaling to 480 machines

The machines are one-core virtual machines that differ by 2 to 3x in speed, with 8-core
coordinators, 2-core relays and tunnelled links of 0.4 to 1 Gbit/s a stream. The model has 4.0M
parameters, and 2% of the workers are 5x slow in each step. Each figure is one run of 25 to 60
steps unless it says otherwise, so differences under 10% are noise.

## Where the direct design stops

The leader moves every message and every update through one TLS event loop, at about 0.5 GB/s.

| One 32-core machine, 2,048 samples | Steps per hour | Upload phase |
| --- | --- | --- |
| 32 workers, no relays (AVX2, float32 product) | 6,986 | 134 ms |
| The same with 4 relays | 9,736 | 49 ms |
| 32 workers, 4 relays (AVX2, int16 product) | 11,572 | 48 ms |
| The same with 8 relays | 13,013 | 41 ms |
| 16 workers, 2M parameters, no relays (AVX-512, shared) | 18,268 | 49 ms |
| The same with 4 relays | 23,577 | 27 ms |

So the direct design is the bottleneck at 16 workers already. The first guess, one relay per 8
workers from 24 workers on, was too few; the default is one per 4, from 16 on. Relays split by
coordinate, not by group. A split by group was not built: each relay would send the leader a whole
vector, so 48 relays would cost 16 times the measured ingress.

## Congestion looked like failure

480 worker processes on 32 machines with 4 relays: in step 1 the leader abandoned all 4 relays and
ordered 80 resends and 30 terminal messages, which went to the leader itself. The first groups to
finish had set the timeouts, and the first samples of a burst are its fastest. Three changes went in
together and were not timed apart: a tracker keeps its initial value until it has enough samples; a
part is not late before 1.6 times the time that half of its round needed; and a destination that is
still receiving is congested, not dead. Step 1 on 480 machines then had no hedge at all.

## The leader's event loop

On 480 machines in three sites, the leader's main thread was at 100% and the other seven cores
mostly idle. Of its samples:

| Work | Share |
| --- | --- |
| TLS reads of small frames | 23% |
| Signature checks | 19% |
| `Pipeline.advance`, run after every frame | 15% |
| The scheduler's rebalance, on every tick | 7% |

Four changes, deployed together because a redeployment of 532 machines takes minutes:

- One audit request and one signature per worker, not per shard (1,260 became 480 at the large
  batch). Answering each shard by itself had been meant to save finished work at a timeout, but a
  straggler's audits all expire together.
- No pipeline pass after a progress report, an acknowledgement or a receipt.
- A group rebalances at most every 0.7 shard times, unless a worker is idle or overdue.
- A relay with many workers batches its receipts for up to 50 ms.

| Global batch | Before | After |
| --- | --- | --- |
| 32,768 | 3,459 | 4,416 |
| 491,520 | 1,983 and 1,970 | 2,766 |

The "after" runs also carried the history recorder. The loop is still the limit: the fingerprint
phase takes 180 to 200 ms at 480 workers against 15 to 45 ms at 32. Not tried: scheduling each group
at its site's coordinator, which would divide the remaining frames by three; checking signatures
only when they become evidence, which was rejected because a liar could then leave none.

## A recovering replica hung after a partition

In the 30-minute fault run, a coordinator with an empty disk stayed in recovery for over 200 s, so
each partition of another site stalled the job for its whole length. The wrong guess was a slow copy
over the 20 ms link; measured, it copied 75 payloads a second. The cause: closing an aiohttp session
does not wake a request that awaits the rest of a body, so the download waited for its 15-minute
timeout. Requests to a silent peer are now aborted explicitly. No promise was broken.

## DDP on 480 machines

Two attempts with timeouts of 110 s and 90 s produced no step: rank 0, which also serves the
rendezvous store on its one core, had a load of 60 while gloo connected all pairs. With a longer
timeout the first step came after 171 s, and the next four took 21.3, 21.1, 22.3 and 22.5 s (fp16
hook, 1,024 samples a worker). The small batch and plain DDP were not measured at this size. On 48
machines torchft reached no quorum within 55 s; the cause was not found.

## 480 against 48

The target was 80% of the per-worker throughput of 48 machines. In three sites at 1,024 samples a
worker it is 56% (2,766 against 4,945 steps per hour, on separately started machines of one kind).

| Mean phase, ms | 48 | 480 |
| --- | --- | --- |
| Compute, until the last group's cut | 596 | 968 |
| Upload | 106 | 309 |
| Optimizer | 24 | 29 |
| Fingerprints (overlapped) | 67 | 206 |

The relays carry 10 messages each in place of 4, and the cut waits for the slowest of 30 groups and
for a leader whose loop is busy with the previous step's fingerprints and audits.

## The published figures of a492e4f

Four copies of each shard, the int16 product, and peers in float32.

### 48 machines

One-core virtual machines (AMD EPYC, AVX-512) that differ by 2 to 3x in speed. Their tunnelled
network is slow, 0.4 to 1 Gbit/s a stream with a 4 ms round trip, which hurts the peers more than a
10 Gbit network would. gradcode adds three 8-core coordinators and twelve 2-core relays: 48 more
cores, which compute no gradients. One run each, of 40 to 100 steps for gradcode and 5 to 10 s for
the peers.

| Steps per hour | 64 samples a worker | 1,024 samples a worker |
| --- | --- | --- |
| gradcode | 15,190 | 5,218 |
| DDP with the fp16 hook | 4,094 | 1,412 |
| DDP | not run | 1,252 |
| Same-kernel DDP with the fp16 hook | 5,064 | 3,194 |
| gradcode with `max_liars = 0`, `audits = 0` | not run | 7,962 |
| gradcode over the best stock peer | 3.7x | 3.7x |
| gradcode's p99 interval over its median | 1.7 | 1.6 |

torchft formed no quorum within 55 s on these machines. To repeat the runs, follow
[deployment](../../docs/deployment.md), start the workers with `--faults examples/faults/stragglers.toml`, and
run `python -m benchmarks.peers.trainer` on each machine for a peer.

### 480 machines in three sites

The same kind of machine, sites 20 ms apart, 48 relays. One run each.

| Global batch | Faults | Steps | Steps per hour | p50 s | p99 s | Maximum s |
| --- | --- | --- | --- | --- | --- | --- |
| 32,768 | stragglers | 50 | 4,416 | 0.83 | 1.40 | 1.43 |
| 491,520 | stragglers | 36 | 2,766 | 1.32 | 2.28 | 2.43 |
| 32,768 | bad night, 35 colluders | 120 | 2,189 | 1.12 | 14.6 | 18.7 |
| 491,520 | bad night, 10 colluders, 445 workers | 55 | 1,353 | 1.70 | 27.3 | 54.7 |

A bad night adds preemptions, colluders, the leader's power loss and then the loss of a site, all
within about two minutes. The history check found no violation, every colluder whose lie reached a
check was excluded, and the digests equal those of the runs without these faults as far as those
went. The long intervals are the colluders': the leader fetches a whole site's messages and
recomputes their groups, 6 to 15 s each time, and starts again after a failover.

- DDP with the fp16 hook took 21 to 23 s a step at the large batch (165 steps per hour over four
  intervals), after 171 s of start-up. gradcode is 17x as fast.
- The three coordinators together receive 5.8 to 6.9 and send 4.3 to 4.4 bytes per parameter per
  step; at 48 workers, 3.9 and 3.2. Workers send 4.02 to 4.04 bits per parameter.
- Per-worker throughput at the large batch is 56% of that of 48 machines in three sites (4,945 steps
  per hour). The limit is the leader's event loop, which handles every progress report and checks
  about 1,000 signatures a step on one core; a step also waits for the slowest of 30 groups.
