# A monthly lane that dropped twice, a year apart, was forecast 5 to 10 times too high

- **Found by:** an independent test of the [rule for off-seasons](off-season-is-taken-for-a-stop.md).
- **How it showed:** Of 24 lanes that went from 2,500 to 500, and 12 months later to 100, 19 got 516 to 1,006.
- **Cause:** Two drops by the same factor counted as a season, although the lane never rose between them.
- **Fix:** They count only if the level before the second is 1.5 times that after the first.
- **Test:** `tests/data/test_lasting_levels.py::test_second_drop_a_year_after_the_first_is_no_season`.
- **Cost:** None measured.
