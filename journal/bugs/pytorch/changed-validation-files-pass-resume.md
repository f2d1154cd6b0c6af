# Changed validation files pass a resume (open)

- **Found by:** an independent test of PyTorch jobs.
- **How it shows:** a validation `ParquetDataset` got a new file. The resume exited 0, and `export --best` compared losses of different rows.
- **Cause:** the manifest identifies only the files of the training dataset.
- **Fix:** none tried. The manifest would also need the validation files' footers and versions.
- **Test:** the expected failure `test_new_validation_file_stops_a_resume` in `tests/pytorch/test_large_datasets.py`.
