# Starting, stopping and resuming a local cluster

All figures are from a 32-core machine that other jobs kept at a load of 30 or more.

## Starting 1,000 workers

`train --workers 1000` must save a version within two minutes at 80 MB a worker or less.
48 idle workers on 6 cores, alternately, three runs each:

| Method | Until all are connected | CPU per worker | PSS per worker |
| --- | --- | --- | --- |
| One `gradcode worker` process each | 6.5, 7.3, 6.9 s | 0.68-0.76 s | 29.2 MB |
| Forked from a preloaded server | 0.9, 1.0, 1.0 s | 0.05 s | 9.8 MB |

The fork server is the choice. With 1,000 workers, 8 relays and 2M parameters (one run): all forked
after 15 s, all joined after 38 s, version 1 saved after 74 s at 72 MB PSS a worker, and everything
stopped 5 s after SIGINT.

`multiprocessing`'s fork server was rejected without a measurement. It is one per process, so two
clusters cannot preload different modules; it imports the caller's `__main__` in each child; and its
children survive a SIGKILL of the launcher. Ours kills its process group when its pipe closes.

Workers run at niceness 19, so that etcd and the coordinators meet their timeouts. The cost: on a
machine with other busy processes, the workers get what those leave. No run without niceness was
measured.

## Resuming a directory that was moved, copied or restored

1. First guess: new credentials and a new cluster id on each start. A replica records the cluster
   that owns it and would refuse, so the authority now persists; ports and leaf keys are new.
2. etcd remembers its peers' ports, and the high-water marks in `/dev/shm` would call a directory
   that was restored to the same path "old" on all three replicas. A local cluster always starts all
   three together, so it deletes marks and etcd members and recovers from the highest record. That
   also frees 369 MB of preallocated etcd logs per run.
3. The job stored the absolute path of its inputs. After SIGKILL and a move, every new leader
   failed to load the job and resigned, 88 terms in 100 s, before `train` could submit the new path.
   The path is now relative to the run directory, which is the nodes' working directory.

## The client's connections

The first client opened a TLS connection per request. Reusing connections, on 6 cores:

| | New connection | Reused |
| --- | --- | --- |
| `get_status` | 15.3 ms | 1.5 ms |
| Client CPU per 50 kB blob | 7.9-8.7 ms | 1.6-2.4 ms |
| Time per blob, 8 threads | 14.5, 14.7 ms | 12.9, 11.6 ms |
| `submit` of 1,566 blobs (80 MB) | 16.9 s | 20.1 s |

The guess that handshakes limit uploads was wrong: the replicas' work per blob does, and 32 threads
gain little. Reuse stays because `train` polls the leader four times a second. A connection that has
been idle for a second is dropped, since the handshake's 2 s timeout is what detects a paused
coordinator. A large dataset belongs at a URL.

## The default of the quality gate

Always on would fail trial runs: after 10 steps a 50,000-parameter model had a WAPE of 0.350 against
seasonal naive's 0.345. Always off would ship a broken nightly model with exit status 0. Unset, the
gate applies from version 200, the default length of a job, where the default model has 0.278.

## Other processes were killed

While several test runs shared a machine with 32,768 pids, unrelated processes ended without a message,
five times in an hour. A local cluster signals each node at its end, and trusted psutil to detect a reused
pid. psutil 7.2.2 skips that check once it has seen the process exit. A soak with thousands of departed
workers therefore hit whoever had their pids. The cluster now asks `is_running` first.
