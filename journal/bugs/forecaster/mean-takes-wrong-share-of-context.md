# The mean took too much or too little from the context

- **Found by:** independent tests of the data, and `benchmarks/known_mean.py --patterns`.
- **How it showed:** One old return gave a depot 47 for 400. Discontinued lanes kept up to 44 of 60. An hourly Saturday
  got a weekday's mean. A PyTorch model's shutdown kept 4/7 of the volume of a lane with fixed weekdays.
- **Cause:** A quantile of -0.1 made a sparse series signed. Any median of 0 counted as the skew of a sparse series,
  also after a stop, on a weekend, or for a schedule. The profile had only the 24 hours.
- **Fix:** The context gives a series its volume only as far as it has zeros by chance, whatever its sign, and not after
  an improbable run of zeros. Its profile is the week. This applies to stored exports too.
- **Test:** `tests/data/test_calendar_cycles.py`: the tests of `estimate_mean`.
- **Cost:** Open: a PyTorch model has no covariate effects, so the mean of its sparse series ignores an event; see
  `test_mean_of_a_sparse_series_without_effects_follows_a_forecast_of_a_shutdown`.
