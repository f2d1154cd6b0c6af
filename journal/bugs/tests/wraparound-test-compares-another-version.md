# The wraparound test compared its bits with those of another version

- **Found by:** CI on an overloaded machine, and then 1 of 6 runs that shared four cores.
- **How it showed:** `test_sum_beyond_the_range_of_the_prime_is_exact[direct]` required 1.488 bits of version 8, which took 1.486.
- **Cause:** the limit was 0.01 above the least of the first seven versions. That is version 6, with 1.469 bits (1.471 with relays), plus
  up to 0.009 that varies from run to run, presumably with the number of reports.
- **Fix:** the test was wrong. Its limit is now 1.482, which is above the former one of a run without that excess. Without the spike,
  version 8 took 1.466 bits (1.459 with relays), so both cases then fail.
- **Test:** that one, in `tests/cluster/test_arithmetic.py`.
- **Cost:** a change of the packing must update the limit.
