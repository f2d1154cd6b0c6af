# The leader lease

All figures come from a shared 32-core machine at a load of 14 to 67.

## Problem

A new leader is needed within 3.5 s of a kill, but a stall of a second must not change the leader.

## Options

**etcd's leases** (rejected by arithmetic). A new Raft leader extends every lease by its TTL plus
the election timeout. When the leader's member also leads Raft, which it should, a 2 s TTL gives
about 4 s, and leaves under a second of slack for a 1 s stall.

**A key that the leader rewrites, timed by the candidates** (chosen). A candidate counts only the
time in which its own etcd transactions succeeded, at most 0.3 s for each, so an etcd election or
a starved machine does not expire the lease. A closed port shortens the wait but is not enough by
itself: behind a rejecting firewall two replicas would depose each other for ever.

| Fault, six runs each | First version | Renewal dated at the previous observation |
| --- | --- | --- |
| SIGKILL | 1.24-1.97 s | 1.06-2.02 s |
| SIGSTOP of the supervisor | 3.05-3.21 s | 2.92-3.06 s |
| SIGSTOP of the supervisor and etcd | 3.90-4.22 s | 2.83-2.93 s |

The first version saw the dead leader's last renewal only after the Raft election, and started
its 3 s then.

With 60 busy processes on the replicas' 2 cores for 45 s there was one leader throughout; an
append took 1.7 s at the median.

## Request timeouts

etcd drops proposals during an election. A 100 ms timeout recovers quickly but would never
succeed on a disk whose fsync takes 400 ms. Every transaction is idempotent, so it is sent again
each 0.3 s while the earlier copies stay open.

## Cold start

Bootstrap took either 0.9 s or 1.9-3.1 s (four of six runs). The guess was a split vote. etcd's
log showed a gap of 1.0 s before Raft started, which fits its probe of peers that have opened their
port but do not serve it yet. Starting the founders 0.2 s apart gave 0.9-1.2 s in six of six runs.
