# clients-18: series that stay open were forecast near zero in a large table

**Found by:** independent test of the clients.

**How it showed:** A holiday closed 360 of 400 lanes. The other 40 were forecast at 1.7 for 85.

**Cause:** All series of a large table shared a factor. One near zero hid those days from the network, and
multiplied its forecast.

**Fix:** The categories of a static column get their own values, and a window whose context refutes a small
factor drops it. If the context has no such day, a forecast looks for one in the last 8 contexts
(`tasks/forecaster/closures.py`). A series without any gets the shared factor. Leaving closures to
the network was tried first, and gave 18 to 21 after 200 steps. Also, a covariate that is absent on the zeros
of `data.missing = "zero"` gets no term, because the fit read the target from that absence.

**Test:** `data/test_covariate_effects.py::test_large_table_forecasts_series_that_stay_open_while_most_close`
and `test_covariate_that_is_absent_wherever_the_target_is_zero_gets_no_effect`.

**Cost:** One more fit for each static column when a job is created. Before a closure, `predict` reads 8 contexts
of each series whose context has none.
