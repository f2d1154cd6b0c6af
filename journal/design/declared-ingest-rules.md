# Declared rules for overlapping files, HTTP tables, edge periods and omitted zeros

## Overlapping files

**Problem.** Under `data.duplicates = "sum"`, 0.3.0 decided from values whether appended rows were copies:
hashes of prefixes and time ranges, samples of targets, and the stored sums. It still added a partial copy
twice (A2) and refused standing orders (clients4-5). A second equal shipment and a copy give the same file,
so no comparison can succeed.

| Option | Result |
| --- | --- |
| A hash for every row | Shows that a row is equal, not that it is a copy. 8 bytes a row. |
| A declaration for every row within a series' first and last time | Refuses a day that arrives late, although adding and replacing agree for it. |
| A declaration for every row whose period has a sum | Refuses each daily append to weekly sums. |
| **A declaration if the table's times intersect the dataset's, and a row's series and period have a sum** | Chosen. The writer already has both cells, so the check reads nothing more. |

The pointer stores the exact time of the last target, because the time summary is rounded to hours or days,
and consecutive exports are cut at any minute.

- **Two replacing rules.** `replace` cannot remove a cancelled shipment that was the only row of its sum.
  `replace_periods` can, but would erase the other depots of a per-depot file. It writes 0 in place of
  deleting, so a series keeps its extent and no series vanishes; the digest then differs from one `prepare`.
- **A remembered rule meets files that it was not meant for.** Tuesday's file would replace the week's sum,
  and lose Monday. So a table that does not intersect the stored times is always added, and one that spans
  a part of a stored period is refused.
- **Skipping and replacing conflict.** If `north.csv` is unchanged and `south.csv` is new, replacing their
  shared sums drops north, and reading both doubles two sliding windows. That is refused too.
- **Identity is the digest of the bytes,** with the first id and the range of times, which a partition
  directory may supply. Two identical files in one table may be a copy or two depots, and need an option.
- **Files without targets.** Skipping them loses a plan that is cancelled and then restored. Always applying
  them, the first attempt, let an old plan in a growing directory overwrite a later file that was skipped.
  They are skipped only beside other skipped files, and each path keeps its latest record.
- **Records of 0.2.0 and 0.3.0** have a sum of row hashes and no digest. Ignoring them would refuse a growing
  directory, and `add` would then double its history. That sum is still computed, for a file that has the
  row count of such a record.
- **Format 1** stored neither files nor the times within a period, so its sums accept no append.

## HTTP tables

The crawler of HTML listings had 21 bugs, 11 of them from its own fixes: a query can be a signature, a sort
order, a page or a selector. A `.urls` file states the files. A body that ends with its connection was
requested twice and probed with a range request, which still missed a proxy that cuts at a fixed byte. It
is refused; aiohttp detects the truncation of every other body.

## Edge periods

**Problem.** 0.3.0 compared an edge period with earlier weeks, fortnights and months, and misjudged 665 of
25,796 generated ones (clients3-7). Random dates do not show whether another row is due.

| Option | Result |
| --- | --- |
| Require a row on the period's last date | Never counts the last week of Monday-to-Friday data. |
| Count a day that has any row | Counts the two hours of an export at 02:00 as a day. |
| **Count a period if the next step of the rows' exact calendar lies beyond it** | Chosen. It reuses the grid and the slots of calendar inference. |

Irregular rows have a fine grid, so the rule errs towards leaving a period out, which costs one period of
history and is reported. A date in `data.last_complete` would need a new job file each night, so the key also
takes the name of a period. A declaration only extends the covered range, so a remembered date is harmless.

## Omitted zeros

`data.missing` is now optional, because the Python API cannot otherwise tell a chosen `"mask"` from the
default. Manifests still store `"mask"`, which keeps their digests. A threshold on the whole table misses one
sparse lane among 30 dense ones, so one series suffices. The thresholds were chosen, not fitted. An append
is not checked, since that would reject a night's rows; the next job is.
