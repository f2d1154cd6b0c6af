# A seasonal monthly lane was forecast as 0 for its next season

- **Found by:** an independent test of the [limit of 3.5 months](monthly-rise-or-reopening-is-missed.md).
- **How it showed:** Of 100 lanes that ship in the same four months of each year, with varying yearly volumes, 17 got 0 for all 12 months,
  with the flag `ok`. Their WAPE was 0.708, against 0.603 in 0.4.0.
- **Cause:** A season of 2.5 times more or less than the last one is a change of level. The search then continues without phases, and took
  the season's end for a second change. The limit of 4.25 had the same error for seasons of five or six months.
- **Fix:** A monthly drop is no change if the year before has the same one: to the same level, or by the same factor, within 1.5 times.
  No lane of that table gets 0, and the WAPE is 0.606.
- **Test:** `tests/data/test_lasting_levels.py::test_off_season_after_an_unusual_year_is_no_stop`.
- **Cost:** A real change is missed if the last one found is such a drop. The step error of the pattern `shifted_season` rose from 0.0533 to 0.0535.

The cells count the contexts, of 6,000 with every origin and an off-season of zeros, whose mask leaves under a quarter of the lowest year's season:

| Months in the season | Limit of 4.25 | Limit of 3.5 | With the fix |
| --- | --- | --- | --- |
| 3 | 93 | 93 | 0 |
| 4 | 98 | 482 | 0 |
| 5 | 310 | 395 | 0 |
| 6 | 199 | 304 | 0 |
| 8 | 0 | 98 | 0 |

With unchanged weights, the 24 monthly tables of seeds 2000 to 2071 keep their 85 gross errors. With new training and
[the undone rule](peak-that-builds-up-is-continued.md), seeds 3000 to 3071 have 109 for 112, of which 5 for 6 are settled.

A lane whose only demand was four months of last year still gets 0. It has the rows of a launch and a discontinuation, which the manual says
a forecast follows.

## What failed

- **Keeping the change before the drop** gave an off-season over half of the season's level in up to 113 of those contexts, against 0.
- **A tolerance of 2.5 times** missed more real shifts of the pattern `shifted_season`.
