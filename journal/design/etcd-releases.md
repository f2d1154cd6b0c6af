# Which etcd releases are refused

A coordinator stops etcd with SIGKILL, so faults after a crash matter most. The sources are etcd's
`CHANGELOG/README.md`, the table in `tests/robustness/README.md` and the 3.6 announcement. The ranges
of the fault with authentication are from Kubernetes' pull request 114093, which quotes etcd's notice.

| Fault | Releases | Applies here | Decision |
| --- | --- | --- | --- |
| A killed member misses committed transactions (etcd issue 13766) | 3.5.0 to 3.5.2 | Yes | Refused |
| A crash during a defragmentation applies entries twice (14685) | 3.5.0 to 3.5.5 | Only if an operator defragments | Refused; etcd recommends 3.5.6 or later |
| A cluster of one member loses a write (14370) | Before 3.4.21 and 3.5.5 | No: there are three, or two during a replacement | Accepted |
| A new member diverges if authentication is enabled (14571) | 3.4.20, 3.4.21, 3.5.5 | No: members use certificates, and `auth` is never enabled | 3.4 accepted |
| Watches lose events | Several | No watch is used | Accepted |
| The revision decreases after a crash during a compaction (17780) | Before 3.4.32 and 3.5.14 | No: see below | Accepted |

A lower revision would matter: the mirror in `storage/ledger.py` reads only keys above the highest
revision that it has seen, and a lease is acquired by comparing revisions. But by the analysis in issue
17780 and pull request 17815, the revision is lost only if the newest one is a tombstone, which the
compaction removes. Tombstones come from deletions and expired etcd leases. The ledger only puts keys
and attaches no etcd lease, so the newest revision is always a live value. This is by reading; the
failpoint was not run. A change that deletes keys, such as the heads of old jobs, must refuse those releases.

The mirror also counts on one written key, other than a head, for each revision. Anything else costs it a
read of all keys.

etcd recommends 3.4.22 or later. conda-forge's newest build is 3.4.16, and refusing it would leave
`train` without an etcd that it can install. The deployment page recommends 3.5.

3.6 stays refused until the recovery tests have run with it: it renames options that a member needs, and
neither conda-forge nor Debian 12 has a build; on the last check their newest were 3.4.16 and 3.4.23. Accepting it untested would risk
the cluster's safety for the convenience of one release, since 3.5.6 and later work. `test_current_release_series_is_accepted` is the expected failure.
