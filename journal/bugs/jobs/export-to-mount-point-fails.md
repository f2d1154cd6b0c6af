# `export` to an empty mount point exited 1

- **Found by:** an independent test of the operator's tools.
- **How it showed:** with a container's volume at `MODEL`, `export` did all its work and failed with `Device or
  resource busy`.
- **Cause:** an export is built beside its directory and exchanged with it. A mount point cannot be renamed, nor a
  directory whose parent is read-only.
- **Fix:** there the export is built in a subdirectory, under a lock. The old files are deleted, the description
  first; the new ones move in, the provenance first and the description last. `lost+found` does not count as content.
- **Test:** the two tests of a mount point in `tests/cli/test_user_files.py`.
- **Cost:** In such a directory, an interruption during the moves leaves neither model until the command is repeated.
  A bind mount from the parent's own file system shows only when the exchange fails, so its export is written twice.
