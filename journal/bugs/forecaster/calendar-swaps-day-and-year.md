# A calendar with two-digit years had its day and year swapped

- **Found by:** an independent test of the data.
- **How it showed:** `25-Dec-26` became 2025-12-26 in a list that reached three years ahead.
- **Cause:** An order of the fields that puts a date 1,000 days ahead was dropped, which suits only a history.
- **Fix:** Covariate tables do not use that rule.
- **Test:** `tests/data/test_covariate_joins.py`: `test_calendar_with_two_digit_years_may_reach_years_ahead`.
- **Cost:** A short list such as `31/12/25` that only this rule settled is refused as ambiguous.
