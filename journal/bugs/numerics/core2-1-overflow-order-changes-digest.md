# core2-1: the scales after an overflow depended on timing

- **Found by:** independent test of the core.
- **How it showed:** without any fault, `replay` rejected the saved scales of version 20, at the prime 4093.
- **Cause:** since the fix of [W1](../protocol/w1-gradient-exceeds-bound.md), each overflow raised small scales to
  exactly the rounding floor. That could prevent their own overflow. The leader handles one shard's
  overflow at a time, and `replay` those of all shards at once, so they reached different scales.
- **Fix:** the floor raises a scale by whole factors of 16, as an overflow does. Both rules are monotone on
  the same lattice, so every order ends at its least point without an overflow or a scale below the floor.
- **Test:** `test_scales_after_overflows_do_not_depend_on_the_order_of_the_shards` in
  `tests/numerics/test_scales.py`.
- **Cost:** In a step with an overflow, the smallest scales are up to 16 times the floor.
