# A `torch.func` transform disabled the checks of loss weights

- **Found by:** an independent test of the check of rankings, which caused it.
- **How it showed:** a padded model called `torch.func.grad` and weighted its errors by `softmax(0)`. The job exited 0, and each shard
  normalized its own weights: a bias was 1.18, against 2.52 to 4.48 in plain PyTorch.
- **Cause:** within a transform, a layer's input is a wrapper without storage. Its digest raised, and a recorded pass that raises is skipped.
- **Fix:** the digest is that of the unwrapped tensor. The earlier norm would not show a permutation of the samples, which the check of
  rankings needs.
- **What that missed:** a layer or a reduction within `vmap` disabled both checks. Unwrapping batched tensors too refused a valid weighted mean.
- **Final fix:** no pass is recorded any more. Equal gradients decide ([design](../../design/loss-divisor.md#declarations-replace-the-guesses)).
- **Test:** `test_function_transform_does_not_disable_the_checks` and `test_normalized_weights_with_vmap_are_exact_only_with_a_declaration`
  in `tests/pytorch/test_sample_ranks.py`.
- **Cost:** none.
