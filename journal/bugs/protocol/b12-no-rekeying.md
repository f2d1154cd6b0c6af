# B12: a connection never updated its key

**Found by:** an independent test with bad machines.

**How it showed:** One key encrypted 25 million records. The import failed on a host that forbids writable and
executable memory.

**Cause:** Nothing counted the records, and the import created a cffi callback.

**Fix:** A connection updates its key after 2^23 records, and the callbacks are in C
([transport.md](../../design/transport.md)).

**Test:** `transport/test_connection.py`: `test_keys_are_updated_before_the_record_limit` and
`test_transport_works_where_memory_cannot_be_both_writable_and_executable`.
