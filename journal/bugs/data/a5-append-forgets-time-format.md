# A5: an append forgot `data.time_format`

- **Found by:** independent test of tables.
- **How it showed:** `11.01.2025` overwrote 11 January in a dataset of `%m.%d.%Y`.
- **Cause:** The pointer stored only an inferred field order.
- **Fix:** It stores the format, which a later file's own values can overrule, and the encoding and
  `data.max_gap_days`. Day first is not presumed if month first continues the dataset, which protects datasets
  of 0.2.0.
- **Test:** `tests/data/test_append_conventions.py`: `test_append_inherits_the_time_format`,
  `test_dotted_date_is_ambiguous_if_month_first_continues_the_dataset`.
- **Cost:** Optional fields in `dataset.json`.
