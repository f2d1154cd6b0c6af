# Y16: one absent target failed a job with a percentage loss

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** "the gradient is not finite".
- **Cause:** `mask_loss` replaced NaN by 0 and masked only the loss, so the gradient was 0 / 0.
- **Fix:** if a masked loss is not finite, it is computed again with a present target in those
  positions. Other batches keep their bits.
- **Test:** `test_absent_target_has_a_zero_gradient_under_a_percentage_loss` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** None measured.
