# A few settled series are off by over 5 times (open)

- **Found by:** `benchmarks/known_mean.py`.
- **How it showed:** On seeds 900 to 971, 8 of 47,039 series whose last change is over two horizons old; 0.4.0 has 6.
  All gross errors are 109, against 108. In two small hourly tables, 3 of 80 lanes got about a tenth of their weekday
  volume on an idle weekend.
- **Cause:** Not established for each series. In earlier sweeps, most were monthly lanes that ship in about half of the
  months, whose context has a median of 0. A small hourly table's baseline averages the seven days, and weight decay
  shrinks the network's correction for the weekday.
- **Fix:** None. A floor on the median would raise the error of every lane that really ships less often. A weekly
  baseline needs a context of several weeks, and was not tried.
- **Test:** `tests/benchmarks/test_known_mean.py`: `test_small_table_has_no_settled_gross_error` is expected to fail.
- **Cost:** None.
