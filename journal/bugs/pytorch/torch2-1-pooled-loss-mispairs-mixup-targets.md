# torch2-1: a pooled mixup loss got the targets of other shards

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** a weight of 1.54 for 3.00, with exit status 0. The model mixed its inputs with
  `inputs.flip(0)`, and the loss used `targets.flip(0)`.
- **Cause:** the pools of Y11. The forward pass paired rows within a shard, and the loss within the pool.
  The trial took any change of the gradient for the need of a pool.
- **Fix:** pools are removed (bug-y11-class-weights-per-shard.md). Trials of the dependence on the order of
  rows were tried first, but cover only the branches that the trial runs.
- **Test:** `test_mixup_loss_has_a_zero_gradient_at_its_optimum` in `tests/pytorch/test_batch_gradient.py`.
- **Cost:** a loss that is no mean over samples is computed for each shard, as in 0.2.0.
