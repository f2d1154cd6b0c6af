# A gradient hook clips at the shard count times its limit

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** with `parameter.register_hook(lambda x: x.clamp(-0.5, 0.5))` and 4 shards, a bias moved four times as far as
  in plain PyTorch, and the job exited 0. The trial refused a limit that no gradient reaches.
- **Cause:** the backward pass started from the loss times the shard's weight, so a hook saw a scaled gradient.
- **Fix:** the gradient of a parameter with hooks is divided by the weight before them, and multiplied after them.
  They then get the gradient of the shard's own loss, as in `DistributedDataParallel`. Stored jobs keep their rule.
- **Failed attempt:** weighting all gradients after the backward pass, in a model with any hook. An independent test showed that a
  module's hook then clipped a sample's activation at a limit that plain PyTorch never reaches: the weighted gradient was the right one.
- **What that missed:** a hook on an activation that all samples share, such as a transformed weight, got the weighted gradient.
- **Final fix:** from revision 7 the backward pass starts from the unscaled loss, and the flat gradient is multiplied. Every hook gets the
  gradient of `DistributedDataParallel`. The failed attempt's case is no longer silent: the trial runs the same backward pass, so a clip
  that depends on the sample count exits 2 until the job declares its count.
- **Test:** `tests/pytorch/test_gradient_hooks.py`.
- **Cost:** none. The multiplication replaces the copy into the flat gradient.
