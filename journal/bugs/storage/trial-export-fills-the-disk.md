# The trial export of a PyTorch job filled the coordinators' disks

- **Found by:** an independent test of operations at scale.
- **How it showed:** with 260 MB free, all three coordinators wrote a model of 160 MB to `tmp/`, and the leader's term ended.
- **Cause:** a compaction finds the inputs of an export by running one. For PyTorch that wrote the whole model, outside the
  admission of writes, just when space was short.
- **Fix:** the trial export of a PyTorch job encodes its files, but writes none.
- **Test:** `test_trial_export_reads_the_inputs_of_an_export_and_writes_no_file` in `tests/pytorch/test_task_process.py`.
- **Cost:** none.
