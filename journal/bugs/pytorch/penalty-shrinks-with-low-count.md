# A penalty on the parameters shrinks in a step with few targets

- **Found by:** a review of the manual's limits.
- **How it showed:** `total / count.clamp(min=8) + penalty` had count / 8 of the penalty's gradient, and a step without
  targets had none.
- **Cause:** each shard's penalty is weighted by its own count, but the owners divide by the clamped sum.
- **Fix:** the first shard computes the missing count from the other shards' forward passes, and adds it to its
  weight. It stops at the shard that reaches the limit, so with dense targets it runs none. Stored jobs keep their rule.
- **Test:** `test_training_with_a_penalty_and_steps_without_targets_follows_plain_pytorch` and the exact losses of
  `tests/pytorch/test_rare_losses.py`.
- **Cost:** in a step without targets, the first shard of such a loss runs the forward pass of the whole batch.
- **Still open:** the leader's deadlines do not cover those passes. With 12 workers, shards of 0.15 s and one target in
  5,000, a job of 30 steps finished, but 7 workers were called slow and one got probation. The expected failure is
  `test_first_shard_with_a_penalty_runs_no_more_passes_than_its_deadline_covers`. No shard knows the batch's count without those passes, and
  the owners cannot compute the penalty's gradient, so a fix needs a deadline for each shard in the leader's scheduler. None was tried.
