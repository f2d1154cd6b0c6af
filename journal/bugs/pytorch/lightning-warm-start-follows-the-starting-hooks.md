# A Lightning warm start loads its weights after the starting hooks

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** `on_train_start` copied the weights for a penalty toward them. With `model.warm_start` the penalty pulled toward
  the random initial weights: the export had 0.40, against 2.05 with `Trainer.fit`, and the job exited 0.
- **Cause:** the hooks run with the factory. The nodes store only the tensors that result from the hooks and the warm start, so they
  cannot give the hooks the weights of the warm start.
- **Fix:** the submission repeats the hooks of two more models, one with the warm start's weights, and compares a gradient. If that
  differs, it exits 2, and advises to load the weights in the factory.
- **Rejected:** refusing each hook whose result the warm start overwrites. A buffer that a hook computes from the data keeps the
  value that the weights were trained with, as in 0.4.0.
- **What that missed:** a hook that copies the weights only in its first call, as under `if self.anchors is None`, since the check was a
  second call. It also saw only the first step's gradient.
- **Final fix:** the check is deleted. A warm start of a module with such a hook exits 2 unless `model.ignored_hooks` lists the hook.
- **Test:** `test_warm_start_is_refused_if_a_starting_hook_may_copy_the_weights` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** one line in the job file. A warm start calls the factory twice less.
