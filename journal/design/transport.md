# Transport: who drives TLS

## Problem

The leader holds about 1,000 connections and each worker about 10, with a budget of 80 MB a worker.
The plan was uvloop's TLS transport with a `BufferedProtocol`, whose buffers were known to be large.

## Options

Raw transfer between two processes on loopback, without framing. One run a cell, shared 32-core AMD
EPYC virtual machine, OpenSSL 3.0.19. Memory is the RSS per connection after each of 500
connections had carried 2 MiB.

| Option | GB/s, 1 connection | GB/s, 500 | Receiver, KiB | Sender, KiB |
| --- | --- | --- | --- | --- |
| uvloop TLS, `BufferedProtocol` | 1.08 | 0.59 | 585 | 310 |
| **`SSLSocket`, `add_reader` and `add_writer`** | 0.90 | 0.84 | 27 | 30 |
| `MemoryBIO`, shared receive buffer, 16 KiB pieces | 0.72 | 0.84 | 53 | 55 |
| The same, 64 KiB pieces | 0.80 | 0.95 | 100 | 98 |
| The same, 256 KiB pieces | 0.78 | 0.89 | 305 | 295 |

The sender's rate is given for uvloop at 500 connections: its receiver's clock missed data that
arrived during the handshakes. Under load, one connection gave 0.66 GB/s with uvloop and 0.69 with
`SSLSocket`.

Wrong guess: `SSLSocket` makes a system call for each 16 KiB record, so `MemoryBIO` with one call
per 256 KiB should have been clearly faster. It was not. It adds copies, and a `MemoryBIO` keeps its
largest size for good.

## First choice

`SSLSocket`: a twentieth of the receiver's memory, at a throughput between 0.83 and 1.4 times that
of uvloop. It has two more benefits. OpenSSL decrypts from the socket into the payload's final
buffer with one copy. And each call is one TLS record, so the byte counters are exact: a test finds
`get_wire_size` equal to the kernel's `tcpi_bytes_received`.

The cost is an accept loop and a handshake loop of our own, and one trap: after a socket error uvloop
runs the callback once and closes its poll handle. A read that stops at its per-callback limit must
therefore reschedule itself and not wait for the next event.

## With framing

`benchmarks/transport.py`, three runs each, while other jobs loaded the machine:

| Case | Result |
| --- | --- |
| One connection, bursts of 1,000 small frames | 216,000–267,000 frames/s |
| 1,000 connections, one request and one reply at a time | 15,200–19,400 frames/s, 49–65 µs of server time per pair, 57 KiB a connection |
| One connection, 1 MB payloads | 0.47–0.59 GB/s |
| 480 connections, 1 MB payloads into fresh memory | 0.34–0.41 GB/s |
| Handshake, 1,000 at once | 5–7 ms of server time each |

A frame that is alone in its record costs far more than one in a burst (2.5–3 µs), so batching per
peer pays more than any tuning of the parser. Framed payloads are slower than the raw transfer; in
one back-to-back pair it was 0.51 against 0.69 GB/s.

Tried and dropped: returning after a short record, to save the read that ends in `SSLWantReadError`.
It gave 54–56 µs against 49–56 µs.

## Whole frames in one call

A step of 32 workers and 4M parameters moves 7,000 records. With `SSLSocket`, each cost three system
calls and two releases of the interpreter lock, and a contended release wakes another vCPU.

Wrong guess: Python's loop was the cost. A profile also showed 218 ms of CPU a step in libcrypto.
The system's OpenSSL 3.0 encrypts 16 KiB blocks at 1.9 GB/s on a Zen 5, which is why `MemoryBIO`
gained nothing above. The OpenSSL 4.1 inside `cryptography` has VAES code: 4.9 GB/s through Python.

| Option | Verdict |
| --- | --- |
| The `SSL` pointer of an `SSLSocket`, through ctypes | Not built. It depends on CPython's struct layout, and on Python using the system's libssl. |
| A second handshake with a pre-shared key, on the system's libssl | Not built. It costs round trips and keeps the slow AES. |
| pyOpenSSL | Not built. It releases the lock at least twice for each record. |
| Our own records on `AESGCM` | Not built. It would not be TLS. |
| **The bindings of `cryptography`, with the record loops in C** | Chosen, for connections and streams. The wire format is unchanged. |

The C code gets OpenSSL's functions by address, so the build needs no headers. It keeps the lock for
a single record, and otherwise releases it once. The bindings have no stable API, so `pyproject.toml`
bounds the release; the tests pass with 43.0.0 and 51.0.1. They cannot set a socket BIO for one
direction only, so both directions use memory BIOs, in pieces that bound their size.

`benchmarks/transport.py` on six cores of a shared Zen 5, three alternating pairs:

| Connections × payload | Before | After | KiB a connection |
| --- | --- | --- | --- |
| 160 × 128 kB | 0.55–0.59 GB/s | 1.00–1.24 GB/s | 54 to 150 |
| 32 × 250 kB | 0.80–0.83 GB/s | 1.31–1.41 GB/s | 61 to 172 |
| 48 × 2 MB, on streams | 1.36–1.65 GB/s | 1.71–1.95 GB/s | |
| 1,000 × one small frame | 44–58 µs a pair | 42–45 µs a pair | 54 to 83 |
| A handshake, server time | 4.5–5.9 ms | 1.5–1.6 ms | |

The loops use `read` and `write`. With `recv` and `send`, `/proc/PID/io` stopped counting a node's
traffic. [small-steps.md](small-steps.md) has the gain in a job.

## Off the private bindings

The bindings of `cryptography` pinned it below 52, so its security updates would have stopped
installing. They offered no key update, and their callbacks needed writable and executable memory.

AES-128-GCM on 16 KiB blocks, one core of a shared AMD EPYC Zen 5:

| Option | GB/s | Verdict |
| --- | --- | --- |
| The `ssl` module | | Not built. No key update, and one release of the interpreter lock for each record. |
| TLS for the handshake, then our own records on the public `AESGCM` | 7.0; 10 on 256 KiB | Not built. The fastest, but the record layer would be ours, and every call needs the lock. |
| Kernel TLS | | The test kernel has no `tls` module. |
| ChaCha20-Poly1305 of the system's OpenSSL 3.0 | 3.0 | No gain. |
| **The system's OpenSSL, linked** | 2.9 with 3.0.19 | Chosen. It needs the headers at build time, and the system's updates reach it. |

A custom BIO reads the socket with a budget and appends output to one buffer. The budget is what
keeps a flood of key updates or empty records from holding the event loop inside `SSL_read`.

The cost is OpenSSL 3.0's AES, which has no VAES code. A worker's step of 300 MB took 222-243 ms of
CPU before and 327-380 ms after, [streams](bulk-streams.md#a-pool-in-place-of-a-thread-for-each-stream)
included. That is 1.5-2% of the 7.4 core-seconds of its gradients. With OpenSSL 3.5.9 on
`LD_LIBRARY_PATH` and no other change, it took 240-293 ms. These are two runs each, at a load
average of 20 to 40 on 32 cores.

Wrong guess: the handshake's 5.5 ms came from OpenSSL 3.0's slow certificate decoder. A handshake
with a pre-shared key took 4.2 ms too, and a profile showed `EC_POINT_mul`: the host's configuration
lists P-384 first. With X25519, a server takes 0.96 ms with certificates and 0.31 ms with a key.
The HTTPS ports still follow the host's order, and reconnect after five minutes, since `ssl`
cannot update keys.

`make fuzz` compiles without optimization or inlining: at `-O1`, one of the four instruction sets
took 66 s. It finds a planted read of one byte past a packed vector.
