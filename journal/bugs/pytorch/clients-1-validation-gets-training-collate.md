# clients-1: a validation loader got the training loader's collate function

- **Found by:** independent test of the clients.
- **How it showed:** with mixup in that function, `validation_loss` was 0.976 for 0.267.
- **Cause:** a loader's default collate function did not count as its own.
- **Fix:** only `Training.collate_fn` applies to a validation loader.
- **Test:** `test_validation_loader_does_not_get_the_collate_function_of_the_training_loader` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** None measured.
