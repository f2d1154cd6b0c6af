# A model that divides by its padded length was refused

- **Found by:** an independent test of the longer search for loss weights.
- **How it showed:** a model on padded sequences returns `softplus(scores.sum(1) / scores.shape[1])`, and the loss is `nn.MSELoss()`.
  `train` exits 2: "the gradients of a trial batch's shards do not add up", with advice about RMSE, Dice and sums that does not apply.
  The same function written as `scores.mean(1)` trains. In the trial alone, a factor such as `torch.linspace(0.1, 1, length)` before
  the mean is refused too, and so is a division by the length as the model's last operation; 0.4.0 accepts both.
- **Cause:** `read_loss_weights` does not know where the loss ends and the model begins. It takes the padded length, which differs
  between a shard and its batch, for a loss weight that the batch normalizes. 1858614 added `Softplus`, `Relu`, `Cat` and others to
  `TRAVERSED_KINDS`, so the search now also passes a model's last activation.
- **Fix:** only the shards that are padded like their batch have their weights compared with it. In the other shards, the
  [replacement of statistics](rare-loss-terms-are-averaged-over-shards.md) finds normalized weights.
- **Rejected:** ending the search at the model's outputs, which a model that returns its loss does not have.
- **Test:** `tests/pytorch/test_padded_lengths.py`, and three cases in `tests/pytorch/test_loss_weights.py`.
- **Cost:** weights that NumPy normalizes are compared in fewer shards of a padded batch.
