# Other changed tests of 0.5.0, and P5 under replans

A reviewer who wrote none of the changes compared 152be202 with 375c741.

## Tests

| Test | Change | Verdict |
| --- | --- | --- |
| `test_random_schedules.py`, `test_streaming.py` | A fifth of the existing seeds have low gradient capacities (24 of the 130 in the first file). | Was weaker, since their former schedules no longer ran. These tests now run both variants. `make simulate` runs only the new variant of 611 of its first 3,000 seeds. |
| The simulated autoscaler | It adds a worker while a step waits for memory. | As strict with the default capacity, which causes no such wait. With low capacities it can hide a wrong wait. |
| `test_liars_in_every_group.py`: DIANA spike | A direct schedule replaced seed 947614816. | Was weaker, since the seed's safety check was lost. That check is restored. |
| `test_mixed_speeds.py`: held gradients | Upper limits replace exact counts. | The limit with spare memory is 5 again instead of 6. A fast worker with a capacity of 1,000 holds 24 instead of 6, by design. The limit on the step time is unchanged. |
| `test_replanning.py`: the liar's compute factor | 0.01 instead of 0.5, and an assertion that the liar is a sender. | A new test. It is stricter than its first version, since the lie is now certain. |
| `test_plan_waits.py` | Delayed attestations force the wait for a verification. | A new test, with the assertions of its first version. |
| `test_endless_steps.py` | Two cases, with exactly one and two relays. | Stricter. |
| `benchmarks/test_peers.py` | A timeout of 240 s, and a failure at the first nonzero exit status. | Stricter. |
| `benchmarks/test_fleet.py` | It checks the new table and its stored copy. | More fields are checked, but not the exact interval count. It is no fault test. |
| `night/test_changed_code.py` | The expected failure neutralizes the baseline of every tier. | As strict. |
| `monitoring/`, `history/attacks.py`, `promises/preload.py`, `numerics/test_shared_moments.py`, `pytorch/test_library_forecasts.py`, imports in `data/` | Stubs and patches follow the source. | No assertion changed. |
| `deploy/`, `simulation/adversary/`, `simulation/promises.py`, `tokens.tar.gz`, `Makefile` | Added cases, checks and seeds. | Stricter. `.ci` is unchanged. |

## P5 is weaker at 152be202

Both exceptions for replanned attempts are lies that 375c741 usually punished. It kept the attempt, replaced the senders
and recomputed the shards without signers, which contradicted the lie. No saved result is affected, and a lie that the leader
has seen contradicted still excludes its signer.

The simulation has 192 workers, 3 relays, shards of 1 s, no spare senders and three seeds. One worker lies in version 3, and crashes
just after a third or 80% of the fleet. The wrong part is sent before the sum is complete. For the false attestation, the other
workers that have computed the liar's shards crash at the key too. Each cell has the exclusions, and the seconds from the loss to the save.

| Lie and loss | 375c741 | 152be202 | With the guard | With disputes |
| --- | --- | --- | --- | --- |
| Wrong part, a third | 3 of 3, 20 s | 0 of 3, 6 to 7 s | 3 of 3, 19 to 20 s | |
| Wrong part, 80% | 2 of 3, 74 to 77 s | 3 of 3, 54 to 66 s, without a replan | The same | |
| False attestation, a third | 3 of 3, 17 s | 1 of 3, 7 s | 3 of 3, 17 s | 3 of 3, 7 s |
| False attestation, 80% | 3 of 3, 44 to 50 s | 1 of 3, 20 s | 3 of 3, 44 to 51 s | 3 of 3, 20 s |

With the default of one spare sender and the loss of a third, the wrong part also fell from 4 of 4 exclusions to none. By reading, the
clause about an overflow loses nothing, since 375c741 refused an attempt with those scales too.

Three changes were tried as patches of the simulation:

- **The guard** omits a replan once the attempt has ordered a part or drawn a key. It restores both exclusions, and loses the gain of those
  replans. A complete version must test every attempt that the replan discards.
- **Disputes** passes the attestations of each unverified shard to `disputes.add_statements` at a replan. The save is not delayed. The
  leader recomputes those shards in the background, which delayed the end of the job by 11 to 28 s.
- **Tracing incomplete sums** restores nothing in these runs. The relay holds the wrong part, but lacks the other parts to decode it. To keep the
  replan, relays would have to report the signed digests of their untraced parts, and the leader would recompute those bundles. That was not tried.
