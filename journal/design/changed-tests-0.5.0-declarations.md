# Changed tests of 0.5.0: losses, hooks and plans

A reviewer who did not write the changes compared these tests with those of 375c741.

| Tests | Change | Verdict |
| --- | --- | --- |
| `test_loss_weights.py`, `test_sample_ranks.py`, `test_padded_lengths.py`, `test_batch_gradient.py` | Cases that relate samples now expect a refusal, and then train with a declaration. | Stricter: those gradients were not the batch's. Declared weights from NumPy or `vmap` are compared with plain PyTorch. |
| The same | The kind `batch_statistics` left the grids. | As strict. That model is refused under any loss, which one case tests. |
| `test_sample_ranks.py` | Noise after a sort is refused, and left the test of `torch.func` transforms. | Weaker: 0.4.1 trained these valid means. The changelog has the upgrade step. |
| `test_trial_acceptance.py` | The expected failure of padded chunks moved to `test_loss_weights.py`. | It is still refused, and exact with `count_targets`. |
| `test_gradient_hooks.py` | A clip of a sample's activation needs a declaration, and has the shard's gradient. | As strict, for the new rule. Revision 6 keeps a test. |
| `test_lightning_hooks.py`, `test_lightning.py` | The tests of the source analysis are deleted. | Stricter: every uncalled override is refused, and the list of hooks comes from Lightning's source. |
| `test_planned_rows.py`, `test_night_plans.py`, and the plans in `test_night_tables.py`, `test_covariate_joins.py`, `test_covariate_tables.py` and `test_overlap.py` | The tests of merged plans are deleted. | Their inputs now exit 2, which is tested with both ways out. The oracle expected a day's last shipment, which hid [a bug](../bugs/data/listed-export-keeps-the-last-shipment.md); it now expects their mean. |
| `test_first_night_skips_an_unchanged_url_whose_path_had_a_query` | A dataset of 0.4.0 expects exit status 2 instead of 0. | Weaker for that one upgrade, and the dataset is unchanged. Its records cannot tell this case from a URL that has returned to earlier bytes, which was skipped silently. |
| `test_stored_state.py` | The append to archived sums lists its table in `data.covariate_paths`. | As strict: that is the upgrade step, and the targets are still compared. |
