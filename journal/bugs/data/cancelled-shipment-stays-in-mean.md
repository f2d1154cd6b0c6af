# A cancelled shipment's covariate stayed in its week's mean

- **Found by:** an independent test of the fix of withdrawn-plan-stays-in-replaced-week.md.
- **How it showed:** under `replace_periods`, a week whose only shipment was cancelled kept a promotion mean of 1/7. One `prepare` gave 0.
- **Cause:** only a new target reset a cell's record, although the sum was cleared.
- **Fix:** a record keeps the values of its rows with a target only while the cell keeps its sum.
- **Test:** `tests/data/test_planned_rows.py::test_cleared_sum_loses_the_values_of_its_cancelled_shipments`.
- **Cost:** none known. As in release 0.4.0, a cell for which the table has no value keeps its mean.
