# Covariate effects that the fit misses or distorts (open)

All cases are daily Poisson lanes with a known mean, 50,000 parameters and 200 steps of 256 samples. The gate passed
each model, because its baselines lack the effect too. `tests/data/test_effect_limits.py` has expected failures for the first four.

| Table | Forecast | Release 0.4.1 | Cause |
| --- | --- | --- | --- |
| 200 days whose three holidays, at 0.1, all lie in the holdout | The next holiday's total is 10 times too high. | The same. | The fit does not read the holdout. |
| One series with two adjacent holidays, at 0.1 | 80 for a true 8. | Right. | A term's evidence must not come from one series on one occasion. |
| 1,500 lanes, of which three outside the sample have promotions | 34 for a true 81. | 27. | The sample is chosen by volume, so the column is constant in it. |
| One flag for three holidays a year at 0.05 and four at 0.95 | 860 for a true 44 on the busiest lane; the day's total is 13 times too high. | 8 times. | One offset of -8 for all lanes wins over the factor. Probably `_compute_gain` favors a term without effect, since most blocks have a weak holiday. |
| Each lane has its own price level, and an elasticity of -2 | The error is 3 to 8%, with false terms for the previous and the next day. | 5 to 10%. | Probably 8 shared knots cannot follow all price levels. |

Give strong and weak holidays a column each, and give a price relative to the series' usual one.
