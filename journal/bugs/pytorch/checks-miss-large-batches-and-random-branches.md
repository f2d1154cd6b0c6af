# The checks miss a relation in a large batch or in a random branch (open)

- **Found by:** an independent test against plain PyTorch's gradient of the whole batch. Release 0.4.1 has it too.
- **How it showed:** `errors.topk(min(len(errors), 24)).values.mean()`, with four shards of 16 samples, had a gradient error of 59% and exit
  status 0. Mixup under `if random.random() < 0.3` was accepted, and mixed each shard by itself.
- **Cause:** no comparison has more samples than the trial's 24 or one shard, and all run with seed 0.
- **Why it is open:** the first needs the activations of a whole batch in one process. A seed for each step would find the second, but by stopping the job at a random step.
- **Test:** `tests/pytorch/test_loss_weights.py`, expected to fail.
