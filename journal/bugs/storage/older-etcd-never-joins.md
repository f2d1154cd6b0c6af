# A coordinator with etcd 3.4 never joined peers with 3.5

- **Found by:** an independent test of operations.
- **How it showed:** a replacement machine that had installed the fallback stayed `recovering`, and `status` did not
  say why.
- **Cause:** etcd refuses a member below its cluster's version, and the replica repeated the join.
- **Fix:** after its copy, the replica compares the versions, and names the generation that it cannot join. Its peers
  then give up their members, and all three found a cluster. `status` shows a recovering coordinator's reason.
- **Test:** `test_replica_with_an_older_etcd_makes_its_peers_found_a_new_cluster` in `tests/storage/test_etcd.py`.
- **Cost:** one change of leader.
