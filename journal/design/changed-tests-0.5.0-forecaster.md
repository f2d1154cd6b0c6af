# Changed tests of 0.5.0: the forecaster and the gate

A reviewer who did not write the changes compared these tests with those of 375c741.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_gate_fails_a_model_that_beats_seasonal_naive_but_ignores_the_covariate` | It replaces all the task's forecasts, and not only those of the holdout. | As strict. |
| `test_past_column_has_a_shared_effect_only_if_it_persists` | A column with a correlation of 0.6 now gets no term, and one with 0.98 gets a shared one. | As strict, for the new rule. |
| `test_sparse_covariate_has_an_effect_beside_an_additive_one` | It no longer requires offsets. | The limit on the error is the same, but the test may miss the code for offsets. |
| `test_large_table_keeps_its_usual_peaks_and_ignores_a_higher_one` | It checks the filtered context instead of the centers. | As strict for the filter. It does not show that the peaks are forecast. |
| Two checks of `format_version` | 7, and at least 6. | As strict for the forecasts. |
