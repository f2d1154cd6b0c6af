# An hourly table misses a weekly peak of two hours (open)

- **Found by:** an independent test of the clients.
- **How it showed:** 10 of 40 hourly lanes had 800 in two hours of each Monday, and 100 otherwise. Those hours got 102, with the flag `ok`.
  0.4.0 gives the same.
- **Cause:** A small table's baseline has the season of a day, its outlier rule replaces a burst of up to three time steps, and
  weight decay keeps the network near the baseline.
- **Fix:** None. The manual claimed that a forecast keeps such a burst, and now states the limit.
- **Test:** The expected failure `tests/data/test_calendar_cycles.py::test_small_hourly_table_forecasts_a_weekly_peak_of_two_hours`.

**What failed:** keeping bursts of up to three time steps in training and in forecasts. With 100,000 parameters and batches of 512, the
forecasts for 800 were:

| Lanes | Steps | Unchanged | Bursts kept |
| --- | --- | --- | --- |
| 40, a small table | 200 | 101 | 115 |
| 160, a large table | 200 | 132 | 132 |
| 160 | 1,000 | 798 | 798 |

A baseline by the time of the week needs several weeks of context in training, which changes the model's inputs. It was not tried.
