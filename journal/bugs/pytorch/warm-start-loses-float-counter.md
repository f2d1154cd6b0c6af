# A float step counter above 65,536 is no longer a counter

- **Found by:** an independent test of nightly jobs.
- **How it showed:** after warm starts had carried a float buffer to 70,000, a model with a periodic update failed at
  version 5. Without such an update, the counter was carried as a quantized average.
- **Cause:** the trial took no float of 2^16 or more for a counter, since such a value is often near an integer.
- **Fix:** up to 2^23, exact integers with equal increments are a counter.
- **Test:** `tests/pytorch/test_float_counter.py`.
- **Cost:** none.
