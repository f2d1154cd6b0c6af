# `submit --wait` could print a traceback at its exit

- **Found by:** an independent record of clients' calls.
- **How it showed:** in about 1 of 7 PyTorch jobs with a deadline that ended before version 1. The status and the results were right. 0.4.0 has it too.
- **Cause:** the exit killed the model's process and closed its memory file. The thread that preloads the model took that for a crash, and
  started another process with the closed descriptor.
- **Fix:** the exit marks the task as closed before it kills the process, and leaves the descriptor to the kernel.
- **Test:** `test_no_model_process_starts_during_the_exit_of_its_parent` in `tests/pytorch/test_task_process.py`.
- **Cost:** none.
