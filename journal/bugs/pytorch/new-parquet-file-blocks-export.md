# A new file in the directory of a ParquetDataset blocks every export

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** after the next day's file arrived, `export` and `export --best` of a finished job failed.
- **Cause:** each load of the task compared the files with the manifest, although an export needs no training row.
- **Fix:** the read of a training batch compares them, as it does the number of samples. A node's load reads one.
- **Test:** `test_new_file_stops_training_but_not_the_export` in `tests/pytorch/test_large_datasets.py`.
- **Cost:** none.
- **Second fix:** an independent test showed that a new file with another column type still blocked the export, as did a partial file or
  a removed directory. A job's model process now keeps such an error until it loads a batch
  (`test_unusable_files_stop_training_but_not_the_export`).
  At first it always did, so a factory that catches the error took another branch than in the trial. Now it does only after a call
  of the factory has raised (`test_factory_may_catch_the_error_of_an_absent_file`).
