# storage2-3: a silent store delayed the export past the deadline

- **Found by:** independent test of storage.
- **How it showed:** the export was written 53 s after the deadline.
- **Cause:** the fix of C16 checked the deadline only between attempts at the validation, and one read took 30 s.
- **Fix:** the export's reads from a store time out once half of the reserved time has passed, but not within
  2 s. The same case then wrote the export 3 s before the deadline.
- **Test:** `test_export_with_a_deadline_does_not_wait_for_a_silent_store` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** from that time on, a store that needs over 2 s for a blob fails the waiting command's validation.
  A later `export` has no such timeout.
