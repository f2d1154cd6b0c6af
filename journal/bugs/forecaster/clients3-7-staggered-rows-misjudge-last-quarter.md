# clients3-7: rows on some days of each month gave a wrong last quarter

- **Found by:** independent test of the clients.
- **How it showed:** With rows on days 15 to 19 and one absent month, a quarter of two months was kept. With
  rows on days 1 to 20, a complete quarter was left out.
- **Cause:** The only references were the week and the longest recent gap, which an absent month doubles.
- **First fix (0.3.0, since removed):** If the dates avoid a part of the month more than chance would, `calendars/monthly_rows.py` compares the
  period with earlier months. Rows that recur after four weeks are also compared with that cycle.
- **Measured:** 43 generated calendars, cut at random and in 30% of the tables without one month, gave 25,796
  first and last periods. 3,727 were misjudged before, and 665 are now: 418 incomplete ones are kept, and 247
  complete ones left out. 63 of the 665 were right before, 33 of them on random days within days 1 to 20.
- **Left open in 0.3.0:** 380 of the 665 have random dates, which do not show whether another row is due. The others
  mostly lack a few dates of a rule such as the 1st and 3rd Monday, or the business days from the 15th to the 19th.
- **Cost in 0.3.0:** A table that was misjudged has another digest; an earlier job resumes on its own copy.
- **Fix:** An edge period counts only if the exact calendar of the rows, or a declared range, covers it.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_forecast_periods.py`: `test_quarter_that_lacks_one_irregular_date_is_left_out`.
