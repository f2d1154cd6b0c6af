# A new lane's whole first month was replaced by 30 times one shipment

- **Found by:** an independent test of the forecaster.
- **How it showed:** A lane shipped 100 each Tuesday of November, and on 1 December, the table's last day. It got 2,915 a month; 0.4.0 gives 402.
- **Cause:** The [estimate for a partial first period](first-period-of-launch-is-partial.md) took one shipment for a daily rate, and used that
  estimate as the evidence that the first period was partial.
- **Fix:** The evidence is the known sum, which must exceed twice the first period. The estimate is at most twice that sum.
- **Test:** `tests/data/test_calendar_cycles.py::test_shipment_early_in_a_month_does_not_replace_a_whole_first_month` and the test after it.
- **Cost:** A daily lane with a partial first period reaches its level later in the second one.
