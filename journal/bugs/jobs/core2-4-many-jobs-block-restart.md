# core2-4: after enough jobs, no coordinator could start again

- **Found by:** independent test of the core.
- **How it showed:** a restarted replica never became ready once the heads in etcd exceeded 4 MiB.
- **Cause:** its first transaction read every key, and the gateway of etcd 3.4.16 refuses a larger reply.
- **Fix:** a transaction returns at most seven keys. The rest is read in pages at the transaction's revision.
- **Test:** `storage/test_replica.py::test_replica_restarts_with_more_heads_than_one_reply_of_etcd_holds`.
- **Cost:** one more local request if more than seven keys have changed. The heads of deleted jobs still stay.
