# A compacted job of an earlier release could not resume on a table that is now refused

- **Found by:** an independent test of the operator's tools.
- **How it showed:** after two later jobs, `submit --resume` of a job of 0.3.0 exited 1 with a `FileNotFoundError` in
  a temporary directory. This release reads tables differently from 0.4.0 too, so `has_current_table_reader` is false
  for revision 5.
- **Cause:** retention deleted the job's blocks, since a resume reads the table again. If today's reader refuses the
  table, the resume needs those blocks.
- **Fix:** a compacted job without the current reader keeps the blocks of its table. If its own release has deleted
  them and the table no longer gives them, the resume exits 2 and names the way out: `prepare` with that release, and
  `--data DATASET`. Keeping every earlier reader would be the only way to avoid that step.
- **Test:** `tests/compatibility/test_compacted_jobs.py`.
- **Cost:** The jobs that still had their inputs at the upgrade keep them until `jobs --delete`.
