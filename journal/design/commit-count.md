# A synced commit count beside the database

**Problem.** After a reboot, nothing showed that SQLite had dropped the tail of a damaged WAL
([control5-1](../bugs/storage/control5-1-damaged-wal-counts-as-complete.md)).

| Option | Result |
| --- | --- |
| Check the WAL's frames at start | Finds a flipped bit before the last transaction. A flip in the last one looks like a torn write, and a truncated WAL is valid. |
| Also compare with the unsynced count | A power loss leaves the count behind: a truncated WAL still took the saved version from 38 to 20. |
| Count every torn transaction as damage | One power loss could make two disks incomplete, and the cluster would wait for the operator. |
| Sync the count before each acknowledgment (chosen) | Every acknowledged commit is counted, and no torn one is. |

A directory of 0.2.0 has no count, so the third option applies to its first start.

If the count's sync fails, the write fails and stays invisible in memory. Otherwise a repeated request would
find the entry and be acknowledged without a count.

**Cost.** A second sync for each commit: medians of 1.4, 1.4 and 2.7 ms in place of 0.8, 1.4 and 1.1 ms, in
alternating runs of 300 commits on a loaded machine.
