# A gradient hook clips at the shard count times its limit (open in part)

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** with `parameter.register_hook(lambda x: x.clamp(-0.5, 0.5))` and 4 shards, a bias moved four times as far as
  in plain PyTorch, and the job exited 0. The trial refused a limit that no gradient reaches.
- **Cause:** the backward pass started from the loss times the shard's weight, so a hook saw a scaled gradient.
- **Fix:** if a trained parameter or a module has a backward hook, the weight multiplies the gradient after the backward pass.
  A hook then gets the gradient of the shard's own loss, as in `DistributedDataParallel`. Stored jobs keep their rule.
- **Still open:** a hook that `forward` registers on an activation, in a model without any other hook. PyTorch cannot list those.
  Weighting every model's gradient afterwards would change the rounding of all jobs, and add a pass over each gradient.
- **Test:** `tests/pytorch/test_gradient_hooks.py`, whose expected failure shows the open case.
- **Cost:** one multiplication of the gradient in a model with hooks.
