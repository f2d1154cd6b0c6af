# A7: a partition column lost to its alias

- **Found by:** independent test of tables.
- **How it showed:** With `unique_id=` directories and an `item_id` column, the articles became the series.
- **Cause:** The check for a stored column also matched aliases.
- **Fix:** Only the same name hides a partition. `y=2025` still yields to a `target` column.
  A `ds=` directory beside a `timestamp` column is an error until `data.time_column` selects one (final-1).
- **Test:** `tests/data/test_table_sources.py`: `test_partition_column_precedes_its_alias`.
- **Cost:** None measured.
