# 3.2: `prepare` did not say whether its table caused an error

- **Found by:** independent tests of nights and of forecasts.
- **How it showed:** An empty 202 for the pointer, an absent calendar or a mistyped key exited 2, and `night`
  rejected a valid table.
- **Cause:** Every bad input had one exit status, and an empty response was decoded as a malformed pointer.
- **Fix:** A malformed remote pointer is a failure of the store. An append raises `TableError` only after its
  settings, its dataset and its covariate tables have passed, and only if the dataset's own formats do not
  read the table either. With the internal option `--report-table-errors` that exits 4.
- **Test:** `tests/data/test_table_errors.py`, `tests/data/test_replaced_responses.py`.
- **Cost:** A failed append with a format key scans its table twice.
