# review2-2: a liar is not excluded if its attempt is refused during the trace (open)

- **Found by:** Independent review of the changed tests.
- **How it showed:** In the simulation, with `coding.spare_senders = 0`, an assertion of 17e14fc's tests
  fails: the liar stays.
- **Cause:** The trace of a wrong sum belongs to its attempt, and ends with it.
- **Fix:** None was tried. No wrong step is saved, and the next lie is judged.
- **Test:** The expected failure `-k during_the_trace` in `tests/protocol/test_evidence.py`.
- **Cost:** None.
