# security2-5: after a restore, all workers of an address stayed idle

**Found by.** Independent test of the security fixes.

**How it showed.** Six workers of one address enrolled again after a restore, and a job that uses five used none.

**Cause.** The fix of ops2-1 gave each of them the highest of the lost ranks.

**Fix.** Each gets the highest rank that is left. Its old key is invalid by then, so no more keys have a rank up
to any N than N.

**Test.** `tests/transport/test_restored_authority.py`.

**Cost.** Until all have enrolled again, the address can have fewer votes than before.
