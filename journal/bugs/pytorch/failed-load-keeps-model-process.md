# Each failed load of a standby left a model process

- **Found by:** a test run during which the installed source changed.
- **How it showed:** two standby coordinators retried the load, and each had about ten idle model processes.
- **Cause:** a process ends with its task object, which the error's traceback kept until a garbage collection.
- **Fix:** a failed load closes its task.
- **Test:** `test_failed_load_ends_its_process` in `tests/pytorch/test_task_process.py`.
- **Cost:** none.
