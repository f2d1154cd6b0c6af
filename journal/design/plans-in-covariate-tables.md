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

## Result

The generator of the earlier comparison was not kept, so `benchmarks/planned_sequences.py` rebuilds it from its description, and the counts are
not those of the same sequences. It draws only deliveries that the documented overlap rules accept. Release 0.4.0 began 744 of the 2,600, each followed by the
upgrade step. An oracle that uses no code of gradcode checks every sum and every covariate after each of the seven deliveries.

| The plan is in | Right | Wrong | Refused, with the dataset unchanged |
| --- | --- | --- | --- |
| A covariate table of its own | 2,600 | 0 | 0 |
| The exports, which `data.covariate_paths` lists too | 2,600 | 0 | 0 |
| The exports, without a declaration | 0 | 0 | 2,600 |

The first two rows preceded the last change below, after which seeds 0 to 999 of the first were repeated with the same result.

| Without this change | Result |
| --- | --- |
| The removal of a stored plan | 95 of 100 sequences that began with one were wrong, with a plan table. |
| Adding a new day beside a corrected file | 4 of the first 30 sequences were refused. |
| Requiring a covariate table for a plan within the current period | `--replace` removed the plan of 25 undeclared sequences, all of monthly sums, with only a warning. |

After the upgrade step and one more append, the weekly dataset of `tests/compatibility/0.4.1.tar.xz` gives the bytes of the forecast that
the same append of 0.4.1 gives, if all three exports are listed.

The change removed 971 lines of source and added about 380, including the two other fixes. The split of `ingest/prepare.py` into seven
modules added 207, mostly imports and signatures.

## What the oracle does not show

It models the documented join, which has two approximations. `docs/covariates.md` states both.

- If the tables list only some of a period's elapsed days, the others get the mean of all its stored rows. With only the last export listed, the
  forecast above differed by up to 0.3% in its first rows.
- If several listed files have shipments of one series and day, it gets the last file's. Within one file it gets [their mean](../bugs/data/listed-export-keeps-the-last-shipment.md).

## Tests

The tests of the merging are deleted: most of `test_planned_rows.py` and `test_night_plans.py`, and eleven in other files. Those two files now test the
refusal, both ways out and the upgrade. `test_first_night_skips_an_unchanged_url_whose_path_had_a_query` now expects status 2 for a dataset of 0.4.0.
