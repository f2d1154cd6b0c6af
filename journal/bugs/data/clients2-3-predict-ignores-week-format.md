# clients2-3: `predict` misdated the training table by a week

- **Found by:** independent test of the clients.
- **How it showed:** With `data.time_format = "%Y-W%W"`, the forecast began in the last observed week.
- **Cause:** `predict` used the trained format only for an unreadable table, and read the labels as ISO weeks.
- **Fix:** It tries the trained format first.
- **Test:** `tests/data/test_append_conventions.py`: `test_predict_reads_the_training_table_with_its_week_format`.
- **Cost:** An unreadable table is read once more.
