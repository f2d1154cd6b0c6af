# Lightning modules without a Trainer

A team's model is often a `LightningModule`, whose loss, validation and optimizer are methods. Until 0.4.0 it needed
a wrapper class, and the trial refused it for its torchmetrics objects and logging lists.

## Calling the module

- **A real `Trainer`** owns the loop, the loaders and the optimizer, and a shard needs none of them. Rejected.
- **A stub of the trainer** (chosen) has only attributes that are equal on every node and in every resume.
  `max_steps` is not one, since a resume can raise it, so it exists only in `configure_optimizers`, which always gets
  the submission's value. Any other attribute raises with its name.

The adapter is the job's loss module, and `global_step` is its buffer. That made it an ordinary counter: validation
and the export see the right step, and the trial's late passes reach branches on it.

An epoch is `len(loader)` steps. The alternative, the dataset over `training.batch_size`, is unknown when the inputs
are prepared, and would change a schedule that the team has tuned in steps.

## Hooks that are not called

A hook that only logs must keep working, and one that changes the weights must not be dropped silently.

| Option | Why not |
| --- | --- |
| Call the hooks on the nodes | A shard has no epoch, and no gradient of the whole batch. |
| Refuse every override, with no way out | Most modules log in `on_validation_epoch_end`. |
| Read the hook's source (0.4.1) | 597 lines followed aliases through the user's functions and classified other libraries' functions by name. Six bug reports followed, of both kinds, and two could not be fixed: a forward pass that estimates running statistics reads like one that logs. |
| Call them at the submission, and compare the state | A hook that saves a checkpoint would overwrite the user's file, and one that reads a logger would raise. A branch on a late epoch would be missed. |

So the user declares it: an override exits 2 unless `model.ignored_hooks` lists it, and the message has the complete line for the job
file. The two forecasting libraries' own hooks are listed by name in their adapters, so a hook that a later release adds is refused.
Hooks that `Trainer.fit` never calls need no entry. A test records the calls of a real `Trainer.fit`, and checks that each is run or refused.

The same list settles a warm start. Nodes run `on_fit_start` and `on_train_start` before they have the weights. Giving them the weights
first would also need those in every export, for `predict`. A comparison of two first gradients missed a copy that only a first
call makes, or only a later step reads.

## State for reporting

| Option | Why not |
| --- | --- |
| Ignore any Python state that does not change the trial's gradient | `self.step += 1` with a branch at step 1,000 would train wrongly, without an error. |
| Truncate lists after each pass | A later `mean(self.losses)` would silently see one item. |
| A subclass of `list` that records reads | `torch.stack` and `torch.cat` read a list's items in C, without a method call. |

So a list that grows in every trial pass becomes an object that is no list: it accepts `append`, and every read fails,
at any step. Metrics are reset after each pass. The first trial keeps both kinds of state and the second discards it,
so their gradients and evaluation outputs differ if it has an effect. A metric that enters the loss only after the
trial's steps is found by the [comparisons during the job](loss-divisor.md).

## Forecasting libraries on the history

Separate tensors for the covariates were not enough for a short example: neuralforecast wants a dictionary with a
trailing axis, and pytorch-forecasting eleven keys and a model built from its own dataset class. Calling `forward`
directly would also skip their scalers and `domain_map`. So one adapter for each library builds its batch, and its
own `training_step` and prediction run on unscaled values.

The first comparison had TiDE at a WAPE of 0.111 against the library's 0.092. gradcode also draws origins at the very
start of a series, where the library's standard scaler sees one value and no deviation. With those windows masked
(under a quarter of the context) it was 0.094.
