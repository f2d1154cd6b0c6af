# A Lightning warm start loads its weights after the starting hooks (open in part)

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** `on_train_start` copied the weights for a penalty toward them. With `model.warm_start` the penalty pulled toward
  the random initial weights: the export had 0.40, against 2.05 with `Trainer.fit`, and the job exited 0.
- **Cause:** the hooks run with the factory. The nodes store only the tensors that result from the hooks and the warm start, so they
  cannot give the hooks the weights of the warm start.
- **Fix:** the submission repeats the hooks of two more models, one with the warm start's weights, and compares a gradient. If that
  differs, it exits 2, and advises to load the weights in the factory.
- **Rejected:** refusing each hook whose result the warm start overwrites. A buffer that a hook computes from the data keeps the
  value that the weights were trained with, as in 0.4.0.
- **Still open:** a hook that copies the weights only in its first call, as under `if self.anchors is None`, passes the check, which
  is a second call. An independent test found that.
- **Test:** the tests of warm starts, one of them an expected failure, in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** two more calls of the factory in a warm start of a module with such a hook. The check sees only the first step's
  gradient, and skips a hook that raises in a second call.
