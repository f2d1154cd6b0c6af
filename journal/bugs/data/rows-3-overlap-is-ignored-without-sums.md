# 1.4: `data.overlap` was accepted and ignored without sums

- **Found by:** an independent test of tables.
- **How it showed:** With the default `data.duplicates`, adding 5 to 100 under `data.overlap = "add"` stored
  5.
- **Cause:** Only the plan for sums read the key.
- **Fix:** `prepare` refuses `--identical-files`, and every rule but `replace`, which is what such an append
  does. A rule that release 0.4.0 remembered refuses
  a changed value.
- **Test:** `tests/data/test_overlap.py`: `test_rule_for_sums_is_refused_without_sums`.
- **Cost:** None measured.
