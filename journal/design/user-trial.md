# A new user's trial

The product was tried as a new user would: from the README and the pages it links, in a fresh
clone with a fresh virtual environment and no etcd on `PATH`. Every figure is from a 32-core
machine that other work kept at a load of 5 to 100. Figures are single runs unless several are
listed.

The inputs were new: a shuffled semicolon CSV with a byte order mark, a title above the header,
`31.10.2025` dates, `1.234,56` numbers, `#N/A`, ids such as `007` and `Köln–001`, and lanes that are
three days old; and 20M synthetic rows with another seed and shape.

## What worked unchanged

| Step | Result |
| --- | --- |
| `make demo`, with the installation and etcd's download | 90 s; WAPE 0.272 against 0.345 for seasonal naive; 4.02 bits |
| The CSV, after naming its three columns | WAPE 0.127 against 0.171 |
| Ctrl-C after 0.5, 1.5, 3 and 9 s, then a resume | Exit 130 within 0.4 s; the digest of the uninterrupted run |
| Changed data, changed `seed` | Exit 2, with the key |
| A deadline of 25 s; the quality gate after 2 steps | Exit 3 after 18.5 s; exit 3; both exported |
| Warm start with 10 new lanes, built-in and PyTorch | Trained |
| `pip install` from a git URL, then the MLP and PatchTST examples | Trained outside the checkout |
| 34 bad options and files | Exit 2 and one message each |
| `docs/deployment.md` on loopback: `init`, tokens, `submit`, `revoke`, the `Client` | As documented |
| `systemd-analyze verify` on the five units | No message. They were not run under systemd. |

## The slowest command: `submit`

`docs/commands.md` has the time of each command. `submit` stood out: 22 s for a dataset of 114 MB
in 2,161 blobs, and as long again for `--resume`, which has nothing new to send.

The first guess was fsync latency, which more threads would hide. It was wrong: 400 blobs took 3.0
and 4.2 s with 8 threads, and 3.5 and 3.7 s with 32. The coordinator that received them used 10 to
14 ms of CPU per blob, and each peer 5 to 8 ms.

| Change, by itself | Upload of the 2,161 blobs, alternating runs |
| --- | --- |
| None: 8 threads, one coordinator | 12.1, 12.7, 14.1 s |
| 12 threads, the three coordinators in turn | 9.2, 11.0, 9.8 s |
| Skip the blobs that a majority stores, on a second upload | 0.4, 0.3, 0.4 s |

Both are kept. A whole `submit` now takes 2.2 s for an unchanged dataset, and 6.4 s with one more
day, which changes 721 blobs. The first night has hardly improved: one later run under more load
took 22 s again. It needs one storage request and one commit for many blobs, which was not built.

Two cheaper rules for skipping were rejected by reasoning. One coordinator's word is not enough,
because it pins a blob before a peer has it. The previous job's blob list is not enough, because
`train` uploads nothing, and a new upload would no longer repair a corrupt blob. So each coordinator
checks its pin and the file's digest, and the client counts a majority.

## A leader that cannot load the job

With a moved dataset, each leader resigned as soon as the load failed, so `status`, `stop` and
`submit` had no leader to reach.

| Option | Verdict |
| --- | --- |
| Fail the job | One coordinator's bad mount, or a short outage of object storage, would end the night. |
| Keep the term and retry | A healthy coordinator would never get a turn. |
| Keep the term for 5 s, then resign | Chosen. It adds 5 s to a failover that elects a broken coordinator. |

`status` now names the location. With the dataset moved on an HTTP server and all coordinators
restarted, `submit --resume --data NEW_URL --wait` saved five more versions in 5.5 s.

## Smaller changes

| Finding | Change | Measured |
| --- | --- | --- |
| Local datasets were renamed into place without fsync | Fsync each file and directory, in 16 threads | `prepare` of 20M rows: 5.5, 5.8, 4.3 s before; 5.8, 6.2, 7.5 s after |
| `train` could kill the nodes before their last snapshot | It waits for one | `export` without and with it. 12M parameters, 25 payloads: 2.6, 1.7, 1.4 s and 1.9, 1.0, 1.7 s. 2M, about 100 payloads: 1.8, 1.4, 1.5 s and 1.6, 1.6, 1.7 s. The gain is within the noise at these sizes. |
| Node ids outlived `train` as zombies | The fork server reaps them before it exits | 8 and 11 of 11 ids remained before; a test now requires none |
| `predict` refused PyTorch exports | `--run-model-code`, since loading one executes its file | |
| No way to compare releases between machines | `gradcode --version` | |

## The tolerance of the irregular-series test

The forecast for a series with the single observation 5 had to be within 5%. After a change of the
learning rate, the check had been widened to 100%. The cause was the table: its other series rose by
1 a day from 0, so the model learned that a short history grows. Over three seeds:

| Table | 10 steps | 60 steps |
| --- | --- | --- |
| With the trend | 5.14 to 5.40 | 5.12 to 5.93 |
| Without | 4.98 to 5.06 | 4.99 to 5.15 |

The test now has no trend, trains for 60 steps, and holds all three nonzero series to 5%.

## Not fixed at the time

The first and the last have been fixed since, and `export` no longer needs the dataset. After a move, `replay` still needs
`train --data NEW_PATH`.

- Coordinators never delete uploaded inputs, so their disks grow by each night's new blocks.
- `export` and `replay` cannot be given the new path of a moved dataset.
- Clean runs print `rejection: ... a wraparound or a lie`, three times in 200 steps on the CSV.
