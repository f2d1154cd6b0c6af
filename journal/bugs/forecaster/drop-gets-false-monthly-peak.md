# A series with a recent change of level got the monthly peak of other series

- **Found by:** a lead of an independent test of the data.
- **How it showed:** In a daily table of 450 lanes, 60 of which peak at the month's end, 4 of 30 lanes whose level had fallen
  under 25 days ago got up to 2.8 times their level on some days. 0.4.0 has 4 too, with up to 3.3. The real peaks got
  0.32 to 0.59 of their height.
- **Cause:** From 8 to 24 days after a monthly peak, its end counted as a change of level in 61 to 100% of the contexts. The mask
  removed the peak, so the network learned that a peak follows any masked context, and could not tell the lanes apart.
- **Fix:** From job revision 6, a level is no change if it follows a peak that the previous month had too, and equals the level
  between the two peaks within 1.5 times. A drop at the end of a peak is still followed.
- **Test:** `tests/data/test_lasting_levels.py`: `test_last_monthly_peak_stays_in_the_context_after_its_end` and
  `test_drop_at_the_end_of_a_monthly_peak_is_followed`.
- **Cost:** One more comparison of each masked daily context. Lanes with both a peak and a change gain in half of the tables and lose in the others.

I trained 16 such tables: 120 and 450 lanes, four origins, with and without quiet weekends. The cells are the ranges of their step errors.

| Lanes | Before | After | Tables that gain |
| --- | --- | --- | --- |
| A change of level | 0.023 to 0.132 | 0.010 to 0.089 | 16 |
| A monthly peak | 0.105 to 0.491 | 0.097 to 0.380 | 16 |
| Both | 0.186 to 0.415 | 0.049 to 0.422 | 8 |
| Neither | 0.021 to 0.045 | 0.019 to 0.045 | Within 0.003 |

Changed lanes with a day of over twice the true mean, and over a fifth of the usual volume, fell from 173 to 84 of 1,520. I did not
classify the rest; 80 of them are in the four large tables with quiet weekends.
