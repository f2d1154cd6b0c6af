# A gradient hook on a sparse embedding exited 2

- **Found by:** an independent test of the fix of [scaled gradients in hooks](gradient-hook-gets-a-scaled-gradient.md), which caused it.
- **How it showed:** any hook on the weight of `nn.Embedding(sparse=True)` gave "Unable to cast 1.0 to Tensor".
- **Cause:** the gradient was divided and multiplied by the shard's weight as a Python float. For a sparse tensor, that fails under
  operator interception.
- **Fix:** the weight is a tensor of the parameter's type.
- **Test:** `test_hook_of_a_sparse_embedding_preserves_the_gradient` in `tests/pytorch/test_gradient_hooks.py`.
- **Cost:** one scalar tensor for each parameter with hooks.
