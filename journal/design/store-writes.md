# Writes to a dataset's store

## A store that ignores conditions

A commit is a compare-and-swap of `dataset.json`. A client or a server that drops the condition turns it
into a blind write ([E4](../bugs/data/e4-dropped-commit-condition.md)).

| Option | Result |
| --- | --- |
| Raise the dependency floor only | Misses servers that ignore the header, and a separately installed s3fs. |
| Probe with the pointer itself | If the condition is ignored, the probe overwrites a concurrent commit. |
| Use marker files when the probe fails | A client that uses markers does not exclude one that uses conditions. |
| Probe a separate file, and refuse | Chosen. Two requests. `--single-writer` keeps such a store usable, and the pointer stores it, so scripts need no change. |

## A prune and the jobs of 0.2.0

Those jobs have no export archive, and a dataset has no record of its jobs.

| Option | Result |
| --- | --- |
| Retain the series ids of old states | Too little: an export of revision 2 or 3 fits a blend on the validation windows, and version 0 needs its first batch. |
| Retain only if the pointer is one of 0.2.0 | A `prepare` of 0.3.0 without `--append` erases that evidence. |
| Fail the prune | A nightly `--append --prune` stops, or the dataset grows without bound. |
| Retain the blobs that exist at the first prune after the upgrade | Chosen. 32 bytes for each blob, and later states are pruned as before. `--prune-all` releases them. |
