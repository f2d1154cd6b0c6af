# X6a: a parameter whose grad is None got a zero gradient

- **Found by:** comparison with plain PyTorch.
- **How it showed:** a head that was no longer used ended 4.5% worse, and four times worse with a weight
  decay of 0.1.
- **Cause:** momentum, decay and the step count applied to every weight.
- **Fix in revision 4:** from revision 4, a module that a trial pass leaves unused gets a region of its own. Zero
  gradients quantize to exact zeros, so a zero total shows, in the same step and without flags, that no
  shard used it. The optimizer then keeps the segment's weights and moments, and counts the step out of
  Adam's bias correction. If the model counts steps, the trial also runs a forward pass at steps that
  are 2^(1/4) apart. Sixteen passes of two samples reveal a module that depends on the samples, such as an
  expert that the router later abandons; they count only if their regions' padding is free or below 1%.
  **Open in revision 4:** a module that all of these passes use, so one that is unused for less than about a fifth
  of the steps so far, or that nearly every sample uses at the initial weights. A flag from each shard would
  be exact, but the optimizer's step count and skip apply to a segment, which holds many modules. A region for every module would pad
  each to 4,096 values, so that models which fit the bit budget today would be refused. A used segment whose total is zero, as in a conditional embedding
  table, is skipped too.
- **Test:** `test_optimizer_skips_a_parameter_without_a_gradient` in
  `tests/pytorch/test_batch_gradient.py`: the weights are within 3% of PyTorch's change, and were 35% to
  190% off. Its last case is an expected failure.
  `test_optimizer_skips_a_module_that_every_large_trial_batch_uses` covers the small passes.
- **Cost:** Padding for each such module. Three schedules of 200 steps needed 604 attempts, and 606
  before. A model that counts steps has about 60 more forward passes of 16 samples in its trial, and every
  model 16 of two samples.
- **Fix in revision 5:** each shard signs [a usage flag for each tensor](../../design/gradient-metadata.md). The trial
  passes and the padding are gone, and the last case of the test passes.
