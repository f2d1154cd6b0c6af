# F8: a table that omitted its zero days was forecast at 17 a day for a mean of 1

- **Found by:** independent test of the forecasts.
- **How it showed:** The gate passed, because the holdout lacked the same days.
- **Cause:** `data.missing` defaulted to `"mask"`, so the model saw only days with a shipment.
- **Fix:** Without `data.missing`, a table with many gaps and no target of 0 exits 2.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_omitted_zeros.py`.
