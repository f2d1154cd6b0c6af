# H8: faults that slow every step (open in part)

**Found by:** failing runs, after which the limits were only documented. All figures below are simulated.

**A site's only relay:** Open. With a link 12 times slower, steps took 1.59 times as long, and seven honest
workers went on probation in its place: the leader blamed the senders on the word of one relay. Commit e432e71
gave that relay 0.7 points, and each sender 0.25, if it lacked only the last messages. At factors of 8, 12 and
18, only the relay got probation, and steps took 1.04, 1.11 and 1.15 times as long. That was undone, because
ordinary stragglers then put a healthy relay on probation (security2-7). The expected failure is in
`protocol/test_relay_faults.py`.

**Delays within the timeouts at 4.5 bits:** Reproduced, and open. One known strategy costs 1.55 times, and a
combination of two 1.66, against a limit of 1.5. The late workers alone cost 1.36: they are a quarter of the
fleet, and the others compute their copies. The rest comes from relays that stay within their deadline. Halving
the slack of every deadline gave 1.41, but relays that then delay by 0.3 steps in place of 0.45 cost 1.51. That
was not kept: it misses the limit, and the slack covers the noise of real machines. The saves never stop.

**`s` silent workers in a shrunken group:** Refuted. Groups of 5 to 8 had no refusal in 48 runs, with every
phase. `protocol/test_default_settings.py` keeps eight such cases.

**Ten liars in ten groups at 200M parameters:** Refuted. With 160 workers and three kinds of lie, the longest
interval was 3.7 to 4.9 s, at medians of 2.3 to 3.0 s.

**Honest relays on probation at 480 workers, and a false handover:** Not tried; both were seen on separate
machines.

**Expected failure:**
`protocol/test_open_limits.py::test_delays_cannot_keep_the_steps_slow_at_four_and_a_half_bits`.
