# Y15: batch normalization on windows depended on how the ids sort

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** a validation WAPE of 0.081 for 0.018.
- **Cause:** a shard has one range of ids, so the layer removed what its series have in common.
- **Fix:** from revision 4, each shard of such a model takes 16 draws from all series.
- **Test:** `test_each_shard_of_a_model_with_batch_normalization_draws_from_all_series` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** A shard of such a model reads up to 16 blocks in place of 1 to 4, and reuses none by design.
