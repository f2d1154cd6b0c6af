# Beside a history with shifted dates, a calendar closed the wrong week, or no quarter

- **Found by:** an independent test of the forecaster.
- **How it showed:** three years of Fridays had one Thursday. A calendar closed the week of a Monday, and the Friday before it got 0 for
  500. Without that Thursday, the job exited 2. The last business days of quarters joined `2026Q3` to no quarter. 0.4.0 has it too.
- **Cause:** the refusal of a date between two times of the history was skipped for any frequency with shifts. But its periods start at
  the earliest weekday or month that has a row, here Thursday to Wednesday.
- **Fix:** unless those periods are calendar weeks, quarters or years, a date after the last weekday or month that has a row is refused,
  as without shifts. The history's dates may be the starts or the ends of their periods, which only `data.frequency` settles.
- **Test:** `test_date_between_shifted_weekly_rows_needs_a_frequency` and `test_start_of_a_quarter_is_refused_for_its_last_business_days`
  in `tests/data/test_covariate_tables.py`.
- **Cost:** such jobs and forecasts exit 2 until `data.frequency` is set, also if their join happened to be right.
  A further test found that the changelog's step omitted preparing the dataset again, which it now names.
