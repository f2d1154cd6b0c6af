# With a remote store, the export came after the deadline

- **How it showed:** with 100,000 series behind a store that answers after 0.1 s, and no block cache.
- **Cause:** the time that is reserved for the export ignores the validation's reads, and the validation makes several passes over the same blobs.
- **Fix:** no reserve can be right for an unknown store, so the reads have left the critical path. While the job trains, `train` and `submit --wait` validate the
  initial weights in a thread, and keep up to 1 GiB of what that reads. The export then reads nothing from the store. This costs one more validation.
- **Its own bug:** while the store hung, the command did not exit after Ctrl-C; it was still alive 20 s later. The thread is a daemon, but the interpreter's
  exit joins the thread pools in which the dataset's reader waits. Those reads now fail when the wait for the job ends, however it ends.
- **Test:** `cli/test_export_reads.py`.
