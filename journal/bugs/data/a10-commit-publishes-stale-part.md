# A10: `--commit` published a part of earlier content

- **Found by:** independent test of tables.
- **How it showed:** After a corrected export, a part kept the old targets.
- **Cause:** A stage's inputs covered row counts and ranges, not values.
- **Fix:** `--scan` records a digest of each chunk, which `--write` checks and `--commit` depends on.
- **Test:** `tests/data/test_commits.py`: `test_stages_refuse_a_part_of_earlier_content`.
- **Cost:** Both stages hash the parsed rows; not timed.
