# Large payloads leave the event loop

## Problem

At 200M parameters the leader receives 250 to 750 MB a step, and one Python thread decrypted all of
it at 0.5 to 0.7 GB/s between its control frames. A control frame also waited behind whatever the
kernel's send buffer held, up to 4 MB.

All figures below are single runs on 5 cores of a shared AMD EPYC virtual machine, on loopback, with
OpenSSL 3.0.19. Other jobs loaded the machine, so differences under 20% mean nothing.

## Options

Raw 2 MiB transfers on blocking sockets, one thread a stream. "Busy" is the share of time in which
the receiver's main thread runs Python.

| Streams | Busy | `ssl` module, GB/s | CPU s/GB | libssl through ctypes, GB/s | CPU s/GB |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 | 0.66 | 1.14 | 0.66 | 1.00 |
| 4 | 0 | 0.90 | 2.54 | 1.71 | 1.27 |
| 4 | 50% | 0.53 | 2.82 | 1.68 | 1.22 |
| 4 | 90% | 0.17 | 5.36 | 1.54 | 1.35 |

- **`ssl` on threads** takes the interpreter lock for each 16 KiB record, and collapses exactly when
  the leader is busy.
- **libssl through ctypes** (chosen, then [replaced](transport.md#whole-frames-in-one-call)).
  A buffer BIO above the SSL BIO loops in C until the payload is
  complete. It needs no headers at build time. A stream uses a TLS 1.3 pre-shared key from its
  connection, so certificates are still checked in one place.
- **AES-GCM from `cryptography` on plain TCP** encrypts 1 MiB at 13.5 GB/s, against 2 GB/s for this
  libssl. Rejected: the record layer would be our own.
- **A TLS process with shared memory** was not built: it adds a process to each node for the same gain.

## The threshold

Wrong guess: everything above 64 KiB should go to a thread. A handoff costs about 450 µs when many
threads contend for the lock. `benchmarks/transport.py`, GB/s:

| Connections × payload | On the loop | On streams |
| --- | --- | --- |
| 160 × 128 kB | 0.53 | 0.19 |
| 32 × 500 kB | 0.74 | 0.69 |
| 32 × 900 kB | 0.64 | 0.93 |
| 48 × 2 MB | 0.70 | 1.30 |
| 1 × 1 MB, 16 in flight (two streams) | 0.67 | 1.30 |

The threshold is 640 KiB. Smaller frames cost what they did: 250,000 against 242,000 frames/s in
bursts, and 0.59 against 0.60 GB/s at 500 kB.

## In a job

48M parameters, 4 workers, 2 relays, before and after this change alone, two pairs of runs. The
leader's loop used 158 and 127 ms of CPU a step before, and 105 and 57 ms after. The step did not
get shorter (1.23 and 0.74 s before, 1.85 and 0.76 s after): 9 processes on 5 shared cores are
limited by computing. The gain between separate machines has not been measured here.

## A pool in place of a thread for each stream

When every machine relays, a worker has 160 peers and a coordinator 500, with frames of 100 to
700 KB. Most of those were below the threshold, so they ran on the loop and ahead of pings. Lowering
the threshold would have meant a thousand threads.

| Option | Verdict |
| --- | --- |
| One socket, small fragments and `TCP_NOTSENT_LOWAT` | Not built. A control frame still waits for the bytes in flight and in the receiver's buffer, on a flow that may carry 9 MB/s. |
| Python threads, each with an epoll | Not built. Each readiness event takes the interpreter lock twice. |
| **A socket for control, streams for payloads, and up to four threads in C on one epoll** | Chosen. The loop starts a payload and learns of its end from a pipe. The C code parses nothing. |

A header is announced on the control socket only when its payload starts. Until then the frame can be
cancelled, and the receiver delivers in the order of the announcements, over any number of streams.
A stream's token and key come from the TLS exporter, which removed a kind of frame. Coordinators use
eight streams toward each other. `SO_RCVLOWAT` lets a receiver sleep until most of a payload is there;
its gain was not measured by itself.

`benchmarks/transport.py`, four cores for each end, on loopback, on an AMD EPYC Zen 5 at a load
average of 20 to 40, two runs each. "Budget" is what the loop moves itself in one iteration.

| `worker`: 300 MB a step | CPU ms | Of which the loop | Median ping, ms | p99 |
| --- | --- | --- | --- | --- |
| Before, on the faster AES of `cryptography` | 222-243 | 222-243 | 15-16 | 216-239 |
| Streams, no pool | 302-432 | 299-428 | 64-74 | 175-208 |
| Pool, no budget | 415-419 | 92-98 | 1.1-1.2 | 21-42 |
| Pool, a budget of 256 KiB | 412-455 | 104-113 | 1.7-2.2 | 38-41 |
| **Pool, a budget of 1 MiB** | 327-380 | 91-107 | 2.3-5.5 | 20-36 |

Wrong guess: a handoff without the lock would be free. Waking a thread of a virtual machine is not,
which is why the budget saves CPU time.

The final code against the earlier transport, three alternating pairs at a load average of 70 to 120.
Most of the added CPU time is [OpenSSL 3.0's AES](transport.md#off-the-private-bindings).

| Case | CPU ms | Of which the loop | Median ping, ms | p99 |
| --- | --- | --- | --- | --- |
| `worker`, before | 157-200 | 157-200 | 5-21 | 102-146 |
| `worker` | 300-343 | 86-95 | 1.2-2.5 | 15-29 |
| `coordinator`, 450 MB a step, before | 278-291 | 278-291 | 27-53 | 168-231 |
| `coordinator` | 485-522 | 101-115 | 1.8-2.1 | 45-83 |

The price is paid for payloads of 10 to 100 KB: 1,000 of them cost 94-127 ms of CPU against 33-56
before, since each now has an announcement and two calls into Python. Keeping them on the control
socket, up to 96 KiB, was no cheaper (123-155 ms) and raised the median ping from 5-8 to 23-39 ms.
Not tried: starting several queued payloads as one transfer.
