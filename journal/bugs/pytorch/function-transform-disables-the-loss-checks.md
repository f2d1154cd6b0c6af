# A `torch.func` transform disabled the checks of loss weights (open in part)

- **Found by:** an independent test of the check of rankings, which caused it.
- **How it showed:** a padded model called `torch.func.grad` and weighted its errors by `softmax(0)`. The job exited 0, and each shard
  normalized its own weights: a bias was 1.18, against 2.52 to 4.48 in plain PyTorch.
- **Cause:** within a transform, a layer's input is a wrapper without storage. Its digest raised, and a recorded pass that raises is skipped.
- **Fix:** the digest is that of the unwrapped tensor. The earlier norm would not show a permutation of the samples, which the check of
  rankings needs.
- **Still open:** a layer within `vmap` disables both checks, as before. Unwrapping batched tensors too refused a valid weighted mean,
  since a reduction that is recorded within `vmap` cannot be read after it. A further test showed that such a reduction disables the
  checks by itself, as in 0.4.0; it has an expected failure too. A `topk` within `torch.func.grad` did so in one process, which is only a lead.
- **Test:** `test_function_transform_does_not_disable_the_checks` in `tests/pytorch/test_sample_ranks.py`.
  The expected failure `test_normalized_weights_with_vmap_are_refused` shows the open case.
- **Cost:** such a model runs the recorded passes to their end, like any other.
