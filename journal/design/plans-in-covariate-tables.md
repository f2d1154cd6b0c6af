# Plans belong in covariate tables

## Problem

With `data.duplicates = "sum"`, a cell has one sum and one count of each covariate. Until 0.4.1 it held both actual rows, which accumulate, and
planned rows, which are revised. A mean cannot be revised in part, so side records reconstructed the rows. Of 2,600 sequences of appends,
[133 were silently wrong and 420 refused](planned-rows-comparison.md), ten lines of the README described such bugs, and each repair had caused more.

## Decision

`prepare` and `night` store no value of a row without a target. A covariate table is read whole for each job, so it has no merge state.
`train`, `submit` and `predict` on a table still read planned rows: nothing is appended to their copy, and earlier jobs resume on it.

| Way out of the refusal | Result |
| --- | --- |
| Drop planned rows whenever a covariate table has the column | Rejected. A user with a calendar and a plan for one column would lose the plan with status 0. |
| A command that splits a table | Rejected. Every nightly export would need it, and an edited file of a growing directory is added a second time under `add`. |
| Only a key that skips the rows | Not enough: the plan would need a second key, and is lost if only the first is set. |
| List the same file in `data.covariate_paths` | Chosen. One key, and no row is lost. Files are matched by their bytes: URLs that differ in their query have one stored path, and `night` moves the tables of `incoming/`. |
| `data.empty_targets = "skip"` | Added for rows that are no plan. Without it, one shipment of unknown weight would put a whole history into memory as a covariate table. |

The first idea was to drop the rows where they are parsed. But the record of a summed file covers its first id and time, and that of 0.3.0
a checksum of all its rows, so known files would have been added again. The writer clears their values instead.

Files that an append skips are not checked, so the old exports of a growing directory need no edit.

## Plans that earlier releases stored

The first design left them in place, below the covariate tables. That is silently wrong twice. A day that the new plan table omits would get the
old plan's mean and not the default. And the next target of the current week would be added to a mean that already counts its planned row.

So they stay readable until the first append, which removes them in its commit and sets `Pointer.omits_plans`. It exits 2 if no covariate table has
a planned column, or if it does not replace a sum whose mean may include planned rows. The records of 0.4.1 could separate that mean, but
0.4.0 has none, and one `--replace` serves both. Planned values of elapsed periods are final, and stay.
