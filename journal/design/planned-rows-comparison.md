# Keeping the records of planned rows

## Problem

Commit 453e415 gave the later periods of a dataset with sums records of their planned rows. Three independent tests in a row then found
regressions of it or of its repairs. The choice was to keep it or to return to 4197722.

## Method

A model that wrote none of the code generated 2,600 seeded sequences of 7 deliveries, of which 0.4.0 began 743. They have full exports,
windows and growing directories, each overlap rule, cancellations and idle series. It compared each version's dataset with its own model of
the final rows. They have three series and one future column, so none reaches the limit of the records.

| Version | Right | A wrong covariate with status 0 | Refused | Right there, and wrong or refused in da87e25 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 1,327 | 1,203 | 70 | 0 wrong, 2 refused |
| 4197722 | 1,612 | 149 | 839 | 0 wrong, 2 refused |
| da87e25 | 2,047 | 133 | 420 | |

No version stored a wrong target. Some refusals follow the documented rules.

## Decision

The records stay. Against them: 79 sequences that 4197722 refuses are now wrong, as 77 of them are in 0.4.0. Of the 133 wrong ones, 130 have
a plan that keeps its elapsed days ([bug](../bugs/data/extended-plan-overwrites-actual-values.md)). They were not all traced to a known bug.
A covariate table keeps each row, and needs no such records.

Release 0.5.0 [deleted them](plans-in-covariate-tables.md).
