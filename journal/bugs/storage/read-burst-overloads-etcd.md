# A burst of API reads made every coordinator unavailable

- **Found by:** an intermittent 503 from the status page in `tests/night/test_three_nights.py`,
  whose mock store calls `get_ledger` for each blob that a worker requests.
- **How it showed:** on 4 loaded cores, 0.3.0 failed 196 of 200 concurrent `get_ledger` calls
  with a client timeout of 8 s, and the status page answered 503. etcd used 12.6 s of CPU time.
- **Cause:** each `read_head` was a write transaction in etcd, and `get_ledger` makes up to four.
  A transaction is sent again every 0.3 s and clients retry, so a queue added to its own load.
- **Wrong guess:** the set of signed revocation records. 0.3.0 has the bug and no such set.
- **Fix:** a replica runs at most three reads of a stream at a time. A waiting caller takes the
  result of any read that started after its call, so reads stay linearizable. The same burst took
  0.8 s, with no failure and 0.3 s of CPU time in etcd (one run of each version).
- **Test:** `tests/storage/test_shared_reads.py`.
- **Cost:** a fourth concurrent caller first waits for one read to end.
