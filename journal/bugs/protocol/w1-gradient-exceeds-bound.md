# W1: saved gradients exceeded their bound

**Found by:** independent test of the limits.

**How it showed:** `replay` reported 2.3 to 7.5 times the bound at `training.learning_rate = 0.1`.

**Cause:** Nothing bounded the rounding of the int16 backward products. A limit on the integers had been
halved twice until the known runs passed.

**Fix:** Jobs of revision 4 have only float32 products. A check of the int16 rounding for each shard would
need most of the float32 backward pass, so it was not built. Float32 alone was not enough: seed 58 of a sweep
of 60 (10M parameters, prime 4093) reached 2.5 times the bound in a segment of barely active units, whose
scale was 2^-20 of the largest. That floor is now 2^-15 of the largest RMS, and also holds after an overflow.
It follows from an estimate of float32 rounding and is no proof.

**Resumed jobs:** A job cannot keep both its old digests and its bound, and the bound wins: a `mixed` or `int16`
job continues in float32, with the ties and floors of revision 4. The leader saves `JobSpec.first_float32_version`
before it starts the job. A client cannot choose it, because a job of 0.1.0 continues without any submission, and
a client's copy of the record may be stale. Raising the whole revision instead would change the optimizer's state
and the update format in mid-chain. The limit of 511 on a `mixed` job's integers stays, since DIANA's references
depend on it. Until 0.4.0, an old float32 job kept its lower floors, and could exceed the bound. It now gets the same switch
(`data/test_branches.py::test_bound_holds_in_a_resumed_float32_job_of_revision_3`). The cost: every saved version keeps its
digest, but from the first later step in which a floor or a tie applies, the digests differ from those that the old release would
give. The float32 runs of 0.1.0 and 0.2.0 in `tests/compatibility/` have no such step, and keep all of theirs. Without the switch, the step of that test has
1.74 times the bound, so no rule gives both its old digest and the bound. To apply a floor only where the old step would exceed the bound,
the leader would have to compute every shard of every step in float64.

**Samples that cancel:** A constructed batch reached 14 times the bound: ten samples with equal inputs, whose
targets have exactly the outputs as quantiles, so that every shard's whole gradient is rounding error. We first
believed that no table gives such batches. One does: eight series of three periods, with equal contexts and
opposite targets, the median as the only quantile, and a batch of 4. `replay` of a real cluster's run
reported 5,228 times the bound. Two bounds by construction had been tried:

| Attempt | Result |
| --- | --- |
| A worst-case rounding bound of each float32 product, propagated through both passes in NumPy | At 4M parameters, the default rate and batch 256, it is 14 to 155 times the whole error bound, while the real rounding is below 10^-5 of it. Scales that covered it would drown the gradient. |
| Float64 products | For 512 x 992 x 992 on one core, the kernel with a fixed order takes 122 ms against 11 ms, and OpenBLAS, whose bits depend on the CPU, 27 ms. The constructed gradient would still be rounding error, in the reference too. |

No precision fixes that batch, because the scales follow the rounding error. With the float64 reference itself as
each shard's gradient, on the samples in reverse order, the error is 13.5 times the bound, against 14.0 in float32.
It is 1e-15 and 2e-6 of one sample's gradient. The fix is a floor from the samples' own gradients. The
backward pass compares the output matrix's gradient with the norms of its terms. Below 1/16 of what independent
samples give, it measures every matrix's terms, and the shard reports an overflow for each scale below 2^-16 of
their RMS times the square root of the shard count. The bound's formula and the protocol are unchanged, and so are
the digests of a run without such a shard. The same cluster run now replays at 0.77 of the bound, and 48 runs of
that table, 36 of which exceeded it, stay below 0.8. It has 193 refused attempts in 40 steps, against 119.

**Test:** `numerics/test_bound_sweep.py`, of which two cases fail on 17e14fc, its
`test_bound_holds_for_a_table_whose_samples_cancel`,
`data/test_branches.py::test_bound_holds_if_the_samples_of_every_shard_cancel` and
`data/test_branches.py::test_bound_holds_for_barely_active_units_beside_large_inactive_ones`.

**Cost:** On an AMD EPYC with AVX2, in three alternating runs, a shard at 4M parameters took 66 ms against 36 ms,
and the default job made 27,073 steps an hour against 33,337. A worker stores one float32 gradient. `plan`
projects 3.0 s a step for 200M parameters, up from 1.7 s.

**Test of resumed jobs:** `numerics/test_bound_sweep.py::test_bound_holds_for_a_resumed_int16_job`.
