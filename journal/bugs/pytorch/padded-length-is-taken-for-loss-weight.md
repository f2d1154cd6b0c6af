# A model that divides by its padded length is refused (open)

- **Found by:** an independent test of the longer search for loss weights.
- **How it showed:** a model on padded sequences returns `softplus(scores.sum(1) / scores.shape[1])`, and the loss is `nn.MSELoss()`.
  `train` exits 2: "the gradients of a trial batch's shards do not add up", with advice about RMSE, Dice and sums that does not apply.
  The same function written as `scores.mean(1)` trains. In the trial alone, a factor such as `torch.linspace(0.1, 1, length)` before
  the mean is refused too, and so is a division by the length as the model's last operation; 0.4.0 accepts both.
- **Cause:** `read_loss_weights` does not know where the loss ends and the model begins. It takes the padded length, which differs
  between a shard and its batch, for a loss weight that the batch normalizes. 1858614 added `Softplus`, `Relu`, `Cat` and others to
  `TRAVERSED_KINDS`, so the search now also passes a model's last activation.
- **Proposed fix:** end the search at the autograd nodes of the model's outputs if the loss is a separate function. Otherwise skip an
  operand that equals a padded dimension of the node's input. The workaround is `mean(1)`, or a division by each sample's own length.
- **Kept:** the search that causes it stops a silently wrong gradient, which is worse. No fix was attempted.
- **Expected failure:** `pytorch/test_padded_lengths.py`.
