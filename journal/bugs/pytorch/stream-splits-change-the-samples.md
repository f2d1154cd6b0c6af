# The splits of a stream have other samples than the stream

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** `stream.skip(400)` over four files trained on 300 of the 400 rows of `stream.take(400)`. Files of
  3,800 and 200 rows got equal weight, so a model learned a mean of 60 for 96. Both jobs exited 0.
- **Cause:** each shard read `dataset.shard(k, index)`. `datasets` splits by file and moves the split below `skip`, and
  every split gave the same number of samples in each step.
- **Fix:** a new job never calls `shard`. Its shards take turns in the one stream, so its batches are those of a
  `DataLoader`. Stored jobs keep their splits (`JobRules.splits_streams`).
- **Rejected:** using the splits if a scan shows them to be equal and complete. A large stream cannot be scanned, and
  the samples would depend on the speed of the submitting machine.
- **Test:** `test_stream_of_uneven_files_gives_the_batches_of_a_data_loader` in `tests/pytorch/test_large_datasets.py`.
- **Cost:** each shard iterates over the whole batch's samples, so its reads grow by the number of shards.
  `ParquetDataset` has no such cost.
