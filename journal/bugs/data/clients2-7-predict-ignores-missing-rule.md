# clients2-7: `predict` read a prepared dataset without the model's `data.missing`

- **Found by:** independent test of the clients.
- **How it showed:** A forecast volume of 28,627 for a demand of 10,800.
- **Cause:** Only a table inherited the model's rules.
- **Fix:** No stored block depends on `data.missing`, so a dataset is read with the model's unless the key is set.
  Its columns and duplicates were settled when it was prepared.
- **Test:** `tests/data/test_append_conventions.py`:
  `test_predict_reads_a_dataset_with_the_missing_rule_of_the_model`.
- **Cost:** None.
