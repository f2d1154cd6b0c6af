# 8.2: one row made the last day of a period complete

- **Found by:** the manual, which admitted it.
- **How it showed:** An export at 02:00 on Sunday gave a whole week, also for hourly rows. An export of two
  zones at midnight in Berlin gave New York a day of 18 hours.
- **Cause:** The summary of timestamps is rounded to days for weekly sums, and to hours for daily ones, and
  the rule used only the latest clock time of all zones.
- **Fix:** The pointer stores, for each UTC offset, the exact last time and the latest time of day of each
  weekday. A last day that ends earlier is incomplete. Requiring `data.last_complete` for all rows with a time
  of day would drop the last week of regular opening hours. The first period keeps its rule, since a stricter
  one would change nearly every dataset of shipments. A job of an earlier release reads its table by the old
  rule.
- **Test:** `tests/data/test_forecast_periods.py`: `test_period_is_left_out_if_its_last_day_ends_early`.
  `tests/data/test_time_zones.py`: `test_day_that_a_western_zone_has_not_finished_is_left_out`.
- **Cost:** Shipment rows without `data.last_complete` lose their last period until the next append.
