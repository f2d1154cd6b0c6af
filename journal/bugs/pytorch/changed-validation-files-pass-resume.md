# Changed validation files passed a resume

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** a validation `ParquetDataset` got a new file. The resume exited 0, and `export --best` compared losses of different rows.
- **Cause:** the manifest identified only the training dataset.
- **Fix:** it also has the footers, the versions and the scan of the validation files. A resume and each validation compare them. A
  resume also compares the samples of a map-style validation set, unless two calls of the factory give different ones.
- **Test:** the three tests of a changed validation set in `tests/pytorch/test_large_datasets.py`.
- **Cost:** a submission and a resume read the validation set once, for up to 60 s at the submission. Jobs of 0.4.0 have no such record.
- **Corrections:** an independent test found that samples of unequal sizes and streams had no digest. The scan now reads the batches of a
  validation. It also precedes the trial's read, which advanced a dataset's own generator and so made an unchanged resume exit 2.
  That at first scanned the first model, which reads the job's own directory. A resume reads the shipped copy, whose listing can have
  another order, so an unchanged resume exited 2. The scan now reads the second model, before its trial.
  That exhausted a stream that wraps an iterator, so the trial's read raised `StopIteration`. The scan and the trial now share the
  first batch (`test_validation_stream_may_wrap_an_iterator`).
