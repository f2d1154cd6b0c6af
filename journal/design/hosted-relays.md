# Relays on the worker machines

## Problem

Separate relays added a sixth to a fleet, and needed their own tokens and units.

## Decisions

- **A child process, not a thread.** A thread would share the interpreter lock and the kernel thread
  pool with the gradient. The forked relay holds 20 MB of its own while it serves a 4M-parameter job.
- **The worker's key, pinned.** Issued worker certificates lack the server usage, so a client that
  checks the chain refuses them. Issuing new ones would mean enrolling again. The leader has
  authenticated the key and sends it with the address, and the client compares it after the handshake.
- **A coordinator connects back before the relay joins.** A relay behind NAT then costs no step any
  time. Letting it join and fail would cost a timeout after each probation.
- **Its own port, 7421,** so that a worker and a separate relay can still share a machine.
- **A site uses at most 16,** and none if it has a separate relay. Each further relay makes every
  part smaller and adds a frame for every worker.

## Measurement

4M parameters, 8 workers, 5 shared cores, one run each: 0.316 s a step with hosted relays and 0.303 s
with none, while the leader's loop fell from 91 to 59 ms of CPU a step. That is no gain on one
machine, so `gradcode train` does not use them.
