# U7: train never exited under a low ulimit

- **Found by:** independent test of the product.
- **How it showed:** it repeated etcd's error under `ulimit -n 64` or `ulimit -v 4000000`.
- **Cause:** the wait for the cluster had no end.
- **Fix:** since commit 47cc9fb it exits 1 and names the limit.
- **Test:** `test_train_exits_if_a_limit_keeps_etcd_from_starting` in
  `tests/cli/test_environment.py`.
- **Cost:** None known.
