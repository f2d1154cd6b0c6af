# A stacked LSTM with dropout and a pinball loss was refused

- **Found by:** an independent test of ordinary models that 0.4.1 accepts.
- **How it showed:** exit status 2 for `nn.LSTM(num_layers=2, dropout=0.3)` before a pinball loss, a detached focal weight or a dropout of the outputs.
- **Cause:** if dropout changes a loss weight, the trial compares gradients under real masks. The mask between recurrent layers had one row for each
  time step and sample, so a shard got other samples' rows.
- **Fix:** that mask has an axis of samples, with the same bits. Packed and sorted masks cannot be aligned, so the comparison now also needs a
  shard with a loss weight that its batch lacks.
- **What remains:** a packed layer's dropout before continuous detached weights needs a declaration.
- **Test:** `tests/pytorch/test_loss_weights.py`.
