# An outage of DNS stopped all saves

- **How it showed:** the names of the coordinators stopped resolving for 90 s, while every address stayed valid. Nothing was saved once an HTTPS
  connection between them was five minutes old, and no log named DNS.
- **Cause:** the server closes such a connection to renew its keys, and each new connection needed a lookup. So did each new stream for a blob,
  and each reconnection of a worker. A failed lookup at the start also made a node on an IPv6 network listen on IPv4 until its restart.
- **Fix:** all of these use `transport/resolver.py`, which keeps a name's last addresses and answers with them if a lookup fails or takes over 0.2 s.
  Lookups of one name share a thread, so a resolver that hangs fills no thread pool. The first failure is logged. A node without `--listen-host`
  waits until one of the cluster's names resolves.
- **Limit:** etcd resolves its peers' names itself. Its connections outlast an outage, but it cannot open a new one.
- **Tests:** `transport/test_network_faults.py -k lookup`.
