# 1.11: a remembered `replace_periods` zeroed 19 of 20 series

- **Found by:** an independent test of forecasts.
- **How it showed:** After one append with that rule, a night's correction of one lane set the same days of
  all others to 0.
- **Cause:** The rule states that one table is complete, but the dataset applied it to every later table.
- **Fix:** A rule that only the dataset supplies exits 2 where it would clear a sum other than 0. A limit on
  the share of cleared sums would miss a correction of half the depots.
- **Test:** `tests/data/test_overlap.py`: `test_remembered_rule_clears_no_sum`.
- **Cost:** Sliding windows with cancellations need the rule in the job file or in each command.
