# Verdicts at commit a27a86e

A load script and a checker, both from independent tests of the core, recorded 11,727 calls of clients over 25 jobs,
under kills, pauses, partitions, power loss, disk faults and ten colluders. The IDs number the promises of the
documents at 17e14fc.

- "Held" covers only the listed checks, not every clause of a promise. The [open bugs](../README.md#open) break
  promises under triggers that this load lacks. CO-25 ran with 20 workers and loose limits.
- The one failure, under SE-4 and SE-5, is [core4-4](../bugs/security/core4-4-revoked-worker-served-after-restore.md).
- Four fixes came after this commit: core4-4, gate-1, protocol4-1 and torch4-1.
- The last column has the verdicts of other independent tests, each with its commit. The bug files say which of
  their finds were fixed later.

| ID | Verdict | Rules (failures/checks) | Other tests |
| --- | --- | --- | --- |
| BR-1 | held with 771 checks | a version that was read is on two disks (0/146); final reads succeed on each replica (0/621); final and best models survive three new disks with --bootstrap (0/1); 12 jobs survive pauses and restarts (0/3) |  |
| BR-2 | held with 34009 checks | a truncated WAL gives an error or the last version (0/155); two intact replicas replace a truncated WAL (0/4); a killed and moved run resumes and writes its results (0/1); after --accept-data-loss jobs fail and none resumes (0/1); jobs: no older version (0/2546); ledger: no older version (0/2523); one record per version (0/28249); status: no older version (0/530) |  |
| BR-3 | held with 14 checks | replay repeats the steps and ten proofs (0/1); replay passes at learning rate 0.1 (0/4); replay exits 0 (0/6); consecutive wrong sums are corrected, and replay passes (0/3) |  |
| BR-4 | held with 421 checks | a PyTorch job whose shard takes 33 s is accepted (0/1); a version is saved within 20 s without a fault (0/415); two paused workers cause no refusal or gap of 1.75 s (0/1); two silent workers at each phase cause no refusal (0/1); silent-workers: exactly the liars are excluded (0/1); silent-workers: clean digests (0/1); a group of two waits and says why (0/1) |  |
| BR-5 | held with 120 checks | lies-0: exactly the liars are excluded (0/1); lies-1: exactly the liars are excluded (0/1); lies-0: clean digests (0/1); lies-1: clean digests (0/1); consecutive wrong sums exclude only liars (0/3); only liars are excluded (0/113) |  |
| BR-6 | held with 5240 checks | reported bits within the budget (0/5234); bits at the network interface are within the budget (0/1); each budget has its preset and is kept (0/4); ingress at 64 workers is below twice that at 8 (0/1) |  |
| BR-7 | held with 935 checks | digest of a run without faults (0/933); silent-workers: exactly the liars are excluded (0/1); silent-workers: clean digests (0/1) |  |
| BR-8 | held with 4 checks | ten-colluders: exactly the liars are excluded (0/1); ten-colluders: clean digests (0/1); one-unit: exactly the liars are excluded (0/1); one-unit: clean digests (0/1) |  |
| BR-9 | held with 1 checks | 2M parameters train on 64 workers (1,000 not tried) (0/1) |  |
| BR-10 | held with 1 checks | C is below 15% of the source (0/1) |  |
| CO-1 | held with 35 checks | no job fails, except a queued one on full disks (0/25); faulty-relays: exactly the liars are excluded (0/1); faulty-relays: clean digests (0/1); a malformed or oversized frame closes the connection (0/8) |  |
| CO-2 | held with 938 checks | consecutive wrong sums are corrected, and replay passes (0/3); digest of a run without faults (0/933); one-unit: exactly the liars are excluded (0/1); one-unit: clean digests (0/1) |  |
| CO-3 | held with 11 checks | replay repeats the steps and ten proofs (0/1); replay passes at learning rate 0.1 (0/4); replay exits 0 (0/6) |  |
| CO-4 | held with 6 checks | replay passes at learning rate 0.1 (0/4); a job with spikes finishes under faults (0/1); reference diana: replay finds the saved scales after overflows (0/1) |  |
| CO-5 | held with 2 checks | ten-colluders: exactly the liars are excluded (0/1); ten-colluders: clean digests (0/1) |  |
| CO-6 | held with 3 checks | ten-colluders: exactly the liars are excluded (0/1); ten-colluders: clean digests (0/1); tokens without --network admit ten workers together (0/1) |  |
| CO-7 | held with 1 checks | replay finds the forgery of 16 colluders (0/1) |  |
| CO-8 | held with 419 checks | a version is saved within 20 s without a fault (0/415); two paused workers cause no refusal or gap of 1.75 s (0/1); two silent workers at each phase cause no refusal (0/1); silent-workers: exactly the liars are excluded (0/1); silent-workers: clean digests (0/1) |  |
| CO-9 | held with 2 checks | steps continue when the workers return (0/1); a group of two waits and says why (0/1) |  |
| CO-10 | held with 3 checks | faulty-relays: exactly the liars are excluded (0/1); faulty-relays: clean digests (0/1); the median step does not wait for a relay that is 5 s late (0/1) |  |
| CO-11 | held with 3 checks | a slow relay gets probation (0/1); no probation exceeds 600 s (0/1); the median step does not wait for a relay that is 5 s late (0/1) |  |
| CO-12 | held with 1 checks | a paused worker is reported within 20 s (0/1) |  |
| CO-13 | held with 5 checks | lies-0: exactly the liars are excluded (0/1); lies-1: exactly the liars are excluded (0/1); lies-0: clean digests (0/1); lies-1: clean digests (0/1); ten colluders excluded: no interval of 10 s (loaded host, 0.3M) (0/1) |  |
| CO-14 | held with 4024 checks | replay repeats the steps and ten proofs (0/1); evidence names the liar (0/569); exclusions stay until a readmission (0/3454) |  |
| CO-15 | held with 937 checks | a forged sum is corrected without a refusal (0/1); consecutive wrong sums are corrected, and replay passes (0/3); digest of a run without faults (0/933) |  |
| CO-16 | held with 128 checks | lies-0: exactly the liars are excluded (0/1); lies-1: exactly the liars are excluded (0/1); ten-colluders: exactly the liars are excluded (0/1); faulty-relays: exactly the liars are excluded (0/1); consecutive wrong sums exclude only liars (0/3); only liars are excluded (0/113); denied downloads end no worker and no job (0/1); colluders: clean digests, only liars excluded (0/1); corrections-and-failovers: clean digests, only liars excluded (0/1); lost-workers: clean digests, only liars excluded (0/1); slow-relay: clean digests, only liars excluded (0/1); one-unit: exactly the liars are excluded (0/1); reference diana: replay finds the saved scales after overflows (0/1); silent-workers: exactly the liars are excluded (0/1) |  |
| CO-17 | held with 5239 checks | reported bits within the budget (0/5234); bits at the network interface are within the budget (0/1); each budget has its preset and is kept (0/4) |  |
| CO-18 | held with 5 checks | bits at the network interface are within the budget (0/1); each budget has its preset and is kept (0/4) |  |
| CO-19 | held with 2670 checks | lies-0: clean digests (0/1); lies-1: clean digests (0/1); ten-colluders: clean digests (0/1); faulty-relays: clean digests (0/1); consecutive wrong sums are corrected, and replay passes (0/3); denied downloads leave the clean digests (0/1); colluders: clean digests, only liars excluded (0/1); corrections-and-failovers: clean digests, only liars excluded (0/1); lost-workers: clean digests, only liars excluded (0/1); slow-relay: clean digests, only liars excluded (0/1); digest of a run without faults (0/933); equal jobs have equal digests (0/258); equal versions have equal validations, and the best is the lowest (0/1464); one-unit: clean digests (0/1); reference diana: replay finds the saved scales after overflows (0/1); silent-workers: clean digests (0/1) |  |
| CO-20 | held with 260 checks | equal jobs have equal digests (0/258); another instruction set and step count give equal digests (0/2) |  |
| CO-21 | held with 2 checks | denied downloads end no worker and no job (0/1); a worker with other bits is incompatible (0/1) |  |
| CO-22 | held with 1 checks | groups survive a reconnection and a failover (0/1) |  |
| CO-23 | held with 1 checks | ingress at 64 workers is below twice that at 8 (0/1) |  |
| CO-24 | held with 6 checks | lies-0: clean digests (0/1); lies-1: clean digests (0/1); ten-colluders: clean digests (0/1); faulty-relays: clean digests (0/1); one-unit: clean digests (0/1); silent-workers: clean digests (0/1) |  |
| CO-25 | held with 2 checks | 40% of 20 workers lost: no interval of 5 s (loaded host, 0.3M) (0/1); ten colluders excluded: no interval of 10 s (loaded host, 0.3M) (0/1) |  |
| ST-1 | held with 2195 checks | each submitted job is listed (0/871); no log line reports lost or corrupt data (0/557); a version that was read is on two disks (0/146); final reads succeed on each replica (0/621) |  |
| ST-2 | held with 51223 checks | exclusions stay until a readmission (0/3454); a running job has no verdict (0/415); revocations stay (0/2844); jobs: an ended job has one state and version (0/1743); jobs: no older job state (0/2546); ledger: an ended job has one state and version (0/740); ledger: no older job state (0/2523); no older undeleted job (0/2462); status: an ended job has one state and version (0/115); status: no older job state (0/530); jobs: no older version (0/2546); ledger: no older version (0/2523); one record per version (0/28249); status: no older version (0/530); 12 jobs survive pauses and restarts (0/3) |  |
| ST-3 | held with 161 checks | a truncated WAL gives an error or the last version (0/155); two intact replicas replace a truncated WAL (0/4); the survivor's directory can be exported (0/1); after --accept-data-loss jobs fail and none resumes (0/1) |  |
| ST-4 | held with 7802 checks | an empty disk and one peer serve nothing (0/1); a minority serves no request (0/3); an acknowledged upload is readable (0/471); an isolated follower sends a worker no blob (0/1); an isolated leader sends a worker no blob (0/1); a read fails only as unavailable (0/7325) |  |
| ST-5 | held with 12 checks | 12 jobs survive pauses and restarts (0/3); a follower's failed disk stops no save or request (0/1); a follower's frozen disk stops no save or request (0/1); a follower's full disk stops no save or request (0/1); losing a follower causes no election (0/3); a leader's failed disk stops no save or request (0/1); a leader's frozen disk stops no save or request (0/1); a leader's full disk stops no save or request (0/1) |  |
| ST-6 | held with 1206 checks | a new leader answers within 6 s (0/2); terms do not decrease (0/1202); leader SIGKILL: the next save is within 8 s (loaded host) (0/1); leader SIGSTOP: the next save is within 8 s (loaded host) (0/1) |  |
| ST-7 | held with 4 checks | leader SIGKILL: the next save is within 8 s (loaded host) (0/1); leader SIGSTOP: the next save is within 8 s (loaded host) (0/1); leader no peers: the next save is within 12 s (loaded host) (0/1); leader no workers: the next save is within 20 s (loaded host) (0/1) |  |
| ST-8 | held with 5 checks | a leader's failed disk stops no save or request (0/1); a leader's frozen disk stops no save or request (0/1); a leader's full disk stops no save or request (0/1); a leader without a quorum ends its term (0/1); leader no peers: the next save is within 12 s (loaded host) (0/1) |  |
| ST-9 | held with 1 checks | leader no workers: the next save is within 20 s (loaded host) (0/1) |  |
| ST-10 | held with 52 checks | all replicas recover (0/50); final and best models survive three new disks with --bootstrap (0/1); an empty disk and one peer serve nothing (0/1) |  |
| ST-11 | held with 50 checks | all replicas recover (0/50) |  |
| ST-12 | held with 4 checks | a new job runs, and the models of the backup remain (0/1); incomplete disks wait for the operator despite --bootstrap (0/1); the survivor's directory can be exported (0/1); after --accept-data-loss jobs fail and none resumes (0/1) |  |
| ST-13 | held with 2 checks | final and best models survive three new disks with --bootstrap (0/1); incomplete disks wait for the operator despite --bootstrap (0/1) |  |
| ST-14 | held with 1 checks | the scrubber repairs every blob and snapshot (0/1) |  |
| ST-15 | held with 52 checks | denied downloads end no worker and no job (0/1); all replicas recover (0/50); the replica recovers after four kills of etcd (0/1) |  |
| ST-16 | held with 3 checks | a second process is refused (0/1); partial files are removed (0/1); an unknown format is refused (0/1) |  |
| SE-1 | held with 10 checks | TLS 1.2 is refused (0/4); a client without a certificate is disconnected (0/6) |  |
| SE-2 | held with 1059 checks | a revoked operator reads no blob (0/506); a revoked operator reads no ledger (0/548); each role reaches only its ports (0/4); a restore lifts no revocation (0/1) | 6f31511: held in part |
| SE-3 | held with 7 checks | a key that is replaced during a partition gets no blob (0/1); a replaced key gets no blob after a restore of all disks (0/1); an invalid or changed identity is refused (0/4); coordinators dismiss a replaced key (0/1) | 6f31511: held (new wording: one valid key) |
| SE-4 | broken in 1 of 615 checks | a revoked address is refused with any token (0/1); a key that is revoked during a partition gets no blob (0/1); a relay refuses a revoked worker (0/1); a revoked key gets no blob after a restore of all disks (1/1); no revoked node or its relay is active (0/610); revoking NAME/relay ends the worker (0/1) |  |
| SE-5 | broken in 1 of 3460 checks | a key that is revoked during a partition gets no blob (0/1); a relay refuses a revoked worker (0/1); a revoked key gets no blob after a restore of all disks (1/1); no revoked node or its relay is active (0/610); revoking NAME/relay ends the worker (0/1); enroll refuses a revoked name (0/1); a restore lifts no revocation (0/1); revocations stay (0/2844) | 6f31511: held |
| SE-6 | held with 1 checks | a replaced coordinator's key is refused, and models remain (0/1) |  |
| SE-7 | held with 1 checks | keys have mode 0600 in 0700 (0/1) | 6f31511: held in part |
| SE-8 | held with 8 checks | a malformed or oversized frame closes the connection (0/8) |  |
| SE-9 | held with 2 checks | a burst of frames pauses only its sender (0/1); a handshake is dropped after 30 s (0/1) |  |
| SE-10 | held with 1 checks | no output has the store's password (0/1) |  |
| SE-11 | held with 3 checks | a status endpoint is read-only and self-contained (0/3) |  |
| SE-12 | held with 4 checks | --count limits the addresses (0/1); an expired token and another network are refused (0/1); deleting tokens/ withdraws every token (0/1); tokens without --network admit ten workers together (0/1) | 6f31511: broken (see ops4-1) |
| SE-13 | held with 3 checks | a connected address enrolls no second node (0/1); an address keeps its name (0/1); a revoked address is refused with any token (0/1) | 6f31511: broken (see ops4-5) |
| SE-14 | held with 3 checks | --per-address 10 needs --trusted-network (0/1); --per-address counts over all tokens (0/1); a revocation bars only its host (0/1) | 6f31511: held in part |
| SE-15 | held with 1 checks | predict needs --run-model-code (0/1) |  |
| SE-16 | held with 1 checks | a formula id gets an apostrophe (0/1) |  |
| CL-1 | held with 69 checks | exit 0 only at the submitted step count (0/2); no traceback (0/63); exit status, decision and digest of the summary (0/2); an unknown or conflicting key exits 2 (0/2) | 6f31511: held, except in clients4-7 |
| CL-2 | no evidence |  |  |
| CL-3 | held with 2 checks | no node outlives SIGKILL of train (0/1); a killed and moved run resumes and writes its results (0/1) | 6f31511: held |
| CL-4 | held with 3 checks | a second train on one directory exits 2 (0/1); a killed and moved run resumes and writes its results (0/1); train resumes a job that met its deadline (0/1) | 6f31511: held |
| CL-5 | held with 2524 checks | a refused resume keeps the summary (0/1); a resume keeps omitted retention keys (0/2523) | 6f31511: broken (see clients4-7); b246865: broken (see torch4-4) |
| CL-6 | held with 7 checks | replay exits 0 (0/6); replay finds the forgery of 16 colluders (0/1) | 6f31511: held |
| CL-7 | held with 3222 checks | a truncated WAL gives an error or the last version (0/155); two intact replicas replace a truncated WAL (0/4); an offline read raises a documented exception (0/637); the default job exists if any job does (0/2426) |  |
| CL-8 | held with 134 checks | export matches the record (0/134) |  |
| CL-9 | held with 4623 checks | exit status, decision and digest of the summary (0/2); an acknowledged stop has ended the job (0/2806); finished at the target (0/650); no job overtakes a queued one, and a cancelled one leaves the queue (0/195); one job runs at a time (0/871); a submission creates at most one job, and a refused one none (0/50); each stop takes effect at most once (0/9); each submit takes effect at most once (0/39); wait writes the results of a compacted job (0/1) |  |
| CL-10 | held with 86 checks | SIGTERM gives exit 0 (0/36); all replicas recover (0/50) | 6f31511: held |
| CL-11 | held with 3574 checks | a lifted exclusion does not return (0/3454); an acknowledged readmission is recorded (0/120) |  |
| CL-12 | held with 2 checks | an unknown or conflicting key exits 2 (0/2) |  |
| CL-13 | held with 1 checks | the export precedes the deadline, with exit 3 (0/1) |  |
| CL-14 | held with 16831 checks | a call returns within 45 s (0/8003); a write fails as unavailable or bad input (0/768); an offline read raises a documented exception (0/637); a submission creates at most one job, and a refused one none (0/50); each stop takes effect at most once (0/9); each submit takes effect at most once (0/39); a read fails only as unavailable (0/7325) | 6f31511: held |
| CL-15 | held with 1183 checks | versions: complete and in order (0/795); watch: complete and in order (0/150); weights match the record (0/238) | 6f31511: held |
| CL-16 | held with 770 checks | a write fails as unavailable or bad input (0/768); 503 without a quorum (0/1); a blob may have 16 MiB and no more (0/1) |  |
| CL-17 | held with 25 checks | no job fails, except a queued one on full disks (0/25) |  |
| CL-18 | no evidence |  |  |
| DA-1 | no evidence |  | 6f31511: broken (see clients4-4); bb52a50: broken (see data4-5, data4-8) |
| DA-2 | no evidence |  | 6f31511: broken over HTTP; held locally (see clients4-4); bb52a50: broken (see data4-5, data4-7, data4-8, data4-9) |
| DA-3 | no evidence |  | 6f31511: held; bb52a50: broken over HTTP (see data4-9) |
| DA-4 | no evidence |  |  |
| DA-5 | no evidence |  | 6f31511: held |
| DA-6 | no evidence |  | 6f31511: held |
| DA-7 | no evidence |  |  |
| DA-8 | no evidence |  |  |
| DA-9 | no evidence |  |  |
| DA-10 | no evidence |  |  |
| DA-11 | no evidence |  | bb52a50: known issue only |
| DA-12 | no evidence |  |  |
| DA-13 | no evidence |  | 6f31511: held; bb52a50: broken (see data4-6) |
| DA-14 | no evidence |  | 6f31511: broken (false refusal) (see clients4-5); bb52a50: broken (see data4-3, data4-4, data4-6) |
| DA-15 | no evidence |  |  |
| DA-16 | no evidence |  | 6f31511: held |
| DA-17 | no evidence |  | 6f31511: held; bb52a50: held |
| DA-18 | no evidence |  |  |
| DA-19 | no evidence |  |  |
| DA-20 | no evidence |  | bb52a50: held (downloads only) |
| FO-1 | no evidence |  | 6f31511: held; f443074: broken (see forecast4-1) |
| FO-2 | no evidence |  | 6f31511: held |
| FO-3 | no evidence |  | f443074: held in part |
| FO-4 | no evidence |  |  |
| FO-5 | no evidence |  |  |
| FO-6 | no evidence |  |  |
| FO-7 | no evidence |  | f443074: held |
| FO-8 | held with 4468 checks | equal versions have equal validations, and the best is the lowest (0/1464); an ended job has a verdict (0/66); no validation fails (0/2523); a running job has no verdict (0/415) | 6f31511: held |
| FO-9 | no evidence |  |  |
| FO-10 | no evidence |  | 6f31511: held for a move |
| FO-11 | no evidence |  | f443074: held in part |
| FO-12 | no evidence |  |  |
| PT-1 | no evidence |  | 6f31511: broken (see clients4-1); b246865: broken (see torch4-1, torch4-3) |
| PT-2 | no evidence |  | b246865: broken (see torch4-3) |
| PT-3 | no evidence |  | 6f31511: held, on one machine; b246865: held, one machine only |
| PT-4 | no evidence |  |  |
| PT-5 | no evidence |  |  |
| PT-6 | no evidence |  |  |
| PT-7 | no evidence |  |  |
| PT-8 | no evidence |  | 6f31511: held |
| PT-9 | no evidence |  | 6f31511: held; b246865: held, in part |
| PT-10 | no evidence |  | 6f31511: held for `predict`; no warm start was run |
| OP-1 | no evidence |  |  |
| OP-2 | no evidence |  |  |
| OP-3 | no evidence |  | 6f31511: broken (see ops4-2, ops4-4); f443074: held in part |
| OP-4 | no evidence |  | 6f31511: broken (see ops4-2); f443074: broken (minor) (see forecast4-3) |
| OP-5 | no evidence |  | 6f31511: broken (see ops4-2, ops4-4); f443074: held in part |
| OP-6 | no evidence |  | 6f31511: broken (see ops4-3, ops4-4); f443074: held |
| OP-7 | held with 1 checks | train resumes a job that met its deadline (0/1) | 6f31511: held in part |
| OP-8 | held with 1 checks | a run of the previous release resumes to the same digests and replays (0/1) | 6f31511: held; f443074: held |
| OP-9 | no evidence |  | 6f31511: held, but see ops4-3 |
| OP-10 | no evidence |  |  |
| OP-11 | held with 2 checks | a replaced coordinator's key is refused, and models remain (0/1); final and best models survive three new disks with --bootstrap (0/1) | 6f31511: held |
| OP-12 | held with 2064 checks | evidence names the liar (0/569); each submitted job is listed (0/871); final reads succeed on each replica (0/621); 12 jobs survive pauses and restarts (0/3) | 6f31511: held |
| OP-13 | held with 3179 checks | a resume keeps omitted retention keys (0/2523); wait writes the results of a compacted job (0/1); the promised versions of a running job are listed as exportable (0/34); final reads succeed on each replica (0/621) | 6f31511: held |
| OP-14 | held with 34 checks | the promised versions of a running job are listed as exportable (0/34) | 6f31511: held in part |
| OP-15 | no evidence |  |  |
| OP-16 | held with 5599 checks | a deleted job is not shown (0/5599) | 6f31511: held in part |
| OP-17 | no evidence |  |  |
| OP-18 | held with 135 checks | export matches the record (0/134); an unknown format is refused (0/1) |  |
| OP-19 | held with 1 checks | plan prints the job's code and shard count (0/1) |  |
| OP-20 | no evidence |  |  |
| MO-1 | held with 1129 checks | status code (0/1129) | 6f31511: held in part |
| MO-2 | no evidence |  |  |
| MO-3 | no evidence |  |  |
| MO-4 | no evidence |  |  |
| MO-5 | held with 2 checks | exit status, decision and digest of the summary (0/2) | 6f31511: held in part |
| MO-6 | held with 2 checks | report and summary exist (0/2) | 6f31511: broken (see ops4-2) |
| MO-7 | held with 2 checks | a refused resume keeps the summary (0/1); a killed run has a report and no summary (0/1) |  |
| MO-8 | held with 2 checks | exit status, decision and digest of the summary (0/2) |  |
| MO-9 | no evidence |  | 6f31511: held in part |
| MO-10 | held with 3836 checks | log lines are JSON (0/3836) | 6f31511: held in part |
