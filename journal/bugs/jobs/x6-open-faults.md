# X6: the faults that commit 47cc9fb left (open in part)

**Found by:** reviews of that commit. None gets a wrong step saved or stops the saves.

| Fault | Outcome |
| --- | --- |
| A lie goes unpunished if the leader crashes before the dispute is durable. | No fix is possible. A liar sends its statement only to the leader, which starts to replicate it as soon as it is contradicted. A crash can precede any such write, and then only the liar has it. The liar could as well have stayed silent. |
| `replay` trusts the key in the evidence if a token enrolled it, or in a data directory. | Fixed for tokens: the authority records every key that it certifies (`cli/test_replay.py`). No fix is possible for a data directory alone: whoever can change its evidence can change any key stored beside it. `replay` names such keys. |
| A secret in `model.arguments` precedes most of the join test. | No fix is possible: the test calls the factory ([dataset-secrets.md](../../design/dataset-secrets.md)). |
| A process gains 2 MiB about every 10,000 versions. | Fixed: [X6b](../numerics/x6b-interned-strings-grow-the-heap.md). |
| Five parts of the fixes for bad machines had no test. | Each has one that fails without it: see B3, B7 and B11. |
| The simulation's check of P5 misses liars under trusted audits. | The check is unchanged. `protocol/test_default_settings.py` requires the exclusion directly. |
| Adversary seed 2172 took 525 s. | It took 195 s at commit b2dd72c. The timeout above 48 workers is still longer than at 17e14fc. |
| No timeout adapts to a network that becomes 100 times slower. | Speed only. With 16 simulated workers a step took 3.0 s, against 2.3 s if the network starts so slow. |
| At 3 bits, wide segments beyond the budget cost refusals and probation. | Speed only: the leader supplies the sums. One run of that case had no probation, and refusals only for finer scales. |
| Stalled pushes send all workers to the leader; ten flooding identities cost up to 27%. | Speed only. On three shared cores, with 12 workers and 300,000 parameters, one flood cost 58% of the rate, and 52% after the revocation. The coordinators grew by 27 MB in its first 30 s and by 1 MB in the next. |
| The search for slow schedules has not run at 4.5 bits or 200M. | It still has not. The known schedules at 4.5 bits are in [H8](../protocol/h8-suspected-slowdowns.md). |

**Expected failures:**
`protocol/test_open_limits.py::test_a_liar_is_excluded_if_the_leader_crashes_before_its_dispute_is_durable`,
`cli/test_replay.py::test_proof_under_a_key_that_was_never_enrolled_fails_in_a_data_directory`,
`protocol/test_job_offer.py::test_worker_that_fails_its_join_test_gets_no_secret_of_model_arguments`.
