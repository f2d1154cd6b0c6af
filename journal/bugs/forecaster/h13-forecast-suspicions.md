# H13: suspicions about the gate and the forecasts (open in part)

**Found by:** reading the code.

**Deleting `provenance.json` drops the comparison with the previous model:** Reproduced and fixed
(`data/test_quality_gate.py::test_previous_model_is_scored_on_the_same_windows_unless_it_trained_on_them`).

**The gate rejects some good models:** True, and more often since [G2](g2-gate-ships-worse-model.md).
Their validation does not tell them from bad ones.

**Static columns keep 32 values, and numeric codes are quantities:** As `docs/data.md` says. Not changed.

**A warm start has trained on the holdout:** True. [quality-gate.md](../../design/quality-gate.md#warm-starts) measured a
bias of 2 to 3%. No fix is possible while each night trains on its newest horizon, as the manual promises: all
rows but the last night's have then been training targets of the warm start.

**`previous_model_wape` uses random rows for new series:** Reproduced and fixed: from revision 4 they start at
zero, as in `predict`
(`data/test_previous_model.py::test_previous_model_wape_does_not_depend_on_the_seed_of_the_new_job`).

The two open parts are rates over many public tables. An expected failure shows the cause of each:
`data/test_covariate_effects.py::test_gate_passes_a_model_that_beats_seasonal_naive_after_the_holdout` and
`data/test_previous_model.py::test_warm_start_has_not_trained_on_the_holdout`.
