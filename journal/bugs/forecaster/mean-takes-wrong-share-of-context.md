# The mean took too much or too little from the context

- **Found by:** independent tests of the data, and `benchmarks/known_mean.py --patterns`.
- **How it showed:** One old return gave a depot 47 for 400. Discontinued lanes kept up to 44 of 60. An hourly Saturday
  got a weekday's mean. A PyTorch model's shutdown kept 4/7 of the volume of a lane with fixed weekdays.
- **Cause:** A quantile of -0.1 made a sparse series signed. Any median of 0 counted as the skew of a sparse series,
  also after a stop, on a weekend, or for a schedule. The profile had only the 24 hours.
- **Fix:** The context gives a series its volume only as far as it has zeros by chance, whatever its sign, and not after
  an improbable run of zeros. Its profile is the week. This applies to stored exports too.
- **Test:** `tests/data/test_calendar_cycles.py`: the tests of `estimate_mean`.
- **A PyTorch model's sparse series** kept a mean of 30 in a shutdown and in a promotion that triples it, because its
  quantiles are 0 either way. From job revision 6 the job fits the built-in effects, for the mean alone:
  `tests/pytorch/test_forecast_means.py`.
- **Not reproduced:** a report that the mean of a lane with one shipment a month fell from 9.6 to 3.1. For 53 such lanes
  in two tables, at two origins, the means agree with those of 0.4.0: within 1% in sum, and to the first decimal in one table.
- **Cost:** A PyTorch job with covariates takes that fit's time to prepare. An export of 0.4.0 has no effects until
  the next job.
