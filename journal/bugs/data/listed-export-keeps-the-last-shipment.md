# A listed export gave a day the covariate of its last shipment

- **Found by:** a review of the way out that the refusal of planned rows names.
- **How it showed:** after an export was listed in `data.covariate_paths`, a day with shipments at prices 0, 3 and 0 had 0 instead of 1, with exit
  status 0. Another order of the rows gave 3.
- **Cause:** a covariate table uses the last row of a series and time, and it replaces the dataset's mean.
- **Fix:** with sums, if all files of a table have the id and the target, the shipments of one file, series and time get their mean first.
  A refusal would have stopped a night at the first day with two prices.
- **Test:** `tests/data/test_planned_rows.py`.
