# ops2-7: a deposed leader ended a readmitted worker

**Found by.** Independent test of the operator's tools.

**How it showed.** A worker that started while only a paused and deposed leader answered exited as
excluded, after its readmission.

**Cause.** A new process knows no term, so it obeyed any.

**Fix.** A stored exclusion ends a node only if two coordinators refuse it. A readmission is on two, so
at most one lacks it. No other stored reason can be lifted.

**Test.** `tests/transport/test_stale_coordinators.py`.

**Cost.** An excluded worker may connect once more before it exits.
