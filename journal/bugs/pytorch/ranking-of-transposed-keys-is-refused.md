# A ranking within each sample is refused if its keys are not sample-major

- **Found by:** an independent test of the check of rankings, which caused it. Release 0.4.0 trains the model.
- **How it showed:** a padded model sorted its scores, flattened as (candidate, sample), and then their sample indices stably.
  The job exited 2 with "do not add up". Flattened as (sample, candidate), the same loss trains.
- **Cause:** `select_sample_rankings` assumes that the last shard's keys are the last ones of a row. In another layout, the boundary
  splits each sample, so the changed ranks change the gradient.
- **Fix:** the rule for rankings is deleted. The shards get the batch's padding, and equal gradients decide
  ([design](../../design/loss-divisor.md#declarations-replace-the-guesses)).
- **Test:** `test_ranking_within_each_sample_may_have_transposed_keys` in `tests/pytorch/test_sample_ranks.py`.
- **Cost:** none.
