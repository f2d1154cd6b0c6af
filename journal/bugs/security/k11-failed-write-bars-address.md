# K11: one failed write barred an address from enrollment

**Found by.** Independent test of the operator's tools.

**How it showed.** After one enrollment on a full disk, the address was refused for good.

**Cause.** `issued/NAME` was created and then written, and the empty file counted as another identity.

**Fix.** It is written atomically under a lock, and an empty file counts as absent.

**Test.** `tests/cli/test_enrollment.py`: `test_address_enrolls_after_a_write_that_left_an_empty_file`.

**Cost.** None measured.
