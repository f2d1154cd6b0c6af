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
